package io.arimadb.model.draw;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.Seasons;
import io.arimadb.model.generator.RandomSequence;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Draws the missing values of consecutive rows from their distribution given the readings, under an autoregression of those
 * rows. It is fitted to the equations that lack no value. If those are too few, fitting and drawing alternate (stochastic EM). The result is a
 * function of the keys and values alone. An instance reuses its memory and is not thread-safe. See journal/gap-fill.md.
 */
final class ConditionalDraw {
    private static final int READINGS_PER_LAG = 8;
    private static final int MAX_DIFFERENCE_COUNT = 2;

    /** The lags of a shorter period reach six seasons or more. */
    private static final int MIN_PROFILE_PERIOD = 171;

    private static final int MIN_PROFILE_SEASON_COUNT = 12;
    private static final double MIN_PROFILE_MISSING_SHARE = 0.02;

    /** A longer gap can hide an undetected jump, of whose variance the draws around a profile lose even more. */
    private static final int MAX_PROFILE_GAP_LENGTH = 64;

    private static final int MIN_OWN_SEASON_COUNT = 3;
    private static final int MAX_SHARED_SEASON_COUNT = 8;

    /** The profile of a much smaller or larger feeder leaves more of a segment's steps. */
    private static final double MAX_REMAINING_STEP_SHARE = 0.75;

    private static final int MAX_SPARSE_LAGS_PER_SEASON = 7;
    private static final int MIN_SPARSE_EQUATION_COUNT = 12;

    /** Differencing only keeps the normal equations well conditioned. The autoregression models any weaker persistence. */
    private static final double MIN_VARIANCE_REDUCTION = 1000;

    /** The share of the straight line's bias that may remain. */
    private static final double BIAS_TOLERANCE = 1e-3;

    private static final double MIN_COMPLETE_SHARE = 2.0 / 3;

    /** The alternation keeps a line that leads to a spike, so it starts from a draw under a short model of complete equations. */
    private static final int START_LAG_COUNT = 4;

    private static final double MIN_START_SHARE = 0.25;

    /** The scale, the center and the differencing only condition the arithmetic, so a sample decides them. A prime avoids periods. */
    private static final int SAMPLE_COUNT = 127;

    private static final int MAX_ITERATION_COUNT = 80;

    /** The first lags span a shorter gap, and the longest is a day of five-minute readings. */
    private static final int MIN_SPANNED_GAP_LENGTH = 16;

    private static final int MAX_SPANNED_GAP_LENGTH = 288;

    /** The weights from this lag on add up to about 0.4 or more if an MA root is 0.9 or slower. */
    private static final int FIRST_TAIL_LAG = 9;

    private static final double MIN_TAIL_WEIGHT = 0.25;

    /** The last knot is within a window's margin. A longer reach adds more estimation error than it removes bias. */
    private static final int[] LONG_MEMORY_KNOTS = {24, 32, 48, 64, 96, 128, 192, 255};

    private static final int MIN_LONG_MEMORY_ROW_COUNT = 2048;

    /** The share of the short model's bias that may remain. */
    private static final double LONG_MEMORY_BIAS_TOLERANCE = 0.05;

    /** Negative tail weights show a spectrum near 0 at low frequencies. The draws' errors fill it in, so the alternation converges slowly. */
    private static final double SPECTRAL_ZERO_CONTRACTION = 0.8;

    /** The lags from 0 that every long window's model has. */
    private static final int COMMON_LAG_COUNT = 16;

    /** The weights of an MA root of 0.8 spread over that many of those lags, at any frequency. Those of load spread over 3 to 9. */
    private static final double MIN_SLOW_ROOT_SPREAD = 8;

    /** A draw with fewer lags after each season biases a slow root, and so lowers the spread. */
    private static final double MIN_TRUNCATED_SLOW_ROOT_SPREAD = 6;

