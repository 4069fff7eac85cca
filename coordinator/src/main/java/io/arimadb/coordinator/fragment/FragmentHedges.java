package io.arimadb.coordinator.fragment;

import io.arimadb.rpc.scheduler.Attempt;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Decides when an attempt of one {@link FragmentJob} is a straggler. Not thread-safe. */
final class FragmentHedges {
    /** An attempt is a straggler after this, plus a multiple of the longest successful one. */
    private static final Duration MIN_HEDGE_DELAY = Duration.ofSeconds(2);

    private static final int HEDGE_FACTOR = 3;

    /** The hedge delay before any attempt has succeeded. */
    private static final Duration INITIAL_HEDGE_DELAY = Duration.ofSeconds(10);

    /** The workers on which an attempt has used half of its hedge delay, since they last finished one. */
    private final Set<Integer> slowWorkerIds = new HashSet<>();

    private int liveWorkerCount;
    private long longestNanos;

    void setLiveWorkers(Set<Integer> workerIds) {
        liveWorkerCount = workerIds.size();
        slowWorkerIds.retainAll(workerIds);
    }

    void recordAnswer(int workerId) {
        slowWorkerIds.remove(workerId);
    }

    void recordSuccess(long elapsedNanos) {
        longestNanos = Math.max(longestNanos, elapsedNanos);
    }

    /** They are then probably busy with other work. A hedge must neither add to that, nor make searches avoid them. */
    boolean areMostWorkersSlow() {
        return 2 * slowWorkerIds.size() > liveWorkerCount;
    }

    /** {@code idleCandidateTest} returns whether an idle worker can run the attempt's task. */
    long getDelayNanos(int workerId, long elapsedNanos, BooleanSupplier idleCandidateTest) {
        long delayNanos = longestNanos == 0
                ? INITIAL_HEDGE_DELAY.toNanos()
                : MIN_HEDGE_DELAY.toNanos() + HEDGE_FACTOR * longestNanos;
        if (elapsedNanos >= delayNanos / 2) {
            slowWorkerIds.add(workerId);
        }
        return elapsedNanos >= delayNanos && areMostWorkersSlow() && !idleCandidateTest.getAsBoolean()
                ? Attempt.NO_HEDGE
                : delayNanos;
    }
}
