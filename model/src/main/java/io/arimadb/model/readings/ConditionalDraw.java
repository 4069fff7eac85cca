package io.arimadb.model.readings;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.arimadb.model.generator.RandomSequence;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Draws the missing values of consecutive rows from their distribution given the readings, under an autoregression of those
 * rows. It alternates between fitting and drawing (stochastic EM), so it needs no run of complete rows. The result is a
 * function of the keys and values alone. See journal/gap-fill.md.
 */
final class ConditionalDraw {
    private static final int MIN_READING_COUNT = 16;
    private static final int READINGS_PER_LAG = 8;
    private static final int MAX_DIFFERENCE_COUNT = 2;

    /** Differencing only keeps the normal equations well conditioned. The autoregression models any weaker persistence. */
    private static final double MIN_VARIANCE_REDUCTION = 1000;

    /** The share of the straight line's bias that may remain. */
    private static final double BIAS_TOLERANCE = 1e-3;

    private static final int MAX_SHAPE_SEASON_COUNT = 4;
    private static final int MAX_ITERATION_COUNT = 80;

    /** The first lags span a shorter gap, and the longest is a day of five-minute readings. */
    private static final int MIN_SPANNED_GAP_LENGTH = 16;

    private static final int MAX_SPANNED_GAP_LENGTH = 288;

    private final double[] values;

    /** The rows without a reading, ascending. */
    private final int[] missingRows;

    /** For each of {@link #missingRows}, a hash of its time. */
    private final long[] seeds;

    private ConditionalDraw(double[] values, int[] missingRows, long[] seeds) {
        this.seeds = seeds;
        this.values = values;
        this.missingRows = missingRows;
    }

    /**
     * Returns the values of {@code rows} from {@code start} up to {@code end}, with a draw in each filled row. The straight
     * lines remain if the readings are too few for a model, or if a draw overflows.
     *
     * @param rows with a straight line across each gap; the first and the last row of the range are readings
     * @param marginRowCount the number of first rows that the caller discards
     * @param lags the lags of the model, ascending from 0, of which a short range uses the first
     */
    static double[] drawValues(Readings rows, int start, int end, int marginRowCount, int[] lags, int period) {
        double[] lines = Arrays.copyOfRange(rows.values(), start, end);
        long[] keys = rows.keys();
        int[] missingRows = new int[lines.length];
        int missingCount = 0;
        double maxMagnitude = 0;
        for (int row = 0; row < lines.length; row++) {
            if (Math.abs(lines[row]) > maxMagnitude) {
                maxMagnitude = Math.abs(lines[row]);
            }
            if (row + 1 < lines.length && keys[start + row] == keys[start + row + 1]) {
                missingRows[missingCount++] = row;
            }
        }
        if (lines.length - missingCount < MIN_READING_COUNT) {
            return lines;
        }
        double scale = Math.scalb(1.0, -Math.getExponent(maxMagnitude));
        double[] scaled = new double[lines.length];
        for (int row = 0; row < scaled.length; row++) {
            scaled[row] = lines[row] * scale - lines[0] * scale;
        }
        long[] seeds = new long[missingCount];
        for (int i = missingCount - 1; i >= 0; i--) {
            boolean endsGap = i == missingCount - 1 || missingRows[i + 1] != missingRows[i] + 1;
            seeds[i] = RandomSequence.mixBits(endsGap ? keys[start + missingRows[i]] : seeds[i + 1]);
        }
        ConditionalDraw draw = new ConditionalDraw(scaled, Arrays.copyOf(missingRows, missingCount), seeds);
        draw.drawSegments(marginRowCount, lags, period);
        for (int row : draw.missingRows) {
            double value = scaled[row] / scale + lines[0];
            lines[row] = Double.isFinite(value) ? value : lines[row];
        }
        return lines;
    }

