package io.arimadb.model.forecast;

import com.google.common.primitives.ImmutableDoubleArray;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;

/**
 * The distribution of the forecast errors over the last {@code residualCount} readings before a forecast origin, relative
 * to the variance that the model predicts from its pooled residual variance. Fits store it.
 *
 * @param ratios the mean squared error, as a multiple of that variance, for each bin of steps, as {@link #getLastStep} defines them
 * @param quantiles of the absolute errors, in the standard errors that {@code ratios} give: for each bin, one for each of {@link
 *     #QUANTILE_LEVELS}. Empty for normal intervals, as in the fits of release 0.3.0
 */
public record RecentVariance(ImmutableDoubleArray ratios, ImmutableDoubleArray quantiles, int residualCount) {
    /** Stored fits depend on these values. */
    static final ImmutableDoubleArray QUANTILE_LEVELS = ImmutableDoubleArray.of(0.5, 0.8, 0.9, 0.95, 0.99);

    static final ImmutableDoubleArray NORMAL_QUANTILES =
            ImmutableDoubleArray.copyOf(QUANTILE_LEVELS.stream().map(Forecaster::computeQuantile));

    /** The recent errors do not differ significantly from the pooled variance. */
    public static final RecentVariance POOLED =
            new RecentVariance(ImmutableDoubleArray.of(1), ImmutableDoubleArray.of(), 0);

    public boolean isPooled() {
        return residualCount == 0;
    }

    /** Returns the last step of the bin at {@code binIndex}: 1, 2, 3, 4, 6, 8, 12, 16 and so on; 0 for index -1. */
    static int getLastStep(int binIndex) {
        return binIndex < 1 ? binIndex + 1 : (3 - binIndex % 2) << (binIndex - 1) / 2;
    }

    /** Returns the variance of {@code step}, which counts from 1, as a multiple of the pooled one. */
    double getRatio(int step) {
        return interpolateBins(step, ratios::get);
    }

    /** Returns the width of an interval as a multiple of the pooled one, whose half-width is {@code normalQuantile}. */
    double getWidthFactor(int step, double normalQuantile) {
        double quantileRatio = quantiles.isEmpty()
                ? 1
                : interpolateBins(step, bin -> interpolateLevels(bin, normalQuantile)) / normalQuantile;
        return quantileRatio * Math.sqrt(getRatio(step));
    }

    /** Returns {@code pooledSteps}, whose intervals have {@code level}, with the standard errors and bounds of this variance. */
    public List<ForecastStep> scaleIntervals(List<ForecastStep> pooledSteps, double level) {
        double normalQuantile = Forecaster.computeQuantile(level);
        return isPooled()
                ? pooledSteps
                : pooledSteps.stream()
                        .map(step -> scaleInterval(step, normalQuantile))
                        .toList();
    }

    /** Returns the message for the user of a forecast, unless its intervals are the pooled ones. */
    public Optional<String> formatWarning(int stepCount, double level) {
        if (isPooled()) {
            return Optional.empty();
        }
        double normalQuantile = Forecaster.computeQuantile(level);
        String lastStep = stepCount == 1
                ? ""
                : String.format(
                        Locale.ROOT,
                        " and %.3g times at step %d",
                        getWidthFactor(stepCount, normalQuantile),
                        stepCount);
        return Optional.of(String.format(
                Locale.ROOT,
                "the intervals follow the forecast errors of the last %d readings, which differ significantly from the"
                        + " fit's residual_variance: they are %.3g times as wide at step 1%s as with variance => 'pooled'",
                residualCount,
                getWidthFactor(1, normalQuantile),
                lastStep));
    }

    private ForecastStep scaleInterval(ForecastStep step, double normalQuantile) {
        double scale = getWidthFactor(step.step(), normalQuantile);
        return new ForecastStep(
                step.step(),
                step.forecast(),
                Math.sqrt(getRatio(step.step())) * step.standardError(),
                step.forecast() + scale * (step.lowerBound() - step.forecast()),
                step.forecast() + scale * (step.upperBound() - step.forecast()));
    }

    /** Interpolates between the centers of the bins. Steps past the last center keep its value. */
    private double interpolateBins(int step, IntToDoubleFunction valueByBin) {
        for (int bin = 1; bin < ratios.length(); bin++) {
            if (step < getCenter(bin)) {
                double weight = (step - getCenter(bin - 1)) / (getCenter(bin) - getCenter(bin - 1));
                return (1 - weight) * valueByBin.applyAsDouble(bin - 1) + weight * valueByBin.applyAsDouble(bin);
            }
        }
        return valueByBin.applyAsDouble(ratios.length() - 1);
    }

    /** Interpolates the normal Q-Q plot of a bin. Outside {@link #QUANTILE_LEVELS}, it is a line through the origin. */
    private double interpolateLevels(int binIndex, double normalQuantile) {
        double lowerNormal = 0;
        double lower = 0;
        for (int i = 0; i < NORMAL_QUANTILES.length(); i++) {
            double upper = quantiles.get(binIndex * NORMAL_QUANTILES.length() + i);
            if (normalQuantile <= NORMAL_QUANTILES.get(i)) {
                return lower
                        + (upper - lower) * (normalQuantile - lowerNormal) / (NORMAL_QUANTILES.get(i) - lowerNormal);
            }
            lowerNormal = NORMAL_QUANTILES.get(i);
            lower = upper;
        }
        return lower * normalQuantile / lowerNormal;
    }

    private static double getCenter(int binIndex) {
        return (getLastStep(binIndex - 1) + 1 + getLastStep(binIndex)) / 2.0;
    }
}
