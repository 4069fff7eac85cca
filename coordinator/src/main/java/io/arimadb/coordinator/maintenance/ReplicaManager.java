package io.arimadb.coordinator.maintenance;

import com.google.common.base.Suppliers;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.OpenTransaction;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One epoch's management of replicas. Its steps must run on one thread, which {@link FileSweeper} relies on. */
final class ReplicaManager {
    /** A worker that restarts within this time causes no copying. */
    static final Duration FAILURE_GRACE_PERIOD = Duration.ofSeconds(60);

    private static final Duration BALANCING_INTERVAL = Duration.ofSeconds(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaManager.class);

    private final MaintenanceContext context;
    private final long epoch;
    private final InventoryTracker tracker;
    private final RestorePointDiscarder pointDiscarder;
    private final SearchExpirer searchExpirer;
    private final BlockReleaser releaser;
    private final FileSweeper sweeper;
    private final GroupUpdater groupUpdater;
    private final ReplicaRepairer repairer;
    private final GracePeriod<Integer> downWorkers;
    private final GracePeriod<Integer> disconnectedWorkers;
    private final GracePeriod<Integer> drainingWorkers;
    /** For each draining worker, the transactions that were open when it started draining, and may have written to it. */
    private final Map<Integer, Set<OpenTransaction>> earlierTransactions = new HashMap<>();

    private Map<BlockId, List<Integer>> moves = Map.of();
    private long nextBalancingNanos = Long.MIN_VALUE;
    /** Whether the last round had nothing to copy or drop. */
    private boolean isIdle;

    private volatile Supplier<List<TableReplication>> lastHealth = List::of;

    ReplicaManager(MaintenanceContext context, BooleanSupplier hasSearches, long epoch) {
        this.context = context;
        this.epoch = epoch;
        tracker = new InventoryTracker(context);
        pointDiscarder = new RestorePointDiscarder(context, epoch);
        searchExpirer = new SearchExpirer(context, epoch);
        releaser = new BlockReleaser(context, tracker, epoch);
        sweeper = new FileSweeper(context, tracker, epoch);
        groupUpdater = new GroupUpdater(context, epoch);
        repairer = new ReplicaRepairer(context, tracker, new CopyThrottle(context.ticker(), hasSearches), epoch);
        downWorkers = new GracePeriod<>(context.ticker(), FAILURE_GRACE_PERIOD);
        disconnectedWorkers = new GracePeriod<>(context.ticker(), FAILURE_GRACE_PERIOD);
        drainingWorkers = new GracePeriod<>(context.ticker(), FAILURE_GRACE_PERIOD);
    }

    /** Returns whether the round changed replicas, so that another one should follow soon. */
    boolean runRound() {
        repairer.resolveLastCommit();
        pointDiscarder.discardPoints(Instant.now(), tracker.createView());
        searchExpirer.expireSearches(Instant.now());
        releaser.releaseBlocks();
        sweeper.sweepFiles(tracker.refreshInventories());
        // A worker that sends heartbeats but cannot be listed is replaced like one that is down.
        ReplicaView view = tracker.createView();
        lastHealth =
                Suppliers.memoize(() -> view.describeTables(context.policy().getGroups()));
        Set<Integer> failedWorkerIds = downWorkers.updateKeys(listWorkerIds(worker -> !view.hasInventory(worker.id())));
        removeDrainedWorkers(view);
        boolean areGroupsStable = groupUpdater.updateGroups(view);
        updateMoves(areGroupsStable);
        RepairPlanner.Plan plan = new RepairPlanner(context, tracker.createView(), failedWorkerIds, repairer::isFailing)
                .createPlan(moves, areGroupsStable);
        isIdle = plan.removals().isEmpty() && plan.copies().isEmpty();
        return repairer.executePlan(plan);
    }

    /** May be called from any thread. */
    List<TableReplication> getLastHealth() {
        return lastHealth.get();
    }

    /** Balances the disks only while no other copy is due, which would change the amounts. */
    private void updateMoves(boolean areGroupsStable) {
        if (!areGroupsStable) {
            moves = Map.of();
        } else if (isIdle && context.ticker().read() >= nextBalancingNanos) {
            moves = DiskBalancer.planMoves(
                    tracker.createView(), context.policy().getGroups());
            nextBalancingNanos = context.ticker().read() + BALANCING_INTERVAL.toNanos();
            if (!moves.isEmpty()) {
                LOGGER.info("Moving {} blocks to replica sets with fewer bytes", moves.size());
            }
        }
    }

    /** The catalog refuses a commit that names a removed worker, so earlier transactions get a grace period to finish. */
    private void removeDrainedWorkers(ReplicaView view) {
        // A failed worker that sends heartbeats again may have copies that no listing has shown yet.
        Set<Integer> disconnectedIds = disconnectedWorkers.updateKeys(listWorkerIds(worker -> !worker.live()));
        List<Integer> drainingIds = listWorkerIds(WorkerStatus::draining);
        CatalogState state = context.catalog().getLocalState();
        Set<Integer> overdueIds = drainingWorkers.updateKeys(drainingIds);
        earlierTransactions.keySet().retainAll(drainingIds);
        for (Integer workerId : drainingIds) {
            Set<OpenTransaction> writers =
                    earlierTransactions.computeIfAbsent(workerId, _ -> Set.copyOf(state.getOpenTransactions()));
            boolean awaitsWriters =
                    !overdueIds.contains(workerId) && !Collections.disjoint(writers, state.getOpenTransactions());
            if (!awaitsWriters
                    && state.getAllReplicas().values().stream().noneMatch(replicas -> replicas.contains(workerId))
                    && (disconnectedIds.contains(workerId) || !canHaveRequiredCopy(view, workerId))) {
                context.catalog().executeAsLeader(epoch, CatalogCommands.removeWorker(workerId));
                LOGGER.info("Worker {} is decommissioned and can be stopped", workerId);
            }
        }
    }

    /** Returns whether a repair may need one of the worker's unrecorded copies, which its removal would make unreachable. */
    private static boolean canHaveRequiredCopy(ReplicaView view, int workerId) {
        return view.getState().getAllReplicas().keySet().stream()
                .filter(blockId -> !view.hasInventory(workerId)
                        || view.listUnrecordedCopies(blockId).contains(workerId))
                .anyMatch(blockId -> !view.isFullyReplicated(blockId));
    }

    private List<Integer> listWorkerIds(Predicate<WorkerStatus> filter) {
        return context.membership().getWorkers().stream()
                .filter(filter)
                .map(WorkerStatus::id)
                .toList();
    }
}