    /** With denser gaps, an iteration is slow and even the most iterations remove little bias. */
    private static final double MAX_SLOW_ROOT_GAPS_PER_ROW = 0.15;

    private static final int SLOW_ROOT_LAG_COUNT = 128;

    /** The iterations for each gap per row, and for each unit of the squared spread. See journal/bugs/gaps/drawn-value-bias.md. */
    private static final double SLOW_ROOT_ITERATION_FACTOR = 0.25;

    private static final int MIN_SLOW_ROOT_ITERATION_COUNT = 3;
    private static final int MAX_SLOW_ROOT_ITERATION_COUNT = 240;

    /** With a fixed root, the other weights converge quickly. Even, since each iteration reverses the rows. */
    private static final int ITERATIONS_PER_ROOT = 4;

    private final Seasons seasons;
    private final int period;

    /** The first {@link #rowCount} elements are the current rows, scaled and centered. */
    private double[] values = {};

    private double[] lines = {};
    private double[] differences = {};
    private double[] buffer = {};
    private int rowCount;
    private int[] missingRows = {};
    private long[] seeds = {};

    private record RootFit(double root, double deviance) {}

    ConditionalDraw(GapFill fill) {
        seasons = fill.seasons();
        period = fill.getPeriod();
    }

    /**
     * Returns a value for each missing row. The straight lines remain if the readings are too few for a model, and the
     * {@link GapBaseline} where a draw strays. Each side of a level shift gets its own model, and a gap at the shift continues the side that varies less.
     *
     * @param marginRowCount the number of first rows that the caller discards
     * @param lags the lags of the model, ascending from 0, of which a short range uses the first
     */
    double[] drawValues(GappedRows rows, int marginRowCount, int[] lags, GapJumps jumps) {
        List<GappedRows> segments = jumps.splitAtLevelShifts(rows, period);
        int firstRow = rows.offset() + marginRowCount;
        GappedRows longest = Collections.max(segments, Comparator.comparingInt(GappedRows::getReadingCount));
        double[] longestDrawn = drawWithOwnSeasons(longest, firstRow - longest.offset(), lags, jumps);
        return Doubles.concat(segments.stream()
                .map(segment -> segment.offset() == longest.offset()
                        ? longestDrawn
                        : findSharedProfile(segment, longest, longestDrawn)
                                .map(profile ->
                                        drawAroundProfile(segment, profile, firstRow - segment.offset(), lags, jumps))
                                .orElseGet(() -> drawWithOwnSeasons(segment, firstRow - segment.offset(), lags, jumps)))
                .toArray(double[][]::new));
    }

    /** The lags of a long period reach too few seasons for a slow seasonal MA factor, so the rows are drawn again around their profile if it lowers the AIC. */
    private double[] drawWithOwnSeasons(GappedRows rows, int marginRowCount, int[] lags, GapJumps jumps) {
        double[] drawn = drawSegment(rows, marginRowCount, lags, jumps);
        if (period < MIN_PROFILE_PERIOD
                || rows.getReadingCount() < MIN_PROFILE_SEASON_COUNT * period
                || drawn.length < MIN_PROFILE_MISSING_SHARE * rows.rowCount()) {
            return drawn;
        }
        int differenceCount = chooseDifferenceCount();
        double deviation = computeDeviation(limitLags(lags), differenceCount);
        SeasonalProfile scaledProfile = SeasonalProfile.estimate(Arrays.copyOf(values, rowCount), 0, period);
        for (int row = 0; row < rowCount; row++) {
            values[row] -= scaledProfile.getLevel(row);
        }
        if (rowCount * StrictMath.log(deviation / computeDeviation(limitLags(lags), differenceCount)) > period) {
            double[] redrawn = drawAroundProfile(
                    rows, SeasonalProfile.estimate(rows.fillValues(drawn), 0, period), marginRowCount, lags, jumps);
            int index = 0;
            for (int length : rows.listGapLengths()) {
                if (length <= MAX_PROFILE_GAP_LENGTH) {
                    System.arraycopy(redrawn, index, drawn, index, length);
                }
                index += length;
            }
        }
        return drawn;
    }

