package io.arimadb.model.diagnostics;

import com.google.common.primitives.Doubles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.GapResiduals;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import io.arimadb.model.summary.Differencing;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The task that sums the lagged products of a signal minus {@code center}, on a series whose missing readings are NaN. No pair spans a
 * {@link GapFill#BREAK_VALUE}.
 *
 * @param residuals gives the signal; if null, the signal is the values after {@code differencing}
 */
public record GapProducts(
        Differencing differencing, @Nullable GapResiduals residuals, int lagCount, double center) implements ChunkTask {
    /** A difference is missing if any of its terms is. */
    static Autocovariances ofDifferences(ChunkedSeries series, Order order, int maxLag) {
        Differencing differencing = Differencing.of(order);
        // Centering on the mean first prevents cancellation.
        double mean = getMean(new GapProducts(differencing, null, 1, 0).computeSums(series));
        double[] sums = new GapProducts(differencing, null, maxLag + 1, mean).computeSums(series);
        double roundingError = Math.scalb(
                Math.ulp(series.readValues(0, 1)[0]), differencing.periods().size() + 4);
        return toAutocovariances(sums, roundingError);
    }

    static Autocovariances ofResiduals(ChunkedSeries series, FittedModel model, FitOptions.Method method, int maxLag) {
        GapResiduals residuals =
                GapResiduals.createTask(model, series.getRowCount()).withMethod(method);
        return toAutocovariances(new GapProducts(Differencing.NONE, residuals, maxLag + 1, 0).computeSums(series), 0);
    }

    @Override
    public int historyLength() {
        return (residuals == null ? differencing.getLag() : residuals.historyLength()) + lagCount;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        TaskSize size = TaskSize.ofDoubles(3L * historyLength(), 0, 6L * rowCount + 20L * historyLength());
        long filterBytes = residuals == null ? 0 : residuals.estimateSize(1, 0).workingBytes();
        return new TaskSize(size.sumBytes(), 0, size.workingBytes() + filterBytes);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] values = Doubles.concat(input.history(), chunk.readValues(0, chunk.getRowCount()));
        double[] signal = residuals == null ? values : residuals.computeResiduals(values, input, Double.NaN);
        int firstRow = input.history().length;
        double[] sums = new double[3 * lagCount];
        for (int start = 0, end = 0; end <= values.length; end++) {
            if (end == values.length || values[end] == GapFill.BREAK_VALUE) {
                if (end > Math.max(start, firstRow)) {
                    addSegment(Arrays.copyOfRange(signal, start, end), Math.max(0, firstRow - start), sums);
                }
                start = end + 1;
            }
        }
        return new TaskResult(sums, List.of(new double[0]));
    }

    /** Adds the pairs of {@code segment} whose later row is at least {@code firstRow} to {@code sums}. */
    private void addSegment(double[] segment, int firstRow, double[] sums) {
        double[] signal = applyDifferences(segment);
        Arrays.setAll(signal, row -> signal[row] - center);
        int segmentLagCount = Math.min(lagCount, signal.length);
        double[] products = CrossProducts.compute(signal, firstRow, segmentLagCount);
        for (int i = 0; i < products.length; i++) {
            sums[i / segmentLagCount * lagCount + i % segmentLagCount] += products[i];
        }
    }

    private double[] computeSums(ChunkedSeries series) {
        return series.runTask(this, List.of()).sums();
    }

    private double[] applyDifferences(double[] values) {
        for (int period : differencing.periods()) {
            for (int row = values.length - 1; row >= 0; row--) {
                values[row] = row < period ? Double.NaN : values[row] - values[row - period];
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
