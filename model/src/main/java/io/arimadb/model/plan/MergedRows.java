package io.arimadb.model.plan;

import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.grid.GridOptions;
import io.arimadb.model.grid.TimeInterval;
import io.arimadb.model.readings.Occurrences;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.model.readings.TimeGrid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a fit reports of the series that it has merged. The chunks alone cannot tell it, since their keys are positions.
 *
 * @param interval that of all series; null if they have none, or if their rows count as consecutive and their intervals differ
 * @param calendar that of the series with the most readings; null unless all have one interval
 * @param gapCount the gaps inside the series
 * @param seriesCount the selected series, with or without readings
 * @param lastKey the time of the last reading of any series
 */
public record MergedRows(
        @Nullable String interval,
        @Nullable TimeGrid calendar,
        long gapCount,
        String warning,
        int seriesCount,
        long lastKey) {
    public static final SeriesColumns COLUMNS =
            new SeriesColumns(SeriesColumns.KeyType.INTEGER, position -> position + " of the merged series", List.of());

    /** Returns the options for the positions. {@code options} have been applied to each series, except for the filling of gaps. */
    public static RowOptions toPositionOptions(RowOptions options, SeriesMode mode) {
        OnGap pooledPolicy = options.fill().kind() == GapFill.Kind.MASK ? OnGap.LIKELIHOOD : OnGap.IGNORE;
        return new RowOptions(
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                OnDuplicate.ERROR,
                mode == SeriesMode.POOL ? pooledPolicy : options.onGap(),
                options.fill(),
                new GridOptions(
                        null,
                        false,
                        new TimeInterval(TimeGrid.Kind.FIXED, 1),
                        0L,
                        false,
                        options.grid().version()));
    }

    /** Returns {@code plan}, which was made for the positions, in the terms of the series. */
    public SeriesPlan describePlan(SeriesPlan plan) {
        GridStatistics rows = plan.statistics();
        return new SeriesPlan(
                plan.grid(),
                new GridStatistics(
                        rows.readingCount(),
                        rows.firstKey(),
                        rows.last(),
                        new Occurrences(gapCount, rows.gaps().firstKey()),
                        rows.missingCount(),
                        rows.filledCount(),
                        rows.offGridRows(),
                        rows.runs()),
                plan.onGap(),
                plan.fill(),
                plan.columns(),
                warning,
                plan.version(),
                this);
    }
}
