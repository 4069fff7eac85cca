package io.arimadb.coordinator.simulation;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.ChunkDispatcher;
import io.arimadb.coordinator.chunk.ChunkMaintenance;
import io.arimadb.coordinator.chunk.ChunkRegistry;
import io.arimadb.coordinator.maintenance.Maintenance;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.rpc.chunk.ChunkClient;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The production services of one epoch. */
final class SimulatedLeader {
    private static final long IDLE_ROUND_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long BUSY_ROUND_DELAY_NANOS = Duration.ofMillis(100).toNanos();

    final long epoch;
    final BudgetedCache summaries = new BudgetedCache(new MemoryBudget(1 << 24), "summaries", 1 << 20);
    final ChunkRegistry registry;

    final ChunkDispatcher dispatcher;
    final ChunkMaintenance chunkMaintenance;
    final Maintenance maintenance;

    private final SimulatedCluster cluster;
    private boolean isDeposed;

    SimulatedLeader(SimulatedCluster cluster, int treeMergeWorkerCount) {
        this.cluster = cluster;
        epoch = cluster.catalog.getEpoch();
        ChunkCluster chunkCluster = new ChunkCluster(cluster.catalog, cluster, new ChunkClient(cluster.directory));
        registry = new ChunkRegistry(cluster.catalog, new MemoryBudget(1L << 30));
        ReplicaPolicy policy = new ReplicaPolicy(cluster.catalog, cluster, cluster.directory.getScheduler());
        maintenance = new Maintenance(
                cluster.catalog, cluster, cluster.directory, policy, List::of, new MemoryBudget(1L << 30));
        dispatcher = new ChunkDispatcher(chunkCluster, registry, maintenance.getSortedRanges(), treeMergeWorkerCount);
        chunkMaintenance =
                new ChunkMaintenance(chunkCluster, registry, maintenance.getSortedRanges(), () -> {}, () -> {});
        chunkMaintenance.setDrivenTables(_ -> true);
    }

    void startBlockMaintenance() {
        maintenance.createRounds(epoch).forEach((name, round) -> {
            if (!name.equals("compaction") || cluster.plantedFault != PlantedFault.NO_COMPACTION) {
                cluster.loop.execute(() -> runRound(round));
            }
        });
    }

    /** A running round of maintenance continues, as on a leader that has not yet learned of its successor. */
    void depose() {
        isDeposed = true;
        chunkMaintenance.close();
    }

    private void runRound(BooleanSupplier round) {
        if (isDeposed) {
            return;
        }
        boolean isBusy = false;
        try {
            isBusy = round.getAsBoolean();
        } catch (ArimadbException e) {
            cluster.loop.check(e.getCode() != ErrorCode.INTERNAL_ERROR, "progress", "maintenance failed: %s", e);
        }
        cluster.loop.schedule(isBusy ? BUSY_ROUND_DELAY_NANOS : IDLE_ROUND_DELAY_NANOS, () -> runRound(round));
    }
}
