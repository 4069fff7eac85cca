package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.storage.BlockId;
import java.util.Set;

/**
 * How one worker's block files differed from the catalog when they were listed.
 *
 * @param worker the worker's status before the listing
 * @param missingIds the replicas that the catalog had before the listing, and the worker did not have
 * @param unrecordedIds the files that were not replicas: uncommitted, garbage or surplus copies
 */
record Inventory(
        WorkerStatus worker, String diskId, long copyToken, Set<BlockId> missingIds, Set<BlockId> unrecordedIds) {
    /** Returns whether the worker has neither restarted nor lost a block since the listing. */
    boolean isCurrent(WorkerStatus status) {
        return status.bootId() == worker.bootId() && status.lostBlockCount() == worker.lostBlockCount();
    }
}
