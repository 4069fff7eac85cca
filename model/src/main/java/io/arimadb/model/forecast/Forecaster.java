package io.arimadb.model.forecast;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import io.arimadb.model.FittedModel;
import io.arimadb.model.series.ChunkedSeries;
import java.util.List;
import java.util.stream.IntStream;
import org.hipparchus.distribution.continuous.NormalDistribution;

/** Forecasts with normal prediction intervals, which treat the coefficients as known. */
public final class Forecaster {
    public static final int MAX_STEP_COUNT = 100_000;

    private Forecaster() {}

    /** Forecasts from the end of the rows that {@code model} was fitted on, without reading them. */
    public static List<ForecastStep> forecast(FittedModel model, int stepCount, double level) {
        checkArguments(stepCount, level);
        return buildSteps(model, new ForecastState(model, model.lastValues(), model.lastResiduals()), stepCount, level);
    }

    /** Forecasts from the end of {@code series}, with the coefficients and residual variance of {@code model}. */
    public static List<ForecastStep> forecastFromEnd(
            FittedModel model, ChunkedSeries series, int stepCount, double level) {
        checkArguments(stepCount, level);
        return buildSteps(model, ForecastState.read(model, series, series.getRowCount()), stepCount, level);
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

    private static List<ForecastStep> buildSteps(FittedModel model, ForecastState state, int stepCount, double level) {
        double[] values = state.predictValues(stepCount);
        double[] errors = state.computeStandardErrors(stepCount, model.getResidualVariance());
        double quantile = computeQuantile(level);
        return IntStream.range(0, stepCount)
                .mapToObj(i -> new ForecastStep(
                        i + 1,
                        values[i],
                        errors[i],
                        values[i] - quantile * errors[i],
                        values[i] + quantile * errors[i]))
                .toList();
    }
}
