package io.arimadb.coordinator.chunk;

import java.time.Duration;

/**
 * Decides when an attempt is late. It compares the attempts of one job with each other, so that a cluster that is
 * uniformly busy does not make itself busier.
 */
final class HedgePolicy {
    /** The further delay before a hedge that would have to build its chunks. */
    static final long BUILD_ALLOWANCE_NANOS = Duration.ofMillis(300).toNanos();

    private static final long MINIMUM_DELAY_NANOS = Duration.ofMillis(100).toNanos();
    private static final long UNCOMPARED_DELAY_NANOS = Duration.ofMillis(400).toNanos();
    private static final long UNCOMPARED_NANOS_PER_ROW = 50;
    private static final long BUILD_NANOS_PER_ROW = 1000;
    /** Above the factor of 2 by which healthy machines can differ. */
    private static final double SLOWDOWN_FACTOR = 2.5;

    private int completedCount;
    private long completedNanos;
    private long completedRows;
    private boolean hasCompletedBuild;
    private int hedgeCount;

    record Work(long rowsPerCore, boolean includesBuild) {}

    void recordCompletion(Work work, long elapsedNanos) {
        completedCount++;
        completedNanos += elapsedNanos;
        completedRows += work.rowsPerCore;
        hasCompletedBuild |= work.includesBuild;
    }

    /** Each round of hedges lengthens the delay, which bounds the work wasted on a task that is slow everywhere. */
    void recordHedge() {
        hedgeCount++;
    }

    /** Returns by how much an attempt is late, or a number that is not positive if it is not. */
    long getOverdueNanos(Work work, long elapsedNanos, int runningCount) {
        if (runningCount > Math.max(1, completedCount / 3)) {
            return 0;
        }
        double delayNanos = completedCount == 0
                ? UNCOMPARED_DELAY_NANOS + UNCOMPARED_NANOS_PER_ROW * work.rowsPerCore
                : MINIMUM_DELAY_NANOS
                        + SLOWDOWN_FACTOR
                                * completedNanos
                                * Math.max(1.0 / completedCount, work.rowsPerCore / (completedRows + 1.0));
        if (work.includesBuild && !hasCompletedBuild) {
            delayNanos += BUILD_ALLOWANCE_NANOS + BUILD_NANOS_PER_ROW * work.rowsPerCore;
        }
        return elapsedNanos - (long) (delayNanos * (completedCount == 0 ? Math.pow(4, hedgeCount) : 1));
    }
}
