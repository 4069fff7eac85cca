package io.arimadb.model.forecast;

import java.util.Arrays;

/** Finds a season that a model has left in its residuals, by an analysis of variance of their phases. */
final class PeriodDetector {
    /** In standard deviations of the chi-squared statistic. It is large because every period is tested. */
    private static final double CRITICAL_VALUE = 10;

    private PeriodDetector() {}

    /**
     * Returns the most significant period up to {@code maxPeriod}, or 1 if none is significant.
     *
     * @param ages for each of {@code residuals}, the number of grid times from it to the next reading
     */
    static int detectPeriod(double[] residuals, long[] ages, int maxPeriod) {
        double mean = Arrays.stream(residuals).average().orElse(0);
        // Missing readings stay 0.
        double[] deviationsByAge = new double[residuals.length];
        double sumOfSquares = 0;
        for (int i = 0; i < residuals.length; i++) {
            if (ages[i] <= deviationsByAge.length) {
                deviationsByAge[(int) ages[i] - 1] = residuals[i] - mean;
                sumOfSquares += (residuals[i] - mean) * (residuals[i] - mean);
            }
        }
        int bestPeriod = 1;
        double bestScore = CRITICAL_VALUE;
        for (int period = 2; period <= maxPeriod; period++) {
            double chiSquared = period * sumSquaredPhaseTotals(deviationsByAge, period) / sumOfSquares;
            double score = (chiSquared - (period - 1)) / Math.sqrt(2.0 * (period - 1));
            if (score > bestScore) {
                bestScore = score;
                bestPeriod = period;
            }
        }
        return bestPeriod;
    }

    private static double sumSquaredPhaseTotals(double[] values, int period) {
        double[] totals = new double[period];
        for (int start = 0; start < values.length; start += period) {
            int length = Math.min(period, values.length - start);
            for (int phase = 0; phase < length; phase++) {
                totals[phase] += values[start + phase];
            }
        }
        double sum = 0;
        for (double total : totals) {
            sum += total * total;
        }
        return sum;
    }
}
