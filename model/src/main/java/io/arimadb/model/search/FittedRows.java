package io.arimadb.model.search;

import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.grid.Schedule;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.TimeGrid;
import org.jspecify.annotations.Nullable;

/**
 * What a fit keeps of its series' {@link SeriesPlan}.
 *
 * @param schedule null if forecasts step through all times of {@code grid}
 * @param interval describes {@code grid}; null, as is {@code onGap}, for a fit of release 0.1.0, which inferred none
 * @param lastKey the time of the last reading
 * @param warning empty if there is none
 */
public record FittedRows(
        TimeGrid grid,
        @Nullable Schedule schedule,
        @Nullable String interval,
        @Nullable OnGap onGap,
        long lastKey,
        long readingCount,
        long gapCount,
        String warning) {

    public static FittedRows of(SeriesPlan plan, @Nullable Schedule schedule) {
        GridStatistics statistics = plan.statistics();
        return new FittedRows(
                plan.grid(),
                schedule,
                plan.columns().formatInterval(plan.grid()),
                plan.onGap(),
                statistics.last().key(),
                statistics.readingCount(),
                statistics.gaps().count(),
                plan.warning());
    }
}
