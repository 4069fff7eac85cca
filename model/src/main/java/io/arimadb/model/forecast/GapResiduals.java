package io.arimadb.model.forecast;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Arrays;
import java.util.List;

/**
 * The residuals of the likelihood on a series whose missing readings are NaN: the Kalman filter's prediction errors, scaled to the
 * residual variance. Each chunk starts its own filter on the rows before it, so all chunks run at once.
 *
 * @param historyLength the model's {@link ModelEquation#computeWarmUpLength}
 */
public record GapResiduals(
        LikelihoodSpec spec,
        ImmutableDoubleArray coefficients,
        int historyLength,
        long seriesRowCount,
        EstimatorVersion version)
        implements ChunkTask {
    /** Over all chunks. A weekly model of half hours drops no small variance on up to 460,000 rows. */
    static final long OPERATION_COUNT = 1L << 36;

    /** Returns the task whose output is each chunk's residuals: zero on the lag rows of each segment, and NaN where missing. */
    public static GapResiduals createTask(FittedModel model, long rowCount) {
        return new GapResiduals(
                new LikelihoodSpec(model.order(), false),
                ImmutableDoubleArray.copyOf(model.coefficients()),
                ModelEquation.of(model).computeWarmUpLength(),
                rowCount,
                model.version());
    }

    /** Returns this task with the start of {@code method}. */
    public GapResiduals withMethod(FitOptions.Method method) {
        return new GapResiduals(
                new LikelihoodSpec(spec.order(), method == FitOptions.Method.ML),
                coefficients,
                historyLength,
                seriesRowCount,
                version);
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        long rowBytes = TaskSize.ofResiduals(rowCount, historyLength).workingBytes();
        return new TaskSize(0, 0, rowBytes + KalmanFilter.estimateBytes(spec.order()));
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] values = Doubles.concat(input.history(), chunk.readValues(0, chunk.getRowCount()));
        double[] residuals = computeResiduals(values, input, 0);
        return new TaskResult(
                new double[0], List.of(Arrays.copyOfRange(residuals, input.history().length, residuals.length)));
    }

    /**
     * Returns one residual for each of {@code values}, which are the history of {@code input} and its chunk.
     *
     * @param conditioningResidual stands for the residual of each reading on which the filter conditions
     */
    public double[] computeResiduals(double[] values, TaskInput input, double conditioningResidual) {
        SegmentFilter filter = createFilter(input, conditioningResidual);
        double[] residuals = new double[values.length];
        for (int row = 0; row < values.length; row++) {
            if (values[row] == GapFill.BREAK_VALUE) {
                filter.endSegment();
                residuals[row] = Double.NaN;
            } else {
                residuals[row] = filter.consumeValue(values[row]);
            }
        }
        return residuals;
    }

    /** Returns a filter for the history of {@code input} and its chunk. */
    SegmentFilter createFilter(TaskInput input, double conditioningResidual) {
        boolean startsSeries = input.firstRowIndex() == input.history().length;
        SegmentFilter filter = new SegmentFilter(
                createEquation(),
                startsSeries ? spec.hasStationaryStart() : historyLength == ModelEquation.MAX_WARM_UP_LENGTH,
                conditioningResidual);
        filter.reduceWork(OPERATION_COUNT, seriesRowCount);
        return filter;
    }

    ModelEquation createEquation() {
        return ModelEquation.of(spec.order(), coefficients.toArray());
    }
}
