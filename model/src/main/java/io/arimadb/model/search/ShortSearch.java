package io.arimadb.model.search;

import static com.google.common.base.Preconditions.checkArgument;

import io.arimadb.common.Memo;
import io.arimadb.model.FitListener;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.regression.RegressionInputs;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.model.summary.SeriesSummary;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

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
    private final @Nullable RegressionInputs regressors;
    private final Map<RowOptions, Memo<Group>> groups = new ConcurrentHashMap<>();

    /** What the orders with equal row options share. */
    private record Group(ShortSeries series, OrderFitter fitter) {}

    /** @param readings all non-NULL readings of the series, by time */
    public ShortSearch(Readings readings, SeriesColumns columns, SearchSpec spec, SearchResources resources) {
        this(readings, columns, spec, resources, null);
    }

    /** @param regressors those of the regression of {@code spec}, if it has one */
    public ShortSearch(
            Readings readings,
            SeriesColumns columns,
            SearchSpec spec,
            SearchResources resources,
            @Nullable RegressionInputs regressors) {
        checkArgument((regressors == null) == (spec.regression() == null), "a regression needs its regressors");
        this.regressors = regressors;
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
                + threadCount * threadBytes
                + (spec.regression() instanceof RegressionSpec regression
                        ? RegressionInputs.estimateBytes(rowCount, regression)
                        : 0);
    }

    public List<Order> getOrders() {
        return spec.orders();
    }

    /** @throws ArimadbException if the row options or the regression refuse the readings */
    public OrderSelector.Choice chooseOrders() {
        OrderSelector.Source source = (order, action) -> {
            ShortSeries series = createSeries(spec.withOrders(List.of(order), spec.fitOptions())
                    .rowOptions()
                    .getFirst());
            return action.apply(new OrderSelector.Input(
                    series.getFilledRows(),
                    series.getPlan(),
                    series.findRegression().orElse(null)));
        };
        return OrderSelector.chooseOrders(source, spec.fitOptions());
    }

    public ShortSearch withChoice(OrderSelector.Choice choice) {
        return new ShortSearch(
                readings,
                columns,
                spec.withOrders(choice.orders(), choice.applyTo(spec.fitOptions())),
                resources,
                regressors);
    }

    /** @throws ArimadbException if the row options refuse the readings, or the order cannot be fitted to them */
    public FitResult fitOrder(int orderIndex, FitListener listener) {
        return estimateOrder(orderIndex, listener).completion().get();
    }

    /** See {@link OrderFitter#estimateOrder}. */
    public OrderFitter.Estimate estimateOrder(int orderIndex, FitListener listener) {
        RowOptions options = spec.rowOptions().get(orderIndex);
        Group group = groups.computeIfAbsent(options, _ -> new Memo<>())
                .get(() -> new Group(createSeries(options), new OrderFitter(spec.orders(), spec.fitOptions())));
        return group.fitter.estimateOrder(
                group.series.getFilledRows().withListener(listener),
                group.series,
                spec.orders().get(orderIndex),
                listener);
    }

    private ShortSeries createSeries(RowOptions options) {
        return new ShortSeries(PlannedReadings.create(readings, options, columns), resources, regressors);
    }
}
