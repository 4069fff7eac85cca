package io.arimadb.model.forecast;

import java.util.Arrays;

/**
 * Where a forecast starts if a Kalman filter gives its state.
 *
 * @param contributions what the rows so far contribute to each of the next values
 * @param gapVariances what the uncertainty of the state adds to the variance of the first steps, in residual variances; later
 *     steps repeat the last season
 */
public record FilteredState(double[] contributions, double[] gapVariances) {
    private static final double VARIANCE_TOLERANCE = 1e-9;

    double[] predictValues(ModelEquation equation, int stepCount) {
        return extrapolate(equation, contributions, equation.intercept(), stepCount);
    }

    double getGapVariance(int step, int period) {
        int excess = step - gapVariances.length;
        return gapVariances[excess < 0 ? step : gapVariances.length - period + excess % period];
    }

    /** Drops the variances that repeat those of a season earlier. */
    FilteredState trimVariances(int period) {
        int length = gapVariances.length;
        while (length > period) {
            double last = getGapVariance(
                    gapVariances.length + Math.floorMod(length - 1 - gapVariances.length, period), period);
            if (Math.abs(gapVariances[length - 1 - period] - last) > VARIANCE_TOLERANCE * (1 + last)) {
                break;
            }
            length--;
        }
        return new FilteredState(contributions, Arrays.copyOf(gapVariances, length));
    }

    static double[] extrapolate(ModelEquation equation, double[] contributions, double intercept, int stepCount) {
        double[] values = Arrays.copyOf(contributions, stepCount);
        for (int step = 0; step < stepCount; step++) {
            values[step] += intercept - equation.valuePolynomial().applyToPast(values, step);
        }
        return values;
    }
}
