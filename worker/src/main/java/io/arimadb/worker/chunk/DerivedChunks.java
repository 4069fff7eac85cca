package io.arimadb.worker.chunk;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.Order;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.Tombstones;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Builds the chunks that derive from a table that is keyed by series, and leaves the others to another builder. */
record DerivedChunks(
        ChunkStore store,
        ReadingsReader reader,
        FairExecutor executor,
        Function<BuildChunksRequest, BuildChunksResponse> otherBuilder) {
    BuildChunksResponse buildChunks(BuildChunksRequest request) {
        if (request.getChunksList().stream()
                .allMatch(chunk -> chunk.getDerivation().isEmpty())) {
            return otherBuilder.apply(request);
        }
        List<Build> builds = request.getChunksList().stream()
                .filter(chunk -> !store.containsChunk(chunk.getId()))
                .map(chunk -> new Build(chunk, RpcCalls.call(() -> DerivedChunk.parseFrom(chunk.getDerivation()))))
                .toList();
        Tombstones tombstones = BlockMessages.fromMessage(request.getTombstones());
        Map<ChunkId, Long> byteCounts = new HashMap<>();
        for (List<Build> alike : builds.stream()
                .collect(Collectors.groupingBy(Build::getGroupKey))
                .values()) {
            reader.getCopies()
                    .mapGroups(
                            alike,
                            Build::sumRowCounts,
                            group -> Map.entry(group.getFirst().chunk.getId(), buildGroup(request, tombstones, group)))
                    .forEach(entry -> byteCounts.put(entry.getKey(), entry.getValue()));
        }
        return BuildChunksResponse.newBuilder()
                .addAllFetchedByteCounts(
                        Lists.transform(request.getChunksList(), chunk -> byteCounts.getOrDefault(chunk.getId(), 0L)))
                .build();
    }

    private record Build(PlannedChunk chunk, DerivedChunk derivation) {
        /** Chunks with equal keys can be read together. */
        List<Object> getGroupKey() {
            return List.of(
                    derivation.hasRowOptions(),
                    derivation.hasRowOptions() ? derivation.getTimes() : true,
                    derivation.getExtentsList(),
                    derivation.getCopies().getSnapshot(),
                    derivation.getCopies().getOwnerWorkerId());
        }

        long sumRowCounts() {
            return derivation.getPiecesList().stream()
                    .mapToLong(DerivedChunk.Piece::getRowCount)
                    .sum();
        }
    }

    /** Returns the bytes that came from other workers. */
    private long buildGroup(BuildChunksRequest request, Tombstones tombstones, List<Build> group) {
        if (!group.getFirst().derivation.hasRowOptions()) {
            return group.stream()
                    .mapToLong(build -> buildSeriesChunk(request, tombstones, build))
                    .sum();
        }
        Map<Integer, SeriesCopies.Item> items = new LinkedHashMap<>();
        for (Build build : group) {
            DerivedChunk derivation = build.derivation;
            for (int index = 0; index < derivation.getPiecesCount(); index++) {
                DerivedChunk.Piece piece = derivation.getPieces(index);
                long minVersion =
                        derivation.hasCopies() ? derivation.getCopies().getMinVersions(index) : 0;
                items.put(
                        piece.getOrdinal(),
                        new SeriesCopies.Item(piece.getOrdinal(), piece.getRowCount(), minVersion, Long.MAX_VALUE));
            }
        }
        DerivedChunk first = group.getFirst().derivation;
        SeriesCopies.Selection selection = new SeriesCopies.Selection(
                createSource(request, tombstones, listKeys(group)),
                BlockMessages.fromMessage(first.getKeyCodec()),
                List.copyOf(Lists.transform(first.getExtentsList(), BlockMessages::fromMessage)),
                SeriesRanges.getTimes(first),
                group.getFirst().chunk.getId().getColumnIndex(),
                first.hasCopies() ? first.getCopies().getSnapshot() : null);
        // The copies for second copies of chunks would evict those that the next search reads.
        boolean isOwner = first.getCopies().getOwnerWorkerId() == request.getWorkerId();
        return reader.getCopies().readSeries(selection, List.copyOf(items.values()), isOwner, rows -> {
            SeriesCopy.Codec decoder = new SeriesCopy.Codec();
            double[] values = new double
                    [group.stream()
                            .mapToInt(build -> build.chunk.getStoredRowCount())
                            .max()
                            .orElseThrow()];
            for (Build build : group) {
                storeMergedChunk(build.chunk, build.derivation, rows, decoder, values);
            }
            return rows.fetchedByteCount();
        });
    }

    /** Builds a chunk of one series' times, and returns the bytes that came from other workers. */
    private long buildSeriesChunk(BuildChunksRequest request, Tombstones tombstones, Build build) {
        KeyRangeSet keys = listKeys(List.of(build));
        RowSource source = createSource(request, tombstones, keys);
        DerivedChunk.Piece piece = build.derivation.getPieces(0);
        try (MemoryBudget.Reservation _ =
                reader.reserveMemory(source, 2 * ReadingsReader.BYTES_PER_ROW * piece.getRowCount())) {
            ReadingsReader.Result rows = reader.readSeries(
                    source,
                    keys,
                    BlockMessages.fromMessage(build.derivation.getKeyCodec()),
                    build.chunk.getId().getColumnIndex(),
                    Map.of(piece.getOrdinal(), piece.getRowCount()));
            return executor.call(request.getQueueKey(), () -> {
                store.addChunk(build.chunk.getId(), rows.getReadings(piece.getOrdinal()));
                return rows.fetchedByteCount();
            });
        }
    }

    private static KeyRangeSet listKeys(List<Build> builds) {
        return new KeyRangeSet(SeriesRanges.listRanges(Lists.transform(builds, Build::derivation)));
    }

    static RowSource createSource(BuildChunksRequest request, Tombstones tombstones, KeyRangeSet keys) {
        return RowSource.newBuilder()
                .setQueueKey(request.getQueueKey())
                .addAllSources(request.getSourcesList())
                .setWorkerId(request.getWorkerId())
                .setTombstones(BlockMessages.toMessage(tombstones.select(keys, CommitOrder.FIRST)))
                .build();
    }

    private void storeMergedChunk(
            PlannedChunk chunk,
            DerivedChunk derivation,
            SeriesCopies.Result rows,
            SeriesCopy.Codec decoder,
            double[] values) {
        KeyRange interval = BlockMessages.fromMessage(chunk.getId().getInterval());
        RowOptions options = SeriesMessages.toRowOptions(derivation.getRowOptions(), Order.of(0, 0, 0));
        SeriesColumns columns = SeriesMessages.toColumns(derivation.getColumns());
        KeyRuns.Builder positions = new KeyRuns.Builder(1);

        int rowCount = 0;
        for (DerivedChunk.Piece piece : derivation.getPiecesList()) {
            SeriesCopy copy = rows.getCopy(piece.getOrdinal());
            Readings readings = decoder.decodeReadings(copy);
            KeyRuns runs = copy.findPositions(derivation.getRowOptions()).orElse(null);
            if (runs == null) {
                PlannedReadings planned = PlannedReadings.create(readings, options, columns);
                readings = planned.readings();
                runs = planned.listPositions();
            }
            checkState(
                    readings.count() == piece.getRowCount(),
                    "read %s readings of a series, expected %s",
                    readings.count(),
                    piece.getRowCount());
            for (int run = 0; run < runs.firstKeys().length; run++) {
                long runStart = piece.getFirstPosition() + runs.firstKeys()[run];
                long start = Math.max(runStart, interval.firstKey());
                long end =
                        Math.min(runStart + runs.firstRows()[run + 1] - runs.firstRows()[run], interval.lastKey() + 1);
                if (start < end) {
                    positions.addRun(start, (int) (end - start));
                    System.arraycopy(
                            readings.values(), runs.firstRows()[run] + (int) (start - runStart), values, rowCount, (int)
                                    (end - start));
                    rowCount += (int) (end - start);
                }
            }
        }
        if (rowCount == 0) {
            store.addChunk(chunk.getId(), new Readings(new long[0], values, 0));
        } else {
            store.addChunk(chunk.getId(), positions.build(), values);
        }
    }
}
