package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.GroupAssignment;
import io.arimadb.coordinator.membership.WorkerStatus;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the replica groups in the catalog, and takes failed workers out of them. Not thread-safe. */
final class GroupUpdater {
    /** Workers are added and relabeled one after another, so blocks move only once the groups have been unchanged this long. */
    static final Duration STABILIZATION_PERIOD = Duration.ofSeconds(30);

    private static final Logger LOGGER = LoggerFactory.getLogger(GroupUpdater.class);

    private final MaintenanceContext context;
    private final long epoch;
    private final GracePeriod<Integer> replaceableWorkers;
    private final GracePeriod<List<List<Integer>>> unchangedGroups;

    GroupUpdater(MaintenanceContext context, long epoch) {
        this.context = context;
        this.epoch = epoch;
        replaceableWorkers = new GracePeriod<>(context.ticker(), ReplicaManager.FAILURE_GRACE_PERIOD);
        unchangedGroups = new GracePeriod<>(context.ticker(), STABILIZATION_PERIOD);
    }

    /** Returns whether the groups have been unchanged for {@link #STABILIZATION_PERIOD}. */
    boolean updateGroups(ReplicaView view) {
        GroupAssignment stored = view.getState().getGroupAssignment();
        Set<Integer> failedIds = replaceableWorkers.updateKeys(listReplaceableWorkers(view));
        stored.failedWorkerIds().stream()
                .filter(workerId -> view.getWorkers().containsKey(workerId) && !view.hasInventory(workerId))
                .forEach(failedIds::add);
        List<List<Integer>> groups = context.policy()
                .getGroups(new GroupAssignment(stored.groups(), failedIds))
                .getGroups();
        GroupAssignment updated = new GroupAssignment(groups, failedIds);
        // Until the first block, the groups are formed anew from all workers that have joined.
        if (!updated.equals(stored) && !view.getState().getAllReplicas().isEmpty()) {
            context.catalog().executeAsLeader(epoch, CatalogCommands.assignGroups(updated));
            LOGGER.info("The replica groups are {}, without the failed workers {}", groups, failedIds);
        }
        return !unchangedGroups.updateKeys(List.of(groups)).isEmpty();
    }

    /**
     * Returns the workers that are down while at least half of their zone is up. The others keep their groups: the rest of
     * their zone could not store their blocks, and after the outage of a zone nothing has to move.
     */
    private static List<Integer> listReplaceableWorkers(ReplicaView view) {
        return view.getWorkers().values().stream()
                .filter(worker -> !worker.draining())
                .collect(Collectors.groupingBy(WorkerStatus::zone))
                .values()
                .stream()
                .flatMap(zone -> {
                    List<Integer> downIds = zone.stream()
                            .map(WorkerStatus::id)
                            .filter(workerId -> !view.hasInventory(workerId))
                            .toList();
                    return 2 * downIds.size() <= zone.size() ? downIds.stream() : Stream.empty();
                })
                .toList();
    }
}
