package io.arimadb.storage;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * A non-empty interval of the stored values of a time column. Both bounds are inclusive. {@link KeyCodec} converts it to
 * storage keys.
 */
public record TimeRange(long firstTime, long lastTime) {
    public static final TimeRange ALL = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);

    public TimeRange {
        checkArgument(firstTime <= lastTime, "firstTime %s exceeds lastTime %s", firstTime, lastTime);
    }

    public boolean overlaps(TimeRange other) {
        return firstTime <= other.lastTime && other.firstTime <= lastTime;
    }

    public boolean encloses(TimeRange other) {
        return firstTime <= other.firstTime && other.lastTime <= lastTime;
    }

    /** Returns the smallest range that encloses this range and {@code other}. */
    public TimeRange span(TimeRange other) {
        return new TimeRange(Math.min(firstTime, other.firstTime), Math.max(lastTime, other.lastTime));
    }

    public TimeRange withLastTime(long value) {
        return new TimeRange(firstTime, value);
    }
}
