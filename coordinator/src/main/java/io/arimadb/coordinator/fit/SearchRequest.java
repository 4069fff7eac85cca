package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.SeriesSelection;
import io.arimadb.coordinator.option.OptionValues;
import io.arimadb.coordinator.option.SearchOption;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.grid.GridOptions;
import io.arimadb.model.grid.TimeInterval;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.search.FittedRows;
import io.arimadb.model.search.OrderFitter;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.storage.TimeRange;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An order search as the client submits it.
 *
 * @param orders an order list, such as {@code (0..3,1,0..2); (2,0,1)}, or {@link OrderSelector#KEYWORD}
 */
public record SearchRequest(
        UserIdentity owner,
        String tableName,
        String valueColumn,
        String orders,
        OptionValues options,
        EstimatorVersion estimatorVersion) {
    /** Has the latest estimator version, which a cluster replaces with its own at the submission. */
    public SearchRequest(
            UserIdentity owner, String tableName, String valueColumn, String orders, OptionValues options) {
        this(owner, tableName, valueColumn, orders, options, EstimatorVersion.LATEST);
    }

    public SeriesDescriptor series() {
        return new SeriesDescriptor(
                        tableName,
                        valueColumn,
                        new TimeRange(
                                options.findValue(SearchOptions.TIME_FROM).orElse(Long.MIN_VALUE),
                                options.findValue(SearchOptions.TIME_TO).orElse(Long.MAX_VALUE)),
                        options.getValue(SearchOptions.ON_DUPLICATE),
                        options.findValue(SearchOptions.ON_GAP).orElse(null))
                .withGrid(getGridOptions())
                .withRegression(regression())
                .withSelection(new SeriesSelection(
                        options.findValue(SearchOptions.SERIES_IDS).orElse(null),
                        options.findValue(SearchOptions.SERIES_MODE).orElse(null)));
    }

    public @Nullable RegressionSpec regression() {
        return options.getRegression();
    }

    public FitOptions fitOptions() {
        return CrossCheckSwitches.applyTo(FitOptions.DEFAULT
                .withVersion(estimatorVersion)
                .withMethod(options.getValue(SearchOptions.METHOD))
                .withIncludeMean(options.findValue(SearchOptions.INCLUDE_MEAN).orElse(null))
                .withInitialValues(options.getValue(SearchOptions.INITIAL_VALUES)));
    }

    public boolean hasAutomaticOrders() {
        return OrderSelector.isKeyword(orders);
    }

    /** Returns the orders, or one that stands for them if they are not chosen yet. */
    List<Order> listOrders() {
        return hasAutomaticOrders() ? List.of(OrderSelector.PLAIN_ORDER) : OrderList.parse(orders);
    }

    OrderFitter createFitter() {
        return new OrderFitter(OrderList.parse(orders), fitOptions());
    }

    /** Returns the id that makes the submission idempotent for its owner. */
    public @Nullable String requestId() {
        return options.findValue(SearchOptions.REQUEST_ID).orElse(null);
    }

    public SearchRequest withoutDefault(SearchOption<?> option) {
        return new SearchRequest(
                owner, tableName, valueColumn, orders, options.withoutDefault(option), estimatorVersion);
    }

    public <T> SearchRequest withDefault(SearchOption<T> option, T value) {
        return new SearchRequest(
                owner, tableName, valueColumn, orders, options.withDefault(option, value), estimatorVersion);
    }

    /** Returns the times of the fit of this request that has stored {@code rows}. Without {@code time_to}, they end at its last reading, if that is stored. */
    public TimeRange getFittedRange(FittedRows rows) {
        SeriesDescriptor series = series();
        boolean hasLastTime = series.selection().mode() == null || rows.mergedSeriesCount() > 0;
        return series.timeRange().lastTime() == Long.MAX_VALUE && hasLastTime
                ? series.timeRange().withLastTime(rows.lastKey())
                : series.timeRange();
    }

    public <T> SearchRequest withArgument(SearchOption<T> option, T value) {
        return new SearchRequest(
                owner, tableName, valueColumn, orders, options.withArgument(option, value), estimatorVersion);
    }

    /** Pins the latest estimator version that all nodes of a cluster of {@code version} have. */
    public SearchRequest withClusterVersion(ClusterVersion version) {

        return new SearchRequest(
                owner,
                tableName,
                valueColumn,
                orders,
                options,
                version.isAtLeast(ClusterVersion.THIRD) ? EstimatorVersion.THIRD : EstimatorVersion.SECOND);
    }

    SearchRequest withSelection(SeriesSelection selection) {
        OptionValues values =
                options.withoutArgument(SearchOptions.SERIES_IDS).withoutArgument(SearchOptions.SERIES_MODE);
        values = selection.ids() == null ? values : values.withArgument(SearchOptions.SERIES_IDS, selection.ids());
        values = selection.mode() == null ? values : values.withArgument(SearchOptions.SERIES_MODE, selection.mode());
        return new SearchRequest(owner, tableName, valueColumn, orders, values, estimatorVersion);
    }

    private GridOptions getGridOptions() {
        ZoneId zone = options.findValue(SearchOptions.TIME_ZONE).orElse(null);
        TimeInterval interval = options.findValue(SearchOptions.TIME_INTERVAL).orElse(null);
        return new GridOptions(
                zone,
                options.hasArgument(SearchOptions.TIME_ZONE),
                interval,
                options.findValue(SearchOptions.TIME_ORIGIN).orElse(null),
                /* requiresGrid= */ zone != null,
                estimatorVersion,
                /* isModelInterval= */ interval != null && !options.hasArgument(SearchOptions.TIME_INTERVAL));
    }
}
