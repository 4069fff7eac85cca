package io.arimadb.model.grid;

import static io.arimadb.model.readings.TimeGrid.MICROS_PER_DAY;

import com.google.common.base.Suppliers;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.readings.TimeGrid.Kind;
import java.time.ZoneId;
import java.util.Collection;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds evidence that the rows of a timestamptz follow another zone than that of their fit. It never chooses a zone. */
final class OtherZones {
    private static final long MICROS_PER_YEAR = 366 * MICROS_PER_DAY;

    /** One zone for each set of rules. */
    private static final Supplier<Collection<ZoneId>> ZONES =
            Suppliers.memoize(() -> ZoneId.getAvailableZoneIds().stream()
                    .filter(id -> !id.startsWith("SystemV/"))
                    .map(ZoneId::of)
                    .collect(Collectors.toMap(ZoneId::getRules, zone -> zone, (first, _) -> first))
                    .values());

    private OtherZones() {}

    static Stream<ZoneId> listZones() {
        return ZONES.get().stream();
    }

    /** Returns whether the rows keep to the weekdays, or to one day of the month, in some zone but not in that of {@code fitter}. */
    static boolean hasCalendarElsewhere(GridFitter fitter, TimeGrid grid) {
        if (grid.kind() == Kind.MONTHS) {
            return fitter.fitEveryDate(TimeInterval.of(grid)).isEmpty()
                    && listZones()
                            .map(fitter::withZone)
                            .anyMatch(other -> Stream.of(Kind.MONTHS, Kind.BUSINESS_MONTHS)
                                    .anyMatch(kind -> other.fitEveryDate(new TimeInterval(kind, grid.step()))
                                            .isPresent()));
        }
        return !WeekendSearch.hasWeekendTime(fitter.keys())
                && listZones().anyMatch(zone -> fitter.withZone(zone).hasOnlyWeekdays(grid));
    }

    /**
     * Returns whether {@code grid}, which is in UTC, avoids midnight, while a grid through the midnights of another zone fits the rows as
     * well and leaves it within a year.
     */
    static boolean hasMidnightsElsewhere(long[] keys, TimeGrid grid) {
        long period = ClockShifts.getPeriod(grid);
        long lastIndex = grid.getIndex(keys[keys.length - 1]);
        long lastTime = grid.getKey(lastIndex);
        if (lastTime % period == 0) {
            return false;
        }
        GridPhase phase = GridPhase.measure(keys, period);
        long radius = Math.max(phase.radius(), Math.abs(GridPhase.getOffset(lastTime, phase.median(), period)));
        int nearRowCount = GridScore.compute(grid, keys, radius).nearRowCount();
        // A year of rows has shown any regular clock change.
        Stream<ZoneId> zones = lastTime - keys[0] < MICROS_PER_YEAR
                ? listZones()
                : listZones()
                        .<ZoneId>map(zone -> zone.getRules().getOffset(TimeGrid.toInstant(lastTime)))
                        .distinct();
        return zones.anyMatch(zone -> {
            long offset = GridPhase.getOffset(TimeGrid.toLocalKey(lastTime, zone), 0, period);
            if (Math.abs(offset) > radius) {
                return false;
            }
            TimeGrid other = new GridFitter(keys, MICROS_PER_DAY, zone, lastTime - offset, EstimatorVersion.LATEST)
                    .fitGrid(TimeInterval.of(grid))
                    .grid();
            long otherIndex = other.getIndex(lastTime);
            return LongStream.rangeClosed(1, Math.ceilDiv(MICROS_PER_YEAR, grid.getNominalStep()))
                            .anyMatch(step -> grid.getKey(lastIndex + step) != other.getKey(otherIndex + step))
                    && GridScore.compute(other, keys, radius).nearRowCount() >= nearRowCount;
        });
    }
}
