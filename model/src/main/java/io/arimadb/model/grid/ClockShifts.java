package io.arimadb.model.grid;

import static io.arimadb.model.readings.TimeGrid.MICROS_PER_DAY;

import io.arimadb.model.readings.TimeGrid;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Finds rows whose phase moves on the clock of {@code zone} when another zone's clock changes against it.
 *
 * @param phases where each key lies in {@code period} on that clock, from any fixed point
 */
record ClockShifts(long[] keys, long[] phases, long period, ZoneId zone) {
    /** Half of the smallest clock change. */
    private static final long MIN_SHIFTED_OFFSET = MICROS_PER_DAY / 96;

    /** Measures from the grid's times, so that a reading is punctual if it replaces one at a time that the clock skips. */
    static ClockShifts ofGrid(long[] keys, TimeGrid grid) {
        long[] offsets = Arrays.stream(keys)
                .map(key -> key - grid.getKey(grid.getIndex(key)))
                .toArray();
        return new ClockShifts(keys, offsets, getPeriod(grid), grid.getZone());
    }

    static ClockShifts ofTimesOfDay(long[] keys, ZoneId zone) {
        long[] localKeys =
                Arrays.stream(keys).map(key -> TimeGrid.toLocalKey(key, zone)).toArray();
        return new ClockShifts(keys, localKeys, MICROS_PER_DAY, zone);
    }

    /** Returns the period in which the times of {@code grid} have one phase. */
    static long getPeriod(TimeGrid grid) {
        return Math.min(grid.getNominalStep(), MICROS_PER_DAY);
    }

    /** Returns whether the rows follow a clock change that {@code zone} lacks, or the reverse. */
    boolean followsOtherZone() {
        long median = GridPhase.measure(phases, period).median();
        return Arrays.stream(phases).anyMatch(phase -> getDistance(phase, median) >= MIN_SHIFTED_OFFSET)
                && OtherZones.listZones().anyMatch(this::followsZone);
    }

    /** Returns whether the rows keep their phase in UTC across a clock change of {@code zone}. */
    boolean followsUtc() {
        return followsZone(ZoneOffset.UTC);
    }

    /**
     * Two clocks are usually a constant apart. The rows follow {@code other} if on its clock most of them are within half of the clock change
     * from one phase, both among the rows with that difference and among the others.
     */
    private boolean followsZone(ZoneId other) {
        long[] differences = Arrays.stream(keys)
                .map(key -> TimeGrid.toLocalKey(key, other) - TimeGrid.toLocalKey(key, zone))
                .toArray();
        if (Arrays.stream(differences).allMatch(difference -> difference == differences[0])) {
            return false;
        }
        long usualDifference = KeySample.findMode(Arrays.stream(differences));
        long[] usualPhases = selectPhases(differences, difference -> difference == usualDifference);
        long[] changedPhases = selectPhases(differences, difference -> difference != usualDifference);
        long tolerance = Arrays.stream(differences)
                .filter(difference -> difference != usualDifference)
                .map(difference -> getDistance(difference, usualDifference) / 2)
                .min()
                .orElseThrow();
        long median = GridPhase.measure(usualPhases, period).median();
        return isMostlyNear(changedPhases, median, tolerance) && isMostlyNear(usualPhases, median, tolerance);
    }

    /** Returns phases on a clock that is {@code differences} ahead. */
    private long[] selectPhases(long[] differences, LongPredicate isSelected) {
        return IntStream.range(0, keys.length)
                .filter(row -> isSelected.test(differences[row]))
                .mapToLong(row -> phases[row] + differences[row])
                .toArray();
    }

    private boolean isMostlyNear(long[] values, long median, long tolerance) {
        return GridScore.isMost(
                Arrays.stream(values)
                        .filter(phase -> getDistance(phase, median) < tolerance)
                        .count(),
                values.length);
    }

    private long getDistance(long phase, long otherPhase) {
        return Math.abs(GridPhase.getOffset(phase, otherPhase, period));
    }
}
