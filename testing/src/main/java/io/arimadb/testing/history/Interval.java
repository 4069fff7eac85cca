package io.arimadb.testing.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The client's monotonic clock, in nanoseconds, before it sent a request and after it received the reply. */
record Interval(long start, long end) {
    static final long NEVER = Long.MAX_VALUE;

    private static final long ORIGIN_NANOS = System.nanoTime();

    static long readClock() {
        return System.nanoTime() - ORIGIN_NANOS;
    }

    static Interval measureFrom(long start) {
        return new Interval(start, readClock());
    }

    boolean overlaps(Interval other) {
        return start <= other.end && other.start <= end;
    }

    /** Uses wall-clock times, for comparison with the servers' logs. */
    @Override
    public String toString() {
        return "[" + formatTime(start) + ", " + formatTime(end) + "]";
    }

    private static String formatTime(long time) {
        return time == NEVER
                ? "never"
                : Instant.now()
                        .plusNanos(time - readClock())
                        .truncatedTo(ChronoUnit.MILLIS)
                        .toString();
    }
}
