package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.storage.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys that clustering stores as one block, their visible rows, and their {@link BaseBlocks base block}. */
record TableRange(KeyRange keys, long rowCount, @Nullable BlockEntry baseBlock) {
    /** Returns whether the base block has at least half of the rows, so that the range stays on its workers. */
    boolean isPlaced() {
        return baseBlock != null && 2 * baseBlock.rowCount() >= rowCount;
    }

    /** Returns the replicas of the base block, or none if the range is not placed. */
    List<Integer> getWorkerIds(CatalogState state) {
        return baseBlock != null && isPlaced() ? state.getReplicas(baseBlock.id()) : List.of();
    }
}