    /** Returns the profile of the nearest seasons of {@code source}, if {@code segment} has too few seasons of its own and follows it. */
    private Optional<SeasonalProfile> findSharedProfile(GappedRows segment, GappedRows source, double[] sourceDrawn) {
        if (period == 1
                || !segment.isDrawable()
                || segment.getReadingCount() >= MIN_OWN_SEASON_COUNT * period
                || source.getReadingCount() < MIN_OWN_SEASON_COUNT * period) {
            return Optional.empty();
        }
        int count = Math.min(source.rowCount(), MAX_SHARED_SEASON_COUNT * period + 1);
        int start = source.offset() < segment.offset() ? source.rowCount() - count : 0;
        return Optional.of(SeasonalProfile.estimate(
                        Arrays.copyOfRange(source.fillValues(sourceDrawn), start, start + count),
                        source.offset() + start - segment.offset(),
                        period))
                .filter(profile -> profile.subtractFrom(segment).sumStepSizes()
                        < MAX_REMAINING_STEP_SHARE * segment.sumStepSizes());
    }

    private double[] drawAroundProfile(
            GappedRows rows, SeasonalProfile profile, int marginRowCount, int[] lags, GapJumps jumps) {
        double[] drawn = drawSegment(profile.subtractFrom(rows), marginRowCount, lags, jumps);
        for (int i = 0; i < drawn.length; i++) {
            double value = drawn[i] + profile.getLevel(rows.missingRows()[i]);
            drawn[i] = Double.isFinite(value) ? value : rows.getValue(rows.missingRows()[i]);
        }
        return drawn;
    }

    private double[] drawSegment(GappedRows rows, int marginRowCount, int[] lags, GapJumps jumps) {
        double[] drawn = new double[rows.missingRows().length];
        Arrays.setAll(drawn, i -> rows.getValue(rows.missingRows()[i]));
        if (!rows.isDrawable()) {
            return drawn;
        }
        int[] gapLengths = rows.listGapLengths();
        loadRows(rows);
        double[] sample = sampleDifferences(0);
        double maxMagnitude = findMaxMagnitude(sample);
        double scale = maxMagnitude == 0 ? 1 : Math.scalb(1.0, -Math.getExponent(maxMagnitude));
        transformValues(sample, sample.length, scale, 0);
        double center = computeMean(sample);
        transformValues(values, rowCount, scale, center);
        System.arraycopy(values, 0, lines, 0, rowCount);
        GapBaseline baseline = new GapBaseline(values, lines, rows, period, jumps);
        int[] drawnIndexes = baseline.selectDrawnIndexes(rows.missingRows());
        missingRows =
                Arrays.stream(drawnIndexes).map(i -> rows.missingRows()[i]).toArray();
        seeds = Arrays.stream(drawnIndexes).mapToLong(i -> rows.seeds()[i]).toArray();
        if (missingRows.length > 0) {
            int[] firstLags = limitLags(period > 1 ? lags : addGapLags(lags, gapLengths));
            drawRows(baseline, marginRowCount, firstLags);
            redrawWithSparseLags(baseline, firstLags);
        }
        for (int i = 0; i < drawn.length; i++) {
            double value = (values[rows.missingRows()[i]] + center) / scale;
            drawn[i] = Double.isFinite(value) ? value : drawn[i];
        }
        return drawn;
    }

    private void loadRows(GappedRows rows) {
        rowCount = rows.rowCount();
        if (values.length < rowCount) {
            values = new double[rowCount];
            lines = new double[rowCount];
            differences = new double[rowCount];
            buffer = new double[rowCount];
        }
        rows.copyValues(values);
    }

