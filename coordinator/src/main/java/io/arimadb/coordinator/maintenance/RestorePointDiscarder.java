package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.CatalogSize;
import io.arimadb.coordinator.catalog.RestorePoint;
import io.arimadb.coordinator.catalog.UndoCommands;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Discards the restore points that {@link RestorePointExpiry} chooses, and those that exceed the limit of {@link CatalogSize}. */
final class RestorePointDiscarder {
    /** Lets the freed space appear in the heartbeats, so that one shortage does not discard ever more points. */
    static final Duration DISPLACEMENT_INTERVAL = BlockReleaser.GRACE_PERIOD.plusSeconds(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(RestorePointDiscarder.class);

    private final MaintenanceContext context;
    private final long epoch;
    private final long maxCatalogBytes;
    private final GracePeriod<BlockId> lostBlocks;
    private long nextDisplacementNanos = Long.MIN_VALUE;

    RestorePointDiscarder(MaintenanceContext context, long epoch) {
        this(context, epoch, CatalogSize.MAX_BYTES);
    }

    RestorePointDiscarder(MaintenanceContext context, long epoch, long maxCatalogBytes) {
        this.maxCatalogBytes = maxCatalogBytes;
        this.context = context;
        this.epoch = epoch;
        lostBlocks = new GracePeriod<>(context.ticker(), ReplicaManager.FAILURE_GRACE_PERIOD);
    }

    void discardPoints(Instant now, ReplicaView view) {
        RestorePointExpiry expiry = new RestorePointExpiry(view);
        Set<BlockId> lostIds = lostBlocks.updateKeys(expiry.listLostBlocks());
        List<RestorePoint> points = expiry.listExpiredPoints(now);
        if (points.isEmpty()) {
            points = expiry.listPointsWithBlocks(lostIds);
            if (!points.isEmpty()) {
                LOGGER.warn(
                        "Discarding {} restore points before their time, because their lost blocks delay a decommissioning",
                        points.size());
            }
        }
        if (points.isEmpty()) {
            points = CatalogSize.listExcessPoints(context.catalog().getLocalState(), maxCatalogBytes);
            if (!points.isEmpty()) {
                LOGGER.warn("Discarding {} restore points before their time, to free heap memory", points.size());
            }
        }
        if (points.isEmpty() && context.ticker().read() >= nextDisplacementNanos) {
            points = expiry.listDisplacedPoints();
            if (!points.isEmpty()) {
                LOGGER.warn("Discarding {} restore points before their time, to free disk space", points.size());
                nextDisplacementNanos = context.ticker().read() + DISPLACEMENT_INTERVAL.toNanos();
            }
        }
        if (!points.isEmpty()) {
            context.catalog().executeAsLeader(epoch, UndoCommands.discardPoints(points));
        }
    }
}
