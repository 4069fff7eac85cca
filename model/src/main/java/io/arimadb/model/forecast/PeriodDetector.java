package io.arimadb.model.forecast;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import org.hipparchus.util.MathArrays;

/** Finds a season that a model has left in its residuals, by an analysis of variance of their phases. */
final class PeriodDetector {
    /** In standard deviations of the chi-squared statistic. It is large because every period is tested. */
    private static final double CRITICAL_VALUE = 10;

    /** In standard deviations of the logarithm of the F statistic. A false multiple only widens the intervals slightly. */
    private static final double MULTIPLE_CRITICAL_VALUE = 3;

    /** A multiple is tested on the sums of this many blocks of each short season, since forecast errors add up slow changes. */
    private static final int BLOCK_COUNT = 4;

    private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;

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
        double[] paddedDeviations = padValues(deviationsByAge);
        int bestPeriod = 1;
        double bestScore = CRITICAL_VALUE;
        for (int period = 2; period <= maxPeriod; period++) {
            double chiSquared = period * sumSquaredPhaseTotals(paddedDeviations, period) / sumOfSquares;
            double score = (chiSquared - (period - 1)) / Math.sqrt(2.0 * (period - 1));
            if (score > bestScore) {
                bestScore = score;
                bestPeriod = period;
            }
        }
        return bestPeriod;
    }

    /**
     * Returns the most significant multiple of {@code shortPeriod} up to {@code maxPeriod}, or {@code shortPeriod} if none is.
     *
     * @param deviations residuals without their mean for each phase of {@code shortPeriod}
     */
    static int detectMultiple(double[] deviations, long[] ages, int shortPeriod, int maxPeriod) {
        int blockCount = Math.min(shortPeriod, BLOCK_COUNT);
        double[] blockSums = new double[deviations.length / shortPeriod * blockCount];
        for (int i = 0; i < deviations.length; i++) {
            long block = (ages[i] - 1) * blockCount / shortPeriod;
            if (block < blockSums.length) {
                blockSums[(int) block] += deviations[i];
            }
        }
        double[] innovations = removeCorrelation(blockSums, blockCount);
        int bestPeriod = shortPeriod;
        double bestScore = MULTIPLE_CRITICAL_VALUE;
        for (int multiple = 2; multiple * shortPeriod <= maxPeriod; multiple++) {
            int length = multiple * blockCount;
            // Whole seasons give each phase the same number of blocks.
            double[] sample = Arrays.copyOf(innovations, innovations.length / length * length);
            double explained = sumSquaredPhaseTotals(padValues(sample), length) * length / sample.length;
            double remaining = Math.max(0, MathArrays.linearCombination(sample, sample) - explained);
            double explainedDegrees = length - blockCount;
            double remainingDegrees = sample.length - length;
            double score = StrictMath.log(explained / explainedDegrees * remainingDegrees / remaining)
                    / Math.sqrt(2 / explainedDegrees + 2 / remainingDegrees);
            if (score > bestScore) {
                bestScore = score;
                bestPeriod = multiple * shortPeriod;
            }
        }
        return bestPeriod;
    }

    /** Removes the autocorrelation at {@code lag}. A shock that recurs on the following days would hide a week. */
    private static double[] removeCorrelation(double[] values, int lag) {
        double[] first = Arrays.copyOf(values, values.length - lag);
        double[] lagged = Arrays.copyOfRange(values, lag, values.length);
        double correlation = MathArrays.linearCombination(first, lagged) / MathArrays.linearCombination(lagged, lagged);
        Arrays.setAll(first, i -> first[i] - correlation * lagged[i]);
        return first;
    }

    /** Returns {@code values} followed by a vector of zeros. */
    private static double[] padValues(double[] values) {
        return Arrays.copyOf(values, values.length + SPECIES.length());
    }

    /** @param values the result of {@link #padValues} */
    private static double sumSquaredPhaseTotals(double[] values, int period) {
        int valueCount = values.length - SPECIES.length();
        double[] totals = new double[period + SPECIES.length()];
        for (int phase = 0; phase < period; phase += SPECIES.length()) {
            DoubleVector total = DoubleVector.zero(SPECIES);
            for (int index = phase; index < valueCount; index += period) {
                total = total.add(DoubleVector.fromArray(SPECIES, values, index));
            }
            total.intoArray(totals, phase);
        }
        double sum = 0;
        for (int phase = 0; phase < period; phase++) {
            sum += totals[phase] * totals[phase];
        }
        return sum;
    }
}