    /**
     * A gap's length is often a period, such as a day. Its two ends are then much closer than the first lags predict, and a
     * draw between them would vary too little.
     */
    private static int[] addGapLags(int[] lags, int[] gapLengths) {
        int minLength = Integer.MAX_VALUE;
        for (int length : gapLengths) {
            minLength = length >= MIN_SPANNED_GAP_LENGTH ? Math.min(minLength, length) : minLength;
        }
        if (minLength > MAX_SPANNED_GAP_LENGTH) {
            return lags;
        }
        int firstLag = Math.max(minLength - 1, lags[lags.length - 1] + 1);
        int[] extended = Arrays.copyOf(lags, lags.length + Math.max(0, minLength + 4 - firstLag));
        for (int i = lags.length; i < extended.length; i++) {
            extended[i] = firstLag + i - lags.length;
        }
        return extended;
    }

    private int[] limitLags(int[] lags) {
        int readingCount = rowCount - missingRows.length;
        int count = Math.min(lags.length, 1 + readingCount / READINGS_PER_LAG);
        while (lags[count - 1] > readingCount / 3) {
            count--;
        }
        return Arrays.copyOf(lags, count);
    }

    /**
     * If {@code firstLags} end before the season, draws with a few lags from 0 and from the season instead. Restores the values unless
     * those have the lower AIC, and their draws lower their residuals by more than the missing share.
     */
    private void redrawWithSparseLags(GapBaseline baseline, int[] firstLags) {
        int equationCount = rowCount - missingRows.length - period;
        int count = Math.clamp(equationCount / (2 * READINGS_PER_LAG), 2, MAX_SPARSE_LAGS_PER_SEASON);
        if (period == 1 || Ints.max(firstLags) >= period + count - 1 || equationCount < MIN_SPARSE_EQUATION_COUNT) {
            return;
        }
        int[] lags = IntStream.concat(IntStream.range(0, count), IntStream.range(period, period + count))
                .distinct()
                .toArray();
        int differenceCount = chooseDifferenceCount();
        int firstRow = Ints.max(lags) + differenceCount;
        double maxAic = computeAic(firstLags, differenceCount, firstRow);
        double maxDeviation = computeDeviation(lags, differenceCount) * (rowCount - missingRows.length) / rowCount;
        double[] initialValues = Arrays.copyOf(values, rowCount);
        baseline.restoreValues(values);
        // Below two seasons, the middle rows have no other row of their phase, and keep their draws.
        System.arraycopy(
                initialValues, rowCount - period, values, rowCount - period, Math.max(0, 2 * period - rowCount));
        drawRows(baseline, 0, lags);
        if (!(computeAic(lags, differenceCount, firstRow) < maxAic
                && computeDeviation(lags, differenceCount) < maxDeviation)) {
            System.arraycopy(initialValues, 0, values, 0, rowCount);
        }
    }

    private double computeDeviation(int[] lags, int differenceCount) {
        if (differenceCount > 0) {
            computeDifferences(differenceCount);
        }
        return fitDifferences(lags, differenceCount, false).deviation();
    }

    private double computeAic(int[] lags, int differenceCount, int firstRow) {
        double center = differenceCount == 0 ? 0 : computeDifferences(differenceCount);
        return 2 * lags.length
                + fitDifferences(lags, differenceCount, false)
                        .integrate(differenceCount, center)
                        .computeDeviance(values, firstRow, rowCount, missingRows);
    }

