package io.arimadb.coordinator.catalog;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.NodeAddress;

/**
 * A registered worker.
 *
 * @param id starts at 1
 * @param zone the failure domain that the worker was last started with, or empty
 * @param diskId identifies the worker's data directory
 * @param version increases with each change, and is unique across workers
 * @param zoneVersion the version that last replaced the zone, or 0
 * @param wasDecommissionedLive whether the worker was live when it was last decommissioned, so that its disk does not count as lost; always false
 *     before cluster version 3, and true for a worker that was draining at the raise
 */
public record WorkerEntry(
        int id,
        NodeAddress address,
        String zone,
        String diskId,
        WorkerState state,
        long version,
        long zoneVersion,
        boolean wasDecommissionedLive) {
    /** Throws {@code WORKER_DECOMMISSIONED} if this worker's data directory may not register again. */
    public void checkNotRemoved() {
        if (state == WorkerState.REMOVED) {
            throw new ArimadbException(
                    ErrorCode.WORKER_DECOMMISSIONED,
                    "worker %d was decommissioned; stop it, or empty its data directory to add it again".formatted(id));
        }
    }
}
