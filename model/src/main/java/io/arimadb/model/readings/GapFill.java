package io.arimadb.model.readings;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How a view fills gaps with rows. A filled row takes the key of the reading that ends its gap, and so belongs to that
 * reading's chunk.
 *
 * @param maxLength the most rows that one gap gets; a longer gap is shortened by a multiple of {@code period}
 * @param interpolates whether the rows are interpolated linearly, instead of being NaN
 */
public record GapFill(long maxLength, int period, boolean interpolates) {
    public static final GapFill NONE = new GapFill(0, 1, true);
    public static final GapFill INTERPOLATE = new GapFill(Long.MAX_VALUE, 1, true);

    /** Spreads the jump across a gap over enough rows to make it harmless, and adds few. See journal/time-grid.md. */
    public static final GapFill BRIDGE = new GapFill(16, 1, true);

    /** Longer than the differencing, AR and autocorrelation lags together. */
    private static final int MAX_MARKED_LENGTH = 1 << 14;

    /** Returns the fill that marks missing readings with NaN, and keeps the phase of a season. */
    public static GapFill createMarking(int period) {
        return new GapFill(MAX_MARKED_LENGTH + period, period, false);
    }

    /** Returns the number of rows for a gap of {@code missingCount} readings. */
    public long getLength(long missingCount) {
        return missingCount <= maxLength ? missingCount : maxLength - Math.floorMod(maxLength - missingCount, period);
    }

    /**
     * Returns {@code readings}, which have distinct grid times, with their gaps filled.
     *
     * @param previous the reading before these; the gap that follows it is filled too
     */
    public Readings fillGaps(Readings readings, TimeGrid grid, @Nullable Reading previous) {
        int[] lengths = new int[readings.count()];
        long rowCount = readings.count();
        for (int i = 0; i < lengths.length; i++) {
            long firstKey = previous == null ? readings.keys()[0] : previous.key();
            lengths[i] = Math.toIntExact(
                    getLength(grid.countMissing(i == 0 ? firstKey : readings.keys()[i - 1], readings.keys()[i])));
            rowCount += lengths[i];
        }
        long[] keys = new long[Math.toIntExact(rowCount)];
        double[] values = new double[keys.length];
        double previousValue = previous == null ? Double.NaN : previous.value();
        for (int i = 0, row = 0; i < lengths.length; i++) {
            double value = readings.values()[i];
            Arrays.fill(keys, row, row + lengths[i] + 1, readings.keys()[i]);
            for (int step = 1; step <= lengths[i]; step++) {
                values[row++] =
                        interpolates ? previousValue + (value - previousValue) * step / (lengths[i] + 1) : Double.NaN;
            }
            values[row++] = value;
            previousValue = value;
        }
        return new Readings(keys, values, keys.length);
    }
}