    private void drawRows(GapBaseline baseline, int marginRowCount, int[] lags) {
        int differenceCount = chooseDifferenceCount();
        int headRowCount = lags[lags.length - 1] + differenceCount;
        // The first rows have too few predecessors. They are drawn in reversed time, unless the margin isolates them.
        boolean drawsHead = missingRows[0] < headRowCount && marginRowCount < 3 * headRowCount;
        boolean isDirect = getCompleteShare(headRowCount) >= MIN_COMPLETE_SHARE;
        int iteration = 0;

        if (period == 1
                && !isDirect
                && lags.length > 2 * START_LAG_COUNT
                && getCompleteShare(START_LAG_COUNT + differenceCount) >= MIN_START_SHARE) {
            fitAndDraw(Arrays.copyOf(lags, START_LAG_COUNT + 1), differenceCount, true, iteration++);
            baseline.rejectOutliers(values);
        }
        double contraction = isDirect ? 0 : getContraction();
        double deviation = 0;
        Autoregression model = new Autoregression(new int[] {0}, new double[] {1}, 0, 0);
        for (double bias = 1; bias > BIAS_TOLERANCE && iteration < MAX_ITERATION_COUNT; ) {
            if (drawsHead) {
                reverseRows();
                fitAndDraw(lags, differenceCount, isDirect, iteration++);
                reverseRows();
                baseline.rejectOutliers(values);
            }
            model = fitAndDraw(lags, differenceCount, isDirect, iteration++);
            double nextDeviation = model.deviation();
            baseline.rejectOutliers(values);
            // Under a strong season, the line's error is many times the deviation, which then keeps falling.
            bias = contraction * Math.max(bias, nextDeviation > 0 ? deviation / nextDeviation - 1 : 0);
            deviation = nextDeviation;
        }
        if (lags.length < COMMON_LAG_COUNT) {
            return;
        }
        double[] firstWeights = estimateFirstWeights(model, differenceCount);
        double minSpread = isTruncated(model) ? MIN_TRUNCATED_SLOW_ROOT_SPREAD : MIN_SLOW_ROOT_SPREAD;
        boolean hasSlowRoot =
                computeSpread(firstWeights) > minSpread && computeGapsPerRow() <= MAX_SLOW_ROOT_GAPS_PER_ROW;
        if (hasSlowRoot && redrawWithRealRoot(baseline, model, firstWeights, differenceCount, iteration)) {
            return;
        }
        if (period > 1 || rowCount < MIN_LONG_MEMORY_ROW_COUNT) {
            return;
        }
        double tailWeight = Arrays.stream(model.weights()).skip(FIRST_TAIL_LAG).sum();
        if (hasSlowRoot) {
            redrawWithSlowRoot(baseline, lags, differenceCount, iteration);
        } else if (Math.abs(tailWeight) > MIN_TAIL_WEIGHT) {
            redrawWithLongMemory(
                    baseline,
                    lags,
                    differenceCount,
                    iteration,
                    tailWeight < 0 ? SPECTRAL_ZERO_CONTRACTION : getContraction());
        }
    }

    /** Returns whether {@code model} has fewer than {@link #COMMON_LAG_COUNT} lags after a season. */
    private boolean isTruncated(Autoregression model) {
        return period > 1 && !Ints.contains(model.lags(), period + COMMON_LAG_COUNT - 1);
    }

    /** Returns the weights of the first {@link #COMMON_LAG_COUNT} lags. Those of a truncated model do not spread, so a longer one is fitted. */
    private double[] estimateFirstWeights(Autoregression model, int differenceCount) {
        if (!isTruncated(model)) {
            return Arrays.copyOf(model.weights(), COMMON_LAG_COUNT);
        }
        if (differenceCount > 0) {
            computeDifferences(differenceCount);
        }
        int[] lags = limitLags(SeasonalLags.listLags(seasons, COMMON_LAG_COUNT - 1, COMMON_LAG_COUNT));
        return Arrays.copyOf(fitDifferences(lags, differenceCount, false).weights(), COMMON_LAG_COUNT);
    }

