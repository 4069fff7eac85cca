package io.arimadb.model.forecast;

import com.google.common.math.PairedStatsAccumulator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The absolute forecast errors of one bin of steps, in pooled standard errors. Those of a misspecified model are far from
 * normal: a bias that dominates them has no tails. See journal/interval-variance.md.
 */
final class ErrorSample {
    /** In standard errors of the slope of the logarithm of the batch means. */
    private static final double TREND_CRITICAL_VALUE = 3;

    /** The lowest standard deviation, relative to the mean error of all origins, so that no interval has width 0. */
    private static final double MIN_RELATIVE_DEVIATION = 0.1;

    private static final int QUANTILE_SCALE = 1_000_000;

    private final double[] errors;

    /** For each of {@link #errors}, the index of its reading in the window. */
    private final int[] readingIndexes;

    private final int firstStep;

    /** For each step of the bin, the index in {@link #errors} after its last one. */
    private final int[] endIndexes;

    private int errorCount;
    private double minDeviation;
    private double meanSquare;

    /** The errors of every step from {@code firstStep} to {@code lastStep} must be added, in that order. */
    ErrorSample(int firstStep, int lastStep, int capacity) {
        this.firstStep = firstStep;
        errors = new double[capacity];
        readingIndexes = new int[capacity];
        endIndexes = new int[lastStep - firstStep + 1];
    }

    /** Adds the error at {@code step}, plus {@code bias} and times {@code scale}, of each of the ascending {@code origins} that has one. */
    void addOrigins(WindowErrors source, int[] origins, int step, double bias, double scale) {
        for (int i = 0; i < origins.length && origins[i] + step <= source.getReadingCount(); i++) {
            int index = origins[i] + step - 1;
            addError(index, (source.computeError(index, step) + bias) * scale);
        }
        endIndexes[step - firstStep] = errorCount;
    }

    /** Like {@link #addOrigins}, for every {@code stride}-th reading from {@code startIndex} on. */
    void addReadings(WindowErrors source, int startIndex, int stride, int step, double bias, double scale) {
        for (int index = startIndex; index < source.getReadingCount(); index += stride) {
            addError(index, (source.computeError(index, step) + bias) * scale);
        }
        endIndexes[step - firstStep] = errorCount;
    }

    private void addError(int readingIndex, double error) {
        readingIndexes[errorCount] = readingIndex;
        errors[errorCount++] = Math.abs(error);
    }

    /**
     * Rescales the errors to the last batch of the window if their size has a significant exponential trend, as when a seasonal
     * MA term forgets a change of scale. The slope is shrunk, so that it is continuous at the critical value.
     *
     * @param squares by reading index, the mean squared error over all steps of the bin, from {@code startIndex} on
     */
    void removeTrend(double[] squares, int startIndex) {
        PairedStatsAccumulator logMeans = new PairedStatsAccumulator();
        int batchLength = squares.length / ResidualWindow.BATCH_COUNT;
        double total = 0;
        for (int end = squares.length; end - startIndex > batchLength / 2; end -= batchLength) {
            int start = Math.max(startIndex, end - batchLength);
            double sum = 0;
            for (int i = start; i < end; i++) {
                sum += Math.sqrt(squares[i]);
            }
            logMeans.add((start + end) / 2.0, StrictMath.log(sum / (end - start)));
            total += sum;
        }
        minDeviation = MIN_RELATIVE_DEVIATION * total / (squares.length - startIndex);
        double slope = logMeans.populationCovariance() / logMeans.xStats().populationVariance();
        double rSquared =
                slope * logMeans.populationCovariance() / logMeans.yStats().populationVariance();
        double shrinkage =
                1 - TREND_CRITICAL_VALUE * TREND_CRITICAL_VALUE * (1 - rSquared) / (rSquared * (logMeans.count() - 2));
        // It is NaN if a batch has only zeros, or if all batches are equal.
        if (shrinkage > 0) {
            for (int i = 0; i < errorCount; i++) {
                errors[i] *=
                        StrictMath.exp(shrinkage * slope * (squares.length - batchLength / 2.0 - readingIndexes[i]));
            }
        }
        meanSquare = computeMeanSquare();
    }

    /** Valid after {@link #removeTrend}. */
    double getMeanSquare() {
        return meanSquare;
    }

    private double computeMeanSquare() {
        double sum = 0;
        for (int i = 0; i < errorCount; i++) {
            sum += errors[i] * errors[i];
        }
        return Math.max(sum / errorCount, minDeviation * minDeviation);
    }

    /**
     * Returns the quantile of each of {@link RecentVariance#QUANTILE_LEVELS}. The k-th of n errors has the level {@code k /
     * (n + 1)}, which is the probability that it covers a further error. Higher levels extend the largest with a normal tail.
     *
     * @param variance standardizes each error, so that their growth within the bin does not widen the quantiles
     */
    DoubleStream computeQuantiles(RecentVariance variance) {
        double[] standardized = new double[errorCount];
        for (int i = 0, startIndex = 0; i < endIndexes.length; startIndex = endIndexes[i++]) {
            double deviation = Math.sqrt(variance.getRatio(firstStep + i));
            int endIndex = endIndexes[i];
            for (int index = startIndex; index < endIndex; index++) {
                standardized[index] = errors[index] / deviation;
            }
        }
        double minRelativeDeviation = minDeviation / Math.sqrt(meanSquare);
        double maxLevel = errorCount / (errorCount + 1.0);
        double maxNormalQuantile = Forecaster.computeQuantile(maxLevel);
        int[] indexes = RecentVariance.QUANTILE_LEVELS.stream()
                .mapToInt(level ->
                        (int) (QUANTILE_SCALE * Math.min(1, (level * (errorCount + 1) - 1) / (errorCount - 1))))
                .toArray();
        double[] quantiles = SampleQuantiles.computeQuantiles(standardized, QUANTILE_SCALE, indexes);
        return IntStream.range(0, indexes.length).mapToDouble(i -> {
            double normalQuantile = RecentVariance.NORMAL_QUANTILES.get(i);
            return Math.max(
                    minRelativeDeviation * normalQuantile,
                    quantiles[i] * Math.max(1, normalQuantile / maxNormalQuantile));
        });
    }
}
