package io.arimadb.model.gaps;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Order;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.RowMask;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * How a view fills gaps with rows. A filled row takes the key of the reading that ends its gap, and so belongs to that
 * reading's chunk.
 *
 * @param seasons a shortened gap keeps the phase of the longest
 * @param maxGapLength for {@link Kind#DRAW}, the number of missing readings above which a gap can get a {@code BreakShift}. It does
 *     not depend on {@code seasons}, so that all orders of a search lose the same jumps. For {@link Kind#MASK}, that of its {@link GapRule}
 * @param hasSections for {@link Kind#DRAW}, whether the series is long enough for {@code GapSampler} to cut it into sections
 */
public record GapFill(Kind kind, Seasons seasons, int maxGapLength, boolean hasSections) {
    public static final GapFill NONE = new GapFill(Kind.NONE, Seasons.NONE, 0, false);
    public static final GapFill INTERPOLATE = new GapFill(Kind.INTERPOLATE, Seasons.NONE, 0, false);
    public static final GapFill BRIDGE = new GapFill(Kind.BRIDGE, Seasons.NONE, 0, false);

    /** The one row of a break under {@link Kind#MARK_BREAKS}. No reading is infinite. */
    public static final double BREAK_VALUE = Double.POSITIVE_INFINITY;

    private static final int MAX_FILLED_ROWS_PER_CHUNK = 1 << 22;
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
        MARK,
        /** As {@link #MARK}, but a gap that is longer than any lag is a break, with one row. From estimator version 3. */
        MARK_BREAKS,
        /** The rows of a {@link GapRule}, with a {@link RowMask}. */
        MASK,
        /**
         * One row for each missing reading, which {@code GapSampler} draws. A long gap is a break, with a fixed number of rows
         * and a {@code BreakShift}.
         */
        DRAW
    }

    /** Returns the fill of the series that {@code order} is fitted on. Orders with equal fills share a series. */
    public static GapFill of(OnGap onGap, Order order) {
        return switch (onGap) {
            case LIKELIHOOD -> {
                GapRule rule = GapRule.of(order);
                yield new GapFill(Kind.MASK, new Seasons(List.of(rule.period()), false), rule.maxShortLength(), false);
            }
            case DRAW -> new GapFill(Kind.DRAW, Seasons.of(order), 0, false);
            case INTERPOLATE -> INTERPOLATE;
            case BRIDGE -> BRIDGE;
            case ERROR, IGNORE, CONSECUTIVE -> NONE;
        };
    }

    public static GapFill createMarking(int period) {
        return new GapFill(Kind.MARK, new Seasons(List.of(period), false), 0, false);
    }

    public static GapFill createBreakMarking(int period) {
        return new GapFill(Kind.MARK_BREAKS, new Seasons(List.of(period), false), 0, false);
    }

    /** Refuses a chunk that gets {@code filledCount} rows and ends at {@code lastTime}, if they are too many. */
    public static void checkFilledCount(long filledCount, Supplier<String> lastTime) {
        if (filledCount > MAX_FILLED_ROWS_PER_CHUNK) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%s readings are missing in the chunk that ends at time %s, but the limit is %s; narrow time_from and time_to, or set on_gap => 'consecutive' if nothing is missing"
                            .formatted(filledCount, lastTime.get(), MAX_FILLED_ROWS_PER_CHUNK));
        }
    }

    /** Completes the result of {@link #of} for a series of {@code readingCount} readings. */
    public GapFill withReadingCount(long readingCount) {
        return kind == Kind.DRAW ? DrawnLengths.createFill(seasons, readingCount) : this;
    }

    /** Requires {@link Kind#MASK}. */
    public GapRule getRule() {
        return new GapRule(maxGapLength, getPeriod());
    }

    /** Returns the longest season, or 1. */
    public int getPeriod() {
        return seasons.periods().isEmpty() ? 1 : seasons.periods().getLast();
    }

    /** Returns the number of rows for a gap of {@code missingCount} readings. */
    public long getLength(long missingCount) {
        int period = getPeriod();
        long limit = switch (kind) {
            case NONE -> 0;
            case INTERPOLATE -> missingCount;
            case BRIDGE -> Math.clamp((long) Math.sqrt((double) missingCount), MIN_BRIDGE_LIMIT, MAX_BRIDGE_LIMIT);
            case MARK -> getMaxMarkedLength() - Math.floorMod(getMaxMarkedLength() - missingCount, period);
            case MARK_BREAKS -> isBreak(missingCount) ? 1 : missingCount;
            case MASK -> getRule().getRowCount(missingCount);
            case DRAW -> DrawnLengths.getLength(this, missingCount);
        };
        return Math.min(missingCount, limit);
    }

    /** Returns whether a gap of {@code missingCount} readings gets the {@link #BREAK_VALUE}. */
    boolean isBreak(long missingCount) {
        return kind == Kind.MARK_BREAKS && missingCount >= getMaxMarkedLength();
    }

    /** A shortened gap must still be long under the order's {@link GapRule}. */
    private int getMaxMarkedLength() {
        return Math.max(MAX_MARKED_LENGTH, (GapRule.MIN_SEASON_COUNT + 1) * getPeriod());
    }

    /** Returns {@code readings}, which have distinct grid times, with a straight line or NaNs across each gap. */
    public Readings fillGaps(Readings readings, TimeGrid grid) {
        GapLayout layout = new GapLayout(KeyRuns.of(readings), grid, this, null);
        double[] values = Arrays.copyOf(readings.values(), layout.getRowCount());
        layout.insertRows(values);
        return layout.createRowKeys().toReadings(values);
    }
}
