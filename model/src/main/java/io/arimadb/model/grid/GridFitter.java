package io.arimadb.model.grid;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.readings.TimeGrid.Kind;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Completes an interval to the grid that fits a sample of times best.
 *
 * @param keys ascending, and at least one
 * @param origin a declared grid time; null to take the phase from {@code keys}
 */
record GridFitter(
        long[] keys, long keysPerDay, ZoneId zone, @Nullable Long origin, EstimatorVersion version) {
    /** One weekend without rows is an outage. */
    private static final int MIN_WEEK_COUNT = 3;

    private static final int MIN_WEEKDAY_COUNT = 4;

    GridScore fitGrid(TimeInterval interval) {
        return listGrids(interval)
                .map(grid -> GridScore.compute(grid, keys))
                .min(Comparator.comparingInt((GridScore score) -> -score.nearRowCount())
                        .thenComparingDouble(GridScore::totalDeviation))
                .orElseThrow();
    }

    /** Returns the best grid of {@code interval} if every row is within a tenth of a day of it. */
    Optional<GridScore> fitEveryDate(TimeInterval interval) {
        return Optional.of(GridScore.compute(fitGrid(interval).grid(), keys, keysPerDay / GridScore.TOLERANCE_DIVISOR))
                .filter(score -> score.nearRowCount() == score.rowCount());
    }

    GridFitter withZone(ZoneId value) {
        return new GridFitter(keys, keysPerDay, value, origin, version);
    }

    /** Returns {@code grid} without Saturdays and Sundays if no row belongs to one, and otherwise {@code grid}. */
    TimeGrid removeEmptyWeekends(TimeGrid grid) {
        return hasOnlyWeekdays(grid)
                ? fitGrid(new TimeInterval(Kind.WEEKDAYS, grid.step())).grid()
                : grid;
    }

    /** Returns whether the times of {@code grid} that have rows are on weekdays. */
    boolean hasOnlyWeekdays(TimeGrid grid) {
        return grid.kind() == Kind.FIXED
                && keysPerDay > 0
                && keysPerDay % grid.step() == 0
                && countWeekdayWeeks(
                                createClock(keysPerDay, zone),
                                Arrays.stream(keys).map(key -> grid.getKey(grid.getIndex(key))))
                        >= MIN_WEEK_COUNT;
    }

    /** Returns the number of weeks that have {@code keys}; 0 if one is on a weekend, or if they are on few days of the week. */
    static long countWeekdayWeeks(TimeGrid clock, LongStream keys) {
        Set<LocalDate> dates = new HashSet<>();
        // Most series have a weekend among their first keys.
        if (keys.mapToObj(key -> clock.getDate(clock.toLocalKey(key)))
                        .anyMatch(date -> dates.add(date) && TimeGrid.isWeekend(date))
                || dates.stream().map(LocalDate::getDayOfWeek).distinct().count() < MIN_WEEKDAY_COUNT) {
            return 0;
        }
        return dates.stream()
                .map(date -> date.with(DayOfWeek.MONDAY))
                .distinct()
                .count();
    }

    static TimeGrid createClock(long keysPerDay, ZoneId zone) {
        return TimeGrid.createClock(keysPerDay, zone.normalized().equals(ZoneOffset.UTC) ? "" : zone.getId());
    }

    /** Returns whether a fixed {@code step} of microseconds keeps its local time across a clock change. Other steps are elapsed time. */
    static boolean followsLocalClock(long step) {
        return step >= TimeGrid.MIN_ZONED_STEP
                && (TimeGrid.MICROS_PER_DAY % step == 0 || step % TimeGrid.MICROS_PER_DAY == 0);
    }

    /** Of grids that fit equally well, the first is the best. */
    private Stream<TimeGrid> listGrids(TimeInterval interval) {
        Kind kind = interval.kind();
        long step = interval.step();
        TimeGrid clock =
                createClock(keysPerDay, kind == Kind.FIXED && !followsLocalClock(step) ? ZoneOffset.UTC : zone);
        long[] localKeys = (origin == null ? Arrays.stream(keys) : LongStream.of(origin))
                .map(clock::toLocalKey)
                .toArray();
        if (!kind.countsMonths()) {
            long phase = findPhase(localKeys, step);
            return Stream.of(new TimeGrid(kind, step, phase, keysPerDay, 0, clock.zoneId()));
        }
        long timeOfDay = findPhase(localKeys, keysPerDay);
        long[] times = Arrays.stream(localKeys)
                .map(key -> key - GridPhase.getOffset(key, timeOfDay, keysPerDay))
                .toArray();
        long phase = KeySample.findMode(Arrays.stream(times).map(time -> Math.floorMod(clock.getMonth(time), step)));
        List<TimeGrid> grids = listDaysOfMonth(kind, clock, times)
                .mapToObj(day ->
                        new TimeGrid(kind, step, phase, keysPerDay, (day - 1) * keysPerDay + timeOfDay, clock.zoneId()))
                .toList();
        List<TimeGrid> gridsWithOrigin = grids.stream()
                .filter(grid -> origin != null && grid.getKey(grid.getIndex(origin)) == origin)
                .toList();
        return (gridsWithOrigin.isEmpty() ? grids : gridsWithOrigin).stream();
    }

    private long findPhase(long[] localKeys, long period) {
        return GridPhase.measure(localKeys, period).findRoundPhase(keysPerDay, version);
    }

    /** Returns the last day of the month, and the first or the typical ones. */
    private static LongStream listDaysOfMonth(Kind kind, TimeGrid clock, long[] times) {
        if (kind != Kind.MONTHS) {
            return LongStream.of(TimeGrid.LAST_DAY_OF_MONTH, 1);
        }
        long[] days = Arrays.stream(times)
                .map(time -> clock.getDate(time).getDayOfMonth())
                .sorted()
                .toArray();
        return LongStream.of(TimeGrid.LAST_DAY_OF_MONTH, KeySample.findMode(Arrays.stream(days)), days[days.length / 2])
                .distinct();
    }
}
