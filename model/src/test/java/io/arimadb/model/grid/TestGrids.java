package io.arimadb.model.grid;

import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.stream.IntStream;

/** Places times on their grid as a fit does. */
final class TestGrids {
    static final long MINUTE = 60_000_000;
    static final long HOUR = 60 * MINUTE;
    static final GridOptions DEFAULT_OPTIONS = createSessionOptions("UTC");

    private TestGrids() {}

    /** Returns the options of a fit without arguments in a session of {@code zoneId}. */
    static GridOptions createSessionOptions(String zoneId) {
        return new GridOptions(ZoneId.of(zoneId), false, null, null, true);
    }

    static GridOptions declareZone(String zoneId) {
        return new GridOptions(ZoneId.of(zoneId), true, null, null, true);
    }

    /** Each row's value is its index. */
    static PreparedSeries createSeries(long[] keys, KeyType keyType, OnGap onGap, GridOptions options) {
        return PreparedSeries.create(
                new Readings(
                        keys, IntStream.range(0, keys.length).asDoubleStream().toArray(), keys.length),
                new RowOptions(Long.MIN_VALUE, Long.MAX_VALUE, OnDuplicate.ERROR, onGap).withGrid(options),
                new SeriesColumns(keyType, Long::toString, List.of()));
    }

    static TimeGrid inferGrid(long[] keys, KeyType keyType, GridOptions options) {
        return createSeries(keys, keyType, OnGap.IGNORE, options).plan().grid();
    }

    /** Returns the {@code stepCount} times of a forecast after {@code lastKey}. */
    static long[] listTimesAfter(TimeGrid grid, long lastKey, int stepCount) {
        return IntStream.rangeClosed(1, stepCount)
                .mapToLong(step -> grid.getKeyAfter(lastKey, step))
                .toArray();
    }

    static long toKey(ZonedDateTime time) {
        return time.toEpochSecond() * 1_000_000;
    }
}
