package io.arimadb.model.draw;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
    private static final int SAMPLED_STEP_COUNT = 256;

    /** In a smoother series, a false detection inside a gap would add a residual of hundreds of standard deviations. */
    private static final double MAX_DEVIATION_IN_STEPS = 30;

    /** Returns the largest level shift, if there is one. Two shifts hide each other, so the two largest jumps are first tested together. */
    static List<LevelShift> find(GappedRows rows, int maxGapLength, int period) {
        int distance = Math.ceilDiv(maxGapLength, BLOCK_LENGTH) + 2;
        double[] means = new double[rows.rowCount() / BLOCK_LENGTH];
        if (means.length < MIN_DIFFERENCE_COUNT * distance) {
            return List.of();
        }
        for (int block = 0; block < means.length; block++) {
            int start = rows.offset() + block * BLOCK_LENGTH;
            means[block] = WindowSums.sumRange(rows.lines(), start, start + BLOCK_LENGTH) / BLOCK_LENGTH;
        }
        int first = findLargestDifference(means, distance);
        int second = findLargestDifference(means, distance, first);
        double pairDeviation = computeOtherDeviation(means, distance, first, second);
        List<LevelShift> pair = Stream.of(first, second)
                .flatMap(block -> confirmShift(rows, means, block, distance, pairDeviation, period).stream())
                // A longer gap can hide a gradual change, which one step would exaggerate.
                .filter(shift -> shift.nextRow - shift.lastRow <= BLOCK_LENGTH)
                .distinct()
                .toList();
        return pair.size() == 2
                ? pair
                : confirmShift(rows, means, first, distance, computeOtherDeviation(means, distance, first), period)
                        .stream()
                        .toList();
    }

    private static Optional<LevelShift> confirmShift(
            GappedRows rows, double[] means, int first, int distance, double deviation, int period) {
        double jump = means[first + distance] - means[first];
        return Math.abs(jump) > MIN_JUMP_IN_DEVIATIONS * deviation && isLasting(means, first, distance, jump)
                ? locateStep(rows, first * BLOCK_LENGTH, (first + distance + 1) * BLOCK_LENGTH, jump, deviation)
                        .filter(shift -> period == 1 || shift.appearsAtEqualPhases(rows, period, jump))
                : Optional.empty();
    }

    /** Returns whether readings of equal phase on its two sides differ by over half of {@code jump}. A step of the seasonal shape does not. */
    boolean appearsAtEqualPhases(GappedRows rows, int period, double jump) {
        int distance = Math.ceilDiv(nextRow - lastRow + BLOCK_LENGTH, period) * period;
        return IntStream.range(Math.max(0, nextRow - distance), Math.min(lastRow + 1, rows.rowCount() - distance))
                        .filter(row -> rows.isReading(row) && rows.isReading(row + distance))
                        .mapToDouble(row -> (rows.getValue(row + distance) - rows.getValue(row)) / jump)
                        .average()
                        .orElse(1)
                > 0.5;
    }

    /** Returns whether an adjacent season has readings at the phases of both rows, and no such season repeats half of the step. */
    boolean isAbsentFromAdjacentSeasons(GappedRows rows, int period) {
        int distance = Math.ceilDiv(nextRow - lastRow, period) * period;
        double step = rows.getValue(nextRow) - rows.getValue(lastRow);
        return IntStream.of(-distance, distance)
                        .filter(offset -> rows.isReading(lastRow + offset) && rows.isReading(nextRow + offset))
                        .mapToDouble(
                                offset -> (rows.getValue(nextRow + offset) - rows.getValue(lastRow + offset)) / step)
                        .max()
                        .orElse(1)
                < 0.5;
    }

    /** Returns the first block of the largest difference at {@code distance} that overlaps none from {@code excludedBlocks}. */
    private static int findLargestDifference(double[] means, int distance, int... excludedBlocks) {
        int first = 0;
        double maxSize = -1;
        for (int block = 0; block + distance < means.length; block++) {
            double size = Math.abs(means[block + distance] - means[block]);
            if (size > maxSize && !overlapsAny(block, distance, excludedBlocks)) {
                first = block;
                maxSize = size;
            }
        }
        return first;
    }

    private static boolean overlapsAny(int block, int distance, int[] otherBlocks) {
        for (int other : otherBlocks) {
            if (Math.abs(block - other) < distance) {
                return true;
            }
        }
        return false;
    }

    /** Returns the root mean square of the differences at {@code distance} that overlap none from {@code excludedBlocks}. */
    private static double computeOtherDeviation(double[] means, int distance, int... excludedBlocks) {
        double sumOfSquares = 0;
        int count = 0;
        for (int block = 0; block + distance < means.length; block++) {
            if (!overlapsAny(block, distance, excludedBlocks)) {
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
    private static Optional<LevelShift> locateStep(GappedRows rows, int start, int end, double jump, double deviation) {
        int lastRow = -1;
        int nextRow = -1;
        double maxRise = Math.abs(jump) / 2;
        for (int row = start, previousRow = -1, missing = rows.countMissingBefore(start); row < end; row++) {
            if (missing < rows.missingRows().length && rows.missingRows()[missing] == row) {
                missing++;
                continue;
            }
            double rise = previousRow < 0 ? 0 : Math.signum(jump) * (rows.getValue(row) - rows.getValue(previousRow));
            if (rise > maxRise) {
                lastRow = previousRow;
                nextRow = row;
                maxRise = rise;
            }
            previousRow = row;
        }
        if (lastRow < 0) {
            return Optional.empty();
        }
        double stepBefore = computeMeanStep(rows, Math.max(0, lastRow - SAMPLED_STEP_COUNT), lastRow);
        double stepAfter = computeMeanStep(rows, nextRow, Math.min(rows.rowCount() - 1, nextRow + SAMPLED_STEP_COUNT));
        return deviation <= MAX_DEVIATION_IN_STEPS * Math.max(stepBefore, stepAfter)
                ? Optional.of(new LevelShift(lastRow, nextRow, stepBefore <= stepAfter))
                : Optional.empty();
    }

    private static double computeMeanStep(GappedRows rows, int firstRow, int lastRow) {
        double sum = 0;
        for (int row = firstRow; row < lastRow; row++) {
            sum += Math.abs(rows.getValue(row + 1) - rows.getValue(row));
        }
        return sum / Math.max(1, lastRow - firstRow);
    }
}
