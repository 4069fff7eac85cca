package io.arimadb.model.forecast;

import com.google.common.primitives.Doubles;
import io.arimadb.model.FittedModel;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;

/**
 * The residuals of a series whose missing readings are NaN: the Kalman filter's prediction errors, scaled to the residual
 * variance. Each chunk starts its own filter on the rows before it, so all chunks run at once.
 */
public final class GapResiduals {
    /** Over all chunks. A weekly model of half hours runs at full rank on up to 300,000 rows. */
    static final long OPERATION_COUNT = 1L << 36;

    private static final int HEADER_LENGTH = 4;

    private GapResiduals() {}

    /** Returns the task whose output is each chunk's residuals: zero on the conditioning rows, and NaN where missing. */
    public static ChunkTask createTask(FittedModel model, long rowCount) {
        ModelEquation equation = ModelEquation.of(model);
        int warmUpLength = equation.computeWarmUpLength();
        double[] header = {
            (double) rowCount,
            warmUpLength,
            equation.intercept(),
            equation.valuePolynomial().getDegree()
        };
        return new ChunkTask(
                ChunkOperations.GAP_RESIDUALS,
                warmUpLength,
                Doubles.concat(
                        header,
                        equation.valuePolynomial().coefficients(),
                        equation.residualPolynomial().coefficients()));
    }

    public static TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] values = Doubles.concat(input.history(), chunk.readValues(0, chunk.getRowCount()));
        double[] residuals = computeResiduals(input.task().parameters(), values, input, 0);
        return new TaskResult(
                new double[0], List.of(Arrays.copyOfRange(residuals, input.history().length, residuals.length)));
    }

    /**
     * Returns one residual for each of {@code values}, which are the history of {@code input} and its chunk.
     *
     * @param parameters those of {@link #createTask}
     * @param conditioningResidual stands for the residual of each reading on which the filter conditions
     */
    public static double[] computeResiduals(
            double[] parameters, double[] values, TaskInput input, double conditioningResidual) {
        int conditioningCount = (int) parameters[3];
        int valueEnd = HEADER_LENGTH + conditioningCount + 1;
        ModelEquation equation = new ModelEquation(
                new SparsePolynomial(Arrays.copyOfRange(parameters, HEADER_LENGTH, valueEnd)),
                new SparsePolynomial(Arrays.copyOfRange(parameters, valueEnd, parameters.length)),
                parameters[2]);
        double[] residuals = new double[values.length];
        Arrays.setAll(residuals, row -> Double.isNaN(values[row]) ? Double.NaN : conditioningResidual);
        if (values.length > conditioningCount) {
            boolean unknownResiduals =
                    input.firstRowIndex() > input.history().length && parameters[1] == ModelEquation.MAX_WARM_UP_LENGTH;
            KalmanFilter filter = KalmanFilter.condition(equation, values, unknownResiduals);
            filter.limitWork(OPERATION_COUNT, (long) parameters[0]);
            for (int row = conditioningCount; row < values.length; row++) {
                residuals[row] = filter.consumeValue(values[row]);
            }
        }
        return residuals;
    }
}
