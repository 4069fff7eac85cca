package io.arimadb.model.forecast;

import com.google.common.primitives.ImmutableDoubleArray;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The mean squared forecast error over the last {@code residualCount} readings before a forecast origin, as a multiple of
 * the variance that the model predicts from its pooled residual variance.
 *
 * @param ratios one for each bin of steps, as {@link #getLastStep} defines them. Fits store these
 */
public record RecentVariance(ImmutableDoubleArray ratios, int residualCount) {
    /** The recent errors do not differ significantly from the pooled variance. */
    public static final RecentVariance POOLED = new RecentVariance(ImmutableDoubleArray.of(1), 0);

    public boolean isPooled() {
        return residualCount == 0;
    }

    /** Returns the last step of the bin at {@code binIndex}: 1, 2, 3, 4, 6, 8, 12, 16 and so on; 0 for index -1. */
    static int getLastStep(int binIndex) {
        return binIndex < 1 ? binIndex + 1 : (3 - binIndex % 2) << (binIndex - 1) / 2;
    }

    /** Interpolates between the centers of the bins. Steps count from 1, and those past the last center keep its ratio. */
    double getRatio(int step) {
        for (int bin = 1; bin < ratios.length(); bin++) {
            if (step < getCenter(bin)) {
                double weight = (step - getCenter(bin - 1)) / (getCenter(bin) - getCenter(bin - 1));
                return (1 - weight) * ratios.get(bin - 1) + weight * ratios.get(bin);
            }
        }
        return ratios.get(ratios.length() - 1);
    }

    /** Returns {@code pooledSteps} with the standard errors and bounds of this variance. */
    public List<ForecastStep> scaleIntervals(List<ForecastStep> pooledSteps) {
        return isPooled()
                ? pooledSteps
                : pooledSteps.stream().map(this::scaleInterval).toList();
    }

    /** Returns the message for the user of a forecast, unless its intervals are the pooled ones. */
    public Optional<String> formatWarning(int stepCount) {
        if (isPooled()) {
            return Optional.empty();
        }
        String lastStep = stepCount == 1
                ? ""
                : String.format(Locale.ROOT, " and %.3g times at step %d", Math.sqrt(getRatio(stepCount)), stepCount);
        return Optional.of(String.format(
                Locale.ROOT,
                "the intervals follow the forecast errors of the last %d readings, which differ significantly from the"
                        + " fit's residual_variance: they are %.3g times as wide at step 1%s as with variance => 'pooled'",
                residualCount,
                Math.sqrt(getRatio(1)),
                lastStep));
    }

    private ForecastStep scaleInterval(ForecastStep step) {
        double scale = Math.sqrt(getRatio(step.step()));
        return new ForecastStep(
                step.step(),
                step.forecast(),
                scale * step.standardError(),
                step.forecast() + scale * (step.lowerBound() - step.forecast()),
                step.forecast() + scale * (step.upperBound() - step.forecast()));
    }

    private static double getCenter(int binIndex) {
        return (getLastStep(binIndex - 1) + 1 + getLastStep(binIndex)) / 2.0;
    }
}
