package io.arimadb.worker.chunk;

import static com.google.common.base.Preconditions.checkState;

import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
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
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.Tombstones;
import java.util.List;
import java.util.LongSummaryStatistics;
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
        Tombstones tombstones = BlockMessages.fromMessage(request.getTombstones());
        // One more than the threads, so that fetching overlaps decoding.
        return BuildChunksResponse.newBuilder()
                .addAllFetchedByteCounts(TaskGroup.mapConcurrently(
                        request.getChunksList(),
                        executor.getThreadCount() + 1,
                        chunk -> store.containsChunk(chunk.getId()) ? 0L : buildChunk(request, tombstones, chunk)))
                .build();
    }

    /** Returns the bytes that came from other workers. */
    private long buildChunk(BuildChunksRequest request, Tombstones tombstones, PlannedChunk chunk) {
        DerivedChunk derivation = RpcCalls.call(() -> DerivedChunk.parseFrom(chunk.getDerivation()));
        KeyRangeSet keys = new KeyRangeSet(SeriesRanges.listRanges(List.of(derivation)));
        RowSource source = RowSource.newBuilder()
                .setQueueKey(request.getQueueKey())
                .addAllSources(request.getSourcesList())
                .setWorkerId(request.getWorkerId())
                .setTombstones(BlockMessages.toMessage(tombstones.select(keys, CommitOrder.FIRST)))
                .build();
        Map<Integer, Long> rowCounts = derivation.getPiecesList().stream()
                .collect(Collectors.toMap(DerivedChunk.Piece::getOrdinal, DerivedChunk.Piece::getRowCount));
        LongSummaryStatistics pieceRows =
                rowCounts.values().stream().mapToLong(Long::longValue).summaryStatistics();
        try (MemoryBudget.Reservation _ = reader.reserveMemory(
                source, ReadingsReader.BYTES_PER_ROW * (pieceRows.getSum() + pieceRows.getMax()))) {
            ReadingsReader.Result rows = reader.readSeries(
                    source,
                    keys,
                    BlockMessages.fromMessage(derivation.getKeyCodec()),
                    chunk.getId().getColumnIndex(),
                    rowCounts);
            return executor.call(request.getQueueKey(), () -> {
                if (derivation.hasRowOptions()) {
                    storeMergedChunk(chunk, derivation, rows);
                } else {
                    store.addChunk(
                            chunk.getId(),
                            rows.getReadings(derivation.getPieces(0).getOrdinal()));
                }
                return rows.fetchedByteCount();
            });
        }
    }

    private void storeMergedChunk(PlannedChunk chunk, DerivedChunk derivation, ReadingsReader.Result rows) {
        KeyRange interval = BlockMessages.fromMessage(chunk.getId().getInterval());
        RowOptions options = SeriesMessages.toRowOptions(derivation.getRowOptions(), Order.of(0, 0, 0));
        SeriesColumns columns = SeriesMessages.toColumns(derivation.getColumns());
        KeyRuns.Builder positions = new KeyRuns.Builder(1);
        double[] values = new double[chunk.getStoredRowCount()];
        int rowCount = 0;
        for (DerivedChunk.Piece piece : derivation.getPiecesList()) {
            PlannedReadings planned = PlannedReadings.create(rows.getReadings(piece.getOrdinal()), options, columns);
            checkState(
                    planned.readings().count() == piece.getRowCount(),
                    "read %s readings of a series, expected %s",
                    planned.readings().count(),
                    piece.getRowCount());
            KeyRuns runs = planned.listPositions();
            for (int run = 0; run < runs.firstKeys().length; run++) {
                long runStart = piece.getFirstPosition() + runs.firstKeys()[run];
                long start = Math.max(runStart, interval.firstKey());
                long end =
                        Math.min(runStart + runs.firstRows()[run + 1] - runs.firstRows()[run], interval.lastKey() + 1);
                if (start < end) {
                    positions.addRun(start, (int) (end - start));
                    System.arraycopy(
                            planned.readings().values(),
                            runs.firstRows()[run] + (int) (start - runStart),
                            values,
                            rowCount,
                            (int) (end - start));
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
