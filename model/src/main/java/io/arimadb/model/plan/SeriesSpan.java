package io.arimadb.model.plan;

import com.google.common.math.LongMath;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.TimeGrid;
import org.jspecify.annotations.Nullable;

/**
 * What a series adds to a {@link MergedSeries}.
 *
 * @param positionCount the grid times from its first reading to its last
 * @param interval empty if it has no regular grid, or its rows count as consecutive
 * @param warning empty if it has none
 * @param calendar its {@link TimeGrid#toCalendar}; null if one reading gives it none
 * @param lastKey the time of its last reading
 */
public record SeriesSpan(
        long readingCount,
        long positionCount,
        long gapCount,
        String interval,
        String warning,
        @Nullable TimeGrid calendar,
        long lastKey,
        CountedRows countedRows) {
    /** That of a series without readings. */
    public static final SeriesSpan EMPTY = new SeriesSpan(0, 0, 0, "", "", null, 0, CountedRows.ALL_POSITIONS);

    public static SeriesSpan of(PlannedReadings planned) {
        SeriesPlan plan = planned.plan();
        GridStatistics rows = plan.statistics();
        boolean isOnGrid = plan.onGap() != OnGap.CONSECUTIVE && plan.grid().kind() != TimeGrid.Kind.NONE;
        return new SeriesSpan(
                rows.readingCount(),
                LongMath.saturatedAdd(rows.readingCount(), rows.missingCount()),
                rows.gaps().count(),
                isOnGrid ? plan.columns().formatInterval(plan.grid()) : "",
                plan.warning(),
                rows.readingCount() > 1 || plan.grid().kind() != TimeGrid.Kind.NONE
                        ? plan.grid().toCalendar()
                        : null,
                rows.last().key(),
                plan.version().isAtLeast(EstimatorVersion.THIRD) ? CountedRows.of(planned) : CountedRows.ALL_POSITIONS);
    }
}
