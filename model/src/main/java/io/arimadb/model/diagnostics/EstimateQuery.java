package io.arimadb.model.diagnostics;

import io.arimadb.model.forecast.EstimateTask;
import io.arimadb.model.series.RowRange;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of {@link ReadingEstimates}.
 *
 * @param level that of the intervals
 * @param firstKey the first time to report; likewise {@code lastKey}
 * @param maxCount the most estimates in the page, up to {@link ReadingEstimates#PAGE_LENGTH}
 * @param page one of {@link EstimatePage#laterPages}; null for the first page
 */
public record EstimateQuery(
        EstimateTask.Kind kind,
        double level,
        long firstKey,
        long lastKey,
        int maxCount,
        @Nullable RowRange page) {
    /** Returns the query of a later page. */
    public EstimateQuery withPage(RowRange rows) {
        return new EstimateQuery(kind, level, firstKey, lastKey, ReadingEstimates.PAGE_LENGTH, rows);
    }
}
