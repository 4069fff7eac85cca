package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.OpenTransaction;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Turns retired blocks into garbage. A long read pins its table only after it has started, when blocks of its snapshot
 * may already be retired. So a block waits for a grace period, and then for the pins that exist at that moment.
 */
final class BlockReleaser {
    static final Duration GRACE_PERIOD = Duration.ofSeconds(10);

    private static final int MAX_BLOCKS_PER_RECORD = 10_000;

    private final Catalog catalog;
    private final InventoryTracker tracker;
    private final long epoch;
    private final GracePeriod<BlockId> gracePeriod;
    /** For each block past its grace period, the newest transaction that was open when the period expired. */
    private final Map<BlockId, Long> lastReaderIds = new HashMap<>();

    BlockReleaser(MaintenanceContext context, InventoryTracker tracker, long epoch) {
        this.catalog = context.catalog();
        this.tracker = tracker;
        this.epoch = epoch;
        gracePeriod = new GracePeriod<>(context.ticker(), GRACE_PERIOD);
    }

    void releaseBlocks() {
        CatalogState state = catalog.getLocalState();
        Set<BlockId> expiredIds = gracePeriod.updateKeys(state.getReleasableBlocks());
        long newestId = state.getOpenTransactions().stream()
                .mapToLong(OpenTransaction::id)
                .max()
                .orElse(0);
        lastReaderIds.keySet().retainAll(expiredIds);
        expiredIds.forEach(blockId -> lastReaderIds.putIfAbsent(blockId, newestId));
        List<BlockId> releasedIds = lastReaderIds.entrySet().stream()
                .filter(entry -> !state.isPinnedUpTo(entry.getKey(), entry.getValue()))
                .map(Map.Entry::getKey)
                .limit(MAX_BLOCKS_PER_RECORD)
                .toList();
        if (!releasedIds.isEmpty()) {
            catalog.executeAsLeader(epoch, CatalogCommands.releaseBlocks(releasedIds));
            releasedIds.forEach(blockId -> tracker.requestListings(state.getReplicas(blockId)));
        }
    }
}
