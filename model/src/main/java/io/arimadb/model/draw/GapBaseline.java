package io.arimadb.model.draw;

import com.google.common.math.IntMath;
import com.google.common.math.Quantiles;
import com.google.common.primitives.ImmutableIntArray;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The values that the neighboring readings suggest for each gap, without a model. Draws start from this baseline, and return to it
 * if they stray further from it than the readings stray from straight lines. An autoregression does that where a few equations
 * determine its weights, or where it carries an outlier into a gap. See journal/bugs/gaps/drawn-value-diverges.md.
 */
final class GapBaseline {
    /** In root mean squares of the readings' own distance from a line. An ordinary draw exceeds it about once in a million. */
    private static final double MAX_DISTANCE = 5;

    /** A jump is this many times the rises of the same length in all rows, and the steps on either side. */
    private static final double MIN_JUMP_RATIO = 6;

    /** Also the shortest span of a gap that is tested for a spike. {@link #containsJump} finds those beside shorter ones. */
    private static final int MAX_SPIKE_LENGTH = 16;

    /** With fewer, the pulses are rare spikes themselves, which a draw would carry into the gap. */
    private static final int MIN_PULSE_EDGE_COUNT = 16;

    private static final int SIDE_STEP_COUNT = 7;
    private static final int DRIFT_SAMPLE_COUNT = 63;
    private static final int MAX_SHAPE_SEASON_COUNT = 4;
    private static final int SHAPE_SAMPLE_COUNT = 3;

    private final int rowCount;
    private final int period;
    private final double[] lines;
    private final BitSet isMissing = new BitSet();
    private final List<Gap> gaps = new ArrayList<>();
    private final double drift;

    /** By the binary logarithm of a span. NaN until it is needed. */
    private final double[] lineDistances = new double[Integer.SIZE];

    private final double[] rises = new double[Integer.SIZE];

    private interface SeasonalShape {
        /** Returns the offset of {@code row} from the baseline that the readings {@code shift} rows later imply. */
        double measureOffset(int row, int shift);
    }

    /** The missing rows from {@code start}, one for each of {@code values}. */
    private record Gap(int start, double[] values) {
        int getEnd() {
            return start + values.length;
        }
    }

    /**
     * Replaces the straight lines among the first {@code rowCount} of {@code values} with the baseline.
     *
     * @param lines a copy of those values, which must not change while this instance is used
     */
    GapBaseline(double[] values, double[] lines, GappedRows rows, int period, GapJumps jumps) {
        rowCount = rows.rowCount();
        this.period = period;
        this.lines = lines;
        Arrays.fill(lineDistances, Double.NaN);
        Arrays.fill(rises, Double.NaN);
        Arrays.stream(rows.missingRows()).forEach(isMissing::set);
        drift = estimateDrift();
        for (int start = isMissing.nextSetBit(0), end; start >= 0; start = isMissing.nextSetBit(end)) {
            end = isMissing.nextClearBit(start);
            if (start == 0 || end == rowCount) {
                continueReading(start == 0 ? end : start - 1, start, end, values);
            } else if (isSpike(end, start - 1) || isSpike(start - 1, end)) {
                int quietRow = continueQuieterSide(start, end, values);
                addSeasonalShape(start - 1, end, values, (row, shift) -> measureRise(quietRow + shift, row - quietRow));
                if (!isPartOfPulse(quietRow == end ? start - 1 : end, quietRow)) {
                    continue;
                }
            } else if (containsJump(start - 1, end, jumps.getDecision(rows, end))) {
                var _ = continueQuieterSide(start, end, values);
                continue;
            } else {
                addSeasonalShapeToLine(start - 1, end, values);
            }
            gaps.add(new Gap(start, Arrays.copyOfRange(values, start, end)));
        }
    }

    /** Returns the indexes, among {@code missingRows}, of those to draw. A gap with a jump keeps its baseline. */
    int[] selectDrawnIndexes(int[] missingRows) {
        ImmutableIntArray.Builder indexes = ImmutableIntArray.builder(missingRows.length);
        int index = 0;
        for (Gap gap : gaps) {
            while (missingRows[index] < gap.start) {
                index++;
            }
            for (int i = 0; i < gap.values.length; i++) {
                indexes.add(index++);
            }
        }
        return indexes.build().toArray();
    }

    /** Puts the baseline back into each gap. */
    void restoreValues(double[] values) {
        gaps.forEach(gap -> System.arraycopy(gap.values, 0, values, gap.start, gap.values.length));
    }

