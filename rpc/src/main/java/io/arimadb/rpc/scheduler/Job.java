package io.arimadb.rpc.scheduler;

import java.util.List;

/**
 * Idempotent tasks, known by their indexes, and the choice of workers for them.
 *
 * <p>The scheduler calls a job and its attempts from one thread at a time. An exception from any of those calls fails
 * the job, and a call that blocks delays all of the job's events.
 */
public interface Job {
    int getTaskCount();

    /** Returns whether the {@link RetryPolicy}'s timeout also applies while attempts run without any activity. */
    default boolean detectsStalls() {
        return false;
    }

    /** Returns whether the attempts that end during one assignment share the next. That suits many short tasks, as an assignment visits all. */
    default boolean batchesAssignments() {
        return false;
    }

    /** Once true, it stays true. */
    boolean isDone(int taskIndex);

    /**
     * Divides the ascending {@code taskIndexes} among new attempts. A task that is left out is offered again when an
     * attempt ends or becomes a straggler, or after {@link JobState#postponeAssignment}.
     */
    List<? extends Attempt<?>> assignTasks(List<Integer> taskIndexes, JobState state);
}
