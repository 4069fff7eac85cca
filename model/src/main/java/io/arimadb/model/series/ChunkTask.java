package io.arimadb.model.series;

import java.util.List;

/** A pure function of one chunk, with the arguments that all chunks share. Equal tasks give equal results. */
public interface ChunkTask {
    /** Returns how many of the values that precede a chunk this task reads. */
    int historyLength();

    /** Only the output of the last chunk of each group is defined in a result. Groups require a {@link StatefulTask}. */
    default ChunkGroups groups() {
        return ChunkGroups.NONE;
    }

    /** Returns whether this task is repeated on every version of a series, and ignores a chunk's position in it. */
    default boolean isSummary() {
        return false;
    }

    /** Returns the number of sums of a summary whose results have {@link Reduction#FIXED_POINT_SUM}, and otherwise 0. */
    default int countFixedPointSums() {
        return 0;
    }

    /** Returns whether this task can share one read of a chunk with other evaluations. */
    default boolean isEvaluation() {
        return false;
    }

    /** Returns whether this evaluation only prepares the start states of another, which usually takes few rows. */
    default boolean isPreparation() {
        return false;
    }

    /** Returns whether this evaluation takes only a few nanoseconds a row. */
    default boolean isLight() {
        return false;
    }

    /** Returns whether a fit usually takes three or more of these evaluations, with the same history. */
    default boolean isRepeated() {
        return false;
    }

    /** Returns the size of this task on {@code chunkCount} chunks of at most {@code rowCount} rows. */
    TaskSize estimateSize(int chunkCount, int rowCount);

    /** Runs on the calling thread. {@code input.task()} must be this task. */
    TaskResult execute(ChunkValues chunk, TaskInput input);

    /** As {@link #execute} for each of {@code inputs}, which are evaluations of this class, in one read of {@code chunk} from memory. */
    default List<TaskResult> executeBatch(ChunkValues chunk, List<TaskInput> inputs) {
        return inputs.stream().map(input -> input.task().execute(chunk, input)).toList();
    }
}