    /** Each side of a level shift gets its own model. A gap at the shift continues the side that predicts it better. */
    private void drawSegments(int marginRowCount, int[] lags, int period) {
        int readingCount = values.length - missingRows.length;
        if (missingRows.length == 0 || readingCount < MIN_READING_COUNT) {
            return;
        }
        int[] gapLengths = listGapLengths();
        LevelShift shift =
                LevelShift.find(values, missingRows, Ints.max(gapLengths)).orElse(null);
        if (shift != null) {
            double level = values[shift.isQuieterBefore() ? shift.lastRow() : shift.nextRow()];
            Arrays.fill(values, shift.lastRow() + 1, shift.nextRow(), level);
            int boundary = shift.isQuieterBefore() ? shift.nextRow() : shift.lastRow() + 1;
            drawRange(0, boundary, marginRowCount, lags, period);
            drawRange(boundary, values.length, marginRowCount - boundary, lags, period);
            return;
        }
        if (period > 1) {
            addSeasonalShape(period);
        }
        iterate(
                marginRowCount,
                Arrays.stream(period > 1 ? lags : addGapLags(lags, gapLengths))
                        .limit(1 + readingCount / READINGS_PER_LAG)
                        .filter(lag -> lag <= readingCount / 3)
                        .toArray());
    }

    /**
     * A gap's length is often a period, such as a day. Its two ends are then much closer than the first lags predict, and a
     * draw between them would vary too little.
     */
    private static int[] addGapLags(int[] lags, int[] gapLengths) {
        IntStream gapLags = Arrays.stream(gapLengths)
                .filter(length -> length >= MIN_SPANNED_GAP_LENGTH && length <= MAX_SPANNED_GAP_LENGTH)
                .min()
                .stream()
                .flatMap(length -> IntStream.rangeClosed(length - 1, length + 3));
        return IntStream.concat(Arrays.stream(lags), gapLags)
                .distinct()
                .sorted()
                .toArray();
    }

    private int[] listGapLengths() {
        IntStream.Builder lengths = IntStream.builder();
        for (int start = 0, end = 1; end <= missingRows.length; end++) {
            if (end == missingRows.length || missingRows[end] != missingRows[end - 1] + 1) {
                lengths.add(end - start);
                start = end;
            }
        }
        return lengths.build().toArray();
    }

    private void drawRange(int start, int end, int marginRowCount, int[] lags, int period) {
        int first = countMissingBefore(start);
        int last = countMissingBefore(end);
        ConditionalDraw range = new ConditionalDraw(
                Arrays.copyOfRange(values, start, end),
                Arrays.stream(missingRows, first, last).map(row -> row - start).toArray(),
                Arrays.copyOfRange(seeds, first, last));
        range.drawSegments(marginRowCount, lags, period);
        System.arraycopy(range.values, 0, values, start, end - start);
    }

    private int countMissingBefore(int row) {
        int index = Arrays.binarySearch(missingRows, row);
        return index < 0 ? ~index : index;
    }

    /**
     * Bends each line as the readings of a nearby season bend. If gaps recur regularly, so do the errors of straight lines,
     * and the autoregression would reproduce them.
     */
    private void addSeasonalShape(int period) {
        BitSet isReading = new BitSet();
        isReading.set(0, values.length);
        Arrays.stream(missingRows).forEach(isReading::clear);
        for (int row : missingRows) {
            int before = isReading.previousSetBit(row);
            int after = isReading.nextSetBit(row);
            if (before < 0 || after < 0) {
                continue;
            }
            for (int attempt = 2; attempt <= 2 * MAX_SHAPE_SEASON_COUNT + 1; attempt++) {
                int shift = attempt / 2 * (attempt % 2 == 0 ? -period : period);
                if (before + shift >= 0
                        && isReading.get(before + shift)
                        && isReading.get(row + shift)
                        && isReading.get(after + shift)) {
                    double rise = values[after + shift] - values[before + shift];
                    values[row] +=
                            values[row + shift] - values[before + shift] - rise * (row - before) / (after - before);
                    break;
                }
            }
        }
    }

    private void iterate(int marginRowCount, int[] lags) {
        // An isolated missing value enters about three residuals, and a fit inherits that share of the last one's bias.
        double contraction = Math.min(3.0 * missingRows.length / values.length, 0.7);
        int differenceCount = chooseDifferenceCount();
        int headRowCount = lags[lags.length - 1] + differenceCount;
        int iteration = 0;
        double deviation = 0;
        for (double bias = 1; bias > BIAS_TOLERANCE && iteration < MAX_ITERATION_COUNT; ) {
            // The first rows have too few predecessors. They are drawn in reversed time, unless the margin isolates
            // them.
            if (missingRows[0] < headRowCount && marginRowCount < 3 * headRowCount) {
                Doubles.reverse(values);
                createReversed().fitAndDraw(lags, differenceCount, iteration++);
                Doubles.reverse(values);
            }
            double nextDeviation = fitAndDraw(lags, differenceCount, iteration++);
            // Under a strong season, the line's error is many times the deviation, which then keeps falling.
            bias = contraction * Math.max(bias, nextDeviation > 0 ? deviation / nextDeviation - 1 : 0);
            deviation = nextDeviation;
        }
    }

