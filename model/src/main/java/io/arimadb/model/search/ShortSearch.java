package io.arimadb.model.search;

import io.arimadb.common.Memo;
import io.arimadb.model.FitListener;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.summary.SeriesSummary;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A search on a series that is in this process as a whole. Each result is a function of the readings and the spec alone, and has the
 * bits that a cluster computes on a table of one chunk. Thread-safe: the orders can be fitted at once, or in any sequence.
 */
public final class ShortSearch {
    /** The readings as they are read, sorted, selected and interleaved. */
    private static final long BYTES_PER_ROW = 96;

    private final Readings readings;
    private final SeriesColumns columns;
    private final SearchSpec spec;
    private final SearchResources resources;
    private final Map<RowOptions, Memo<Group>> groups = new ConcurrentHashMap<>();

    /** What the orders with equal row options share. */
    private record Group(ShortSeries series, OrderFitter fitter) {}

    /** @param readings all non-NULL readings of the series, by time */
    public ShortSearch(Readings readings, SeriesColumns columns, SearchSpec spec, SearchResources resources) {
        this.readings = readings;
        this.columns = columns;
        this.spec = spec;
        this.resources = resources;
    }

    /** Bounds the copies of {@code rowCount} readings that a {@link ShortSeries} needs. */
    public static long estimateBytes(long rowCount) {
        return BYTES_PER_ROW * rowCount;
    }

    /** Bounds what a search on {@code rowCount} readings and {@code threadCount} threads holds between its steps. */
    public static long estimateBytes(long rowCount, SearchSpec spec, int threadCount) {
        long threadBytes = spec.orders().stream()
                .mapToLong(Estimator::estimateThreadBytes)
                .max()
                .orElse(0);
        return estimateBytes(rowCount)
                + SeriesSummary.estimateBytes(Math.min(rowCount, SeriesSummary.LEVELS.getLast()))
                + threadCount * threadBytes;
    }

    /** @throws ArimadbException if the row options refuse the readings, or the order cannot be fitted to them */
    public FitResult fitOrder(int orderIndex, FitListener listener) {
        return estimateOrder(orderIndex, listener).completion().get();
    }

    /** See {@link OrderFitter#estimateOrder}. */
    public OrderFitter.Estimate estimateOrder(int orderIndex, FitListener listener) {
        RowOptions options = spec.rowOptions().get(orderIndex);
        Group group = groups.computeIfAbsent(options, _ -> new Memo<>())
                .get(() -> new Group(
                        new ShortSeries(PlannedReadings.create(readings, options, columns), resources),
                        new OrderFitter(spec.orders(), spec.fitOptions())));
        return group.fitter.estimateOrder(
                group.series.getFilledRows().withListener(listener),
                group.series,
                spec.orders().get(orderIndex),
                listener);
    }
}
