package io.arimadb.coordinator.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.Blocking;
import io.arimadb.common.GuardedTask;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkInventory;
import io.arimadb.rpc.proto.DropChunksRequest;
import io.arimadb.rpc.proto.ListChunksRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Background work on chunks: adopts those that an earlier driver built, balances them between their replicas, and drops outdated ones. It
 * only saves time and memory, so a failed step is not repeated.
 */
public final class ChunkMaintenance implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(2);

    private final ChunkCluster cluster;
    private final ChunkRegistry registry;
    private final ChunkBalancer balancer;
    private final Runnable removalListener;
    private final GuardedTask round = new GuardedTask("chunk maintenance", this::runRound);
    private final Set<Integer> listedWorkerIds = new HashSet<>();
    private final ListMultimap<Integer, ChunkId> pendingDrops = ArrayListMultimap.create();
    /** By worker, the tables of its dropped chunks. It may still cache their corrections. */
    private final SetMultimap<Integer, Long> cachedTableIds = HashMultimap.create();

    private final ListenableFuture<?> firstInventory;
    private volatile boolean isClosed;

    /** Starts the work, without blocking. {@code removalListener} runs after chunks have left {@code registry}. */
    public ChunkMaintenance(
            ChunkCluster cluster, ChunkRegistry registry, SortedRanges sortedRanges, Runnable removalListener) {
        this.removalListener = removalListener;
        this.cluster = cluster;
        this.registry = registry;
        this.balancer = new ChunkBalancer(cluster, registry, sortedRanges);
        this.firstInventory = cluster.getScheduler().startTimeout(adoptChunks(cluster.getWorkers()), INVENTORY_TIMEOUT);
        scheduleRound();
    }

    /** Waits until the workers have listed their chunks, so that a failover does not redistribute again. */
    public void awaitInventory() {
        Blocking.await(firstInventory);
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void scheduleRound() {
        startTimer(INTERVAL)
                .addListener(
                        () -> {
                            if (!isClosed) {
                                round.run();
                                scheduleRound();
                            }
                        },
                        cluster.getScheduler().getExecutor());
    }

    private ListenableFuture<?> startTimer(Duration delay) {
        return cluster.getScheduler().getClock().startTimer(delay.toNanos());
    }

    private void runRound() {
        WorkerSet workers = cluster.getWorkers();
        var _ = adoptChunks(workers);
        dropOutdatedChunks(workers);
        balancer.runRound(workers);
    }

    private ListenableFuture<?> adoptChunks(WorkerSet workers) {
        return Futures.successfulAsList(workers.getLiveWorkers().stream()
                .filter(worker -> listedWorkerIds.add(worker.id()))
                .map(worker -> Futures.submitAsync(
                        () -> adoptChunksOf(worker), cluster.getScheduler().getExecutor()))
                .toList());
    }

    private ListenableFuture<ChunkInventory> adoptChunksOf(WorkerStatus worker) {
        return Futures.transform(
                cluster.client()
                        .startCall(worker.id(), stub -> stub.listChunks(ListChunksRequest.getDefaultInstance())),
                inventory -> addHolder(worker, inventory),
                directExecutor());
    }

    private ChunkInventory addHolder(WorkerStatus worker, ChunkInventory inventory) {
        inventory.getBuiltChunksList().forEach(id -> registry.addHolder(id, worker.id(), worker.bootId(), true));
        inventory.getSpareChunksList().forEach(id -> registry.addHolder(id, worker.id(), worker.bootId(), false));
        return inventory;
    }

    private void dropOutdatedChunks(WorkerSet workers) {
        if (pendingDrops.putAll(registry.removeOutdatedChunks())) {
            removalListener.run();
        }
        Set<Long> existingTableIds = registry.getCurrentTables().keySet();
        workers.getLiveWorkers().forEach(worker -> sendDrops(worker.id(), existingTableIds));
    }

    private void sendDrops(int workerId, Set<Long> existingTableIds) {
        List<ChunkId> chunkIds = pendingDrops.removeAll(workerId);
        Set<Long> tableIds = cachedTableIds.get(workerId);
        chunkIds.forEach(id -> tableIds.add(id.getTableId()));
        Set<Long> droppedTableIds = Sets.difference(tableIds, existingTableIds).immutableCopy();
        tableIds.removeAll(droppedTableIds);
        if (!chunkIds.isEmpty() || !droppedTableIds.isEmpty()) {
            DropChunksRequest request = DropChunksRequest.newBuilder()
                    .addAllIds(chunkIds)
                    .addAllDroppedTableIds(droppedTableIds)
                    .build();
            var _ = cluster.client().startCall(workerId, stub -> stub.dropChunks(request));
        }
    }
}
