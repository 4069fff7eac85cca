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
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * Background work on the chunks of a driver's tables: adopts those that an earlier driver built, balances them between their replicas, and drops outdated ones. It
 * only saves time and memory, so a failed step is not repeated.
 */
public final class ChunkMaintenance implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(2);

    private final ChunkCluster cluster;
    private final ChunkRegistry registry;
    private final ChunkBalancer balancer;
    private final Runnable roundListener;
    private final Runnable removalListener;
    private final GuardedTask round = new GuardedTask("chunk maintenance", this::runRound);
    private final Set<Integer> listedWorkerIds = new HashSet<>();
    private final ListMultimap<Integer, ChunkId> pendingDrops = ArrayListMultimap.create();
    /** By worker, the tables of its dropped chunks. It may still cache their corrections. */
    private final SetMultimap<Integer, Long> cachedTableIds = HashMultimap.create();

    private final Map<ListenableFuture<?>, LongPredicate> tablesByPendingInventory = new ConcurrentHashMap<>();
    private volatile LongPredicate isDriven = _ -> false;
    private volatile boolean isPreloading;
    private volatile boolean isClosed;

    /** Starts the work, on no table and without blocking. {@code roundListener} runs four times a second, and {@code removalListener} after chunks have left {@code registry}. */
    public ChunkMaintenance(
            ChunkCluster cluster,
            ChunkRegistry registry,
            SortedRanges sortedRanges,
            Runnable roundListener,
            Runnable removalListener) {
        this.roundListener = roundListener;
        this.removalListener = removalListener;
        this.cluster = cluster;
        this.registry = registry;
        this.balancer = new ChunkBalancer(cluster, registry, sortedRanges);
        scheduleRound();
    }

    /** Adopts the chunks of the tables, by id, that {@code tables} adds. Those of the others are left to their drivers. Does not block. */
    public synchronized void setDrivenTables(LongPredicate tables) {
        LongPredicate addedTables = tables.and(isDriven.negate());
        isDriven = tables;
        ListenableFuture<?> inventory = cluster.getScheduler()
                .startTimeout(adoptChunks(cluster.getWorkers().getLiveWorkers(), addedTables), INVENTORY_TIMEOUT);
        tablesByPendingInventory.put(inventory, addedTables);
        inventory.addListener(() -> tablesByPendingInventory.remove(inventory), directExecutor());
    }

    /** While {@code value} is true, open series do not slow the building of second copies. */
    public void setPreloading(boolean value) {
        isPreloading = value;
    }

    /** Waits until the workers have listed the table's chunks, so that a new driver does not build them again. */
    public void awaitInventory(long tableId) {
        tablesByPendingInventory.forEach((inventory, tables) -> {
            if (tables.test(tableId)) {
                Blocking.await(inventory);
            }
        });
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
        roundListener.run();
        WorkerSet workers = cluster.getWorkers();
        adoptChunksOfNewWorkers(workers);
        if (registry.forgetChunks(isDriven.negate())) {
            removalListener.run();
        }
        dropOutdatedChunks(workers);
        balancer.runRound(workers, isPreloading);
    }

    private synchronized void adoptChunksOfNewWorkers(WorkerSet workers) {
        var _ = adoptChunks(
                workers.getLiveWorkers().stream()
                        .filter(worker -> !listedWorkerIds.contains(worker.id()))
                        .toList(),
                isDriven);
    }

    private ListenableFuture<?> adoptChunks(Collection<WorkerStatus> workers, LongPredicate tables) {
        workers.forEach(worker -> listedWorkerIds.add(worker.id()));
        return Futures.successfulAsList(workers.stream()
                .map(worker -> Futures.submitAsync(
                        () -> adoptChunksOf(worker, tables),
                        cluster.getScheduler().getExecutor()))
                .toList());
    }

    private ListenableFuture<ChunkInventory> adoptChunksOf(WorkerStatus worker, LongPredicate tables) {
        return Futures.transform(
                cluster.client()
                        .startCall(worker.id(), stub -> stub.listChunks(ListChunksRequest.getDefaultInstance())),
                inventory -> addHolder(worker, inventory, tables),
                directExecutor());
    }

    private ChunkInventory addHolder(WorkerStatus worker, ChunkInventory inventory, LongPredicate tables) {
        inventory.getBuiltChunksList().stream()
                .filter(id -> tables.test(id.getTableId()))
                .forEach(id -> registry.addHolder(id, worker.id(), worker.bootId(), true));
        inventory.getSpareChunksList().stream()
                .filter(id -> tables.test(id.getTableId()))
                .forEach(id -> registry.addHolder(id, worker.id(), worker.bootId(), false));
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
