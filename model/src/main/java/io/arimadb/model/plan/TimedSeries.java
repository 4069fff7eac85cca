package io.arimadb.model.plan;

import io.arimadb.model.series.ChunkedSeries;

/** The readings of a series with their times: one for each grid time that has one, and none interpolated. Thread-safe. */
public interface TimedSeries {
    SeriesPlan getPlan();

    /** Returns the values of the readings. Consecutive rows can have a gap between them if {@link #hasGaps}. */
    ChunkedSeries getValues();

    long[] readKeys(long firstRowIndex, int count);

    /** Returns the values with a NaN for each missing reading, as {@code GapFill.createMarking} defines them. */
    ChunkedSeries markGaps(int period);

    /** As {@link #markGaps}, but a gap that is longer than any lag may be one row with {@code GapFill.BREAK_VALUE}. */
    default ChunkedSeries markBreaks(int period) {
        return markGaps(period);
    }

    /** Returns what the meter has read at the same times, which differs from this series if that is the errors of a regression. */
    default TimedSeries getReadings() {
        return this;
    }

    default boolean hasGaps() {
        return getPlan().statistics().missingCount() > 0;
    }
}
