package io.arimadb.rpc.scheduler;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import java.util.List;
import java.util.Optional;

/** One call that runs some tasks of a {@link Job}. Those that are not done when it ends are assigned again. */
public interface Attempt<R> {
    /** The worker id of an attempt on another kind of node, whose health is not tracked. */
    int NO_WORKER = -1;

    /** The hedge delay of an attempt that cannot be hedged at present. */
    long NO_HEDGE = Long.MAX_VALUE;

    int getWorkerId();

    List<Integer> getTaskIndexes();

    /** Starts the call without blocking. The future is canceled if the job ends first. */
    ListenableFuture<R> startCall();

    /** Takes the result, of which some or all may be for tasks that are done already. */
    void acceptResult(R result, long elapsedNanos);

    /**
     * Returns whether the accepted result showed that the assignment rested on outdated information. Such an attempt may
     * complete no task without counting as a failure. A job must allow that only a bounded number of times.
     */
    default boolean wasAssignmentOutdated() {
        return false;
    }

    /** Is told of a failure that the job's {@link RetryPolicy} tolerates. */
    default void acceptFailure(ArimadbException failure) {}

    /**
     * Starts asking the worker for a number that changes while it computes for this attempt. Without a probe, the attempt
     * counts as advancing, and needs a deadline of its own. See {@link Job#detectsStalls}.
     */
    default Optional<ListenableFuture<Long>> startActivityProbe() {
        return Optional.empty();
    }

    /** Is told that the attempt's tasks are being assigned again while it still runs. */
    default void markAsStraggler() {}

    /** Returns whether the attempt became a straggler only because other workers were idle. Other jobs then still use its worker. */
    default boolean isHedgeSpeculative() {
        return false;
    }

    /**
     * Returns the time since its start at which the attempt becomes a straggler. The scheduler asks again at that time,
     * after other attempts end, and at least five times a second.
     */
    long getHedgeDelayNanos(long elapsedNanos);
}
