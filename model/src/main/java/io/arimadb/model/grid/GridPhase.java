package io.arimadb.model.grid;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.readings.TimeGrid;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Where in a period the rows lie.
 *
 * @param median of the rows' remainders modulo {@code period}
 * @param radius the range of their jitter around {@code median}; 0 if most of them have that remainder
 * @param reach how far the rows within {@code radius} extend after {@code median}, without a tail of delays
 */
record GridPhase(long period, long median, long radius, long reach) {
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
            return new GridPhase(period, sorted[0], 0, 0);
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
            return new GridPhase(period, median, 0, 0);
        }
        long deviation = Math.min(findMedian(Arrays.stream(distances)), period / RADIUS_IN_DEVIATIONS);
        long radius = Math.max(1, RADIUS_IN_DEVIATIONS * deviation);
        LongSummaryStatistics offsets = Arrays.stream(sorted)
                .map(key -> getOffset(key, median, period))
                .filter(offset -> Math.abs(offset) <= radius)
                .summaryStatistics();
        // The median of a sample of uniform jitter is not exactly at its center.
        long mirroredStart = -offsets.getMin() - offsets.getMin() / 4;
        return new GridPhase(period, median, radius, Math.min(mirroredStart, offsets.getMax()));
    }

    /** Returns the signed distance of {@code key} from the nearest multiple of {@code period} plus {@code phase}. */
    static long getOffset(long key, long phase, long period) {
        long offset = Math.floorMod(Math.floorMod(key, period) - phase, period);
        return offset > period / 2 ? offset - period : offset;
    }

    /** Returns the roundest remainder within the jitter, or the whole minute for which the rows are seconds early or late. */
    long findRoundPhase(long keysPerDay, EstimatorVersion version) {
        if (radius == 0 || keysPerDay == 1) {
            return Math.floorMod(median, period);
        }
        long delay = keysPerDay == 0 ? 0 : Math.floorMod(median, MINUTE);
        long maxLead = Math.max(radius, delay <= period / GridScore.TOLERANCE_DIVISOR ? delay : 0);
        LongUnaryOperator maxLag =
                unit -> version.isAtLeast(EstimatorVersion.THIRD) ? findMaxLag(unit, delay) : radius / 2;
        // A multiple of a week, for example, is round only in the epoch's arithmetic.
        LongStream wholePeriod = LongStream.of(period).filter(unit -> keysPerDay % unit == 0);
        long phase = LongStream.concat(wholePeriod, Arrays.stream(keysPerDay == 0 ? INTEGER_UNITS : MICROSECOND_UNITS))
                .filter(unit -> period % unit == 0)
                .flatMap(unit -> LongStream.of(getOffset(median, 0, unit), Math.floorMod(median, unit))
                        .filter(lead -> lead >= -maxLag.applyAsLong(unit) && lead <= maxLead))
                .map(lead -> median - lead)
                .findFirst()
                .orElse(median);
        return Math.floorMod(phase, period);
    }

    /**
     * Returns how far after the median a multiple of {@code unit} can be the grid time. Rows that equal late ones count as late. The whole radius
     * would give midnight to rows that are up to 50 minutes late for 23:00.
     *
     * @param delay of the median, after the start of its minute
     */
    private long findMaxLag(long unit, long delay) {
        long margin = Math.clamp(radius / GridScore.TOLERANCE_DIVISOR, 1, MINUTE);
        long jitterEnd = Math.clamp(reach + margin, radius / 2, radius);
        long advance = MINUTE - delay;
        // The next minute must be clearly the nearer one, and more so if it is not the rounder one.
        boolean isSecondsEarly = advance <= period / GridScore.TOLERANCE_DIVISOR
                && (unit > MINUTE ? delay - advance > reach : delay - advance > MINUTE / 2);
        return isSecondsEarly ? Math.max(jitterEnd, advance) : jitterEnd;
    }

    private static long findMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }
}
