package io.arimadb.coordinator.chunk;

import com.google.common.collect.Lists;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Runs jobs on the workers that hold their chunks, whatever fails. Thread-safe. */
public final class ChunkDispatcher {
    private final ChunkCluster cluster;
    private final ChunkPlacement placement;

    public ChunkDispatcher(ChunkCluster cluster, ChunkRegistry registry, Executor buildExecutor) {
        this.cluster = cluster;
        this.placement = new ChunkPlacement(cluster, registry, buildExecutor);
    }

    /** Returns, once the job is done on every chunk, the number of times that a chunk was retried or hedged. */
    public int runJob(SeriesContext context, ChunkJob job) {
        return new JobExecution(cluster, placement, context, job).run();
    }

    /** Runs one item on each chunk. {@code requestFactory} is {@link ChunkJob#createRequest}. */
    public List<ChunkItemResult> runItems(
            SeriesContext context,
            List<Chunk> chunks,
            Function<List<Integer>, ProcessChunksRequest.Builder> requestFactory) {
        ChunkItemResult[] results = new ChunkItemResult[chunks.size()];
        runJob(context, new ChunkJob() {
            @Override
            public List<Chunk> getChunks() {
                return chunks;
            }

            @Override
            public ProcessChunksRequest.Builder createRequest(List<Integer> indexes) {
                return requestFactory.apply(indexes);
            }

            @Override
            public void acceptResponse(ProcessChunksResponse response) {
                response.getResultsList().forEach(result -> results[result.getIndex()] = result);
            }

            @Override
            public boolean isDone(int index) {
                return results[index] != null;
            }
        });
        return List.of(results);
    }

    /** As {@link #runItems} for items that only read a chunk, whose results are cached with it. */
    public List<ChunkItemResult> readItems(SeriesContext context, List<Chunk> chunks, List<ChunkItem> items) {
        ChunkItemResult[] results = new ChunkItemResult[chunks.size()];
        List<Integer> uncached = new ArrayList<>();
        for (int i = 0; i < results.length; i++) {
            results[i] = chunks.get(i).results.getIfPresent(items.get(i));
            if (results[i] == null) {
                uncached.add(i);
            }
        }
        List<ChunkItemResult> fetched = runItems(context, Lists.transform(uncached, chunks::get), indexes -> {
            ProcessChunksRequest.Builder request = ProcessChunksRequest.newBuilder();
            indexes.forEach(index ->
                    request.addItems(items.get(uncached.get(index)).toBuilder().setIndex(index)));
            return request;
        });
        for (int i = 0; i < fetched.size(); i++) {
            int index = uncached.get(i);
            results[index] = fetched.get(i);
            chunks.get(index).results.put(items.get(index), results[index]);
        }
        return List.of(results);
    }
}