    /**
     * Draws under the {@link RealRootModel} whose root maximizes the likelihood of the readings. The alternation alone would need hundreds
     * of iterations to reach it. Restores the values and returns false if {@code alternative} has the lower AIC. A double root counts
     * as two parameters.
     */
    private boolean redrawWithRealRoot(
            GapBaseline baseline,
            Autoregression alternative,
            double[] firstWeights,
            int differenceCount,
            int firstIteration) {
        RealRootModel model = RealRootModel.create(
                limitLags(SeasonalLags.listLags(
                        seasons, RealRootModel.LAGS_PER_SEASON - 1, RealRootModel.LAGS_PER_SEASON)),
                rowCount - missingRows.length);
        int firstRow = Math.max(model.getMaxLag(), Ints.max(alternative.lags())) + differenceCount;
        double maxDeviance = 2 * (alternative.lags().length - model.lags().length - 1)
                + alternative
                        .integrate(differenceCount, differenceCount == 0 ? 0 : computeDifferences(differenceCount))
                        .computeDeviance(values, firstRow, rowCount, missingRows);
        double[] initialValues = Arrays.copyOf(values, rowCount);
        double sign = WindowSums.sumProducts(firstWeights, 1, RealRootModel.LAGS_PER_SEASON - 1, COMMON_LAG_COUNT - 1);
        RootFit fit = drawAtBestRoot(baseline, model, sign, differenceCount, firstRow, firstIteration);
        if (!(fit.deviance < maxDeviance)) {
            System.arraycopy(initialValues, 0, values, 0, rowCount);
            return false;
        }
        if (RealRootModel.hasSecondRoot(fitAtRoot(model, fit.root, differenceCount), fit.root)) {
            double[] singleRootValues = Arrays.copyOf(values, rowCount);
            RootFit doubleFit =
                    drawAtBestRoot(baseline, model.withDoubleRoot(), sign, differenceCount, firstRow, firstIteration);
            if (!(doubleFit.deviance + 2 < fit.deviance)) {
                System.arraycopy(singleRootValues, 0, values, 0, rowCount);
            }
        }
        return true;
    }

    private RootFit drawAtBestRoot(
            GapBaseline baseline,
            RealRootModel model,
            double sign,
            int differenceCount,
            int firstRow,
            int firstIteration) {
        // All candidates get the same noise, so that the deviance is smooth in the root.
        double root = RealRootModel.findRoot(
                sign,
                candidate -> alternateAtRoot(baseline, model, candidate, differenceCount, firstIteration)
                        .computeDeviance(values, firstRow, rowCount, missingRows));
        return new RootFit(
                root,
                alternateAtRoot(baseline, model, root, differenceCount, firstIteration + ITERATIONS_PER_ROOT)
                        .computeDeviance(values, firstRow, rowCount, missingRows));
    }

    /** Alternates fitting and drawing in both directions of time, which reaches the first rows too. Returns the model of the final values. */
    private Autoregression alternateAtRoot(
            GapBaseline baseline, RealRootModel model, double root, int differenceCount, int firstIteration) {
        for (int i = 0; i < ITERATIONS_PER_ROOT; i++) {
            reverseRows();
            redrawValues(fitAtRoot(model, root, differenceCount), firstIteration + i);
        }
        baseline.rejectOutliers(values);
        return fitAtRoot(model, root, differenceCount);
    }

    private Autoregression fitAtRoot(RealRootModel model, double root, int differenceCount) {
        double center = differenceCount == 0 ? 0 : computeDifferences(differenceCount);
        return model.fitWeights(differenceCount == 0 ? values : differences, rowCount - differenceCount, root, buffer)
                .integrate(differenceCount, center);
    }

