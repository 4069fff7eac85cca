package io.arimadb.worker.chunk;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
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
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.PlannedChunk;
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
        List<ByteString> fetchedRows =
                fetcher.fetchRows(template, remoteSources).getEncodedRowsList();
        List<Callable<Map.Entry<PlannedChunk, Long>>> sorts = new ArrayList<>();
        Streams.forEachPair(
                batch.stream(),
                fetchedRows.stream(),
                (chunk, rows) -> sorts.add(() -> Map.entry(chunk, buildChunk(chunk, localSources, rows))));
        return ImmutableMap.copyOf(executor.callAll(queueKey, sorts));
    }

    /** Returns the fetched bytes, plus the size of the values that were read from local blocks. */
    private long buildChunk(PlannedChunk chunk, List<BlockSource> localSources, ByteString fetchedRows) {
        Scratch scratch = Scratch.acquire();
        KeyValueBuffer pairs = scratch.pairs();
        pairs.reserve(chunk.getStoredRowCount());
        ChunkId id = chunk.getId();
        for (BlockSource source : localSources) {
            sliceReader.readRows(
                    source.getBlocksList(), id.getColumnIndex(), BlockMessages.fromMessage(id.getInterval()), scratch);
        }
        long byteCount = (long) pairs.size() * Double.BYTES + fetchedRows.size();
        ByteReader input = new ByteReader(fetchedRows.toByteArray());
        while (input.hasRemaining()) {
            scratch.codec().decode(input, pairs);
        }
        checkState(
                pairs.size() == chunk.getStoredRowCount(),
                "fetched %s rows for a chunk, expected %s",
                pairs.size(),
                chunk.getStoredRowCount());
        scratch.sorter().sort(pairs);
        store.addChunk(id, removeNulls(pairs));
        return byteCount;
    }

    private static Readings removeNulls(KeyValueBuffer pairs) {
        long[] keys = pairs.getKeys();
        double[] values = pairs.getValues();
        int count = 0;
        for (int i = 0; i < pairs.size(); i++) {
            if (!KeyValueBuffer.isNull(values[i])) {
                keys[count] = keys[i];
                values[count++] = values[i];
            }
        }
        return new Readings(keys, values, count);
    }
}
