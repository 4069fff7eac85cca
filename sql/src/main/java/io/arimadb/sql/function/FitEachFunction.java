package io.arimadb.sql.function;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.BatchRegressors;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.fit.SeriesFits;
import io.arimadb.coordinator.fit.SeriesSearches;
import io.arimadb.coordinator.option.SearchOption;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.view.FitColumns;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code arima_fit_each}, which runs a search on each series of a table, and stores the fits in a new table. */
final class FitEachFunction {
    private static final Parameter OUTPUT_TABLE = Parameter.createRequired("output_table", PgType.TEXT);
    private static final Parameter RESUME = Parameter.createOptional("resume", PgType.BOOL);

    private static final ImmutableList<SearchOption<?>> OPTIONS = ImmutableList.of(
            SearchOptions.INCLUDE_MEAN,
            SearchOptions.INITIAL_VALUES,
            SearchOptions.TIME_FROM,
            SearchOptions.TIME_TO,
            SearchOptions.ON_DUPLICATE,
            SearchOptions.ON_GAP,
            SearchOptions.METHOD,
            SearchOptions.TIME_ZONE,
            SearchOptions.TIME_INTERVAL,
            SearchOptions.TIME_ORIGIN,
            SearchOptions.SERIES_IDS,
            SearchOptions.REGRESSORS,
            SearchOptions.REGRESSOR_TABLE,
            SearchOptions.FOURIER,
            SearchOptions.TRANSFORM,
            SearchOptions.REGRESSION);

    /** The columns of {@code arima_fits} that describe a record of the catalog, or all series. */
    private static final ImmutableSet<String> OMITTED_COLUMNS =
            ImmutableSet.of("fit_id", "search_id", "phase", "source_table_dropped", "series_ids");

    static final SqlFunction<Summary> FIT_EACH = new SqlFunction<>(
            "arima_fit_each",
            FunctionAccess.CHANGES_STATE.withSourceTable(SearchArguments::getSourceTableName),
            Stream.concat(
                            Stream.of(
                                    SearchArguments.SOURCE_TABLE,
                                    SearchArguments.VALUE_COLUMN,
                                    Parameter.createRequired("orders", PgType.TEXT),
                                    OUTPUT_TABLE),
                            Stream.concat(OPTIONS.stream().map(SearchArguments::toParameter), Stream.of(RESUME)))
                    .toList(),
            new RowType<Summary>()
                    .withColumn("table_name", PgType.TEXT, Summary::tableName)
                    .withColumn("row_count", PgType.INT8, summary -> summary.tally.fitCount)
                    .withColumn("series_count", PgType.INT8, summary -> summary.tally.seriesCount)
                    .withColumn("failed_series_count", PgType.INT8, summary -> summary.tally.failedSeries.count),
            FitEachFunction::fitTable);

    record Summary(String tableName, Tally tally) {}

    private record Row(SeriesFits series, int orderIndex) {}

    /** How many series have some property, and the message of the one with the lowest id. */
    static final class Occurrences {
        private long count;
        private byte[] firstId = {};
        private String firstMessage = "";

        void sendWarning(QueryContext context, long seriesCount, String property) {
            if (count > 0) {
                context.sendWarning("%d of %d series %s %s, such as %s"
                        .formatted(count, seriesCount, count == 1 ? "has" : "have", property, firstMessage));
            }
        }

        void addSeries(Object seriesId, String message) {
            byte[] id = SeriesDictionary.encodeId(seriesId);
            if (count++ == 0 || Arrays.compareUnsigned(id, firstId) < 0) {
                firstId = id;
                firstMessage = "series %s: %s".formatted(seriesId, message);
            }
        }
    }

    /** Counts what a query such as {@code WHERE rank = 1} would hide. Thread-safe. */
    static final class Tally {
        private final Occurrences failedSeries = new Occurrences();
        private final Occurrences partlyFailedSeries = new Occurrences();
        private final Occurrences warnedSeries = new Occurrences();
        private long seriesCount;
        private long fitCount;

        synchronized void addSeries(SeriesFits series) {
            seriesCount++;
            fitCount += series.fits().size();
            FitRow best = series.fits().get(series.getModelIndex());
            series.fits().stream()
                    .filter(fit -> fit.error() != null)
                    .findFirst()
                    .ifPresent(fit -> (best.error() == null ? partlyFailedSeries : failedSeries)
                            .addSeries(series.seriesId(), "%s failed: %s".formatted(fit.formatOrder(), fit.error())));
            Optional.ofNullable(best.getWarning())
                    .ifPresent(warning -> warnedSeries.addSeries(series.seriesId(), warning));
        }

        synchronized void sendWarnings(QueryContext context) {
            failedSeries.sendWarning(context, seriesCount, "no model");
            partlyFailedSeries.sendWarning(context, seriesCount, "orders that failed");
            warnedSeries.sendWarning(context, seriesCount, "a warning");
        }
    }

    private FitEachFunction() {}

