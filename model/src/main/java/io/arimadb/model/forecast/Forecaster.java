package io.arimadb.model.forecast;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.plan.ScheduleCache;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.series.ChunkedSeries;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hipparchus.distribution.continuous.NormalDistribution;
import org.jspecify.annotations.Nullable;

/** Forecasts with normal prediction intervals, which treat the coefficients as known. */
public final class Forecaster {
    public static final int MAX_STEP_COUNT = 100_000;

    /** A fit stores what its gaps add to the variance of at least this many steps. */
    private static final int MIN_STORED_STEP_COUNT = 1024;

    /** Steps whose intervals use the pooled variance, and the variance at their origin. */
    public record PooledForecast(List<ForecastStep> steps, RecentVariance recentVariance) {}

    /** @param filteredState null if the last values and residuals of the model start its forecasts */
    public record EndState(@Nullable FilteredState filteredState, RecentVariance recentVariance) {}

    private Forecaster() {}

    /** Forecasts from the end of the rows that {@code model} was fitted on, if {@link #computeEndState} gave no state. */
    public static List<ForecastStep> forecast(FittedModel model, int stepCount, double level) {
        checkArguments(stepCount, level);
        return forecast(model, null, listConsecutiveSteps(stepCount), level);
    }

    public static List<ForecastStep> forecast(FittedModel model, FilteredState state, int stepCount, double level) {
        checkArguments(stepCount, level);
        return forecast(model, state, listConsecutiveSteps(stepCount), level);
    }

    /**
     * Forecasts the ascending {@code steps}.
     *
     * @param state null if the last values and residuals of the model start its forecasts
     */
    public static List<ForecastStep> forecast(
            FittedModel model, @Nullable FilteredState state, int[] steps, double level) {
        if (state == null) {
            return forecastRecurrence(
                    model, new ForecastState(model.lastValues(), model.lastResiduals()), steps, level);
        }
        int stepCount = steps[steps.length - 1];
        ModelEquation equation = ModelEquation.of(model);
        double[] variances = equation.computeInnovationVariances(stepCount);
        Arrays.setAll(variances, step -> variances[step] + state.getGapVariance(step, getPeriod(model)));
        return buildSteps(model, state.predictValues(equation, stepCount), variances, steps, level);
    }

    /** Forecasts the existing times after {@code series}, with the coefficients and residual variance of {@code model}. */
    public static PooledForecast forecastFromEnd(FittedModel model, TimedSeries series, int stepCount, double level) {
        checkArguments(stepCount, level);
        SeriesPlan plan = series.getPlan();
        int[] steps = plan.grid().listExistingOffsets(plan.getOriginKey(), stepCount);
        // A coordinator of release 0.6.0 expects consecutive steps, and a schedule counts only existing times.
        if (steps[stepCount - 1] > stepCount
                && (!plan.version().isAtLeast(EstimatorVersion.THIRD) || ScheduleCache.inferSchedule(series) != null)) {
            steps = listConsecutiveSteps(stepCount);
        }
        int lastStep = steps[stepCount - 1];
        long rowCount = series.getValues().getRowCount();
        if (!needsFilter(model, series, rowCount)) {
            ForecastState state = ForecastState.read(model, series.getValues(), rowCount);
            return new PooledForecast(
                    forecastRecurrence(model, state, steps, level),
                    TailResiduals.readWindow(model, series, rowCount, state.lastResiduals())
                            .estimateVariance(lastStep));
        }
        ForecastOrigin origin = ForecastOrigin.read(model, series, rowCount);
        return new PooledForecast(
                forecast(model, origin.filter().getState(lastStep), steps, level),
                origin.residuals().estimateVariance(lastStep));
    }

    /** Returns what a fit must store besides {@code model}, which {@code method} fitted on {@code series}. */
    public static EndState computeEndState(FittedModel model, TimedSeries series, FitOptions.Method method) {
        ChunkedSeries values = series.getValues();
        // Only a conditional sum of squares gives the last residuals.
        if (method == FitOptions.Method.CSS && !needsFilter(model, series, values.getRowCount())) {
            return new EndState(
                    null,
                    TailResiduals.readWindow(
                                    model,
                                    series,
                                    values.getRowCount(),
                                    model.lastResiduals(),
                                    model.version().isAtLeast(EstimatorVersion.THIRD))
                            .estimateVariance(MAX_STEP_COUNT));
        }
        return values.callWithMemory(
                "a Kalman filter", estimateFilterBytes(model, series), () -> filterToEnd(model, series));
    }

    private static EndState filterToEnd(FittedModel model, TimedSeries series) {
        int stepCount =
                Math.max(MIN_STORED_STEP_COUNT, 2 * ModelEquation.of(model).getStateLength());
        ForecastOrigin origin = RecentReadings.filterRows(
                model,
                series,
                rows -> RecentReadings.readEnd(rows, model),
                model.version().isAtLeast(EstimatorVersion.THIRD));
        return new EndState(
                origin.filter().getState(stepCount).trimVariances(getPeriod(model)),
                origin.residuals().estimateVariance(MAX_STEP_COUNT));
    }

    /**
     * Returns whether a forecast from the first {@code rowCount} readings needs a Kalman filter. Otherwise the recurrence of the
     * conditional sum of squares has the same state.
     */
    public static boolean needsFilter(FittedModel model, TimedSeries series, long rowCount) {
        return series.hasGaps()
                || rowCount
                        <= model.order().getConditioningRowCount()
                                + model.order().getMaLag()
                || !ModelEquation.of(model).forgetsStart(rowCount);
    }

    /** Returns a bound on the heap that filtering up to a forecast origin takes. */
    public static long estimateFilterBytes(FittedModel model, TimedSeries series) {
        return KalmanFilter.estimateBytes(model.order()) + RecentReadings.estimateBytes(series, model);
    }

    /** Returns the model's longest period. */
    public static int getPeriod(FittedModel model) {
        return model.order().factors().getLast().period();
    }

    public static void checkArguments(int stepCount, double level) {
        Arguments.checkRange("steps", stepCount, 1, MAX_STEP_COUNT);
        if (!(level > 0 && level < 1)) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "level is " + level + ", but must be above 0 and below 1, such as 0.95");
        }
    }

    /** Returns the half-width of an interval in standard errors. */
    static double computeQuantile(double level) {
        return new NormalDistribution().inverseCumulativeProbability(0.5 + level / 2);
    }

    private static List<ForecastStep> forecastRecurrence(
            FittedModel model, ForecastState state, int[] steps, double level) {
        int stepCount = steps[steps.length - 1];
        ModelEquation equation = ModelEquation.of(model);
        return buildSteps(
                model,
                state.predictValues(equation, stepCount),
                equation.computeInnovationVariances(stepCount),
                steps,
                level);
    }

    private static int[] listConsecutiveSteps(int stepCount) {
        return IntStream.rangeClosed(1, stepCount).toArray();
    }

    private static List<ForecastStep> buildSteps(
            FittedModel model, double[] values, double[] variances, int[] steps, double level) {
        double[] errors = Arrays.stream(variances)
                .map(variance -> Math.sqrt(variance * model.getResidualVariance()))
                .toArray();
        double quantile = computeQuantile(level);
        return Arrays.stream(steps)
                .map(step -> step - 1)
                .mapToObj(i -> new ForecastStep(
                        i + 1,
                        values[i],
                        errors[i],
                        values[i] - quantile * errors[i],
                        values[i] + quantile * errors[i]))
                .toList();
    }
}
