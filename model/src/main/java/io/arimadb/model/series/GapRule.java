package io.arimadb.model.series;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.Order;
import java.util.Arrays;

/**
 * The rows that the likelihood of an order has in place of a gap (docs/missing-readings.md). A short gap has one row for each
 * missing reading. A long gap ends a segment, so its rows serve only the summaries, and their number is bounded.
 *
 * @param maxShortLength the most missing readings in a gap that a filter runs through
 * @param period the longest season, or 1
 */
public record GapRule(int maxShortLength, int period) {
    private static final int MAX_SHORT_LENGTH = 256;

    /** Rounding errors grow with the gap's length to the power {@code 2d}. */
    private static final int MAX_SHORT_LENGTH_OF_THIRD_DIFFERENCES = 64;

    /** A gap of this many seasons is short. */
    public static final int MIN_SEASON_COUNT = 8;

    private static final int MIN_LONG_GAP_ROW_COUNT = 16;

    public static GapRule of(Order order) {
        int period = order.factors().getLast().period();
        int length =
                order.listDifferencePeriods().size() < 3 ? MAX_SHORT_LENGTH : MAX_SHORT_LENGTH_OF_THIRD_DIFFERENCES;
        return new GapRule(Math.max(length, MIN_SEASON_COUNT * period), period);
    }

    /** Returns whether a gap of {@code missingCount} readings ends a segment. */
    public boolean isLong(long missingCount) {
        return missingCount > maxShortLength;
    }

    /** Returns the {@link RowMask} code of the rows of a gap of {@code missingCount} readings. */
    public byte getCode(long missingCount) {
        return isLong(missingCount) ? RowMask.LONG_GAP : RowMask.MISSING;
    }

    /**
     * Returns the number of rows for a gap of {@code missingCount} readings. A long gap keeps its phase. It gets about the square
     * root of its length, so that a random walk's jump adds to a sum of squares what the gap's rows omit from it.
     */
    public int getRowCount(long missingCount) {
        if (!isLong(missingCount)) {
            return (int) missingCount;
        }
        int minCount = Math.clamp((long) Math.sqrt((double) missingCount), MIN_LONG_GAP_ROW_COUNT, MAX_SHORT_LENGTH);
        return minCount + Math.floorMod(missingCount - minCount, period);
    }

    /** Returns a bound on {@link #getRowCount}. */
    public int getMaxRowCount() {
        return Math.max(maxShortLength, MAX_SHORT_LENGTH + period);
    }

    /** Returns the rows for {@code readings}, which has NaN for each missing reading, but not at either end. */
    public SeriesRows fillGaps(double[] readings) {
        double[] values = new double[readings.length];
        byte[] mask = new byte[readings.length];
        int rowCount = 0;
        for (int index = 0, missingCount = 0; index < readings.length; index++) {
            if (Double.isNaN(readings[index])) {
                missingCount++;
                continue;
            }
            int length = getRowCount(missingCount);
            Arrays.fill(mask, rowCount, rowCount + length, getCode(missingCount));
            values[rowCount + length] = readings[index];
            if (length > 0) {
                drawLine(values, rowCount, length, values[rowCount - 1], readings[index]);
            }
            rowCount += length + 1;
            missingCount = 0;
        }
        SeriesRows rows = SeriesRows.of(values, mask).slice(0, rowCount);
        addSeasonalShape(rows.values(), rows.mask(), new double[0]);
        return rows.countFilledRows() == 0 ? SeriesRows.of(rows.values()) : rows;
    }

    /** Writes the {@code length} values that lie on a straight line between {@code before} and {@code after}, from {@code firstRow}. */
    public static void drawLine(double[] values, int firstRow, int length, double before, double after) {
        for (int step = 1; step <= length; step++) {
            values[firstRow + step - 1] = before + (after - before) * step / (length + 1);
        }
    }

    /**
     * Bends the straight line across each gap of {@code values} like the season before the gap. That season is taken with its
     * straight lines, so a gap depends on no earlier rows than those.
     *
     * @param precedingLines the rows before {@code values} with their straight lines: at least {@code period + 1}, or all
     */
    public void addSeasonalShape(double[] values, byte[] mask, double[] precedingLines) {
        if (period == 1) {
            return;
        }
        ImmutableIntArray bounds = listGapBounds(mask);
        for (int i = bounds.length() - 2; i >= 0; i -= 2) {
            int start = bounds.get(i);
            int length = bounds.get(i + 1) - start;
            if (start + precedingLines.length > period) {
                double first = getLine(values, precedingLines, start - period - 1);
                double last = getLine(values, precedingLines, start - period + length % period);
                for (int step = 0; step < length; step++) {
                    double shape = getLine(values, precedingLines, start - period + step % period);
                    values[start + step] += shape - (first + (last - first) * (step + 1) / (length + 1));
                }
            }
        }
    }

    private static double getLine(double[] values, double[] precedingLines, int row) {
        return row < 0 ? precedingLines[precedingLines.length + row] : values[row];
    }

    /** Returns the first row of each gap, and the row after it. */
    private static ImmutableIntArray listGapBounds(byte[] mask) {
        ImmutableIntArray.Builder bounds = ImmutableIntArray.builder();
        for (int row = 0; row < mask.length; row++) {
            if (mask[row] != (row == 0 ? RowMask.READING : mask[row - 1])) {
                bounds.add(row);
            }
        }
        return bounds.build();
    }
}