    /**
     * Alternates fitting and drawing with more lags. The spectrum is near 0 at the frequency of a slow MA root, where the errors at the
     * ends of each gap fill it in. So the number of iterations grows with the number of gaps, and as the weights spread.
     */
    private void redrawWithSlowRoot(GapBaseline baseline, int[] lags, int differenceCount, int firstIteration) {
        int[] allLags = limitLags(IntStream.concat(
                        IntStream.rangeClosed(0, SLOW_ROOT_LAG_COUNT),
                        Arrays.stream(lags).filter(lag -> lag > SLOW_ROOT_LAG_COUNT))
                .toArray());
        double gapsPerRow = computeGapsPerRow();
        double iterationCount = MIN_SLOW_ROOT_ITERATION_COUNT;
        for (int i = 0; i < Math.min(iterationCount, MAX_SLOW_ROOT_ITERATION_COUNT); i++) {
            double spread = computeSpread(fitAndDraw(allLags, differenceCount, false, firstIteration + i)
                    .weights());
            baseline.rejectOutliers(values);
            iterationCount = MIN_SLOW_ROOT_ITERATION_COUNT + SLOW_ROOT_ITERATION_FACTOR * gapsPerRow * spread * spread;
        }
    }

    private double computeGapsPerRow() {
        long gapCount = IntStream.range(0, missingRows.length)
                .filter(i -> i == 0 || missingRows[i] > missingRows[i - 1] + 1)
                .count();
        return (double) gapCount / rowCount;
    }

    /** Returns the effective number of {@code weights}: n if n have equal magnitudes and the others are 0. */
    private static double computeSpread(double[] weights) {
        double sum = Arrays.stream(weights).map(Math::abs).sum();
        return sum * sum / WindowSums.sumProducts(weights, 0, 0, weights.length);
    }

    /** Alternates fitting and drawing with {@code lags} and interpolated weights between and after them. A few parameters then reach as far as a slow MA root. */
    private void redrawWithLongMemory(
            GapBaseline baseline, int[] lags, int differenceCount, int firstIteration, double contraction) {
        int[] knots = IntStream.concat(
                        Arrays.stream(lags).flatMap(lag -> IntStream.of(lag, lag + 1)),
                        Arrays.stream(LONG_MEMORY_KNOTS))
                .distinct()
                .sorted()
                .toArray();
        int[] allLags = IntStream.range(0, knots[knots.length - 1]).toArray();
        int[] ranges = {allLags.length - 1, rowCount - differenceCount};
        int iteration = firstIteration;
        for (double bias = 1; bias > LONG_MEMORY_BIAS_TOLERANCE; bias *= contraction) {
            double center = differenceCount == 0 ? 0 : computeDifferences(differenceCount);
            LaggedSums sums = LaggedSums.compute(differenceCount == 0 ? values : differences, allLags, ranges, buffer);
            redrawValues(
                    Autoregression.fitPiecewiseLinear(sums, knots).integrate(differenceCount, center), iteration++);
            baseline.rejectOutliers(values);
        }
    }

    /** An isolated missing value enters about three residuals, and a fit inherits that share of the last one's bias. */
    private double getContraction() {
        return Math.min(3.0 * missingRows.length / rowCount, 0.7);
    }

    private void redrawValues(Autoregression model, int iteration) {
        model.redrawValues(values, rowCount, missingRows, i -> RandomSequence.getFillNoise(seeds[i], iteration));
    }

    private double getCompleteShare(int headRowCount) {
        int[] ranges = listCompleteRanges(headRowCount, 0);
        int completeCount = 0;
        for (int i = 0; i < ranges.length; i += 2) {
            completeCount += ranges[i + 1] - ranges[i];
        }
        return (double) completeCount / (rowCount - headRowCount);
    }

    /** Returns the ranges, among the differences, of the equations whose {@code headRowCount} predecessors are readings too. */
    private int[] listCompleteRanges(int headRowCount, int differenceCount) {
        int[] ranges = new int[2 * missingRows.length + 2];
        int length = 0;
        for (int i = 0; i <= missingRows.length; i++) {
            int start = (i == 0 ? 0 : missingRows[i - 1] + 1) + headRowCount;
            int end = i == missingRows.length ? rowCount : missingRows[i];
            if (start < end) {
                ranges[length++] = start - differenceCount;
                ranges[length++] = end - differenceCount;
            }
        }
        return Arrays.copyOf(ranges, length);
    }

