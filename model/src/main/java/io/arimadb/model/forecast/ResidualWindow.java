package io.arimadb.model.forecast;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.FittedModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The latest residuals of a model, from which it estimates the {@link RecentVariance}. Of several nested windows it takes
 * the longest, and then each shorter one whose mean square differs significantly from that of the one taken before. The
 * residuals in that window give the errors of the forecasts from its origins. See journal/interval-variance.md.
 */
final class ResidualWindow {
    /** The shortest window is rounded up to whole seasons, because the variance of load depends on the time of day. */
    private static final int MIN_LENGTH = 256;

    /** Each further window is twice as long, up to this length. */
    private static final int MAX_DOUBLED_LENGTH = 3000;

    /** A step is measured if the window is at least this many times as long. */
    private static final int MIN_DISJOINT_ORIGIN_COUNT = 4;

    /** The errors of the steps up to this one are tested against the pooled variance. */
    private static final int MAX_TESTED_STEP = 16;

    /** Later steps use only the origins in the current phase of the shortest season. */
    static final int MAX_ALL_PHASES_STEP = 4;

    /** A window with fewer seasons uses the origins of all phases. */
    private static final int MIN_SEASON_COUNT = 16;

    /** In standard errors of the logarithm of a mean square. */
    private static final double CRITICAL_VALUE = 3.5;

    static final int BATCH_COUNT = 8;

    /** In units of the pooled variance. Smaller errors are rounding errors, or the decay of an MA term on constant readings. */
    private static final double MIN_MEAN_SQUARE = 1e-12;

    /** A meter is stuck after this many equal readings, and a whole season of them. Its residuals say nothing about later errors. */
    private static final int MAX_EQUAL_VALUE_COUNT = MIN_LENGTH / 2;

    /** The operations for each residual that find the period and the quantiles. */
    private static final int FIXED_OPERATION_COUNT = 256;

    private final double pooledDeviation;
    private final int minLength;
    private final double[] impulseResponse;

    /** A ring buffer of residuals, in units of {@link #pooledDeviation}. */
    private final double[] residuals;

    /** For each of {@link #residuals}, its index on the time grid. */
    private final long[] gridIndexes;

    private final int period;
    private final SeasonalTransient seasonalTransient;
    private long nextGridIndex;
    private final boolean removesStuckResiduals;
    private long residualCount;

    /** The elements of {@link #residuals} that are valid. */
    private int storedCount;

    /** The stored residuals of the latest equal readings. */
    private int equalResidualCount;

    private long changeCount;
    private double lastValue = Double.NaN;
    private long equalValueCount;

    /**
     * The first residual will be that of {@code readings[startRow]}. The earlier readings show whether the meter is stuck already.
     *
     * @param removesStuckResiduals whether a stuck meter also loses the residuals of its first equal readings. False for the variance that a fit
     *     of estimator version 2 stores
     */
    ResidualWindow(FittedModel model, double[] readings, int startRow, boolean removesStuckResiduals) {
        this.removesStuckResiduals = removesStuckResiduals;
        pooledDeviation = Math.sqrt(model.getResidualVariance());
        minLength = getMinLength(model);
        residuals = new double[getCapacity(model)];
        gridIndexes = new long[residuals.length];
        period = model.order().isSeasonal() ? model.order().factors().get(1).period() : 1;
        seasonalTransient = SeasonalTransient.of(model);
        impulseResponse = ModelEquation.of(model).computeImpulseResponse(residuals.length / MIN_DISJOINT_ORIGIN_COUNT);
        for (int row = 0; row < startRow; row++) {
            countEqualValue(readings[row]);
        }
    }

    /** Returns the length of the longest window. */
    static int getCapacity(FittedModel model) {
        int minLength = getMinLength(model);
        return minLength * Math.max(1, Integer.highestOneBit(MAX_DOUBLED_LENGTH / minLength));
    }

    /** A missing {@code reading}, which is NaN like its {@code residual}, only advances the phase. So does a stuck one. */
    void addResidual(double reading, double residual) {
        countEqualValue(reading);
        boolean isStuck = equalValueCount > Math.max(MAX_EQUAL_VALUE_COUNT, period);
        if (isStuck && removesStuckResiduals) {
            residualCount -= equalResidualCount;
            storedCount -= equalResidualCount;
            changeCount += equalResidualCount;
            equalResidualCount = 0;
        }
        if (!Double.isNaN(residual) && !isStuck) {
            storedCount = Math.min(storedCount + 1, residuals.length);
            equalResidualCount++;
            changeCount++;
            int index = (int) (residualCount++ % residuals.length);
            residuals[index] = residual / pooledDeviation;
            gridIndexes[index] = nextGridIndex;
        }
        nextGridIndex++;
    }

