package io.arimadb.model.readings;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A lasting jump between two successive readings, such as that from one feeder to the next. No autoregression describes it: a
 * draw would smooth a jump inside a gap, and spread the energy of any other over all gaps.
 *
 * <p>The test compares the means of blocks that are further apart than the longest gap, so it is equally sensitive to both. A
 * spike is no level shift, because a gap can hide one entirely. See journal/gap-fill.md.
 *
 * @param lastRow the reading before the jump
 * @param nextRow the reading after it
 * @param isQuieterBefore whether the values vary less before the jump than after it
 */
record LevelShift(int lastRow, int nextRow, boolean isQuieterBefore) {
    private static final int BLOCK_LENGTH = 64;

    /** The number of disjoint differences that estimate their own deviation well enough. */
    private static final int MIN_DIFFERENCE_COUNT = 10;

    private static final double MIN_JUMP_IN_DEVIATIONS = 4;
    private static final int LASTING_BLOCK_COUNT = 3;

    /** In a smoother series, a false detection inside a gap would add a residual of hundreds of standard deviations. */
    private static final double MAX_DEVIATION_IN_STEPS = 30;

    /**
     * Returns the largest level shift, if there is one.
     *
     * @param values with a straight line across each gap
     * @param missingRows ascending
     */
    static Optional<LevelShift> find(double[] values, int[] missingRows, int maxGapLength) {
        int distance = Math.ceilDiv(maxGapLength, BLOCK_LENGTH) + 2;
        double[] means = new double[values.length / BLOCK_LENGTH];
        if (means.length < MIN_DIFFERENCE_COUNT * distance) {
            return Optional.empty();
        }
        Arrays.setAll(
                means, i -> Autoregression.sumRange(values, i * BLOCK_LENGTH, (i + 1) * BLOCK_LENGTH) / BLOCK_LENGTH);
        int first = 0;
        double jump = 0;
        for (int block = 0; block + distance < means.length; block++) {
            if (Math.abs(means[block + distance] - means[block]) > Math.abs(jump)) {
                first = block;
                jump = means[block + distance] - means[block];
            }
        }
        double deviation = computeOtherDeviation(means, first, distance);
        if (Math.abs(jump) <= MIN_JUMP_IN_DEVIATIONS * deviation || !isLasting(means, first, distance, jump)) {
            return Optional.empty();
        }
        return locateStep(values, missingRows, first * BLOCK_LENGTH, (first + distance + 1) * BLOCK_LENGTH, jump)
                .filter(_ -> deviation <= MAX_DEVIATION_IN_STEPS * computeMeanStep(values, 0, values.length));
    }

    /** Returns the root mean square of the differences at {@code distance} that do not overlap the one from {@code first}. */
    private static double computeOtherDeviation(double[] means, int first, int distance) {
        double sumOfSquares = 0;
        int count = 0;
        for (int block = 0; block + distance < means.length; block++) {
            if (Math.abs(block - first) >= distance) {
                double difference = means[block + distance] - means[block];
                sumOfSquares += difference * difference;
                count++;
            }
        }
        return Math.sqrt(sumOfSquares / count);
    }

    private static boolean isLasting(double[] means, int first, int distance, double jump) {
        for (int offset = 1; offset < LASTING_BLOCK_COUNT; offset++) {
            double before = means[Math.max(0, first - offset)];
            double after = means[Math.min(means.length - 1, first + distance + offset)];
            if ((after - before) / jump < 0.5) {
                return false;
            }
        }
        return true;
    }

    /** Returns the largest step from a reading between {@code start} and {@code end}, if it is over half of {@code jump}. */
    private static Optional<LevelShift> locateStep(
            double[] values, int[] missingRows, int start, int end, double jump) {
        int[] readingRows = IntStream.range(start, end)
                .filter(row -> Arrays.binarySearch(missingRows, row) < 0)
                .toArray();
        int next = 0;
        double maxShare = 0.5;
        for (int i = 1; i < readingRows.length; i++) {
            double share = (values[readingRows[i]] - values[readingRows[i - 1]]) / jump;
            if (share > maxShare) {
                next = i;
                maxShare = share;
            }
        }
        if (next == 0) {
            return Optional.empty();
        }
        int lastRow = readingRows[next - 1];
        int nextRow = readingRows[next];
        return Optional.of(new LevelShift(
                lastRow,
                nextRow,
                computeMeanStep(values, 0, lastRow + 1) <= computeMeanStep(values, nextRow, values.length)));
    }

    private static double computeMeanStep(double[] values, int start, int end) {
        double sum = 0;
        for (int row = start + 1; row < end; row++) {
            sum += Math.abs(values[row] - values[row - 1]);
        }
        return sum / (end - start - 1);
    }
}
