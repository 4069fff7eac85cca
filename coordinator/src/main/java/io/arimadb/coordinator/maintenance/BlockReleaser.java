package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.util.List;

/**
 * Turns retired blocks into garbage once they have been unpinned for a grace period. The period covers short reads, which
 * pin nothing, and the time until a long read has pinned its snapshot.
 */
final class BlockReleaser {
    static final Duration GRACE_PERIOD = Duration.ofSeconds(10);

    private static final int MAX_BLOCKS_PER_RECORD = 10_000;

    private final Catalog catalog;
    private final InventoryTracker tracker;
    private final long epoch;
    private final GracePeriod<BlockId> gracePeriod;

    BlockReleaser(MaintenanceContext context, InventoryTracker tracker, long epoch) {
        this.catalog = context.catalog();
        this.tracker = tracker;
        this.epoch = epoch;
        gracePeriod = new GracePeriod<>(context.ticker(), GRACE_PERIOD);
    }

    void releaseBlocks() {
        CatalogState state = catalog.getLocalState();
        List<BlockId> releasedIds = gracePeriod.updateKeys(state.getReleasableBlocks()).stream()
                .limit(MAX_BLOCKS_PER_RECORD)
                .toList();
        if (!releasedIds.isEmpty()) {
            catalog.executeAsLeader(epoch, CatalogCommands.releaseBlocks(releasedIds));
            releasedIds.forEach(blockId -> tracker.requestListings(state.getReplicas(blockId)));
        }
    }
}
