package io.arimadb.coordinator.catalog.raft;

/**
 * The number of bytes that a leader sends to one follower before it waits for their acknowledgement. Such a burst takes about a heartbeat
 * interval: status calls would queue behind a larger one, and smaller ones would spend the transfer on round trips. Thread-safe.
 */
final class TransferWindow {
    /** So low that the burst allowance of a throttled link does not lead to a window that outlasts the election timeout. */
    private static final double MAX_GROWTH_FACTOR = 1.125;

    private double windowBytes = RaftSettings.PART_BYTES;
    private long minElapsedNanos = Long.MAX_VALUE;

    /** Returns a multiple of {@link RaftSettings#PART_BYTES}. */
    synchronized int getByteCount() {
        return (int) (windowBytes / RaftSettings.PART_BYTES) * RaftSettings.PART_BYTES;
    }

    synchronized void recordBurst(int byteCount, long elapsedNanos) {
        int previousBytes = getByteCount();
        // At the smallest window the round trip is measured anew, since it may have grown.
        minElapsedNanos =
                previousBytes == RaftSettings.PART_BYTES ? elapsedNanos : Math.min(minElapsedNanos, elapsedNanos);
        long heartbeatNanos = RaftSettings.HEARTBEAT_INTERVAL.toNanos();
        // The round trip alone may take a heartbeat interval.
        double factor = Math.max(heartbeatNanos, minElapsedNanos + heartbeatNanos / 3.0) / elapsedNanos;
        // A burst that is far below the window shows nothing about a larger one.
        double maxFactor = 2L * byteCount > previousBytes ? MAX_GROWTH_FACTOR : 1;
        windowBytes = Math.clamp(
                windowBytes * Math.min(factor, maxFactor), RaftSettings.PART_BYTES, RaftSettings.MAX_RECORD_BYTES);
    }

    /** The next burst may repeat parts that the follower has, so it is a single one. */
    synchronized void recordFailure() {
        windowBytes = RaftSettings.PART_BYTES;
    }
}
