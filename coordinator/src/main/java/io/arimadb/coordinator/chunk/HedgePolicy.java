package io.arimadb.coordinator.chunk;

import io.arimadb.rpc.scheduler.JobState;
import java.time.Duration;

/**
 * Decides when an attempt is a straggler. It compares the attempts of one job with each other, so that a cluster that is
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

    private static final int MAX_DELAY_EXPONENT = 8;

    /** Many slow attempts usually mean a busy cluster. But several workers can also stall and still send heartbeats. */
    static final long WIDESPREAD_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

    private static final int WIDESPREAD_DELAY_FACTOR = 4;

    private int completedCount;
    private long completedNanos;
    private long completedRows;
    private boolean hasCompletedBuild;

    record Work(long rowsPerCore, boolean includesBuild) {}

    void recordCompletion(Work work, long elapsedNanos) {
        completedCount++;
        completedNanos += elapsedNanos;
        completedRows += work.rowsPerCore;
        hasCompletedBuild |= work.includesBuild;
    }

    /** Returns the time after which an attempt is a straggler. */
    long getDelayNanos(Work work, JobState state) {
        double delayNanos = completedCount == 0
                ? UNCOMPARED_DELAY_NANOS + UNCOMPARED_NANOS_PER_ROW * work.rowsPerCore
                : MINIMUM_DELAY_NANOS
                        + SLOWDOWN_FACTOR
                                * completedNanos
                                * Math.max(1.0 / completedCount, work.rowsPerCore / (completedRows + 1.0));
        if (work.includesBuild && !hasCompletedBuild) {
            delayNanos += BUILD_ALLOWANCE_NANOS + BUILD_NANOS_PER_ROW * work.rowsPerCore;
        }
        if (completedCount == 0) {
            // Each round of hedges lengthens the delay, which bounds the work wasted on a task that is slow everywhere.
            delayNanos *= Math.pow(4, Math.min(state.getHedgeRoundCount(), MAX_DELAY_EXPONENT));
        }
        if (state.getTimelyWorkerCount() > Math.max(1, completedCount / 3)) {
            delayNanos = (WIDESPREAD_DELAY_FACTOR * delayNanos + WIDESPREAD_DELAY_NANOS)
                    * (completedCount == 0 ? WIDESPREAD_DELAY_FACTOR : 1);
        }
        return (long) delayNanos;
    }
}
