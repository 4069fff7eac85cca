package io.arimadb.coordinator.chunk;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.GuardedTask;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkInventory;
import io.arimadb.rpc.proto.DropChunksRequest;
import io.arimadb.rpc.proto.ListChunksRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Background work on chunks: adopts those that an earlier driver built, makes second copies, and drops outdated ones. It
 * only saves time and memory, so a failed step is not repeated.
 */
public final class ChunkMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChunkMaintenance.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(2);

    private final ChunkCluster cluster;
    private final ChunkRegistry registry;
    private final ExecutorService executor;
    private final ChunkCopier copier;
    private final Set<Integer> listedWorkerIds = new HashSet<>();
    private final ListMultimap<Integer, ChunkId> pendingDrops = ArrayListMultimap.create();
    private final CompletableFuture<?> firstInventory;

    public ChunkMaintenance(ChunkCluster cluster, ChunkRegistry registry, ExecutorService executor) {
        this.cluster = cluster;
        this.registry = registry;
        this.executor = executor;
        this.copier = new ChunkCopier(cluster, registry);
        this.firstInventory = adoptChunks(cluster.getWorkers())
                .completeOnTimeout(null, INVENTORY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Waits until the workers have listed their chunks, so that a failover does not redistribute again. */
    public void awaitInventory() {
        Blocking.await(firstInventory);
    }

    /** Runs until the executor shuts down. */
    public void run() {
        GuardedTask round = new GuardedTask("chunk maintenance", this::runRound);
        while (!executor.isShutdown()) {
            round.run();
        }
    }

    private void runRound() {
        Blocking.sleep(INTERVAL);
        WorkerSet workers = cluster.getWorkers();
        adoptChunks(workers);
        dropOutdatedChunks(workers);
        copier.planCopies(workers).forEach(this::startStep);
    }

    @CanIgnoreReturnValue
    private CompletableFuture<Void> adoptChunks(WorkerSet workers) {
        return CompletableFuture.allOf(workers.getLiveWorkers().stream()
                .filter(worker -> listedWorkerIds.add(worker.id()))
                .map(worker -> startStep(() -> adoptChunksOf(worker)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void adoptChunksOf(WorkerStatus worker) {
        ChunkInventory inventory =
                cluster.client().call(worker.id(), stub -> stub.listChunks(ListChunksRequest.getDefaultInstance()));
        inventory.getBuiltChunksList().forEach(id -> registry.addHolder(id, worker.id(), worker.bootId(), true));
        inventory.getCopiedChunksList().forEach(id -> registry.addHolder(id, worker.id(), worker.bootId(), false));
    }

    private void dropOutdatedChunks(WorkerSet workers) {
        pendingDrops.putAll(registry.removeOutdatedChunks());
        for (int workerId :
                pendingDrops.keySet().stream().filter(workers::isLive).toList()) {
            DropChunksRequest request = DropChunksRequest.newBuilder()
                    .addAllIds(pendingDrops.removeAll(workerId))
                    .build();
            startStep(() -> cluster.client().call(workerId, stub -> stub.dropChunks(request)));
        }
    }

    @CanIgnoreReturnValue
    private CompletableFuture<Void> startStep(Runnable step) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        step.run();
                    } catch (ArimadbException e) {
                        LOGGER.debug("A chunk maintenance step failed: {}", e.getMessage());
                    }
                },
                executor);
    }
}
