package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.OpenTransaction;
import io.arimadb.coordinator.catalog.raft.CoordinatorRow;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Aborts the transactions of coordinators that stay unreachable, which would otherwise block garbage collection. */
final class OrphanedTransactions {
    static final Duration GRACE_PERIOD = Duration.ofSeconds(60);

    private static final Logger LOGGER = LoggerFactory.getLogger(OrphanedTransactions.class);

    private final Catalog catalog;
    private final Supplier<List<CoordinatorRow>> coordinators;
    private final long epoch;
    private final GracePeriod<OpenTransaction> gracePeriod;

    OrphanedTransactions(MaintenanceContext context, Supplier<List<CoordinatorRow>> coordinators, long epoch) {
        this.catalog = context.catalog();
        this.coordinators = coordinators;
        this.epoch = epoch;
        gracePeriod = new GracePeriod<>(context.ticker(), GRACE_PERIOD);
    }

    /** Returns whether any transaction was aborted. */
    boolean runRound() {
        List<Integer> unreachableIds = coordinators.get().stream()
                .filter(coordinator -> coordinator.role() == CoordinatorRow.Role.UNREACHABLE)
                .map(CoordinatorRow::id)
                .toList();
        Set<OpenTransaction> orphans = gracePeriod.updateKeys(catalog.getLocalState().getOpenTransactions().stream()
                .filter(transaction -> unreachableIds.contains(transaction.coordinatorId()))
                .toList());
        for (OpenTransaction orphan : orphans) {
            catalog.executeAsLeader(epoch, CatalogCommands.abortTransaction(orphan.id()));
            LOGGER.info("Aborted transaction {} of unreachable coordinator {}", orphan.id(), orphan.coordinatorId());
        }
        return !orphans.isEmpty();
    }
}
