package io.arimadb.model.grid;

import io.arimadb.model.readings.TimeGrid;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Where in a period the rows lie.
 *
 * @param median of the rows' remainders modulo {@code period}
 * @param radius the range of their jitter around {@code median}; 0 if most of them have that remainder
 */
record GridPhase(long period, long median, long radius) {
    /** Three median absolute deviations reach past both ends of uniform jitter, and past the start of exponential delays. */
    private static final int RADIUS_IN_DEVIATIONS = 3;

    private static final long MINUTE = 60_000_000;

    private static final long[] MICROSECOND_UNITS = {
        TimeGrid.MICROS_PER_DAY, 60 * MINUTE, 15 * MINUTE, 5 * MINUTE, MINUTE, 10_000_000, 1_000_000, 1000
    };

    private static final long[] INTEGER_UNITS = {86_400_000, 3_600_000, 86_400, 60_000, 3600, 1000, 60, 10};

    /** Measures at least one of {@code localKeys}. */
    static GridPhase measure(long[] localKeys, long period) {
        long[] sorted = Arrays.stream(localKeys)
                .map(key -> Math.floorMod(key, period))
                .sorted()
                .toArray();
        int count = sorted.length;
        if (sorted[0] == sorted[count - 1]) {
            return new GridPhase(period, sorted[0], 0);
        }
        int half = (count - 1) / 2;
        // Remainders are circular, so their median is taken within half a period of the densest half of them.
        int start = IntStream.range(0, count)
                .boxed()
                .min(Comparator.comparingLong(i -> Math.floorMod(sorted[(i + half) % count] - sorted[i], period)))
                .orElseThrow();
        long center = sorted[(start + half / 2) % count];
        long median = center + findMedian(Arrays.stream(sorted).map(key -> getOffset(key, center, period)));
        long[] distances = Arrays.stream(sorted)
                .map(key -> Math.abs(getOffset(key, median, period)))
                .toArray();
        if (GridScore.isMost(
                Arrays.stream(distances).filter(distance -> distance == 0).count(), count)) {
            return new GridPhase(period, median, 0);
        }
        long deviation = Math.min(findMedian(Arrays.stream(distances)), period / RADIUS_IN_DEVIATIONS);
        return new GridPhase(period, median, Math.max(1, RADIUS_IN_DEVIATIONS * deviation));
    }

    /** Returns the signed distance of {@code key} from the nearest multiple of {@code period} plus {@code phase}. */
    static long getOffset(long key, long phase, long period) {
        long offset = Math.floorMod(Math.floorMod(key, period) - phase, period);
        return offset > period / 2 ? offset - period : offset;
    }

    /**
     * Returns the roundest remainder within the jitter, or the start of the minute for rows that are seconds late. Readings are more often
     * late than early, so the range after the median is half as long.
     */
    long findRoundPhase(long keysPerDay) {
        if (radius == 0 || keysPerDay == 1) {
            return Math.floorMod(median, period);
        }
        long delay = keysPerDay == 0 ? 0 : Math.floorMod(median, MINUTE);
        long maxLead = Math.max(radius, delay <= period / GridScore.TOLERANCE_DIVISOR ? delay : 0);
        // A multiple of a week, for example, is round only in the epoch's arithmetic.
        LongStream wholePeriod = LongStream.of(period).filter(unit -> keysPerDay % unit == 0);
        long phase = LongStream.concat(wholePeriod, Arrays.stream(keysPerDay == 0 ? INTEGER_UNITS : MICROSECOND_UNITS))
                .filter(unit -> period % unit == 0)
                .flatMap(unit -> LongStream.of(getOffset(median, 0, unit), Math.floorMod(median, unit)))
                .filter(lead -> lead >= -radius / 2 && lead <= maxLead)
                .map(lead -> median - lead)
                .findFirst()
                .orElse(median);
        return Math.floorMod(phase, period);
    }

    private static long findMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }
}
