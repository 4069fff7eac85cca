package io.arimadb.model.forecast;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.Transform;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.plan.TimedSeries;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Forecasts {@code stepCount} grid times from each of {@code originCount} consecutive origins, with fixed coefficients, and
 * scores those that have a reading. The rows before the first origin stay in their chunks; the others are streamed.
 *
 * @param naivePeriod the period of the naive forecast; 0 for the model's longest period, or {@code stepCount} if it has none
 */
public record Backtest(int stepCount, int originCount, double level, int naivePeriod, Grouping grouping) {
    public static final int MAX_TESTED_ROW_COUNT = 10_000_000;

    /** The sums of a group, its result and its message. */
    public static final int BYTES_PER_GROUP = 1024;

    private static final int MAX_GROUP_COUNT = 100_000;

    private static final int BATCH_ROW_COUNT = 1 << 18;

    /** How far the naive forecast looks back for a reading that stands in for a missing one. */
    private static final int NAIVE_HISTORY_SEASONS = 4;

    /** A backtest of few steps estimates the variance again after this many residuals, or more if it is long. */
    private static final int MIN_VARIANCE_UPDATE_INTERVAL = 32;

    private static final long VARIANCE_OPERATION_COUNT = 1L << 31;

    /** The forecasts that are also scored together. */
    public enum Grouping {
        NONE,
        STEP,
        ORIGIN,
        /** Each forecast alone. */
        TIME
    }

    public Backtest(int stepCount, int originCount, double level, int naivePeriod) {
        this(stepCount, originCount, level, naivePeriod, Grouping.NONE);
    }

    public Backtest {
        Forecaster.checkArguments(stepCount, level);
        Arguments.checkRange("origin_count", originCount, 1, MAX_TESTED_ROW_COUNT / stepCount);
        Arguments.checkRange("naive_period", naivePeriod, 0, Forecaster.MAX_STEP_COUNT);
        Arguments.checkRange(
                "the number of groups of group_by", countGroups(grouping, stepCount, originCount), 0, MAX_GROUP_COUNT);
    }

    public int countGroups() {
        return countGroups(grouping, stepCount, originCount);
    }

    private static int countGroups(Grouping grouping, int stepCount, int originCount) {
        return switch (grouping) {
            case NONE -> 0;
            case STEP -> stepCount;
            case ORIGIN -> originCount;
            case TIME -> stepCount * originCount;
        };
    }

    /** Runs the backtest. The first origin is the last of the first {@code fittedRowCount} readings. */
    public BacktestResult run(FittedModel model, TimedSeries series, long fittedRowCount, VarianceMode varianceMode) {
        return run(model, series, fittedRowCount, OptionalLong.empty(), varianceMode);
    }

    /** @param rangeEndKey the end of the fit's range, where the first origin is even if its last readings are missing */
    public BacktestResult run(
            FittedModel model,
            TimedSeries series,
            long fittedRowCount,
            OptionalLong rangeEndKey,
            VarianceMode varianceMode) {
        return run(model, series, Transform.NONE, fittedRowCount, rangeEndKey, varianceMode);
    }

