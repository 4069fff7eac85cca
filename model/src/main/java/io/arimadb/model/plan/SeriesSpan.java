package io.arimadb.model.plan;

import com.google.common.math.LongMath;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.TimeGrid;

/**
 * What a series adds to a {@link MergedSeries}.
 *
 * @param positionCount the grid times from its first reading to its last
 * @param interval empty if it has no regular grid, or its rows count as consecutive
 * @param warning empty if it has none
 */
public record SeriesSpan(long readingCount, long positionCount, long gapCount, String interval, String warning) {
    public static SeriesSpan of(PlannedReadings planned) {
        SeriesPlan plan = planned.plan();
        GridStatistics rows = plan.statistics();
        boolean isOnGrid = plan.onGap() != OnGap.CONSECUTIVE && plan.grid().kind() != TimeGrid.Kind.NONE;
        return new SeriesSpan(
                rows.readingCount(),
                LongMath.saturatedAdd(rows.readingCount(), rows.missingCount()),
                rows.gaps().count(),
                isOnGrid ? plan.columns().formatInterval(plan.grid()) : "",
                plan.warning());
    }
}
