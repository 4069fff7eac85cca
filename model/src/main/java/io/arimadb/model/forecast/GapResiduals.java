package io.arimadb.model.forecast;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.FittedModel;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Arrays;
import java.util.List;

/**
 * The residuals of a series whose missing readings are NaN: the Kalman filter's prediction errors, scaled to the residual
 * variance. Each chunk starts its own filter on the rows before it, so all chunks run at once.
 *
 * @param historyLength the {@link ModelEquation#computeWarmUpLength} of the equation that the last three components form
 */
public record GapResiduals(
        long seriesRowCount,
        int historyLength,
        ImmutableDoubleArray valuePolynomial,
        ImmutableDoubleArray residualPolynomial,
        double intercept)
        implements ChunkTask {
    /** Over all chunks. A weekly model of half hours runs at full rank on up to 300,000 rows. */
    static final long OPERATION_COUNT = 1L << 36;

    /** Returns the task whose output is each chunk's residuals: zero on the conditioning rows, and NaN where missing. */
    public static GapResiduals createTask(FittedModel model, long rowCount) {
        ModelEquation equation = ModelEquation.of(model);
        return new GapResiduals(
                rowCount,
                equation.computeWarmUpLength(),
                ImmutableDoubleArray.copyOf(equation.valuePolynomial().coefficients()),
                ImmutableDoubleArray.copyOf(equation.residualPolynomial().coefficients()),
                equation.intercept());
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return TaskSize.ofResiduals(rowCount, historyLength);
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
        ModelEquation equation = new ModelEquation(
                new SparsePolynomial(valuePolynomial.toArray()),
                new SparsePolynomial(residualPolynomial.toArray()),
                intercept);
        int conditioningCount = equation.valuePolynomial().getDegree();
        double[] residuals = new double[values.length];
        Arrays.setAll(residuals, row -> Double.isNaN(values[row]) ? Double.NaN : conditioningResidual);
        if (values.length > conditioningCount) {
            boolean unknownResiduals =
                    input.firstRowIndex() > input.history().length && historyLength == ModelEquation.MAX_WARM_UP_LENGTH;
            KalmanFilter filter = KalmanFilter.condition(equation, values, unknownResiduals);
            filter.limitWork(OPERATION_COUNT, seriesRowCount);
            for (int row = conditioningCount; row < values.length; row++) {
                residuals[row] = filter.consumeValue(values[row]);
            }
        }
        return residuals;
    }
}
