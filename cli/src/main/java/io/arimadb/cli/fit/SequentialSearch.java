package io.arimadb.cli.fit;

import com.google.common.collect.Lists;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.client.ResultTable;
import io.arimadb.cli.fit.SeriesReader.SortedColumn;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.FitStatus;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.SeriesSchemas;
import io.arimadb.coordinator.layout.SeriesSelection;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.estimator.SequentialSeries;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.CommonInterval;
import io.arimadb.model.plan.MergedRows;
import io.arimadb.model.plan.MergedSeries;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.plan.SeriesSpan;
import io.arimadb.model.rank.CommonRows;
import io.arimadb.model.rank.RankScores;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.model.regression.RegressionInputs;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.search.FittedRows;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.view.FitColumns;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The single-machine fit with which distributed fits are compared. */
final class SequentialSearch {
    /** Columns of {@code arima_fits} that only a stored fit has. */
    private static final List<String> CATALOG_COLUMNS = List.of("fit_id", "search_id", "snapshot_version");

    private record Outcome(
            Order order,
            @Nullable FitResult result,
            @Nullable ArimadbException failure,
            Instant finishedAt) {}

    private final SearchRequest request;
    private final ColumnType timeType;
    private final SeriesColumns columns;

    private final @Nullable RegressionInputs regressors;
    private final Instant submittedAt = Instant.now();
    private final Map<SeriesDescriptor, SequentialSeries> seriesByKey = new HashMap<>();

    private SequentialSearch(SearchRequest request, TableSchema schema, @Nullable RegressionInputs regressors) {
        this.regressors = regressors;
        this.request = request;
        timeType = schema.getTimeColumn().type();
        columns = SeriesSchemas.describeColumns(
                schema, schema.getColumnIndex(request.series().valueColumn()));
    }

    /** Returns rows of {@code arima_fits}. */
    static ResultTable run(Client client, TableSchema schema, SearchRequest request) throws SQLException, IOException {
        List<Order> listedOrders = request.hasAutomaticOrders() ? List.of() : OrderList.parse(request.orders());
        SequentialSearch search =
                new SequentialSearch(request, schema, SeriesReader.readRegressors(client, schema, request));
        BiFunction<SeriesDescriptor, FitOptions, SequentialSeries> seriesFactory = search.readSeries(client, schema);
        if (!request.hasAutomaticOrders()) {
            return search.fitOrders(seriesFactory, listedOrders);
        }
        OrderSelector.Choice choice = OrderSelector.chooseOrders(
                (order, action) -> action.apply(seriesFactory
                        .apply(request.series().resolveFor(order), request.fitOptions())
                        .toSelectionInput()),
                request.fitOptions());
        return new SequentialSearch(
                        choice.hasDrift() ? request.withArgument(SearchOptions.INCLUDE_MEAN, true) : request,
                        schema,
                        search.regressors)
                .fitOrders(seriesFactory, choice.orders());
    }

    private ResultTable fitOrders(
            BiFunction<SeriesDescriptor, FitOptions, SequentialSeries> seriesFactory, List<Order> orders) {
        CommonRows commonRows = new CommonRows(orders, request.fitOptions());
        List<Outcome> outcomes = orders.stream()
                .map(order -> fitOrder(key -> seriesFactory.apply(key, request.fitOptions()), commonRows, order))
                .toList();
        List<@Nullable FitResult> results = new ArrayList<>();
        outcomes.forEach(outcome -> results.add(outcome.result));
        int[] ranks = FitResult.computeRanks(results);
        return new ResultTable(IntStream.range(0, ranks.length)
                .mapToObj(index -> toColumns(createRow(outcomes.get(index), ranks[index])))
                .toList());
    }

    /** Reads the rows, and returns how to prepare them for an order. */
    private BiFunction<SeriesDescriptor, FitOptions, SequentialSeries> readSeries(Client client, TableSchema schema)
            throws SQLException, IOException {
        SeriesSelection selection = request.series().selection();
        if (!schema.hasSeriesColumn()) {
            selection.checkNone(request.tableName());
            SortedColumn column =
                    SeriesReader.readSortedColumn(client, request.tableName(), schema, request.valueColumn());
            return (key, options) -> createSeries(column, key, options);
        }
        SequencedMap<Object, SortedColumn> series = SeriesReader.readSeries(client, schema, request);
        if (series.isEmpty()) {
            throw new InvalidInputException("table \"%s\" has no rows of the selected series", request.tableName());
        }
        return (key, options) -> selection.mode() instanceof SeriesMode mode
                ? mergeSeries(series, key, mode, options)
                : createSeries(series.firstEntry().getValue(), key, options);
    }

