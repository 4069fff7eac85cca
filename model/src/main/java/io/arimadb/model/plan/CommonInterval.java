package io.arimadb.model.plan;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.grid.GridOptions;
import io.arimadb.model.grid.TimeInterval;
import io.arimadb.model.readings.TimeGrid;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The interval that a series of a {@link MergedSeries} takes if it has too few readings to determine its own.
 *
 * @param options place such a series on a grid of {@code interval}
 */
public record CommonInterval(TimeInterval interval, RowOptions options) {
    /**
     * Returns the interval with the most readings among the series that determine theirs, or else among all. Returns nothing if
     * {@code options}, which gave {@code spans}, declare an interval or have estimator version 2.
     */
    public static Optional<CommonInterval> find(List<SeriesSpan> spans, RowOptions options) {
        GridOptions grid = options.grid();
        if (grid.interval() != null || !grid.version().isAtLeast(EstimatorVersion.THIRD)) {
            return Optional.empty();
        }
        boolean areAllShort = spans.stream().allMatch(CommonInterval::isShort);
        Map<TimeInterval, Long> readingCounts = new LinkedHashMap<>();
        for (SeriesSpan span : spans) {
            if (span.calendar() instanceof TimeGrid calendar
                    && calendar.kind() != TimeGrid.Kind.NONE
                    && (areAllShort || !isShort(span))) {
                readingCounts.merge(TimeInterval.of(calendar), span.readingCount(), Long::sum);
            }
        }
        return readingCounts.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .map(interval -> new CommonInterval(interval, options.withGrid(grid.withModelInterval(interval))));
    }

    /** Returns whether {@code span} has so few spacings that missing or late readings can explain them all. */
    public static boolean isShort(SeriesSpan span) {
        return span.readingCount() - 1 < SeriesPlan.MIN_SPACINGS_OF_INTERVAL_CHANGE;
    }

    /** Returns whether the series of {@code span} must be planned again with {@link #options}. */
    public boolean replacesInterval(SeriesSpan span) {
        return isShort(span) && span.calendar() != null && !interval.equals(TimeInterval.of(span.calendar()));
    }
}
