package io.arimadb.rpc.scheduler;

import java.time.Duration;

/** The durations of finished attempts, with which those that still run are compared. Their sizes have one unit. Thread-safe. */
public final class PeerTimes {
    /** The time of a tiny attempt is mostly overhead. Scaled to a large one, it would leave a stalled worker unhedged for hours. */
    private static final long MAX_EXTRAPOLATION_NANOS = Duration.ofSeconds(10).toNanos();

    private int count;
    private double totalNanos;
    private double totalSize;

    public synchronized void addAttempt(double size, long elapsedNanos) {
        count++;
        totalNanos += elapsedNanos;
        totalSize += size;
    }

    public synchronized int getCount() {
        return count;
    }

    /** Returns 0 without a finished attempt. A small attempt is allowed the mean time, since part of it does not depend on the size. */
    public synchronized double estimateNanos(double size) {
        if (count == 0) {
            return 0;
        }
        double meanNanos = totalNanos / count;
        return Math.clamp(totalNanos * size / (totalSize + 1), meanNanos, meanNanos + MAX_EXTRAPOLATION_NANOS);
    }
}
