package io.arimadb.rpc.scheduler;

import io.arimadb.common.ArimadbException;
import java.util.Set;

/** What the scheduler knows of a running {@link Job}. For use within the scheduler's calls to that job only. */
public interface JobState {
    /** Returns a live view of the workers that failed or were stragglers in this job. */
    Set<Integer> getAvoidedWorkerIds();

    void clearAvoidedWorkers();

    /** Returns the number of workers with a running attempt that is not a straggler. */
    int getTimelyWorkerCount();

    /** Returns how many times one or more attempts became stragglers. */
    int getHedgeRoundCount();

    /** Delays the next assignment as the job's {@link RetryPolicy} says, or throws if there is to be none. */
    void postponeAssignment(ArimadbException cause);
}
