package io.arimadb.model.readings;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How a view fills gaps with rows. A filled row takes the key of the reading that ends its gap, and so belongs to that
 * reading's chunk.
 *
 * @param period for {@link Kind#MARK}, the season whose phase a shortened gap keeps
 */
public record GapFill(Kind kind, int period) {
    public static final GapFill NONE = new GapFill(Kind.NONE, 1);
    public static final GapFill INTERPOLATE = new GapFill(Kind.INTERPOLATE, 1);
    public static final GapFill BRIDGE = new GapFill(Kind.BRIDGE, 1);

    private static final int MIN_BRIDGE_LIMIT = 16;
    private static final int MAX_BRIDGE_LIMIT = 4096;

    /** Longer than the differencing, AR and autocorrelation lags together, even without one period. */
    private static final int MAX_MARKED_LENGTH = 1 << 14;

    /** The rows that a gap gets. */
    public enum Kind {
        NONE,
        /** One linearly interpolated row for each missing reading. */
        INTERPOLATE,
        /**
         * As {@link #INTERPOLATE}, but a long gap gets only the square root of its length. The jump then adds about as much
         * to the sum of squares as the added rows omit from it. See journal/time-grid.md.
         */
        BRIDGE,
        /** One NaN for each missing reading. A gap that is longer than any lag is shortened by whole periods. */
        MARK
    }

    public static GapFill createMarking(int period) {
        return new GapFill(Kind.MARK, period);
    }

    /** Returns the number of rows for a gap of {@code missingCount} readings. */
    public long getLength(long missingCount) {
        long limit = switch (kind) {
            case NONE -> 0;
            case INTERPOLATE -> missingCount;
            case BRIDGE -> Math.clamp((long) Math.sqrt((double) missingCount), MIN_BRIDGE_LIMIT, MAX_BRIDGE_LIMIT);
            case MARK -> MAX_MARKED_LENGTH - Math.floorMod(MAX_MARKED_LENGTH - missingCount, period);
        };
        return Math.min(missingCount, limit);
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
            long previousKey = i == 0 && previous != null ? previous.key() : readings.keys()[Math.max(0, i - 1)];
            lengths[i] = Math.toIntExact(getLength(grid.countMissing(previousKey, readings.keys()[i])));
            rowCount += lengths[i];
        }
        long[] keys = new long[Math.toIntExact(rowCount)];
        double[] values = new double[keys.length];
        double previousValue = previous == null ? Double.NaN : previous.value();
        for (int i = 0, row = 0; i < lengths.length; i++) {
            double value = readings.values()[i];
            Arrays.fill(keys, row, row + lengths[i] + 1, readings.keys()[i]);
            for (int step = 1; step <= lengths[i]; step++) {
                values[row++] = kind == Kind.MARK
                        ? Double.NaN
                        : previousValue + (value - previousValue) * step / (lengths[i] + 1);
            }
            values[row++] = value;
            previousValue = value;
        }
        return new Readings(keys, values, keys.length);
    }
}
