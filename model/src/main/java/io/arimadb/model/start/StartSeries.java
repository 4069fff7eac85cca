package io.arimadb.model.start;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.filter.SegmentLengthTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.summary.DifferencedSeries;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SegmentDifferences;
import io.arimadb.model.summary.SeriesSummary;
import org.jspecify.annotations.Nullable;

/**
 * The rows that give the starts and the coordinates of a likelihood. They are the filled series itself, unless a difference would cross a long gap.
 *
 * @param differences those that {@code rows} has applied already, or null
 */
public record StartSeries(ChunkedSeries rows, @Nullable SegmentDifferences differences) {
    public static StartSeries of(ChunkedSeries series, Order order, EstimatorVersion version) {
        if (version.isAtLeast(EstimatorVersion.THIRD)
                && order.getDifferencingLag() > 0
                && SegmentLengthTask.hasLongGap(series)) {
            SegmentDifferences differences = new SegmentDifferences(Differencing.of(order), GapRule.of(order));
            StartSeries differenced = new StartSeries(new DifferencedSeries(series, differences), differences);
            // Constant differences give neither a start nor a scale.
            if (differenced.summarizeDifferences(order).getVariance() > 0) {
                return differenced;
            }
        }
        return new StartSeries(series, null);
    }

    /** Returns the order that has the same coefficients on {@link #rows} as {@code order} has on the series. */
    public Order convertOrder(Order order) {
        return differences == null ? order : order.removeDifferences();
    }

    public SummaryLevels createLevels(ModelSpec spec) {
        return new SummaryLevels(rows, spec.withOrder(convertOrder(spec.order())));
    }

    /** Returns the first level of the summary for the differencing of {@code order}. */
    public SeriesSummary summarizeDifferences(Order order) {
        return SeriesSummary.of(rows, Differencing.of(convertOrder(order)), SeriesSummary.LEVELS.getFirst());
    }
}
