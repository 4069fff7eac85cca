package io.arimadb.worker.chunk;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.arimadb.common.Blocking;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.TaskGroup;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.KeyValueSorter;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.KeyValueCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** The receiving side of a redistribution: pulls each chunk's rows from the workers that store them, and sorts them. */
final class ChunkBuilder {
    private static final int BATCH_ROWS = 1 << 21;
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(2);

    private final ChunkStore store;
    private final ChunkClient peers;
    private final FairExecutor executor;
    private final Semaphore batchPermits;

    ChunkBuilder(ChunkStore store, ChunkClient peers, FairExecutor executor) {
        this.store = store;
        this.peers = peers;
        this.executor = executor;
        this.batchPermits = new Semaphore(executor.getThreadCount() + 1, true);
    }

    BuildChunksResponse buildChunks(BuildChunksRequest request) {
        Map<PlannedChunk, Long> byteCounts = new ConcurrentHashMap<>();
        TaskGroup.mapConcurrently(splitIntoBatches(request.getChunksList()), batch -> {
            Blocking.acquire(batchPermits, 1);
            try {
                buildBatch(request, batch, byteCounts);
                return batch;
            } finally {
                batchPermits.release();
            }
        });
        return BuildChunksResponse.newBuilder()
                .addAllFetchedByteCounts(
                        Lists.transform(request.getChunksList(), chunk -> byteCounts.getOrDefault(chunk, 0L)))
                .build();
    }

    private List<List<PlannedChunk>> splitIntoBatches(List<PlannedChunk> chunks) {
        List<List<PlannedChunk>> batches = new ArrayList<>();
        long rowCount = 0;
        for (PlannedChunk chunk : chunks) {
            if (store.containsChunk(chunk.getId())) {
                continue;
            }
            if (batches.isEmpty() || rowCount + chunk.getStoredRowCount() > BATCH_ROWS) {
                batches.add(new ArrayList<>());
                rowCount = 0;
            }
            batches.getLast().add(chunk);
            rowCount += chunk.getStoredRowCount();
        }
        return batches;
    }

    private void buildBatch(BuildChunksRequest request, List<PlannedChunk> batch, Map<PlannedChunk, Long> byteCounts) {
        FetchRowsRequest template = FetchRowsRequest.newBuilder()
                .setQueueKey(request.getQueueKey())
                .setColumnIndex(batch.getFirst().getId().getColumnIndex())
                .addAllRanges(Lists.transform(batch, chunk -> chunk.getId().getInterval()))
                .build();
        List<FetchRowsResponse> responses = TaskGroup.mapConcurrently(request.getSourcesList(), source -> {
            FetchRowsRequest fetch =
                    template.toBuilder().addAllBlocks(source.getBlocksList()).build();
            return peers.callAny(source.getWorkerIdsList(), HEDGE_DELAY, stub -> stub.fetchRows(fetch));
        });
        List<Callable<PlannedChunk>> sorts = new ArrayList<>();
        for (int i = 0; i < batch.size(); i++) {
            int rangeIndex = i;
            PlannedChunk chunk = batch.get(i);
            List<ByteString> parts = Lists.transform(responses, response -> response.getEncodedRows(rangeIndex));
            byteCounts.put(chunk, parts.stream().mapToLong(ByteString::size).sum());
            sorts.add(() -> {
                store.addChunk(chunk.getId(), sortRows(chunk, parts), false);
                return chunk;
            });
        }
        executor.callAll(request.getQueueKey(), sorts);
    }

    private static ChunkContents sortRows(PlannedChunk chunk, List<ByteString> parts) {
        KeyValueBuffer pairs = new KeyValueBuffer();
        pairs.reserve(chunk.getStoredRowCount());
        KeyValueCodec codec = new KeyValueCodec();
        for (ByteString part : parts) {
            ByteReader input = new ByteReader(part.toByteArray());
            while (input.hasRemaining()) {
                codec.decode(input, pairs);
            }
        }
        checkState(
                pairs.size() == chunk.getStoredRowCount(),
                "fetched %s rows for a chunk, expected %s",
                pairs.size(),
                chunk.getStoredRowCount());
        new KeyValueSorter().sort(pairs);
        Readings readings = removeNulls(pairs);
        return ChunkContents.fromReadings(readings, readings.describe(OnDuplicate.ERROR));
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
