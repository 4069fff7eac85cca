package io.arimadb.coordinator.chunk;

import io.arimadb.rpc.scheduler.JobState;
import io.arimadb.rpc.scheduler.PeerTimes;
import java.time.Duration;

/**
 * Decides when an attempt is a straggler. It compares the attempts of one job with each other, so that a cluster that is
 * uniformly busy does not make itself busier.
 */
final class HedgePolicy {
    /** Added to the delay if the hedge must first fetch rows from other workers. */
    private static final long TRANSFER_ALLOWANCE_NANOS = Duration.ofMillis(300).toNanos();

    private static final long MINIMUM_DELAY_NANOS = Duration.ofMillis(60).toNanos();

    /** The delay while no finished attempt is available for comparison, before the allowance for each row. */
    private static final long UNCOMPARED_DELAY_NANOS = Duration.ofMillis(400).toNanos();

    private static final long UNCOMPARED_NANOS_PER_ROW = 50;
    /** Allows for a block that is read from a slow disk. */
    private static final long LOCAL_BUILD_NANOS_PER_ROW = 200;

    private static final long REMOTE_BUILD_NANOS_PER_ROW = 1000;
    /** Above the factor of 2.3 by which healthy machines can differ. */
    private static final double SLOWDOWN_FACTOR = 2.5;
    /** Applies to the time that is expected from a worker's measured speed. */
    private static final double MEASURED_SLOWDOWN_FACTOR = 1.5;

    private static final int MAX_DELAY_EXPONENT = 8;

    /** Many slow attempts usually mean a busy cluster. But several workers can also stall and still send heartbeats. */
    static final long WIDESPREAD_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

    private static final int WIDESPREAD_DELAY_FACTOR = 4;

    private final PeerTimes byRows = new PeerTimes();
    private final PeerTimes bySpeed = new PeerTimes();
    private final PeerTimes builds = new PeerTimes();

    /** All rows are per core. Local rows are built from the worker's own blocks, and remote ones from its peers'. */
    record Work(long rowsPerCore, long localBuildRows, long remoteBuildRows, WorkerSpeeds.Estimate speed) {
        boolean includesBuild() {
            return localBuildRows + remoteBuildRows > 0;
        }

        private long getMaxBuildNanos() {
            return LOCAL_BUILD_NANOS_PER_ROW * localBuildRows + REMOTE_BUILD_NANOS_PER_ROW * remoteBuildRows;
        }
    }

    /** Returns the longer delay of a hedge that would fetch its rows from other workers, which slows them all. */
    static long extendForTransfer(long delayNanos, Work work) {
        return delayNanos
                + TRANSFER_ALLOWANCE_NANOS
                + Math.min(delayNanos, REMOTE_BUILD_NANOS_PER_ROW * work.rowsPerCore);
    }

    void recordCompletion(Work work, long elapsedNanos) {
        if (work.includesBuild()) {
            builds.addAttempt((double) work.getMaxBuildNanos(), elapsedNanos);
        } else {
            byRows.addAttempt((double) work.rowsPerCore, elapsedNanos);
            bySpeed.addAttempt(work.rowsPerCore / work.speed.getSpeed(), elapsedNanos);
        }
    }

    /** Returns the time after which an attempt is a straggler. */
    long getDelayNanos(Work work, JobState state) {
        int completedCount = byRows.getCount() + builds.getCount();
        double delayNanos = completedCount == 0
                ? UNCOMPARED_DELAY_NANOS + UNCOMPARED_NANOS_PER_ROW * work.rowsPerCore
                : MINIMUM_DELAY_NANOS + getProcessingDelayNanos(work);
        if (work.includesBuild()) {
            delayNanos += getBuildDelayNanos(work);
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

    /** Scaling up the time of a much smaller build would also multiply its fixed costs, so the result is bounded. */
    private double getBuildDelayNanos(Work work) {
        double maxDelayNanos =
                SLOWDOWN_FACTOR * builds.estimateNanos(0) + TRANSFER_ALLOWANCE_NANOS + work.getMaxBuildNanos();
        return builds.getCount() == 0
                ? maxDelayNanos
                : Math.min(maxDelayNanos, SLOWDOWN_FACTOR * builds.estimateNanos((double) work.getMaxBuildNanos()));
    }

    private double getProcessingDelayNanos(Work work) {
        if (byRows.getCount() == 0) {
            // The time of an attempt with a build includes its processing.
            return work.includesBuild() ? 0 : SLOWDOWN_FACTOR * builds.estimateNanos(0);
        }
        double delayNanos = SLOWDOWN_FACTOR * byRows.estimateNanos((double) work.rowsPerCore);
        return work.speed.isReliable()
                ? Math.min(
                        delayNanos,
                        MEASURED_SLOWDOWN_FACTOR * bySpeed.estimateNanos(work.rowsPerCore / work.speed.getSpeed()))
                : delayNanos;
    }
}