    private SequentialSeries mergeSeries(
            SequencedMap<Object, SortedColumn> series, SeriesDescriptor key, SeriesMode mode, FitOptions options) {
        RowOptions rowOptions = key.toReadingOptions();
        Optional<CommonInterval> common = CommonInterval.find(
                series.values().stream()
                        .map(column -> findSpan(column, rowOptions).orElse(SeriesSpan.EMPTY))
                        .toList(),
                rowOptions);
        List<PlannedReadings> parts = new ArrayList<>();
        series.forEach((id, column) -> {
            RowOptions ownOptions = common.filter(interval -> findSpan(column, rowOptions)
                            .map(interval::replacesInterval)
                            .or(() -> findSpan(column, interval.options()).map(CommonInterval::isShort))
                            .orElse(false))
                    .map(CommonInterval::options)
                    .orElse(rowOptions);
            try {
                parts.add(PlannedReadings.create(column.readings(), ownOptions, columns));
            } catch (ArimadbException e) {
                throw new ArimadbException(
                        e.getCode(), MergedSeries.formatMessage(id, String.valueOf(e.getMessage())), e);
            }
        });
        MergedSeries merged =
                new MergedSeries(Lists.transform(parts, SeriesSpan::of), List.copyOf(series.keySet())::get, mode);
        MergedRows rows = merged.describeRows(columns);
        PreparedSeries prepared = PreparedSeries.create(
                merged.mergeReadings(parts),
                MergedRows.toPositionOptions(key.toRowOptions(), mode),
                MergedRows.COLUMNS);
        return new SequentialSeries(
                new PreparedSeries(prepared.keys(), prepared.rows(), rows.describePlan(prepared.plan())),
                merged.findDefaultChunks(),
                options,
                regressors);
    }

    /** Returns nothing if {@code options} refuse the series. */
    private Optional<SeriesSpan> findSpan(SortedColumn column, RowOptions options) {
        try {
            return Optional.of(SeriesSpan.of(PlannedReadings.create(column.readings(), options, columns)));
        } catch (ArimadbException _) {
            return Optional.empty();
        }
    }

    private SequentialSeries createSeries(SortedColumn column, SeriesDescriptor key, FitOptions options) {
        return new SequentialSeries(
                PreparedSeries.create(column.readings(), key.toRowOptions(), columns),
                column.chunks(),
                options,
                regressors);
    }

    private Outcome fitOrder(
            Function<SeriesDescriptor, SequentialSeries> seriesFactory, CommonRows commonRows, Order order) {
        try {
            SequentialSeries series =
                    seriesByKey.computeIfAbsent(request.series().resolveFor(order), seriesFactory);
            FittedModel model = series.fitOrder(order);
            RankScores scores = RankScores.compute(
                    model,
                    commonRows.computeSumsOfSquares(
                            model,
                            series.getModeledRows(model),
                            series.getPlan().getDrawnRowCount()));
            return new Outcome(
                    order,
                    new FitResult(model, scores, FittedRows.of(series.getPlan(), null), null, null, 1, 0),
                    null,
                    Instant.now());
        } catch (ArimadbException e) {
            return new Outcome(order, null, e, Instant.now());
        }
    }

    private FitRow createRow(Outcome outcome, int rank) {
        ArimadbException failure = outcome.failure;
        FitResult result = outcome.result;
        return new FitRow(
                0,
                0,
                () -> request,
                request.owner().name(),
                0L,
                outcome::order,
                () -> request.series().resolveFor(outcome.order).toRowOptions().onGap(),
                timeType,
                0,
                failure == null ? FitStatus.COMPLETE : FitStatus.FAILED,
                null,
                failure == null ? null : failure.getCode(),
                failure == null ? null : failure.getMessage(),
                result == null ? null : () -> result,
                result == null ? null : () -> rank,
                submittedAt,
                outcome.finishedAt);
    }

    private static Map<String, @Nullable Object> toColumns(FitRow fit) {
        Map<String, @Nullable Object> row = new LinkedHashMap<>();
        List<ResultColumn> columns = FitColumns.ROW_TYPE.getColumns();
        for (int index = 0; index < columns.size(); index++) {
            Object value = FitColumns.ROW_TYPE.getValue(fit, index);
            row.put(
                    columns.get(index).name(),
                    value instanceof Instant ? PgType.TIMESTAMPTZ.formatText(value, ZoneOffset.UTC) : value);
        }
        CATALOG_COLUMNS.forEach(name -> row.put(name, null));
        return row;
    }
}
