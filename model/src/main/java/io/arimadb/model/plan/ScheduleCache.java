package io.arimadb.model.plan;

import io.arimadb.model.grid.Schedule;
import io.arimadb.model.grid.ScheduleInference;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.readings.TimeGrid.Kind;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.StatisticKey;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Infers the {@link Schedule} of a series from its last rows, and stores it among the series' statistics. */
public final class ScheduleCache {

    private record CacheKey(TimeGrid grid, ZoneId zone) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return 2L * ScheduleInference.MAX_RUN_COUNT * Integer.BYTES;
        }
    }

    private record CacheValue(@Nullable Schedule schedule) {}

    private ScheduleCache() {}

    /** Returns null unless the rows of {@code series} count as consecutive and skip times in a recurring pattern. */
    public static @Nullable Schedule inferSchedule(TimedSeries series) {
        SeriesPlan plan = series.getPlan();
        TimeGrid grid = plan.grid();
        long rowCount = plan.statistics().readingCount();
        if (plan.onGap() != OnGap.CONSECUTIVE
                || grid.kind() == Kind.NONE
                || grid.countMissing(
                                plan.statistics().firstKey(),
                                plan.statistics().last().key())
                        <= rowCount - 2) {
            return null;
        }
        int count = (int) Math.min(rowCount, ScheduleInference.MAX_ROW_COUNT);
        ChunkedSeries values = series.getValues();
        return values.memoize(
                        new CacheKey(grid, plan.columns().zone()),
                        CacheValue.class,
                        () -> new CacheValue(ScheduleInference.chooseSchedule(
                                grid,
                                series.readKeys(rowCount - count, count),
                                plan.columns().zone())))
                .schedule();
    }
}
