package io.arimadb.model.series;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;

/**
 * The result of a task on one chunk or on consecutive chunks: a node of the merge tree.
 *
 * @param sums combined across chunks by {@code reduction}; the length depends on the task alone
 * @param chunkOutputs one possibly empty array per chunk, such as its end state
 */
public record TaskResult(double[] sums, List<double[]> chunkOutputs, Reduction reduction) {
    public TaskResult(double[] sums, List<double[]> chunkOutputs) {
        this(sums, chunkOutputs, Reduction.SUM);
    }

    /** Returns the result for this node's chunks followed by those of {@code next}. */
    public TaskResult merge(TaskResult next) {
        checkArgument(sums.length == next.sums.length, "sum counts differ: %s and %s", sums.length, next.sums.length);
        List<double[]> mergedOutputs = new ArrayList<>(chunkOutputs.size() + next.chunkOutputs.size());
        mergedOutputs.addAll(chunkOutputs);
        mergedOutputs.addAll(next.chunkOutputs);
        return new TaskResult(reduction.combineSums(sums, next.sums), mergedOutputs, reduction);
    }
}
