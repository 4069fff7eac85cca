package io.arimadb.coordinator.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.Blocking;
import io.arimadb.model.summary.Differencing;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.scheduler.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Runs jobs on the workers that hold their chunks, whatever fails. Thread-safe. */
public final class ChunkDispatcher {
    private static final int MIN_SHORT_RUNS_PER_WORKER = 4;

    private final ChunkCluster cluster;
    private final ChunkPlacement placement;
    private final WorkerLoads loads = new WorkerLoads();
    private final int treeMergeWorkerCount;

    public ChunkDispatcher(ChunkCluster cluster, ChunkRegistry registry, SortedRanges sortedRanges) {
        this(cluster, registry, sortedRanges, Relays.TREE_MERGE_WORKER_COUNT);
    }

    /** Sends a job through a tree of workers if its fan-out is at least {@code treeMergeWorkerCount}. */
    public ChunkDispatcher(
            ChunkCluster cluster, ChunkRegistry registry, SortedRanges sortedRanges, int treeMergeWorkerCount) {
        this.cluster = cluster;
        this.placement = new ChunkPlacement(cluster, registry, sortedRanges);
        this.treeMergeWorkerCount = treeMergeWorkerCount;
    }

    public ChunkClient getClient() {
        return cluster.client();
    }

    public Scheduler getScheduler() {
        return cluster.getScheduler();
    }

    /**
     * Has the table clustered, and waits until its ranges are sorted, if building {@code chunks} would move most of it.
     *
     * @param differencings those whose first level the workers compute meanwhile
     */
    public void prepareChunks(
            SeriesContext context, List<Chunk> chunks, List<Differencing> differencings, ViewPredictor views) {
        placement.prepareChunks(context, chunks, differencings, views);
    }

    /** Returns, once the job is done on every chunk, the number of times that a chunk was retried or hedged. */
    public ListenableFuture<Integer> startJob(SeriesContext context, ChunkJob job) {
        return startJob(context, context.getQueueKey(), job);
    }

    /** As {@link #startJob(SeriesContext, ChunkJob)}, in the workers' queue {@code queueKey}. */
    public ListenableFuture<Integer> startJob(SeriesContext context, String queueKey, ChunkJob job) {
        ScheduledChunkJob scheduled =
                new ScheduledChunkJob(cluster, placement, loads, context, queueKey, job, treeMergeWorkerCount);
        return Futures.transform(
                getScheduler().startJob(scheduled, context.getRetryPolicy()),
                _ -> scheduled.finishJob(),
                directExecutor());
    }

    /** Runs one item on each chunk. {@code requestFactory} is {@link ChunkJob#createRequest}. */
    public ListenableFuture<List<ChunkItemResult>> startItems(
            SeriesContext context,
            List<Chunk> chunks,
            Function<List<Integer>, ListenableFuture<ProcessChunksRequest.Builder>> requestFactory) {
        ChunkItemResult[] results = new ChunkItemResult[chunks.size()];
        ChunkJob job = new ChunkJob() {
            @Override
            public List<Chunk> getChunks() {
                return chunks;
            }

            @Override
            public ListenableFuture<ProcessChunksRequest.Builder> createRequest(List<Integer> indexes) {
                return requestFactory.apply(indexes);
            }

            @Override
            public void acceptResponse(int workerId, ProcessChunksResponse response) {
                response.getResultsList().forEach(result -> results[result.getIndex()] = result);
            }

            @Override
            public boolean isDone(int index) {
                return results[index] != null;
            }
        };
        return Futures.transform(startJob(context, job), _ -> List.of(results), directExecutor());
    }

    /** Waits for {@link #startReads}. */
    public List<ChunkItemResult> readItems(SeriesContext context, List<Chunk> chunks, List<ChunkItem> items) {
        return Blocking.awaitOrCancel(startReads(context, chunks, items));
    }

    /** As {@link #startItems} for items that only read a chunk, whose results are cached with it. */
    public ListenableFuture<List<ChunkItemResult>> startReads(
            SeriesContext context, List<Chunk> chunks, List<ChunkItem> items) {
        ChunkItemResult[] results = new ChunkItemResult[chunks.size()];
        List<Integer> uncached = new ArrayList<>();
        for (int i = 0; i < results.length; i++) {
            results[i] = chunks.get(i).results.findResult(items.get(i));
            if (results[i] == null) {
                uncached.add(i);
            }
        }
        if (uncached.isEmpty()) {
            return Futures.immediateFuture(List.of(results));
        }
        ListenableFuture<List<ChunkItemResult>> fetch =
                startItems(context, Lists.transform(uncached, chunks::get), indexes -> {
                    ProcessChunksRequest.Builder request = ProcessChunksRequest.newBuilder();
                    indexes.forEach(index -> request.addItems(
                            items.get(uncached.get(index)).toBuilder().setIndex(index)));
                    return Futures.immediateFuture(request);
                });
        return Futures.transform(
                fetch,
                fetched -> {
                    for (int i = 0; i < fetched.size(); i++) {
                        int index = uncached.get(i);
                        results[index] = fetched.get(i);
                        chunks.get(index).results.addResult(items.get(index), results[index]);
                    }
                    return List.of(results);
                },
                directExecutor());
    }

    /** Returns the id of a live worker that is known to hold {@code chunk}, and was not recently a straggler. */
    public Optional<Integer> findHolder(Chunk chunk) {
        return placement.findHolder(chunk, cluster.getWorkers());
    }

    /** Returns the number of workers that now run a pass or a build of another search than that of {@code context}. */
    public int countContendedWorkers(SeriesContext context) {
        return loads.countWorkersWithOtherSearch(context);
    }

    /**
     * Returns the indexes of the chunks that are on another worker than their predecessors, or none unless there are several for each
     * worker.
     */
    public List<Integer> listShortRunStarts(List<Chunk> chunks) {
        int minCount = MIN_SHORT_RUNS_PER_WORKER
                * cluster.membership().getLiveWorkers().size();
        List<Integer> indexes = placement.listRunStarts(chunks);
        return indexes.size() >= minCount ? indexes : List.of();
    }

    /** Returns whether a worker is now live, not draining, and was not recently a straggler. */
    public IntPredicate getWorkerFilter() {
        return cluster.getWorkers()::isPreferred;
    }
}