    private void countEqualValue(double value) {
        if (!Double.isNaN(value)) {
            equalValueCount = value == lastValue ? equalValueCount + 1 : 1;
            equalResidualCount = value == lastValue ? equalResidualCount : 0;
            lastValue = value;
        }
    }

    /** Returns the number of residuals that were added or removed. */
    long getChangeCount() {
        return changeCount;
    }

    /** Returns about the number of operations of {@link #estimateVariance}. */
    long estimateOperationCount(int stepCount) {
        return (long) residuals.length
                * (FIXED_OPERATION_COUNT + Math.min(impulseResponse.length, 2 * Math.max(stepCount, MAX_TESTED_STEP)));
    }

    /** The ratios of the first {@code stepCount} steps do not depend on {@code stepCount}. */
    RecentVariance estimateVariance(int stepCount) {
        return estimateVariance(stepCount, true);
    }

    /** @param matchesPhase false if the result also serves origins in other phases of the season */
    RecentVariance estimateVariance(int stepCount, boolean matchesPhase) {
        double[] window = chooseWindow();
        long[] ages = computeAges(window.length);
        int shortPeriod = matchesPhase ? choosePeriod(window, ages) : 1;
        int[] matchingOrigins = findMatchingOrigins(ages, shortPeriod);
        Optional<SeasonalBias> transientBias = matchesPhase
                ? seasonalTransient.estimateBias(window, ages, residuals.length / MIN_SEASON_COUNT)
                : Optional.empty();
        SeasonalBias bias = transientBias.orElseGet(
                () -> SeasonalBias.estimateBias(window, ages, shortPeriod, window.length / MIN_DISJOINT_ORIGIN_COUNT));
        List<ErrorSample> samples = new ArrayList<>();
        boolean isSignificant = false;
        WindowErrors errors = new WindowErrors(window, impulseResponse);
        WindowErrors unbiasedErrors =
                bias.isZero() ? errors : new WindowErrors(bias.unbiasedResiduals(), impulseResponse);
        Set<WindowErrors> distinctErrors = ImmutableSet.of(errors, unbiasedErrors);
        double[] forecastBiases =
                bias.computeForecastBiases(impulseResponse, window.length / MIN_DISJOINT_ORIGIN_COUNT);
        double modelVariance = 0;
        for (int bin = 0; RecentVariance.getLastStep(bin) <= window.length / MIN_DISJOINT_ORIGIN_COUNT; bin++) {
            int firstStep = RecentVariance.getLastStep(bin - 1) + 1;
            int lastStep = RecentVariance.getLastStep(bin);
            int binWidth = lastStep - firstStep + 1;
            boolean usesMatchingOrigins = firstStep > MAX_ALL_PHASES_STEP && matchingOrigins.length > 0;
            distinctErrors.forEach(WindowErrors::clearSquares);
            ErrorSample sample = new ErrorSample(
                    firstStep, lastStep, usesMatchingOrigins ? binWidth * matchingOrigins.length : window.length);
            double[] weights = new double[Math.min(binWidth, WindowErrors.FUSED_STEP_COUNT)];
            for (int step = firstStep; step <= lastStep; step++) {
                modelVariance += impulseResponse[step - 1] * impulseResponse[step - 1];
                double scale = 1 / Math.sqrt(modelVariance);
                double forecastBias = forecastBiases[step - 1];
                if (usesMatchingOrigins) {
                    sample.addOrigins(unbiasedErrors, matchingOrigins, step, forecastBias, scale);
                } else {
                    // Each origin contributes one step of the bin, since its errors at adjacent steps are nearly equal.
                    sample.addReadings(
                            transientBias.isPresent() ? unbiasedErrors : errors,
                            2 * step - firstStep - 1,
                            binWidth,
                            step,
                            transientBias.isPresent() ? forecastBias : 0,
                            scale);
                }
                weights[(step - firstStep) % weights.length] = 1 / (modelVariance * binWidth);
                if ((step - firstStep + 1) % weights.length == 0) {
                    distinctErrors.forEach(extended -> extended.extendErrors(weights));
                }
            }
            double[] sums = errors.getSquares();
            if (!endsWithErrors(sums)) {
                return RecentVariance.POOLED;
            }
            sample.removeTrend(transientBias.isPresent() ? unbiasedErrors.getSquares() : sums, lastStep - 1);
            samples.add(sample);
            isSignificant |= lastStep <= MAX_TESTED_STEP
                    && differsSignificantly(Arrays.copyOfRange(sums, lastStep - 1, sums.length), lastStep, 1);
            // A step needs the quantiles of the next bin, which need the ratio of the bin after it.
            if (lastStep >= MAX_TESTED_STEP && (!isSignificant || RecentVariance.getLastStep(bin - 2) >= stepCount)) {
                break;
            }
        }
        if (!isSignificant) {
            return RecentVariance.POOLED;
        }
        ImmutableDoubleArray ratios =
                ImmutableDoubleArray.copyOf(samples.stream().mapToDouble(ErrorSample::getMeanSquare));
        RecentVariance normalVariance = new RecentVariance(ratios, ImmutableDoubleArray.of(), window.length);
        return new RecentVariance(
                ratios,
                ImmutableDoubleArray.copyOf(
                        samples.stream().flatMapToDouble(sample -> sample.computeQuantiles(normalVariance))),
                window.length);
    }

