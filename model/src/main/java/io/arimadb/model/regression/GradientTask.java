package io.arimadb.model.regression;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.StatefulTask;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * The conditional sum of squares of a regression series without gaps, and half of its derivatives: by the terms of an {@link AdjointFilter},
 * by the mean, and by the coefficient of each regressor that is not in a table. If the design has a table, a chunk's input is the cells of the
 * rows that it needs, and its output is half of the derivative by the value of each of those rows.
 *
 * @param warmUpLength the rows before a window that determine its residuals
 * @param historyLength at least that; also the length of a window, so the tasks that share it share their reads
 * @param maxTableRowCount bounds the length of an output
 */
public record GradientTask(
        RegressionErrors errors,
        Order order,
        double[] armaCoefficients,
        int warmUpLength,
        int historyLength,
        int maxTableRowCount)
        implements StatefulTask {
    @Override
    public boolean isEvaluation() {
        return true;
    }

    /** Returns the index of the mean's derivative in the sums. */
    int getMeanIndex() {
        return 1 + AdjointFilter.countSums(order);
    }

    int countSums() {
        return getMeanIndex() + 1 + DesignWindow.Terms.countSums(errors);
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        long windowLength = ChunkValues.LANE_COUNT * (2L * historyLength + 2L * order.getMaLag());
        long columnCount =
                errors.design().countTerms() + 3L * errors.design().getSeriesColumnCount() + GradientSweep.BUFFER_COUNT;
        return TaskSize.ofDoubles(
                countSums(),
                (long) chunkCount * maxTableRowCount,
                windowLength * columnCount
                        + 4L * maxTableRowCount
                        + errors.design().estimateBytes() / Double.BYTES);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        return executeBatch(chunk, List.of(input)).getFirst();
    }

    /** The tasks have one design, apart from the values of its table. */
    @Override
    public List<TaskResult> executeBatch(ChunkValues chunk, List<TaskInput> inputs) {
        Map<Integer, Iterator<TaskResult>> resultsByHistoryLength = ImmutableMap.copyOf(Maps.transformValues(
                Multimaps.asMap(Multimaps.index(inputs, input -> input.task().historyLength())),
                group -> new GradientSweep(chunk, group).computeResults().iterator()));
        return inputs.stream()
                .map(input -> requireNonNull(
                                resultsByHistoryLength.get(input.task().historyLength()))
                        .next())
                .toList();
    }

    @Override
    public double[] getEndState(double[] chunkOutput) {
        return new double[0];
    }

    @Override
    public void addOutputSums(double[] earlierOutput, double[] chunkOutput) {}
}