    /**
     * Runs {@code request} on each series, and sends the progress and the warnings.
     *
     * @param encoder is called from many threads, and {@code writer} with its results on the calling one
     */
    static <T> Tally searchSeries(
            StatementScope scope,
            SearchRequest request,
            TableSnapshot source,
            BitSet skippedOrdinals,
            Function<List<SeriesFits>, T> encoder,
            Consumer<T> writer) {
        Tally tally = new Tally();
        ProgressNotices notices = new ProgressNotices(scope.getContext());
        long examinedCount = 0;
        try (Stream<SeriesSearches.Batch<T>> batches = scope.getCoordinator()
                .getSeriesSearches()
                .searchSeries(
                        request,
                        source,
                        new BatchRegressors(
                                request.series(),
                                RegressionForecasts.pinRegressorTable(scope, scope.getTables(), request.regression())),
                        skippedOrdinals,
                        series -> {
                            series.forEach(tally::addSeries);
                            return encoder.apply(series);
                        })) {
            for (Iterator<SeriesSearches.Batch<T>> iterator = batches.iterator(); iterator.hasNext(); ) {
                SeriesSearches.Batch<T> batch = iterator.next();
                writer.accept(batch.value());
                examinedCount += batch.seriesCount();
                notices.reportProgress(
                        "%s: %d of %d series fitted".formatted(source.name(), examinedCount, batch.totalSeriesCount()));
            }
        }
        tally.sendWarnings(scope.getContext());
        return tally;
    }

    /** Returns the statement's snapshot of a table that is keyed by series, and keeps it pinned until the statement ends. */
    static TableSnapshot pinKeyedTable(StatementScope scope, String tableName) {
        if (!scope.getTables().getTable(tableName).schema().hasSeriesColumn()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "table \"%s\" holds one series, so use arima_fit; a table of many series has a PRIMARY KEY of the series' id and the time"
                            .formatted(tableName));
        }
        return scope.getTables().findUnconfirmedTable(tableName).orElseThrow();
    }

    private static List<Summary> fitTable(FunctionCall call) {
        StatementScope scope = call.scope();
        String tableName = CreatedTable.checkName(call.getArgument(OUTPUT_TABLE.name(), String.class));
        boolean resumes = call.findArgument(RESUME.name(), Boolean.class).orElse(false);
        if (!resumes) {
            var _ = CreatedTable.checkNewName(scope, tableName);
        }
        TableSnapshot source = pinKeyedTable(scope, SearchArguments.getSourceTableName(call));
        SearchRequest request = SearchArguments.createRequest(call, call.getArgument("orders", String.class));
        request.options()
                .findValue(SearchOptions.REGRESSOR_TABLE)
                .ifPresent(name -> FunctionAccess.checkCommitted("arima_fit_each", call, name));
        long callDigest = resumes ? ResumableOutput.computeCallDigest(request, source) : 0;
        RowType<Row> rowType = createRowType(
                ColumnTypes.toPgType(source.schema().getSeriesColumn().type()), callDigest);
        TableSchema schema = new TableSchema(rowType.toTableColumns(), 1, new PrimaryKey(0, TimeResolution.SECOND));
        Function<List<SeriesFits>, RowBatch> encoder = batch -> rowType.toBatch(batch.stream()
                .flatMap(series -> IntStream.range(0, series.fits().size()).mapToObj(index -> new Row(series, index)))
                .toList());
        if (!resumes) {
            Transaction transaction = scope.getTransaction();
            transaction.createTable(tableName, schema);
            return List.of(new Summary(
                    tableName,
                    searchSeries(
                            scope,
                            request,
                            source,
                            new BitSet(),
                            encoder,
                            rows -> transaction.append(tableName, rows))));
        }
        FunctionAccess.checkCommitted("arima_fit_each with resume", call, source.name());
        FunctionAccess.checkCommitted("arima_fit_each with resume", call, tableName);
        try (ResumableOutput output = new ResumableOutput(scope, tableName)) {
            BitSet fittedOrdinals = output.openTable(schema, source, callDigest);
            scope.getContext()
                    .recordCommittedChange("table \"%s\" keeps the series that were committed".formatted(tableName));
            Tally tally = searchSeries(scope, request, source, fittedOrdinals, encoder, output::appendRows);
            output.commitRows();
            return List.of(new Summary(tableName, tally));
        }
    }

    private static RowType<Row> createRowType(PgType idType, long callDigest) {
        Set<String> otherOptions = SearchOptions.ALL.stream()
                .filter(option -> !OPTIONS.contains(option))
                .map(SearchOption::name)
                .collect(Collectors.toSet());
        return SeriesIds.appendColumn(new RowType<Row>(), idType, row -> row.series.seriesId())
                .withColumn("order_number", PgType.INT4, row -> row.orderIndex + 1)
                .withColumns(
                        FitColumns.ROW_TYPE,
                        name -> !OMITTED_COLUMNS.contains(name) && !otherOptions.contains(name),
                        row -> row.series.fits().get(row.orderIndex))
                .withColumn(
                        ModelTable.STATE_COLUMN,
                        PgType.TEXT,
                        row -> row.orderIndex == row.series.getModelIndex()
                                ? ModelTable.encodeState(row.series.model().toBuilder()
                                        .setCallDigest(callDigest)
                                        .build())
                                : null);
    }
}
