package io.arimadb.model.plan;

import com.google.common.primitives.ImmutableLongArray;
import io.arimadb.model.Order;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.series.GapRule;

/**
 * How the positions of a series count towards the chunks of a {@link MergedSeries}. A gap that is long for every order counts as
 * {@link #LONG_GAP_ROW_COUNT} rows, and any other position as one.
 *
 * @param omittedCount the positions less the rows
 * @param cutPositions the position of the last row of each {@link #CUT_SPACING} rows, counted from 0; empty if no position is omitted
 */
public record CountedRows(long omittedCount, ImmutableLongArray cutPositions) {
    public static final CountedRows ALL_POSITIONS = new CountedRows(0, ImmutableLongArray.of());

    /** The estimator fills a long gap with about as many rows. */
    static final int LONG_GAP_ROW_COUNT = 512;

    private static final int CUT_SPACING = 1 << 12;
    private static final int MAX_SHORT_GAP_LENGTH = GapRule.MIN_SEASON_COUNT * Order.MAX_LAG;

    /** Returns a shared instance if {@code omittedCount} is 0. */
    public static CountedRows of(long omittedCount, ImmutableLongArray cutPositions) {
        return omittedCount == 0 ? ALL_POSITIONS : new CountedRows(omittedCount, cutPositions);
    }

    static CountedRows of(PlannedReadings planned) {
        if (planned.plan().statistics().missingCount() <= MAX_SHORT_GAP_LENGTH) {
            return ALL_POSITIONS;
        }
        KeyRuns runs = planned.listPositions();
        ImmutableLongArray.Builder cutPositions = ImmutableLongArray.builder();
        long omittedCount = 0;
        long nextPosition = 0;
        long cutRow = CUT_SPACING - 1;
        for (int run = 0; run < runs.firstKeys().length; run++) {
            long gapLength = runs.firstKeys()[run] - nextPosition;
            omittedCount += gapLength > MAX_SHORT_GAP_LENGTH ? gapLength - LONG_GAP_ROW_COUNT : 0;
            nextPosition = runs.firstKeys()[run] + runs.firstRows()[run + 1] - runs.firstRows()[run];
            for (; cutRow + omittedCount < nextPosition; cutRow += CUT_SPACING) {
                cutPositions.add(cutRow + omittedCount);
            }
        }
        return of(omittedCount, cutPositions.build());
    }

    /** Returns the first known position that is not before {@code row}, in a series of {@code positionCount}. */
    long findCutPosition(long row, long positionCount) {
        if (omittedCount == 0) {
            return row;
        }
        long index = row / CUT_SPACING;
        return index < cutPositions.length() ? cutPositions.get((int) index) : positionCount - 1;
    }

    /** Returns a bound on the rows from {@code firstPosition} to {@code lastPosition}, inclusive. */
    long computeRowBound(long firstPosition, long lastPosition) {
        long cutCount = cutPositions.stream()
                .filter(position -> position >= firstPosition && position < lastPosition)
                .count();
        long positionCount = lastPosition - firstPosition + 1;
        return omittedCount == 0 ? positionCount : Math.min(positionCount, (cutCount + 1) * CUT_SPACING);
    }

    /** Returns 0 for the shared instance. */
    public long estimateBytes() {
        return omittedCount == 0 ? 0 : 64 + (long) Long.BYTES * cutPositions.length();
    }
}
