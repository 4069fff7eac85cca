package io.arimadb.model.grid;

import io.arimadb.model.readings.TimeGrid;
import java.util.stream.LongStream;

/**
 * The intervals at which rows may jitter: whole days, and the divisors of a day in hours, of an hour in minutes, of a minute in seconds
 * and of a second in milliseconds. Integer times may count seconds or milliseconds, and also have 1, 2 and 5 times a power of ten.
 */
final class RoundIntervals {
    private static final long MILLIS_PER_DAY = 86_400_000;

    private RoundIntervals() {}

    /** Returns those that two successive rows can have if they are {@code spacing} apart, the longest first. */
    static LongStream listNear(long spacing, long keysPerDay) {
        LongStream intervals = keysPerDay > 0
                ? listClockIntervals(spacing, keysPerDay)
                : LongStream.concat(
                        LongStream.of(MILLIS_PER_DAY / 1000, MILLIS_PER_DAY)
                                .flatMap(dayLength -> listClockIntervals(spacing, dayLength)),
                        LongStream.iterate(1, power -> power < Long.MAX_VALUE / 10, power -> 10 * power)
                                .flatMap(power -> LongStream.of(power, 2 * power, 5 * power)));
        return intervals
                .filter(step -> step > 0 && Math.abs(step - spacing) <= 2 * (step / GridScore.TOLERANCE_DIVISOR))
                .map(step -> -step)
                .distinct()
                .sorted()
                .map(step -> -step);
    }

    private static LongStream listClockIntervals(long spacing, long keysPerDay) {
        long dayCount = spacing / keysPerDay;
        LongStream days = LongStream.of(dayCount, dayCount + 1).map(count -> count * keysPerDay);
        if (keysPerDay == 1) {
            return days;
        }
        long second = keysPerDay / (TimeGrid.MICROS_PER_DAY / 1_000_000);
        return LongStream.concat(
                days,
                LongStream.concat(
                        LongStream.concat(listDivisors(24, 3600 * second), listDivisors(60, 60 * second)),
                        LongStream.concat(listDivisors(60, second), listDivisors(1000, second / 1000))));
    }

    private static LongStream listDivisors(long unitCount, long unit) {
        return LongStream.range(1, unitCount)
                .filter(count -> unitCount % count == 0)
                .map(count -> count * unit);
    }
}
