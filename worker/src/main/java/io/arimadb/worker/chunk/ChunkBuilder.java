package io.arimadb.worker.chunk;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.common.WorkingMemory;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.KeyRangeMessage;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.GridSorter;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.Tombstones;
import io.arimadb.worker.block.RewriteMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Builds chunks: pulls their rows from the blocks that hold them, and sorts them. */
final class ChunkBuilder {
    /** A batch has enough rows for each source to send a message of a few hundred kilobytes. */
    private static final int BATCH_ROWS_PER_SOURCE = 1 << 16;

    private static final int MIN_BATCH_ROWS = 1 << 20;
    private static final int MAX_BATCH_ROWS = 1 << 22;
    /** The slices of an incompressible key and value. */
    private static final long BYTES_PER_FETCHED_ROW = 16;

    /** The sorter's slots and pairs, and a copy of the slices. */
    static final long BYTES_PER_SORTED_ROW = 40;

    /** The pairs of a merge. */
    private static final long BYTES_PER_MERGED_ROW = Long.BYTES + Double.BYTES;

    /** An idle worker's heap, and the regions that the collector cannot fill with large arrays. */
    private static final long BASE_HEAP_BYTES = 24 << 20;

    private final ChunkStore store;
    private final RangeExchange exchange;
    private final OverlayCache overlayCache;

    ChunkBuilder(ChunkStore store, RangeExchange exchange, OverlayCache overlayCache) {
        this.overlayCache = overlayCache;
        this.store = store;
        this.exchange = exchange;
    }

    BuildChunksResponse buildChunks(BuildChunksRequest request) {
        try (RewriteMemory overlayMemory = overlayCache.openBuildMemory()) {
            return buildChunks(request, overlayMemory);
        }
    }

    private BuildChunksResponse buildChunks(BuildChunksRequest request, RewriteMemory overlayMemory) {
        Tombstones tombstones = BlockMessages.fromMessage(request.getTombstones());
        List<PlannedChunk> chunks = request.getChunksList().stream()
                .filter(chunk -> !store.containsChunk(chunk.getId()))
                .toList();
        chunks.forEach(chunk -> checkHeapSize(chunk, 0));
        OverlayCache.Inputs inputs = overlayCache.resolveSources(request, chunks, tombstones, overlayMemory);
        Map<PlannedChunk, Long> byteCounts = new HashMap<>();
        // More batches than threads, so that fetching overlaps sorting.
        TaskGroup.mapConcurrently(
                        splitIntoBatches(
                                chunks,
                                inputs.sources().size(),
                                exchange.executor().getThreadCount(),
                                exchange.budget().getMaxStepBytes()),
                        exchange.executor().getThreadCount() + 2,
                        batch -> buildBatch(request, batch, inputs, tombstones))
                .forEach(byteCounts::putAll);
        return BuildChunksResponse.newBuilder()
                .addAllFetchedByteCounts(
                        Lists.transform(request.getChunksList(), chunk -> byteCounts.getOrDefault(chunk, 0L)))
                .build();
    }

    /** Returns batches that need at most {@code maxBatchBytes}, or have one chunk. */
    static List<List<PlannedChunk>> splitIntoBatches(
            List<PlannedChunk> chunks, int sourceCount, int threadCount, long maxBatchBytes) {
        int batchRows = Math.clamp((long) sourceCount * BATCH_ROWS_PER_SOURCE, MIN_BATCH_ROWS, MAX_BATCH_ROWS);
        List<List<PlannedChunk>> batches = new ArrayList<>();
        IntSummaryStatistics rowCounts = new IntSummaryStatistics();
        for (PlannedChunk chunk : chunks) {
            rowCounts.accept(chunk.getStoredRowCount());
            if (batches.isEmpty()
                    || rowCounts.getSum() > batchRows
                    || estimateBatchBytes(rowCounts, threadCount) > maxBatchBytes) {
                batches.add(new ArrayList<>());
                rowCounts = IntStream.of(chunk.getStoredRowCount()).summaryStatistics();
            }
            batches.getLast().add(chunk);
        }
        return batches;
    }

    private static long estimateBatchBytes(IntSummaryStatistics rowCounts, int threadCount) {
        long concurrentRowCount = Math.min(rowCounts.getSum(), (long) threadCount * rowCounts.getMax());
        return BYTES_PER_FETCHED_ROW * rowCounts.getSum() + BYTES_PER_SORTED_ROW * concurrentRowCount;
    }

