package io.arimadb.coordinator.maintenance;

import com.google.common.collect.Sets;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.OpenTransaction;
import io.arimadb.coordinator.membership.WorkerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Keeps the latest inventory of each worker, and decides when to list a worker again. */
final class InventoryTracker {
    private static final Duration MIN_LISTING_INTERVAL = Duration.ofSeconds(10);
    /** Limits the periodic listings of a large cluster to 20 per second. */
    private static final Duration LISTING_INTERVAL_PER_WORKER = Duration.ofMillis(50);

    private static final int MAX_LISTINGS_PER_ROUND = 100;

    private final MaintenanceContext context;
    private final Map<Integer, Inventory> inventories = new HashMap<>();
    private final Map<Integer, Long> listingNanos = new HashMap<>();
    /**
     * For each worker, the transactions that were open after it restarted or lost a block. Their commits can record
     * replicas that are already gone.
     */
    private final Map<Integer, Set<Long>> suspectTransactionIds = new HashMap<>();

    InventoryTracker(MaintenanceContext context) {
        this.context = context;
    }

    /** Lists the workers that are due, and returns their new inventories. */
    Collection<Inventory> refreshInventories() {
        List<WorkerStatus> dueWorkers = listDueWorkers();
        if (dueWorkers.isEmpty()) {
            return List.of();
        }
        CatalogState state = context.catalog().readUnconfirmed();
        Set<Long> openIds = getOpenTransactionIds(state);
        Map<Integer, Inventory> refreshed = InventoryReader.readInventories(context, state, dueWorkers);
        // A worker that does not answer must not count as a replica on the strength of an old listing.
        dueWorkers.stream()
                .map(WorkerStatus::id)
                .filter(workerId -> !refreshed.containsKey(workerId))
                .forEach(inventories::remove);
        refreshed.forEach((workerId, inventory) -> {
            Inventory previous = inventories.put(workerId, inventory);
            boolean isUnchanged = previous != null && previous.isCurrent(inventory.worker());
            suspectTransactionIds.merge(
                    workerId,
                    openIds,
                    (suspectIds, _) -> isUnchanged ? Set.copyOf(Sets.intersection(suspectIds, openIds)) : openIds);
            listingNanos.put(workerId, context.ticker().read());
        });
        return refreshed.values();
    }

    /** Makes the next refresh list the given workers. */
    void requestListings(Collection<Integer> workerIds) {
        workerIds.forEach(listingNanos::remove);
    }

    ReplicaView createView() {
        return new ReplicaView(
                context.catalog().getLocalState(), context.membership().getWorkers(), inventories);
    }

    private List<WorkerStatus> listDueWorkers() {
        List<WorkerStatus> workers = new ArrayList<>(context.membership().getWorkers());
        long intervalNanos =
                Math.max(MIN_LISTING_INTERVAL.toNanos(), LISTING_INTERVAL_PER_WORKER.toNanos() * workers.size());
        Set<Long> openIds = getOpenTransactionIds(context.catalog().getLocalState());
        // A random order keeps unresponsive workers from taking the whole limit in every round.
        Collections.shuffle(workers, context.getScheduler().getRandom());
        return workers.stream()
                .filter(worker -> worker.live() && isDue(worker, intervalNanos, openIds))
                .limit(MAX_LISTINGS_PER_ROUND)
                .toList();
    }

    private boolean isDue(WorkerStatus worker, long intervalNanos, Set<Long> openIds) {
        Inventory inventory = inventories.get(worker.id());
        Long lastNanos = listingNanos.get(worker.id());
        return inventory == null
                || !inventory.isCurrent(worker)
                || lastNanos == null
                || context.ticker().read() - lastNanos >= intervalNanos
                || !openIds.containsAll(suspectTransactionIds.getOrDefault(worker.id(), Set.of()));
    }

    private static Set<Long> getOpenTransactionIds(CatalogState state) {
        return state.getOpenTransactions().stream().map(OpenTransaction::id).collect(Collectors.toSet());
    }
}