    private void reverseRows() {
        Doubles.reverse(values, 0, rowCount);
        Ints.reverse(missingRows);
        Longs.reverse(seeds);
        Arrays.setAll(missingRows, i -> rowCount - 1 - missingRows[i]);
    }

    /** Returns the model of the differences. */
    private Autoregression fitAndDraw(int[] lags, int differenceCount, boolean isDirect, int iteration) {
        double center = differenceCount == 0 ? 0 : computeDifferences(differenceCount);
        Autoregression model = fitDifferences(lags, differenceCount, isDirect);
        redrawValues(model.integrate(differenceCount, center), iteration);
        return model;
    }

    /** Requires current {@link #differences} unless {@code differenceCount} is 0. */
    private Autoregression fitDifferences(int[] lags, int differenceCount, boolean isDirect) {
        int maxLag = lags[lags.length - 1];
        int[] ranges = isDirect
                ? listCompleteRanges(maxLag + differenceCount, differenceCount)
                : new int[] {maxLag, rowCount - differenceCount};
        LaggedSums sums = LaggedSums.compute(differenceCount == 0 ? values : differences, lags, ranges, buffer);
        return Autoregression.fit(sums, lags);
    }

    private int chooseDifferenceCount() {
        int count = 0;
        for (double energy = computeEnergy(0); count < MAX_DIFFERENCE_COUNT; count++) {
            double nextEnergy = computeEnergy(count + 1);
            if (energy <= MIN_VARIANCE_REDUCTION * nextEnergy) {
                break;
            }
            energy = nextEnergy;
        }
        return count;
    }

    private double computeEnergy(int differenceCount) {
        double[] sample = sampleDifferences(differenceCount);
        transformValues(sample, sample.length, 1, computeMean(sample));
        return WindowSums.sumProducts(sample, 0, 0, sample.length);
    }

    private double[] sampleDifferences(int differenceCount) {
        int startCount = rowCount - MAX_DIFFERENCE_COUNT;
        double[] sample = new double[Math.min(SAMPLE_COUNT, startCount)];
        for (int i = 0; i < sample.length; i++) {
            int row = (int) ((long) i * startCount / sample.length);
            sample[i] = switch (differenceCount) {
                case 0 -> values[row];
                case 1 -> values[row + 1] - values[row];
                default -> (values[row + 2] - values[row + 1]) - (values[row + 1] - values[row]);
            };
        }
        return sample;
    }

    /** Writes the {@link #differences} minus their center, and returns that. */
    private double computeDifferences(int differenceCount) {
        // The JIT vectorizes a loop over two arrays only if it accesses both at the same index, hence the copy.
        System.arraycopy(values, 1, differences, 0, rowCount - 1);
        subtractValues(differences, values, rowCount - 1);
        for (int pass = 2; pass <= differenceCount; pass++) {
            for (int i = 0; i < rowCount - pass; i++) {
                differences[i] = differences[i + 1] - differences[i];
            }
        }
        double center = computeMean(sampleDifferences(differenceCount));
        transformValues(differences, rowCount - differenceCount, 1, center);
        return center;
    }

    private static void subtractValues(double[] minuends, double[] subtrahends, int count) {
        for (int i = 0; i < count; i++) {
            minuends[i] -= subtrahends[i];
        }
    }

    private static double findMaxMagnitude(double[] values) {
        double maxMagnitude = 0;
        for (double value : values) {
            maxMagnitude = Math.max(maxMagnitude, Math.abs(value));
        }
        return maxMagnitude;
    }

    private static void transformValues(double[] values, int count, double scale, double center) {
        for (int i = 0; i < count; i++) {
            values[i] = values[i] * scale - center;
        }
    }

    private static double computeMean(double[] values) {
        return WindowSums.sumRange(values, 0, values.length) / values.length;
    }
}