    /** Shares {@link #values}, which the caller reverses. */
    private ConditionalDraw createReversed() {
        int[] rows =
                Arrays.stream(missingRows).map(row -> values.length - 1 - row).toArray();
        long[] reversedSeeds = seeds.clone();
        Ints.reverse(rows);
        Longs.reverse(reversedSeeds);
        return new ConditionalDraw(values, rows, reversedSeeds);
    }

    /** Returns the deviation of the model's residuals. */
    private double fitAndDraw(int[] lags, int differenceCount, int iteration) {
        double[] differences = computeDifferences(differenceCount);
        double center = subtractMean(differences);
        Autoregression model = Autoregression.fit(differences, lags).integrate(differenceCount, center);
        drawOnce(model, iteration);
        return model.deviation();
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
        double[] differences = computeDifferences(differenceCount);
        subtractMean(differences);
        return Autoregression.sumProducts(differences, 0, 0, differences.length);
    }

    private double[] computeDifferences(int differenceCount) {
        double[] differences = differenceCount == 0 ? values.clone() : values;
        for (int pass = 0; pass < differenceCount; pass++) {
            double[] next = new double[differences.length - 1];
            for (int i = 0; i < next.length; i++) {
                next[i] = differences[i + 1] - differences[i];
            }
            differences = next;
        }
        return differences;
    }

    private static double subtractMean(double[] values) {
        double mean = Autoregression.sumRange(values, 0, values.length) / values.length;
        for (int i = 0; i < values.length; i++) {
            values[i] -= mean;
        }
        return mean;
    }

    /**
     * The residuals are linear in the missing values, whose precision matrix is thus banded. The rows before the model's
     * last lag keep their values.
     */
    private void drawOnce(Autoregression model, int iteration) {
        int[] lags = model.lags();
        double[] weights = model.weights();
        int maxLag = model.getMaxLag();
        int[] firstColumns = findFirstColumns(maxLag);
        ProfileCholesky precision = new ProfileCholesky(firstColumns);
        double[] polynomial = model.getPolynomial(0);
        double[] weightProducts = new double[maxLag + 1];
        for (int i = 0; i < lags.length; i++) {
            for (int j = 0; j <= i; j++) {
                weightProducts[lags[i] - lags[j]] += weights[i] * weights[j];
            }
        }
        double[] steps = new double[missingRows.length];
        double[] residuals = new double[values.length + maxLag];
        int computedEnd = 0;
        for (int i = 0; i < steps.length; i++) {
            int row = missingRows[i];
            if (row < maxLag) {
                continue;
            }
            int end = Math.min(values.length, row + maxLag + 1);
            computedEnd = model.computeResiduals(values, Math.max(row, computedEnd), end, residuals);
            double gradient = 0;
            for (int k = 0; k < lags.length; k++) {
                gradient += weights[k] * residuals[row + lags[k]];
            }
            steps[i] = -gradient;
            for (int j = i; j >= firstColumns[i] && missingRows[j] >= maxLag; j--) {
                int distance = row - missingRows[j];
                int sharedCount = end - row;
                precision.addEntry(
                        i,
                        j,
                        sharedCount > maxLag - distance
                                ? weightProducts[distance]
                                : Autoregression.sumProducts(polynomial, distance, 0, sharedCount));
            }
        }
        precision.factorize();
        precision.solveLower(steps);
        for (int i = 0; i < steps.length; i++) {
            steps[i] += model.deviation() * RandomSequence.getFillNoise(seeds[i], iteration);
        }
        precision.solveUpper(steps);
        for (int i = 0; i < steps.length; i++) {
            values[missingRows[i]] += steps[i];
        }
    }

    private int[] findFirstColumns(int maxLag) {
        int[] firstColumns = new int[missingRows.length];
        for (int i = 0, column = 0; i < firstColumns.length; i++) {
            while (missingRows[i] - missingRows[column] > maxLag) {
                column++;
            }
            firstColumns[i] = column;
        }
        return firstColumns;
    }
}
