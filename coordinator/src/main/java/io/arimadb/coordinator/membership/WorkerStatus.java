package io.arimadb.coordinator.membership;

import io.arimadb.rpc.ClusterVersion;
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

    /** Returns the used fraction of the limit of blocks. */
    public double getUsedIndexRatio() {
        return segments.stream()
                .mapToDouble(SegmentUsage::getIndexUsedRatio)
                .max()
                .orElse(0);
    }

    /** Returns the used fraction of the disk budget. It is 0 if the free space may be unknown, so that a fault is never a reason to delete data. */
    public double getUsedDiskRatio(ClusterVersion clusterVersion) {
        long usedBytes = getUsedDiskBytes();
        // A worker of release 0.6.0 reports no fault, only a budget that equals its usage, divided among the segments
        // and rounded down.
        boolean mayHaveFault = hasDiskFault()
                || (!clusterVersion.isAtLeast(ClusterVersion.THIRD)
                        && Math.abs(usedBytes - getDiskBudgetBytes()) < segments.size());
        return mayHaveFault || usedBytes == 0 ? 0 : (double) usedBytes / (usedBytes + getFreeDiskBytes());
    }

    public boolean hasDiskFault() {
        return segments.stream().anyMatch(SegmentUsage::getHasDiskFault);
    }

    public long getUsedDiskBytes() {
        return segments.stream().mapToLong(SegmentUsage::getDiskUsedBytes).sum();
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
