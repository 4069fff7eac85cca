package io.arimadb.coordinator.chunk;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogMessages;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.Tombstones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.pcollections.TreePMap;

/**
 * Has each worker build the chunks of the ranges that it has sorted while a search waits for the other ranges. The builds
 * fill the time that the worker would wait for its sources, and slow machines then sort fewer ranges. A build that fails is
 * left to the search. Not thread-safe.
 */
final class EarlyBuilds {
    /** The last batches take a fraction of this. The search's own requests then hedge what a slow worker has left. */
    private static final Duration COMPLETION_TIMEOUT = Duration.ofSeconds(1);

    private final ChunkCluster cluster;
    private final ChunkRegistry registry;
    private final ChunkPlacement placement;
    private final SeriesContext context;
    private final EarlySummaries summaries;
    private final Map<KeyRange, Chunk> remainingByInterval = new HashMap<>();
    private final List<ListenableFuture<?>> descriptions = new ArrayList<>();

    EarlyBuilds(
            ChunkCluster cluster,
            ChunkRegistry registry,
            ChunkPlacement placement,
            SeriesContext context,
            List<Chunk> chunks,
            EarlySummaries summaries) {
        this.summaries = summaries;
        this.cluster = cluster;
        this.registry = registry;
        this.placement = placement;
        this.context = context;
        chunks.forEach(chunk -> remainingByInterval.put(chunk.interval, chunk));
    }

    /** Each of {@code blocks} has all rows that {@code base} has in its range. Those of earlier calls are skipped. */
    void startBuilds(TableSnapshot base, Map<KeyRange, WrittenBlock> blocks) {
        KeyRangeSet changedKeys = context.getSnapshot().getRangesThatDiffer(base);
        WorkerSet workers = cluster.getWorkers();
        Map<Integer, Map<Chunk, WrittenBlock>> batches = new TreeMap<>();
        blocks.forEach((range, block) -> {
            Chunk chunk = remainingByInterval.remove(range);
            int workerId = block.getReplicaWorkerIds(0);
            if (chunk != null
                    && !changedKeys.overlaps(range)
                    && workers.isPreferred(workerId)
                    && claimChunk(chunk, workerId)) {
                batches.computeIfAbsent(workerId, _ -> new LinkedHashMap<>()).put(chunk, block);
            }
        });
        batches.forEach((workerId, batch) -> startBuild(workers, workerId, batch));
    }

    /** Waits until the chunks are built and described, so that the search need not lay out and request them again. */
    void waitForDescriptions() {
        Scheduler scheduler = cluster.getScheduler();
        if (!descriptions.isEmpty()) {
            scheduler.await(scheduler.startTimeout(
                    Futures.nonCancellationPropagating(Futures.successfulAsList(descriptions)), COMPLETION_TIMEOUT));
        }
    }

    /** Returns false if a concurrent search has started the build. */
    private boolean claimChunk(Chunk chunk, int workerId) {
        synchronized (registry) {
            if (Objects.equals(chunk.primaryWorkerId, workerId)) {
                return false;
            }
            chunk.primaryWorkerId = workerId;
            chunk.replicaIds = List.of(workerId);
            return true;
        }
    }

    private void startBuild(WorkerSet workers, int workerId, Map<Chunk, WrittenBlock> batch) {
        Map<BlockId, BlockEntry> entries = batch.values().stream()
                .map(block -> CatalogMessages.toBlockEntry(block, CommitOrder.FIRST))
                .collect(Collectors.toMap(BlockEntry::id, entry -> entry));
        BlockLayout layout = new BlockLayout(
                context.getSnapshot().withManifest(TreePMap.from(entries), Tombstones.EMPTY), _ -> List.of(workerId));
        ListenableFuture<BuildChunksResponse> call = cluster.client()
                .startCall(
                        workerId,
                        stub -> stub.buildChunks(ChunkBuilds.createRequest(
                                new BlockSources(cluster, layout, ChunkBuilds.getKeys(batch.keySet()), workers),
                                context.getQueueKey(),
                                workerId,
                                List.copyOf(batch.keySet()))));
        descriptions.add(Futures.transformAsync(
                call,
                response -> {
                    placement.addHolder(
                            context,
                            new ChunkPlacement.Assignment(
                                    workers.getStatus(workerId), List.of(), batch.keySet(), Set.of(), null),
                            response.getLoadedChunksList());
                    return summaries.addBuiltChunks(workerId, List.copyOf(batch.keySet()));
                },
                cluster.getScheduler().getExecutor()));
    }
}