    /** Returns, for each of the last {@code count} residuals, the number of grid times from it to the next reading. */
    private long[] computeAges(int count) {
        long[] ages = new long[count];
        for (int i = 0; i < count; i++) {
            ages[i] = nextGridIndex - gridIndexes[(int) ((residualCount - count + i) % gridIndexes.length)];
        }
        return ages;
    }

    /** If the order has no season that is short enough, the residuals may have one. */
    private int choosePeriod(double[] window, long[] ages) {
        int maxPeriod = window.length / MIN_SEASON_COUNT;
        return period > 1 && period <= maxPeriod ? period : PeriodDetector.detectPeriod(window, ages, maxPeriod);
    }

    /** Returns the indexes in {@code ages} of the residuals that have the phase of the next one; none if they are too few. */
    private static int[] findMatchingOrigins(long[] ages, int matchedPeriod) {
        int[] origins = IntStream.range(0, ages.length)
                .filter(i -> ages[i] % matchedPeriod == 0)
                .toArray();
        // Every measured step must have errors, even if most readings of this phase are missing.
        long completeCount = Arrays.stream(origins)
                .filter(origin -> origin < ages.length - ages.length / MIN_DISJOINT_ORIGIN_COUNT)
                .count();
        return matchedPeriod == 1 || completeCount < MIN_SEASON_COUNT / 2 ? new int[0] : origins;
    }

    /** Returns the residuals of the chosen window, oldest first; none if there are too few for the shortest. */
    private double[] chooseWindow() {
        int next = (int) (residualCount % residuals.length);
        double[] ordered = new double[residuals.length];
        System.arraycopy(residuals, next, ordered, 0, residuals.length - next);
        System.arraycopy(residuals, 0, ordered, residuals.length - next, next);
        int chosenLength = 0;
        double chosenMean = 1;
        for (int length = ordered.length; length >= minLength; length /= 2) {
            double[] squares = new double[length];
            for (int i = 0; i < length; i++) {
                squares[i] = ordered[ordered.length - length + i] * ordered[ordered.length - length + i];
            }
            if (length <= storedCount && (chosenLength == 0 || differsSignificantly(squares, 1, chosenMean))) {
                chosenLength = length;
                chosenMean = computeMean(squares, 0, length);
            }
        }
        return Arrays.copyOfRange(ordered, ordered.length - chosenLength, ordered.length);
    }

    /**
     * Tests the mean of the squared errors at {@code step}. Its standard error is the largest of three: for overlapping
     * normal errors, for the errors' own kurtosis, and from batch means, which allow for clusters of large errors.
     */
    private static boolean differsSignificantly(double[] squares, int step, double expectedMean) {
        double[] batchMeans = new double[BATCH_COUNT];
        Arrays.setAll(
                batchMeans,
                batch -> computeMean(
                        squares, batch * squares.length / BATCH_COUNT, (batch + 1) * squares.length / BATCH_COUNT));
        double mean = computeMean(squares, 0, squares.length);
        double relativeVariance = Math.max(
                2.0 * step / squares.length,
                Math.max(computeRelativeVariance(squares, mean), computeRelativeVariance(batchMeans, mean)));
        return endsWithErrors(squares)
                && Math.abs(StrictMath.log(mean / expectedMean)) > CRITICAL_VALUE * Math.sqrt(relativeVariance);
    }

    /** A window that ends without errors, as from a stuck meter, is not evidence: it would give an interval of about width 0. */
    private static boolean endsWithErrors(double[] squares) {
        return computeMean(squares, squares.length - squares.length / BATCH_COUNT, squares.length) > MIN_MEAN_SQUARE;
    }

    private static double computeMean(double[] values, int start, int end) {
        double sum = 0;
        for (int i = start; i < end; i++) {
            sum += values[i];
        }
        return sum / (end - start);
    }

    /** Returns the squared relative standard error of {@code mean}, if {@code values} are independent. */
    private static double computeRelativeVariance(double[] values, double mean) {
        double scale = 1 / mean;
        double sum = 0;
        for (double value : values) {
            sum += (value * scale - 1) * (value * scale - 1);
        }
        return sum / values.length / (values.length - 1);
    }

    private static int getMinLength(FittedModel model) {
        int period = Forecaster.getPeriod(model);
        return Math.ceilDiv(MIN_LENGTH, period) * period;
    }
}
