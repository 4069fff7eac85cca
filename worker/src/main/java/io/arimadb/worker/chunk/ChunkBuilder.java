package io.arimadb.worker.chunk;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.TaskGroup;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.storage.GridSorter;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.codec.ByteReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/** The receiving side of a redistribution: pulls each chunk's rows from the workers that store them, and sorts them. */
final class ChunkBuilder {
    /** A batch has enough rows for each source to send a message of a few hundred kilobytes. */
    private static final int BATCH_ROWS_PER_SOURCE = 1 << 16;

    private static final int MIN_BATCH_ROWS = 1 << 20;
    private static final int MAX_BATCH_ROWS = 1 << 22;
    /** Encoded rows, at up to 16 bytes each, then take at most a sixth of the heap. */
    private static final int HEAP_BYTES_PER_FETCHED_ROW = 96;

    private final ChunkStore store;
    private final BlockSliceReader sliceReader;
    private final RowFetcher fetcher;
    private final FairExecutor executor;
    private final Semaphore rowPermits = new Semaphore(
            Math.clamp(
                    Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_FETCHED_ROW, MAX_BATCH_ROWS, Integer.MAX_VALUE),
            true);

    ChunkBuilder(ChunkStore store, BlockSliceReader sliceReader, RowFetcher fetcher, FairExecutor executor) {
        this.store = store;
        this.sliceReader = sliceReader;
        this.fetcher = fetcher;
        this.executor = executor;
    }

    BuildChunksResponse buildChunks(BuildChunksRequest request) {
        Map<PlannedChunk, Long> byteCounts = new HashMap<>();
        Map<Boolean, List<BlockSource>> sourcesByLocality = request.getSourcesList().stream()
                .collect(Collectors.partitioningBy(source -> source.getWorkerIds(0) == request.getWorkerId()));
        // More batches than threads, so that fetching overlaps sorting.
        TaskGroup.mapConcurrently(splitIntoBatches(request), executor.getThreadCount() + 2, batch -> {
                    int rowCount = batch.stream()
                            .mapToInt(PlannedChunk::getStoredRowCount)
                            .sum();
                    Blocking.acquire(rowPermits, rowCount);
                    try {
                        return buildBatch(
                                request.getQueueKey(),
                                batch,
                                sourcesByLocality.getOrDefault(true, List.of()),
                                sourcesByLocality.getOrDefault(false, List.of()));
                    } catch (ArimadbException e) {
                        if (!e.isRetryable()) {
                            throw e;
                        }
                        // A local block may be corrupt or missing, and a fetch falls back on its other replicas.
                        return buildBatch(request.getQueueKey(), batch, List.of(), request.getSourcesList());
                    } finally {
                        rowPermits.release(rowCount);
                    }
                })
                .forEach(byteCounts::putAll);
        return BuildChunksResponse.newBuilder()
                .addAllFetchedByteCounts(
                        Lists.transform(request.getChunksList(), chunk -> byteCounts.getOrDefault(chunk, 0L)))
                .build();
    }

    private List<List<PlannedChunk>> splitIntoBatches(BuildChunksRequest request) {
        int batchRows =
                Math.clamp((long) request.getSourcesCount() * BATCH_ROWS_PER_SOURCE, MIN_BATCH_ROWS, MAX_BATCH_ROWS);
        List<List<PlannedChunk>> batches = new ArrayList<>();
        long rowCount = 0;
        for (PlannedChunk chunk : request.getChunksList()) {
            if (store.containsChunk(chunk.getId())) {
                continue;
            }
            if (batches.isEmpty() || rowCount + chunk.getStoredRowCount() > batchRows) {
                batches.add(new ArrayList<>());
                rowCount = 0;
            }
            batches.getLast().add(chunk);
            rowCount += chunk.getStoredRowCount();
        }
        return batches;
    }

    /** Returns the bytes that each chunk received. */
    private Map<PlannedChunk, Long> buildBatch(
            String queueKey,
            List<PlannedChunk> batch,
            List<BlockSource> localSources,
            List<BlockSource> remoteSources) {
        FetchRowsRequest template = FetchRowsRequest.newBuilder()
                .setQueueKey(queueKey)
                .setColumnIndex(batch.getFirst().getId().getColumnIndex())
                .addAllRanges(Lists.transform(batch, chunk -> chunk.getId().getInterval()))
                .build();
        BufferLease lease = new BufferLease();
        List<FetchRowsResponse> responses = new ArrayList<>(fetcher.fetchResponses(template, remoteSources, lease));
        for (BlockSource source : localSources) {
            responses.add(sliceReader.fetchRows(
                    template.toBuilder().addAllBlocks(source.getBlocksList()).build(), lease));
        }
        List<Callable<Map.Entry<PlannedChunk, Long>>> sorts = new ArrayList<>();
        for (PlannedChunk chunk : batch) {
            int rangeIndex = sorts.size();
            List<ByteString> parts = Lists.transform(responses, response -> response.getEncodedRows(rangeIndex));
            sorts.add(() -> Map.entry(chunk, buildChunk(chunk, parts)));
        }
        Map<PlannedChunk, Long> byteCounts = ImmutableMap.copyOf(executor.callAll(queueKey, sorts));
        lease.releaseBuffers();
        return byteCounts;
    }

    /** Returns the total size of {@code parts}, which hold the chunk's slices. */
    private long buildChunk(PlannedChunk chunk, List<ByteString> parts) {
        Scratch scratch = Scratch.acquire();
        GridSorter sorter = scratch.sorter();
        sorter.reset(BlockMessages.fromMessage(chunk.getId().getInterval()), chunk.getStoredRowCount());
        long rowCount = 0;
        for (ByteString part : parts) {
            scratch.output().reserve(part.size());
            part.copyTo(scratch.output().getBytes(), 0);
            rowCount += addSlices(new ByteReader(scratch.output().getBytes(), 0, part.size()), scratch);
        }
        checkState(
                rowCount == chunk.getStoredRowCount(),
                "fetched %s rows for a chunk, expected %s",
                rowCount,
                chunk.getStoredRowCount());
        if (sorter.fillSlots()) {
            store.addChunk(chunk.getId(), sorter.getFullGrid());
        } else {
            KeyValueBuffer pairs = sorter.mergePairs();
            store.addChunk(chunk.getId(), new Readings(pairs.getKeys(), pairs.getValues(), pairs.size()));
        }
        return parts.stream().mapToLong(ByteString::size).sum();
    }

    /** Decodes {@code input} into the sorter, and returns the row count. */
    private static int addSlices(ByteReader input, Scratch scratch) {
        int rowCount = 0;
        while (input.hasRemaining()) {
            KeyValueBuffer pairs = scratch.decoder().decodeSlice(input);
            scratch.sorter().addPairs(pairs);
            rowCount += pairs.size();
        }
        return rowCount;
    }
}
