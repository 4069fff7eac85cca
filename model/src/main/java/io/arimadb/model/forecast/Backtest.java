package io.arimadb.model.forecast;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkedSeries;
import java.util.Arrays;

/**
 * Forecasts {@code stepCount} rows from each of {@code originCount} origins that are {@code stepCount} rows apart, with
 * fixed coefficients. The rows before the first origin stay in their chunks; the tested rows are streamed in batches.
 *
 * @param naivePeriod the period of the naive forecast; 0 for the model's longest period, or {@code stepCount} if it has none
 */
public record Backtest(int stepCount, int originCount, double level, int naivePeriod) {
    public static final int MAX_TESTED_ROW_COUNT = 10_000_000;

    private static final int BATCH_ROW_COUNT = 1 << 18;

    public Backtest {
        Forecaster.checkArguments(stepCount, level);
        Arguments.checkRange("origin_count", originCount, 1, MAX_TESTED_ROW_COUNT / stepCount);
        Arguments.checkRange("naive_period", naivePeriod, 0, Forecaster.MAX_STEP_COUNT);
    }

    /** Runs the backtest. The first forecast is for the row at {@code firstOriginRowIndex}. */
    public BacktestResult run(FittedModel model, ChunkedSeries series, long firstOriginRowIndex) {
        int period = resolveNaivePeriod(model.order());
        checkTestedRowCount(series.getRowCount() - firstOriginRowIndex);
        Arguments.checkRowCount("the naive forecast", firstOriginRowIndex, period);
        ForecastState state = ForecastState.read(model, series, firstOriginRowIndex);
        double[] standardErrors = state.computeStandardErrors(stepCount, model.getResidualVariance());
        double quantile = Forecaster.computeQuantile(level);
        Accuracy.Builder modelAccuracy = new Accuracy.Builder();
        Accuracy.Builder naiveAccuracy = new Accuracy.Builder();
        int coveredCount = 0;
        int testedCount = originCount * stepCount;
        int batchLength = BATCH_ROW_COUNT / stepCount * stepCount;
        for (int offset = 0; offset < testedCount; offset += batchLength) {
            double[] values = series.readValues(
                    firstOriginRowIndex + offset - period, period + Math.min(batchLength, testedCount - offset));
            for (int origin = period; origin < values.length; origin += stepCount) {
                double[] actual = Arrays.copyOfRange(values, origin, origin + stepCount);
                double[] forecasts = state.predictValues(stepCount);
                for (int step = 0; step < stepCount; step++) {
                    modelAccuracy.addForecast(forecasts[step], actual[step]);
                    naiveAccuracy.addForecast(values[origin - period + step % period], actual[step]);
                    coveredCount += Math.abs(forecasts[step] - actual[step]) <= quantile * standardErrors[step] ? 1 : 0;
                }
                state.consumeValues(actual);
            }
        }
        return new BacktestResult(
                originCount,
                stepCount,
                modelAccuracy.build(),
                (double) coveredCount / testedCount,
                period,
                naiveAccuracy.build());
    }

    private int resolveNaivePeriod(Order order) {
        if (naivePeriod > 0) {
            return naivePeriod;
        }
        return order.isSeasonal() ? order.factors().getLast().period() : stepCount;
    }

    private void checkTestedRowCount(long availableCount) {
        if (availableCount < (long) originCount * stepCount) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "too few rows: origin_count " + originCount + " with steps " + stepCount + " needs "
                            + originCount * stepCount + " rows after the fit's range, but there are " + availableCount
                            + "; fit with an earlier time_to");
        }
    }
}
