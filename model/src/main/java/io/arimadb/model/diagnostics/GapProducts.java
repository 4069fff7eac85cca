package io.arimadb.model.diagnostics;

import com.google.common.primitives.Doubles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.GapResiduals;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.summary.Differencing;
import java.util.Arrays;
import java.util.List;

/**
 * The autocovariances of a series whose missing readings are NaN, computed where the chunks are. The task's parameters are
 * the lag count, a center, whether it takes residuals, and then the residual task's parameters or the differencing periods.
 */
public final class GapProducts {
    private static final int HEADER_LENGTH = 3;

    private GapProducts() {}

    /** A difference is missing if any of its terms is. */
    static Autocovariances ofDifferences(ChunkedSeries series, Order order, int maxLag) {
        double[] periods = Doubles.toArray(Differencing.of(order).periods());
        // Centering on the mean first prevents cancellation.
        double mean = getMean(runTask(series, order.getDifferencingLag(), new double[] {1, 0, 0}, periods));
        double[] sums = runTask(series, order.getDifferencingLag(), new double[] {maxLag + 1, mean, 0}, periods);
        double roundingError = Math.scalb(Math.ulp(series.readValues(0, 1)[0]), periods.length + 4);
        return toAutocovariances(sums, roundingError);
    }

    static Autocovariances ofResiduals(ChunkedSeries series, FittedModel model, int maxLag) {
        ChunkTask residuals = GapResiduals.createTask(model, series.getRowCount());
        return toAutocovariances(
                runTask(series, residuals.historyLength(), new double[] {maxLag + 1, 0, 1}, residuals.parameters()), 0);
    }

    public static TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] header = input.task().parameters();
        double[] parameters = Arrays.copyOfRange(header, HEADER_LENGTH, header.length);
        double[] values = Doubles.concat(input.history(), chunk.readValues(0, chunk.getRowCount()));
        double[] signal = header[2] == 1
                ? GapResiduals.computeResiduals(parameters, values, input, Double.NaN)
                : applyDifferences(values, parameters);
        Arrays.setAll(signal, row -> signal[row] - header[1]);
        return new TaskResult(
                CrossProducts.compute(signal, input.history().length, (int) header[0]), List.of(new double[0]));
    }

    private static double[] runTask(ChunkedSeries series, int historyLength, double[] header, double[] parameters) {
        ChunkTask task = new ChunkTask(
                ChunkOperations.GAP_PRODUCTS, historyLength + (int) header[0], Doubles.concat(header, parameters));
        return series.runTask(task, List.of()).sums();
    }

    private static double[] applyDifferences(double[] values, double[] periods) {
        for (double period : periods) {
            for (int row = values.length - 1; row >= 0; row--) {
                values[row] = row < period ? Double.NaN : values[row] - values[row - (int) period];
            }
        }
        return values;
    }

    private static double getMean(double[] sums) {
        int lagCount = sums.length / 3;
        Arguments.checkRowCount("a correlogram without the missing readings", (long) sums[2 * lagCount], 2);
        return sums[lagCount] / (2 * sums[2 * lagCount]);
    }

    /** Divides by the pair count plus the lag, as R does, which is the row count if nothing is missing. */
    private static Autocovariances toAutocovariances(double[] sums, double roundingError) {
        int lagCount = sums.length / 3;
        double mean = getMean(sums);
        double[] pairCounts = Arrays.copyOfRange(sums, 2 * lagCount, sums.length);
        double[] values = new double[lagCount];
        Arrays.setAll(
                values,
                lag -> pairCounts[lag] == 0
                        ? Double.NaN
                        : (sums[lag] + mean * (pairCounts[lag] * mean - sums[lagCount + lag]))
                                / (pairCounts[lag] + lag));
        if (values[0] <= roundingError * roundingError) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES, "the series is constant, so it has no autocorrelation");
        }
        return new Autocovariances(values, pairCounts);
    }
}