    /** Puts the baseline back into each gap that has a value too far from it, or one that is not finite. */
    void rejectOutliers(double[] values) {
        for (Gap gap : gaps) {
            // An extrapolation strays twice as far as the middle of a gap of twice its length.
            int sideFactor = gap.start == 0 || gap.getEnd() == rowCount ? 2 : 1;
            double limit = MAX_DISTANCE * sideFactor * getLineDistance(sideFactor * (gap.values.length + 2) / 2);
            for (int i = 0; i < gap.values.length; i++) {
                if (!(Math.abs(values[gap.start + i] - gap.values[i]) <= limit)) {
                    System.arraycopy(gap.values, 0, values, gap.start, gap.values.length);
                    break;
                }
            }
        }
    }

    /** Returns the row of the reading that is continued. */
    private int continueQuieterSide(int start, int end, double[] values) {
        int quietRow = isQuieterBefore(start - 1, end) ? start - 1 : end;
        continueReading(quietRow, start, end, values);
        return quietRow;
    }

    private void continueReading(int readingRow, int start, int end, double[] values) {
        for (int row = start; row < end; row++) {
            values[row] = lines[readingRow] + drift * (row - readingRow);
        }
    }

    /** Returns the median step if most steps have its sign, as those of a counter do, and otherwise 0. */
    private double estimateDrift() {
        double[] steps = new double[Math.min(DRIFT_SAMPLE_COUNT, rowCount - 1)];
        for (int i = 0; i < steps.length; i++) {
            int row = (int) ((long) i * (rowCount - 1) / steps.length);
            steps[i] = lines[row + 1] - lines[row];
        }
        Arrays.sort(steps);
        return steps[steps.length / 8] * steps[steps.length - 1 - steps.length / 8] > 0 ? steps[steps.length / 2] : 0;
    }

    /** A spike beside the gap, or the reset of a counter within it, is one large step. A line would spread it over the gap. */
    private boolean containsJump(int before, int after, GapJumps.Decision decision) {
        int span = after - before;
        double jump = Math.abs(measureRise(before, span));
        boolean isStep = decision == GapJumps.Decision.UNDECIDED
                ? jump > MIN_JUMP_RATIO * getRise(span)
                        && jump > MIN_JUMP_RATIO * span * Math.max(measureSteps(before, -1), measureSteps(after, 1))
                : decision == GapJumps.Decision.BASELINE_STEP;
        return isStep && !recursInAdjacentSeason(before, span);
    }

    /**
     * Returns whether the readings jump across a gap from {@code otherRow} to {@code row}, and return just beyond it. The jump is compared
     * with single steps, because the line of a long gap dominates the rises over its own span.
     */
    private boolean isSpike(int row, int otherRow) {
        int span = Math.abs(row - otherRow);
        int direction = Integer.signum(row - otherRow);
        double jump = Math.abs(measureRise(otherRow, row - otherRow));
        return span >= MAX_SPIKE_LENGTH
                && jump > MIN_JUMP_RATIO * getRise(1)
                && jump
                        > MIN_JUMP_RATIO
                                * MAX_SPIKE_LENGTH
                                * Math.max(measureSteps(otherRow, -direction), measureSteps(row, direction))
                && measureSpikeLength(row, otherRow) <= MAX_SPIKE_LENGTH
                && !recursInAdjacentSeason(Math.min(row, otherRow), span);
    }

    /** Returns after how many rows beyond {@code row} the values return to the level of {@code otherRow}, up to one more than {@link #MAX_SPIKE_LENGTH}. */
    private int measureSpikeLength(int row, int otherRow) {
        int direction = Integer.signum(row - otherRow);
        double jump = Math.abs(measureRise(otherRow, row - otherRow));
        return IntStream.rangeClosed(1, MAX_SPIKE_LENGTH)
                .map(distance -> row + direction * distance)
                .filter(next -> next >= 0 && next < rowCount)
                .filter(next -> MIN_JUMP_RATIO * Math.abs(measureRise(otherRow, next - otherRow)) < jump)
                .map(next -> Math.abs(next - row))
                .findFirst()
                .orElse(MAX_SPIKE_LENGTH + 1);
    }

    /**
     * Returns whether most steps as large as the spike at {@code row} last longer than it, as those of an on/off load do. The gap to
     * {@code otherRow} then hides the rest of a pulse, which only a draw restores.
     */
    private boolean isPartOfPulse(int row, int otherRow) {
        double minStep = Math.abs(measureRise(otherRow, row - otherRow)) / 2;
        int length = measureSpikeLength(row, otherRow);
        int stepCount = 0;
        int lastingCount = 0;
        for (int before = 0; before < rowCount - 1; before++) {
            if (Math.abs(measureRise(before, 1)) > minStep
                    && isReading(before - length)
                    && isReading(before + 1 + length)) {
                stepCount++;
                lastingCount += Math.abs(measureRise(before - length, 2 * length + 1)) > minStep ? 1 : 0;
            }
        }
        return lastingCount >= MIN_PULSE_EDGE_COUNT && 2 * lastingCount > stepCount;
    }

