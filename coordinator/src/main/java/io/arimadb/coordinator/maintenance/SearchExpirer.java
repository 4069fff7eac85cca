package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.SearchCleanupCommands;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the searches that have outlasted the cluster's search retention. */
final class SearchExpirer {
    /** A check visits every stored search. */
    static final Duration CHECK_INTERVAL = Duration.ofSeconds(30);

    private static final Logger LOGGER = LoggerFactory.getLogger(SearchExpirer.class);

    private final MaintenanceContext context;
    private final long epoch;
    private long nextCheckNanos = Long.MIN_VALUE;

    SearchExpirer(MaintenanceContext context, long epoch) {
        this.context = context;
        this.epoch = epoch;
    }

    void expireSearches(Instant now) {
        if (context.ticker().read() < nextCheckNanos) {
            return;
        }
        nextCheckNanos = context.ticker().read() + CHECK_INTERVAL.toNanos();
        SearchCleanupCommands.planExpiry(context.catalog().getLocalState(), now).ifPresent(command -> {
            long searchCount = context.catalog().executeAsLeader(epoch, command);
            LOGGER.info("Deleted {} searches that outlasted search_retention", searchCount);
        });
    }
}
