package io.arimadb.coordinator.membership;

import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.SegmentUsage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker's registration and its latest heartbeat. Before the first heartbeat, the numbers are 0 and {@code segments}
 * is empty.
 *
 * @param zone empty for a worker without one
 * @param draining whether the worker is being decommissioned, and so takes no new data
 * @param bootId changes whenever the worker's process restarts
 * @param lostBlockCount increases whenever the process finds a block to be corrupt or missing
 */
public record WorkerStatus(
        int id,
        NodeAddress address,
        String zone,
        boolean live,
        boolean draining,
        long bootId,
        int coreCount,
        long lostBlockCount,
        List<SegmentUsage> segments) {

    public long getMemoryBudgetBytes() {
        return segments.stream().mapToLong(SegmentUsage::getMemoryBudgetBytes).sum();
    }

    public long getFreeDiskBytes() {
        return segments.stream()
                .mapToLong(segment -> Math.max(0, segment.getDiskBudgetBytes() - segment.getDiskUsedBytes()))
                .sum();
    }

    /** Returns the space for new blocks. A worker that cannot store one has none, although deleting files would not help it. */
    public long getWritableDiskBytes() {
        return segments.stream().anyMatch(segment -> segment.getHasDiskFault() || segment.getIndexUsedRatio() >= 1)
                ? 0
                : getFreeDiskBytes();
    }

    /** Returns whether new data may be placed on this worker. */
    public boolean isWritable() {
        return live && !draining;
    }

    public long getDiskBudgetBytes() {
        return segments.stream().mapToLong(SegmentUsage::getDiskBudgetBytes).sum();
    }

    /** Returns whether the worker is live and certainly has every block that it stored at or after {@code earlier}. */
    public boolean hasKeptBlocksSince(@Nullable WorkerStatus earlier) {
        return live && earlier != null && earlier.bootId == bootId && earlier.lostBlockCount == lostBlockCount;
    }
}
