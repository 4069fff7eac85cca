package io.arimadb.worker.chunk;

import com.google.common.collect.Lists;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeySet;
import io.arimadb.storage.SeriesKeys;
import io.arimadb.storage.Tombstones;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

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
            SeriesCopies.Selection selection = createSelection(request, tombstones, alike);
            reader.getCopies()
                    .mapGroups(
                            alike,
                            build -> build.listItems().stream()
                                    .mapToLong(selection::estimateBytes)
                                    .sum(),
                            group -> Map.entry(group.getFirst().chunk.getId(), buildGroup(request, tombstones, group)))
                    .forEach(entry -> byteCounts.put(entry.getKey(), entry.getValue()));
        }
        return BuildChunksResponse.newBuilder()
                .addAllFetchedByteCounts(
                        Lists.transform(request.getChunksList(), chunk -> byteCounts.getOrDefault(chunk.getId(), 0L)))
                .build();
    }

    record Build(PlannedChunk chunk, DerivedChunk derivation) {
        /** Chunks with equal keys can be read together. */
        List<Object> getGroupKey() {
            return List.of(
                    derivation.hasRowOptions(),
                    derivation.hasRowOptions() ? derivation.getTimes() : true,
                    derivation.getExtentsList(),
                    derivation.getUsesCorners(),
                    derivation.getCopies().getSnapshot(),
                    derivation.getCopies().getOwnerWorkerId());
        }

        /** Returns one for each piece. */
        List<SeriesCopies.Item> listItems() {
            DerivedChunk.Copies copies = derivation.getCopies();
            return IntStream.range(0, derivation.getPiecesCount())
                    .mapToObj(index -> new SeriesCopies.Item(
                            derivation.getPieces(index).getOrdinal(),
                            copies.getStoredRowCountsCount() > 0
                                    ? copies.getStoredRowCounts(index)
                                    : derivation.getPieces(index).getRowCount(),
                            derivation.hasCopies() ? copies.getMinVersions(index) : 0,
                            Long.MAX_VALUE))
                    .toList();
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
        group.forEach(build -> build.listItems().forEach(item -> items.put(item.ordinal(), item)));
        // The copies for second copies of chunks would evict those that the next search reads.
        boolean isOwner = group.getFirst().derivation.getCopies().getOwnerWorkerId() == request.getWorkerId();
        MergedChunkWriter writer = new MergedChunkWriter(store, group);
        return reader
                .getCopies()
                .readInParts(
                        createSelection(request, tombstones, group),
                        List.copyOf(items.values()),
                        isOwner,
                        writer.estimateBytes(),
                        rows -> {
                            writer.addSeries(rows);
                            return rows.fetchedByteCount();
                        })
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Builds a chunk of one series' times, and returns the bytes that came from other workers. */
    private long buildSeriesChunk(BuildChunksRequest request, Tombstones tombstones, Build build) {
        SeriesKeys keys = SeriesRanges.getKeys(List.of(build.derivation));
        RowSource source = createSelection(request, tombstones, List.of(build)).source();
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

    /** {@code builds} have one group key. */
    private static SeriesCopies.Selection createSelection(
            BuildChunksRequest request, Tombstones tombstones, List<Build> builds) {
        DerivedChunk first = builds.getFirst().derivation;
        SeriesKeys keys = SeriesRanges.getKeys(Lists.transform(builds, Build::derivation));
        RowSource.Builder source =
                createSource(request, tombstones, keys).toBuilder().addAllRanges(first.getExtentsList());
        if (first.getUsesCorners()) {
            source.setCornerCodec(first.getKeyCodec());
        }
        return new SeriesCopies.Selection(
                source.build(),
                keys.codec(),
                List.copyOf(Lists.transform(first.getExtentsList(), BlockMessages::fromMessage)),
                SeriesRanges.getTimes(first),
                builds.getFirst().chunk.getId().getColumnIndex(),
                first.hasCopies() ? first.getCopies().getSnapshot() : null);
    }

    static RowSource createSource(BuildChunksRequest request, Tombstones tombstones, KeySet keys) {
        return RowSource.newBuilder()
                .setQueueKey(request.getQueueKey())
                .addAllSources(request.getSourcesList())
                .setWorkerId(request.getWorkerId())
                .setTombstones(BlockMessages.toMessage(tombstones.select(keys, CommitOrder.FIRST)))
                .build();
    }
}