    /** If a second spike is near, each side returns to the level of the other, and the nearest steps decide. */
    private boolean isQuieterBefore(int before, int after) {
        boolean isSpikeAfter = isSpike(after, before);
        return isSpikeAfter == isSpike(before, after)
                ? measureNearestStep(before, -1) <= measureNearestStep(after, 1)
                : isSpikeAfter;
    }

    /** The draws reproduce a jump that recurs in each season. */
    private boolean recursInAdjacentSeason(int before, int span) {
        double rise = measureRise(before, span);
        int distance = Math.ceilDiv(span, period) * period;
        for (int start : period > 1 ? new int[] {before - distance, before + distance} : new int[0]) {
            if (start >= 0
                    && start + span < rowCount
                    && Math.abs(measureRise(start, span) - rise) < Math.abs(rise) / 2) {
                return true;
            }
        }
        return false;
    }

    private double measureRise(int row, int span) {
        return lines[row + span] - lines[row] - drift * span;
    }

    /** Returns the median size of the steps from {@code row} in {@code direction}, or 0 if there is none. */
    private double measureSteps(int row, int direction) {
        double[] steps = new double[Math.min(SIDE_STEP_COUNT, direction < 0 ? row : rowCount - 1 - row)];
        Arrays.setAll(steps, i -> Math.abs(measureRise(row + direction * i, direction)));
        Arrays.sort(steps);
        return steps.length < SHAPE_SAMPLE_COUNT ? 0 : steps[(steps.length - 1) / 2];
    }

    /** Returns the distance from the reading at {@code row} to the next in {@code direction}, or infinity if there is none. */
    private double measureNearestStep(int row, int direction) {
        int next = direction < 0 ? isMissing.previousClearBit(row - 1) : isMissing.nextClearBit(row + 1);
        return next < 0 || next >= rowCount ? Double.POSITIVE_INFINITY : Math.abs(measureRise(row, next - row));
    }

    /**
     * Bends a line as the readings of nearby seasons bend. If gaps recur regularly, so do the errors of straight lines, and the
     * autoregression would reproduce them.
     */
    private void addSeasonalShapeToLine(int before, int after, double[] values) {
        addSeasonalShape(before, after, values, (row, shift) -> {
            double rise = lines[after + shift] - lines[before + shift];
            return lines[row + shift] - lines[before + shift] - rise * (row - before) / (after - before);
        });
    }

    /** Adds the median of {@code shape} over nearby seasons, which ignores a spike in one of them. */
    private void addSeasonalShape(int before, int after, double[] values, SeasonalShape shape) {
        if (period <= 1) {
            return;
        }
        double[] bends = new double[SHAPE_SAMPLE_COUNT];
        for (int row = before + 1; row < after; row++) {
            int count = 0;
            for (int attempt = 2; attempt <= 2 * MAX_SHAPE_SEASON_COUNT + 1 && count < bends.length; attempt++) {
                int shift = attempt / 2 * (attempt % 2 == 0 ? -period : period);
                if (isReading(before + shift) && isReading(row + shift) && isReading(after + shift)) {
                    bends[count++] = shape.measureOffset(row, shift);
                }
            }
            Arrays.fill(bends, count, bends.length, 0);
            values[row] += count == 1 ? bends[0] : Quantiles.median().computeInPlace(bends);
        }
    }

    private boolean isReading(int row) {
        return row >= 0 && row < rowCount && !isMissing.get(row);
    }

    /** Returns the largest root mean square distance of a row from the line between the rows up to {@code radius} from it. */
    private double getLineDistance(int radius) {
        int level = IntMath.log2(radius, RoundingMode.CEILING);
        if (Double.isNaN(lineDistances[level])) {
            int span = Math.min(1 << level, (rowCount - 1) / 2);
            double sumOfSquares = 0;
            for (int row = span; row < rowCount - span; row++) {
                double distance = lines[row] - (lines[row - span] + lines[row + span]) / 2;
                sumOfSquares += distance * distance;
            }
            lineDistances[level] = Math.max(
                    Math.sqrt(sumOfSquares / (rowCount - 2 * span)), level == 0 ? 0 : getLineDistance(1 << level - 1));
        }
        return lineDistances[level];
    }

    /** Returns the largest root mean square rise over up to {@code maxSpan} rows. */
    private double getRise(int maxSpan) {
        int level = IntMath.log2(maxSpan, RoundingMode.CEILING);
        if (Double.isNaN(rises[level])) {
            int span = Math.min(1 << level, rowCount - 1);
            double sumOfSquares = 0;
            for (int row = 0; row < rowCount - span; row++) {
                double rise = measureRise(row, span);
                sumOfSquares += rise * rise;
            }
            rises[level] =
                    Math.max(Math.sqrt(sumOfSquares / (rowCount - span)), level == 0 ? 0 : getRise(1 << level - 1));
        }
        return rises[level];
    }
}