    /**
     * As above for a model of {@code series}, which is {@code transform} of its readings less the known effect of regressors. The
     * errors are those of the readings.
     */
    public BacktestResult run(
            FittedModel model,
            TimedSeries series,
            Transform transform,
            long fittedRowCount,
            OptionalLong rangeEndKey,
            VarianceMode varianceMode) {
        TimedSeries readings = series.getReadings();
        int period = resolveNaivePeriod(model.order());
        Arguments.checkRowCount("the naive forecast", fittedRowCount, period);
        GridReader reader = new GridReader(series, fittedRowCount);
        long skippedCount = rangeEndKey.isPresent() ? reader.skipMissingUntil(rangeEndKey.getAsLong()) : 0;
        checkTestedRowCount(reader.countRemaining());
        GridReader readingReader = new GridReader(readings, fittedRowCount);
        rangeEndKey.ifPresent(readingReader::skipMissingUntil);
        ModelEquation equation = ModelEquation.of(model);
        ForecastOrigin start = ForecastOrigin.read(model, series, fittedRowCount);
        SegmentFilter filter = start.filter();
        ResidualWindow residuals = start.residuals();
        RecentVariance recentVariance = RecentVariance.POOLED;
        long nextUpdateCount = 0;
        int recentOriginCount = 0;
        int testedCount = originCount * stepCount;
        int filteredCount =
                (int) GapFill.createMarking(Forecaster.getPeriod(model)).getLength(skippedCount);
        filter.reduceWork(GapResiduals.OPERATION_COUNT, filteredCount + testedCount);
        for (int row = 0; row < filteredCount; row++) {
            residuals.addResidual(Double.NaN, filter.consumeValue(Double.NaN));
        }
        long updateInterval = Math.max(
                // The variance of later steps depends on the origin's phase.
                stepCount > ResidualWindow.MAX_ALL_PHASES_STEP ? 1 : MIN_VARIANCE_UPDATE_INTERVAL,
                testedCount * residuals.estimateOperationCount(stepCount) / VARIANCE_OPERATION_COUNT);
        NaiveForecast naive = new NaiveForecast(period);
        naive.consumeValues(RecentReadings.read(readings, fittedRowCount, NAIVE_HISTORY_SEASONS * period, period)
                .values());
        naive.skipValues(skippedCount);
        double[] variances = equation.computeInnovationVariances(stepCount);
        double quantile = Forecaster.computeQuantile(level);
        BacktestScores scores = new BacktestScores(this, period);
        int batchLength = BATCH_ROW_COUNT / stepCount * stepCount;
        for (int offset = 0; offset < testedCount; offset += batchLength) {
            int count = Math.min(batchLength, testedCount - offset);
            long[] keys =
                    grouping == Grouping.ORIGIN || grouping == Grouping.TIME ? reader.peekKeys(count) : new long[count];
            double[] values = reader.readValues(count);
            double[] readingValues = readings.equals(series) ? values : readingReader.readValues(values.length);
            for (int origin = 0; origin < values.length; origin += stepCount) {
                double[] actual = Arrays.copyOfRange(values, origin, origin + stepCount);
                double[] actualReadings = Arrays.copyOfRange(readingValues, origin, origin + stepCount);
                if (varianceMode == VarianceMode.RECENT && residuals.getChangeCount() >= nextUpdateCount) {
                    recentVariance = residuals.estimateVariance(stepCount, updateInterval <= stepCount);
                    nextUpdateCount = residuals.getChangeCount() + updateInterval;
                }
                recentOriginCount += recentVariance.isPooled() ? 0 : 1;
                FilteredState state = filter.getState(stepCount);
                double[] forecasts = state.predictValues(equation, stepCount);
                for (int step = 0; step < stepCount; step++) {
                    double effect = transform.apply(actualReadings[step]) - actual[step];

                    double variance = (variances[step] + state.gapVariances()[step]) * model.getResidualVariance();
                    double halfWidth =
                            quantile * Math.sqrt(variance) * recentVariance.getWidthFactor(step + 1, quantile);
                    scores.addForecast(
                            offset + origin + step,
                            keys[origin + step],
                            actualReadings[step],
                            transform.invert(forecasts[step] + effect),
                            naive.predictValue(step),
                            Math.abs(forecasts[step] - actual[step]) <= halfWidth);
                    residuals.addResidual(actualReadings[step], filter.consumeValue(actual[step]));
                }
                naive.consumeValues(actualReadings);
            }
        }
        BacktestResult result = scores.toResult(recentOriginCount);
        if (result.readingCount() == 0) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "nothing to score: all " + testedCount + " readings after the fit's range are missing; raise"
                            + " origin_count, or fit with another time_to");
        }
        return result;
    }

    /** Repeats the latest reading in each phase of a season. */
    private static final class NaiveForecast {
        private final double[] readings;
        private int phase;

        NaiveForecast(int period) {
            readings = new double[period];
            Arrays.fill(readings, Double.NaN);
        }

        void consumeValues(double[] values) {
            for (double value : values) {
                readings[phase] = Double.isNaN(value) ? readings[phase] : value;
                phase = (phase + 1) % readings.length;
            }
        }

        void skipValues(long count) {
            phase = (int) ((phase + count) % readings.length);
        }

        double predictValue(int step) {
            return readings[(phase + step) % readings.length];
        }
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