    /** A chunk cannot be split, so its build may exceed a share of the budget, up to three quarters of the heap. */
    private void checkHeapSize(PlannedChunk chunk, long extraBytesPerRow) {
        long byteCount = (BYTES_PER_FETCHED_ROW + BYTES_PER_SORTED_ROW + extraBytesPerRow) * chunk.getStoredRowCount();
        long heapBytes = MemoryBudget.HEAP_DIVISOR * exchange.budget().getCapacityBytes();
        long maxBytes = Math.min(heapBytes / 4 * 3, Runtime.getRuntime().maxMemory() - BASE_HEAP_BYTES);
        if (byteCount > maxBytes) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a chunk of %d rows needs %d MiB, over the limit of %d MiB for a worker's heap of %d MiB; give the workers a larger heap, or use a cluster with a smaller --chunk-rows"
                            .formatted(
                                    chunk.getStoredRowCount(),
                                    Math.ceilDiv(byteCount, 1 << 20),
                                    maxBytes >> 20,
                                    heapBytes >> 20));
        }
    }

    /** Returns the bytes that each chunk received. */
    private Map<PlannedChunk, Long> buildBatch(
            BuildChunksRequest request, List<PlannedChunk> batch, OverlayCache.Inputs inputs, Tombstones tombstones) {
        List<KeyRangeMessage> ranges =
                Lists.transform(batch, chunk -> chunk.getId().getInterval());
        KeyRangeSet keys = new KeyRangeSet(Lists.transform(ranges, BlockMessages::fromMessage));
        FetchRowsRequest template = FetchRowsRequest.newBuilder()
                .setQueueKey(request.getQueueKey())
                .addColumnIndexes(batch.getFirst().getId().getColumnIndex())
                .addAllRanges(ranges)
                .setTombstones(BlockMessages.toMessage(tombstones.select(keys, CommitOrder.FIRST)))
                .build();
        IntSummaryStatistics rowCounts =
                batch.stream().mapToInt(PlannedChunk::getStoredRowCount).summaryStatistics();
        long byteCount = estimateBatchBytes(rowCounts, exchange.executor().getThreadCount());
        BiFunction<List<BlockSource>, RangeExchange.Slices, Map.Entry<PlannedChunk, Long>> chunkBuilder =
                (localSources, slices) -> {
                    PlannedChunk chunk = batch.get(slices.rangeIndex());
                    List<OverlayCache.Overlay> overlays = inputs.overlays().get(chunk);
                    runWithWorkingMemory(byteCount - exchange.budget().getMaxStepBytes(), () -> {
                        try (Scratch scratch = Scratch.acquireForSorting()) {
                            buildChunk(chunk, localSources, slices, overlays, tombstones, scratch);
                        }
                    });
                    return Map.entry(
                            chunk,
                            slices.remoteByteCount()
                                    + overlays.stream()
                                            .mapToLong(OverlayCache.Overlay::fetchedByteCount)
                                            .sum());
                };
        try (MemoryBudget.Reservation _ = exchange.reserveMemory(template, byteCount)) {
            return RangeExchange.callWithLocalSources(
                    inputs.sources(),
                    request.getWorkerId(),
                    (local, remote) -> ImmutableMap.copyOf(exchange.processRemoteRanges(
                            template, remote, slices -> chunkBuilder.apply(local, slices))));
        }
    }

    /** Keeps other computations from allocating beside a chunk that exceeds a step. {@code build} may then be aborted before it stores the chunk, and repeated. */
    private static void runWithWorkingMemory(long byteCount, Runnable build) {
        if (byteCount <= 0) {
            build.run();
            return;
        }
        var _ = WorkingMemory.PROCESS.callWithBytes(byteCount, () -> {
            build.run();
            return build;
        });
    }

    private void buildChunk(
            PlannedChunk chunk,
            List<BlockSource> localSources,
            RangeExchange.Slices slices,
            List<OverlayCache.Overlay> overlays,
            Tombstones tombstones,
            Scratch scratch) {
        GridSorter sorter = scratch.sorter();
        KeyRange interval = BlockMessages.fromMessage(chunk.getId().getInterval());
        KeyValueBuffer laterPairs = new KeyValueBuffer();
        overlays.forEach(overlay -> overlay.decodeRows(interval, tombstones, scratch.decoder(), laterPairs));
        sorter.reset(interval, chunk.getStoredRowCount());
        long[] rowCount = {0};
        Consumer<KeyValueBuffer> consumer = pairs -> {
            rowCount[0] += pairs.size();
            sorter.addPairs(pairs);
        };
        slices.readParts(
                scratch.output(), input -> consumer.accept(scratch.decoder().decodeSlice(input)));
        exchange.sliceReader()
                .readPairs(
                        localSources, chunk.getId().getColumnIndex(), interval, tombstones, scratch.reader(), consumer);
        consumer.accept(laterPairs);
        RangeExchange.checkRowCount(rowCount[0], chunk.getStoredRowCount());
        boolean isFull = sorter.fillSlots();
        // Unless the grid is full, each row may start a run of keys. A merge also expands the chunk into pairs.
        long mergedBytesPerRow = sorter.hasAllPairsInSlots() ? 0 : BYTES_PER_MERGED_ROW;
        long bytesPerRow = (isFull ? 0 : ChunkContents.HEAP_BYTES_PER_RUN) + mergedBytesPerRow;
        checkHeapSize(chunk, mergedBytesPerRow);
        var _ = WorkingMemory.PROCESS.callWithBytes(bytesPerRow * chunk.getStoredRowCount(), () -> {
            storeChunk(chunk, sorter, isFull);
            return chunk;
        });
    }

    private void storeChunk(PlannedChunk chunk, GridSorter sorter, boolean isFull) {
        if (sorter.hasAllPairsInSlots()) {
            GridSorter.Slots grid = sorter.getSlots();
            KeyRuns keys = isFull
                    ? KeyRuns.createProgression(grid.firstKey(), grid.keyStep(), grid.count())
                    : KeyRuns.compactSlots(grid.firstKey(), grid.keyStep(), grid.values(), grid.count());
            store.addChunk(chunk.getId(), keys, grid.values());
        } else {
            KeyValueBuffer pairs = sorter.mergePairs();
            store.addChunk(chunk.getId(), new Readings(pairs.getKeys(), pairs.getValues(), pairs.size()));
        }
    }
}
