package io.arimadb.sql.function;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.Forecast;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.fit.SeriesAnalyses;
import io.arimadb.coordinator.fit.SeriesSearches;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.rpc.proto.SeriesResiduals;
import io.arimadb.rpc.search.SeriesFits;
import io.arimadb.rpc.search.SeriesOccurrences;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import java.time.Instant;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** MADlib's functions with {@code grouping_columns}: a model for each series of a table that is keyed by series. */
final class MadlibGroups {
    private MadlibGroups() {}

    /** Creates the model, summary and residual tables, in which the series column comes first. A series without a model has NULLs and no residuals. */
    static void trainModels(
            StatementScope scope, SearchRequest request, String modelTable, String summaryTable, String residualTable) {
        TableSnapshot source = FitEachFunction.pinKeyedTable(scope, request.tableName());
        TableSchema schema = source.schema();
        Order order = Order.parse(request.orders());
        RowType<SeriesFits> idColumn = createIdColumn(schema.getSeriesColumn(), SeriesFits::seriesId);
        RowType<SeriesFits> models = idColumn.withColumns(
                        MadlibColumns.createModelColumns(request.fitOptions().getSpec(order)),
                        _ -> true,
                        series -> series.fits().getFirst())
                .withColumn(SeriesFits.STATE_COLUMN, PgType.TEXT, SeriesFits::encodeState)
                .withColumn(TableColumns.HIDDEN_KEY, PgType.INT8, _ -> 0L);
        RowType<SeriesFits> summaries = idColumn.withColumns(
                        MadlibColumns.createSummaryColumns(
                                request, schema.getTimeColumn().name(), Instant.now()),
                        _ -> true,
                        series -> series.fits().getFirst())
                .withColumn(TableColumns.HIDDEN_KEY, PgType.INT8, _ -> 0L);
        Transaction transaction = scope.getTransaction();
        createTable(transaction, modelTable, models, TableColumns.HIDDEN_KEY);
        createTable(transaction, summaryTable, summaries, TableColumns.HIDDEN_KEY);
        transaction.createTable(
                residualTable,
                new TableSchema(
                        List.of(
                                schema.getSeriesColumn(),
                                schema.getTimeColumn(),
                                new Column("residual", ColumnType.DOUBLE_PRECISION)),
                        1,
                        new PrimaryKey(0, requireNonNull(schema.primaryKey()).resolution())));
        SeriesSearches.Run run = FitEachFunction.createRun(scope, request, source, 0);
        FitEachFunction.writeBatches(
                scope,
                run,
                run.searchSeries(new BitSet(), series -> List.of(models.toBatch(series), summaries.toBatch(series))),
                batches -> {
                    transaction.append(modelTable, batches.getFirst());
                    transaction.append(summaryTable, batches.getLast());
                });
        // The statement's view precedes the model table.
        try (ReadView view = transaction.openView();
                Stream<SeriesAnalyses.Result<SeriesResiduals>> residuals = ModelTable.open(view, modelTable)
                        .analyzeModels(rows -> scope.getCoordinator()
                                .getSeriesAnalyses()
                                .computeResiduals(
                                        new SeriesAnalyses.Source(request.owner(), source, request.valueColumn()),
                                        Iterators.filter(
                                                rows,
                                                model -> model.stored()
                                                        .getOutcome()
                                                        .getErrorCode()
                                                        .isEmpty())))) {
            residuals.forEach(series -> transaction.append(residualTable, toBatch(schema, series)));
        }
    }

    /** Creates {@code outputTable} with forecasts from the newest rows. A series that cannot be forecast has no rows. */
    static void writeForecasts(StatementScope scope, ModelTable models, String outputTable, int stepCount) {
        Forecaster.checkArguments(stepCount, ForecastFunctions.DEFAULT_LEVEL);
        RowType<Map.Entry<Object, ForecastStep>> columns = MadlibGroups.<Map.Entry<Object, ForecastStep>>createIdColumn(
                        models.table().schema().columns().getFirst(), Map.Entry::getKey)
                .withColumns(MadlibColumns.FORECAST_COLUMNS, _ -> true, Map.Entry::getValue);
        createTable(scope.getTransaction(), outputTable, columns, "steps_ahead");
        SeriesAnalyses.Source source = models.pinSource(scope).orElse(null);
        if (source == null) {
            return;
        }
        SeriesOccurrences failures = new SeriesOccurrences();
        long seriesCount = 0;
        try (Stream<SeriesAnalyses.Result<Forecast>> forecasts = models.analyzeModels(rows -> scope.getCoordinator()
                .getSeriesAnalyses()
                .forecastFromRows(
                        source, rows, true, stepCount, ForecastFunctions.DEFAULT_LEVEL, VarianceMode.POOLED))) {
            for (Iterator<SeriesAnalyses.Result<Forecast>> iterator = forecasts.iterator();
                    iterator.hasNext();
                    seriesCount++) {
                SeriesAnalyses.Result<Forecast> series = iterator.next();
                if (series.value() instanceof Forecast forecast) {
                    scope.getTransaction()
                            .append(
                                    outputTable,
                                    columns.toBatch(Lists.transform(
                                            forecast.listNumberedSteps(), step -> Map.entry(series.seriesId(), step))));
                } else {
                    failures.addSeries(series.seriesId(), requireNonNull(series.error()));
                }
            }
        }
        failures.formatWarning(seriesCount, "no forecast").ifPresent(scope.getContext()::sendWarning);
    }

    private static <T> RowType<T> createIdColumn(Column seriesColumn, Function<T, Object> idGetter) {
        return new RowType<T>()
                .withColumn(seriesColumn.name(), ColumnTypes.toPgType(seriesColumn.type()), idGetter::apply);
    }

    private static void createTable(Transaction transaction, String tableName, RowType<?> rowType, String timeColumn) {
        TableSchema schema = TableSchema.of(rowType.toTableColumns(), timeColumn);
        transaction.createTable(
                tableName,
                new TableSchema(schema.columns(), schema.timeColumnIndex(), new PrimaryKey(0, TimeResolution.SECOND)));
    }

    private static RowBatch toBatch(TableSchema source, SeriesAnalyses.Result<SeriesResiduals> series) {
        SeriesResiduals residuals = series.value();
        if (residuals == null) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "cannot compute the residuals of series %s: %s; use arima_fit_each"
                            .formatted(series.seriesId(), series.error()));
        }
        List<ColumnVector> vectors = Stream.of(
                        source.getSeriesColumn().type(), source.getTimeColumn().type(), ColumnType.DOUBLE_PRECISION)
                .map(ColumnVector::new)
                .toList();
        for (int index = 0; index < residuals.getTimesCount(); index++) {
            ColumnTypes.appendValue(vectors.get(0), series.seriesId());
            vectors.get(1).appendLong(residuals.getTimes(index));
            vectors.get(2).appendDouble(residuals.getValues(index));
        }
        return new RowBatch(vectors, residuals.getTimesCount());
    }
}
