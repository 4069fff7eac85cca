package io.arimadb.model.forecast;

import java.util.Arrays;

/**
 * The mean of the residuals by their phase in a long season, such as the week, beyond their mean by the phase in a short season
 * that divides it. A window holds too few long seasons to use only the origins in the forecast's phase. So the errors of each
 * origin get the bias of that phase instead of their own. See journal/bugs/estimator/weekly-coverage.md.
 *
 * @param unbiasedResiduals the residuals without that mean
 * @param meansByAge indexed by a residual's distance from the next reading, modulo the long period
 */
record SeasonalBias(double[] unbiasedResiduals, double[] meansByAge) {
    /** @param ages for each of {@code residuals}, the number of grid times from it to the next reading */
    static SeasonalBias estimateBias(double[] residuals, long[] ages, int shortPeriod, int maxPeriod) {
        double[] deviations = subtractMeans(residuals, ages, computeMeans(residuals, ages, shortPeriod));
        int period = shortPeriod == 1 ? 1 : PeriodDetector.detectMultiple(deviations, ages, shortPeriod, maxPeriod);
        if (period == shortPeriod) {
            return new SeasonalBias(residuals, new double[1]);
        }
        double[] means = computeMeans(deviations, ages, period);
        double[] noise = subtractMeans(deviations, ages, means);
        // Around the mean of n seasons, their own residuals have 1 - 1/n of the variance, and those of a further one 1
        // + 1/n.
        double noiseScale = Math.sqrt((double) (residuals.length + period) / (residuals.length - period));
        double[] unbiasedResiduals = new double[residuals.length];
        Arrays.setAll(unbiasedResiduals, i -> residuals[i] - deviations[i] + noiseScale * noise[i]);
        return new SeasonalBias(unbiasedResiduals, means);
    }

    /** Returns whether there is no long season, so that {@link #unbiasedResiduals} are the residuals. */
    boolean isZero() {
        return meansByAge.length == 1;
    }

    /** Returns, by step minus one, the expected error of a forecast that starts at the next reading. */
    double[] computeForecastBiases(double[] impulseResponse, int stepCount) {
        double[] biases = new double[stepCount];
        for (int i = 0; i < stepCount && !isZero(); i++) {
            WindowErrors.addShifted(biases, impulseResponse, i, meansByAge[Math.floorMod(-i, meansByAge.length)]);
        }
        return biases;
    }

    private static double[] subtractMeans(double[] values, long[] ages, double[] means) {
        double[] differences = new double[values.length];
        for (int i = 0; i < values.length; i++) {
            differences[i] = values[i] - means[(int) (ages[i] % means.length)];
        }
        return differences;
    }

    private static double[] computeMeans(double[] values, long[] ages, int period) {
        double[] means = new double[period];
        int[] counts = new int[period];
        for (int i = 0; i < values.length; i++) {
            int phase = (int) (ages[i] % period);
            means[phase] += (values[i] - means[phase]) / ++counts[phase];
        }
        return means;
    }
}
