package io.arimadb.model.search;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.grid.Schedule;
import io.arimadb.model.plan.MergedRows;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.TimeGrid;
import org.jspecify.annotations.Nullable;

/**
 * What a fit keeps of its series' {@link SeriesPlan}.
 *
 * @param schedule null if forecasts step through all times of {@code grid}
 * @param interval describes {@code grid}, or that of the merged series; null if those share none
 * @param onGap null, as is {@code interval}, for a fit of release 0.1.0, which inferred no grid
 * @param lastKey the time of the last reading. For a merged series whose {@code mergedSeriesCount} is 0, its position
 * @param warning empty if there is none
 * @param mergedSeriesCount the series that a fit with a {@code series_mode} selected; 0 for other fits, and before estimator version 3
 * @param hasFirstAndFifteenth whether the series with the most readings among those has these two days of each month
 */
public record FittedRows(
        TimeGrid grid,
        @Nullable Schedule schedule,
        @Nullable String interval,
        @Nullable OnGap onGap,
        long lastKey,
        long readingCount,
        long gapCount,
        String warning,
        int mergedSeriesCount,
        boolean hasFirstAndFifteenth) {

    public static FittedRows of(SeriesPlan plan, @Nullable Schedule schedule) {
        GridStatistics statistics = plan.statistics();
        MergedRows merged = plan.merged();
        // Workers of earlier releases do not report the last times.
        MergedRows range = plan.version().isAtLeast(EstimatorVersion.THIRD) ? merged : null;
        return new FittedRows(
                plan.grid(),
                schedule,
                merged == null ? plan.columns().formatInterval(plan.grid()) : merged.interval(),
                plan.onGap(),
                range == null ? statistics.last().key() : range.lastKey(),
                statistics.readingCount(),
                statistics.gaps().count(),
                plan.warning(),
                range == null ? 0 : range.seriesCount(),
                range != null && range.calendar() != null && range.calendar().hasFirstAndFifteenth());
    }

    FittedRows addWarning(String text) {
        String combined = warning.isEmpty() ? text : text + "; " + warning;
        return new FittedRows(
                grid,
                schedule,
                interval,
                onGap,
                lastKey,
                readingCount,
                gapCount,
                combined,
                mergedSeriesCount,
                hasFirstAndFifteenth);
    }
}
