package io.arimadb.sql.function;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.BatchRegressors;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.fit.SeriesSearches;
import io.arimadb.coordinator.option.SearchOption;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.proto.FitTallyMessage;
import io.arimadb.rpc.search.FitTableRows;
import io.arimadb.rpc.search.SeriesFits;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.view.FitColumns;
import io.arimadb.storage.Column;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
                    .withColumn("row_count", PgType.INT8, summary -> summary.tally.getFitCount())
                    .withColumn("series_count", PgType.INT8, summary -> summary.tally.getSeriesCount())
                    .withColumn(
                            "failed_series_count",
                            PgType.INT8,
                            summary -> summary.tally.getFailedSeries().getCount()),
            FitEachFunction::fitTable);

    record Summary(String tableName, FitTallyMessage tally) {}

    private FitEachFunction() {}

    static SeriesSearches.Run createRun(
            StatementScope scope, SearchRequest request, TableSnapshot source, long callDigest) {
        return scope.getCoordinator()
                .getSeriesSearches()
                .createRun(
                        request,
                        source,
                        new BatchRegressors(
                                request,
                                RegressionForecasts.pinRegressorTable(scope, scope.getTables(), request.regression())),
                        callDigest);
    }

    /** Passes the values of {@code batches}, which {@code run} has returned, to {@code writer}, closes it, and sends the progress and the warnings. */
    static <T> void writeBatches(
            StatementScope scope, SeriesSearches.Run run, Stream<SeriesSearches.Batch<T>> batches, Consumer<T> writer) {
        ProgressNotices notices = new ProgressNotices(scope.getContext());
        String sourceName = run.createCommonRow().request().tableName();
        long examinedCount = 0;
        try (batches) {
            for (Iterator<SeriesSearches.Batch<T>> iterator = batches.iterator(); iterator.hasNext(); ) {
                SeriesSearches.Batch<T> batch = iterator.next();
                writer.accept(batch.value());
                examinedCount += batch.seriesCount();
                notices.reportProgress(
                        "%s: %d of %d series fitted".formatted(sourceName, examinedCount, batch.totalSeriesCount()));
            }
        }
        run.getTally().formatWarnings().forEach(scope.getContext()::sendWarning);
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
        RowType<FitRow> rowType = createRowType(
                ColumnTypes.toPgType(source.schema().getSeriesColumn().type()));
        TableSchema schema = new TableSchema(
                rowType.toTableColumns(), FitTableRows.KEY_COLUMN_INDEX, new PrimaryKey(0, TimeResolution.SECOND));
        SeriesSearches.Run run = createRun(scope, request, source, callDigest);
        FitTableRows rows = new FitTableRows(
                Lists.transform(schema.columns(), Column::name), rowType.toBatch(List.of(run.createCommonRow())));
        if (!resumes) {
            Transaction transaction = scope.getTransaction();
            transaction.createTable(tableName, schema);
            writeBatches(scope, run, run.writeSeries(transaction, tableName, schema, rows), batch -> {
                if (batch.getRowCount() > 0) {
                    transaction.append(tableName, batch);
                }
            });
            transaction.markKeysChecked(tableName);
            return List.of(new Summary(tableName, run.getTally().toMessage()));
        }
        FunctionAccess.checkCommitted("arima_fit_each with resume", call, source.name());
        FunctionAccess.checkCommitted("arima_fit_each with resume", call, tableName);
        try (ResumableOutput output = new ResumableOutput(scope, tableName)) {
            BitSet fittedOrdinals = output.openTable(schema, source, callDigest);
            scope.getContext()
                    .recordCommittedChange("table \"%s\" keeps the series that were committed".formatted(tableName));
            writeBatches(scope, run, run.searchSeries(fittedOrdinals, rows::createRows), output::appendRows);
            output.commitRows();
            return List.of(new Summary(tableName, run.getTally().toMessage()));
        }
    }

    /** Returns the table's columns, with the values that {@link FitTableRows} does not compute. */
    private static RowType<FitRow> createRowType(PgType idType) {
        Set<String> otherOptions = SearchOptions.ALL.stream()
                .filter(option -> !OPTIONS.contains(option))
                .map(SearchOption::name)
                .collect(Collectors.toSet());
        return SeriesIds.appendColumn(new RowType<FitRow>(), idType, _ -> null)
                .withColumn("order_number", PgType.INT4, _ -> null)
                .withColumns(
                        FitColumns.ROW_TYPE,
                        name -> !OMITTED_COLUMNS.contains(name) && !otherOptions.contains(name),
                        fit -> fit)
                .withColumn(SeriesFits.STATE_COLUMN, PgType.TEXT, _ -> null);
    }
}
