package io.arimadb.sql.function;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.arimadb.coordinator.fit.BatchRegressors;
import io.arimadb.coordinator.fit.Estimates;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.SeriesAnalyses;
import io.arimadb.coordinator.option.OptionValues;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.diagnostics.EstimatePage;
import io.arimadb.model.diagnostics.EstimateQuery;
import io.arimadb.model.diagnostics.ReadingEstimates;
import io.arimadb.model.forecast.EstimateTask;
import io.arimadb.model.forecast.EstimateTask.Kind;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.ColumnType;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that estimate the missing readings of a series, or list its anomalies. Their rows are computed as they are read. */
final class EstimateFunctions {
    private static final double DEFAULT_ANOMALY_LEVEL = 0.999;

    /** A series of a table of many that has more estimates is chunked, like a long one. */
    private static final int MAX_BATCHED_COUNT = 1 << 12;

    private static final List<Parameter> OPTIONS = List.of(
            ForecastFunctions.LEVEL,
            SearchArguments.toParameter(SearchOptions.TIME_FROM),
            SearchArguments.toParameter(SearchOptions.TIME_TO));

    static final SqlFunction<?> FILL = createFunction("arima_fill", Kind.FILL);
    static final SqlFunction<?> ANOMALIES = createFunction("arima_anomalies", Kind.ANOMALY);
    static final SqlFunction<?> FILL_EACH = createEachFunction("arima_fill_each", Kind.FILL);
    static final SqlFunction<?> ANOMALIES_EACH = createEachFunction("arima_anomalies_each", Kind.ANOMALY);

    private record SeriesRow(
            Object seriesId,
            EstimateRows.@Nullable Row row,
            @Nullable String error) {}

    private EstimateFunctions() {}

    private static SqlFunction<EstimateRows.Row> createFunction(String name, Kind kind) {
        return new SqlFunction<>(
                name,
                ForecastFunctions.READS_FITTED_TABLE,
                Stream.concat(Stream.of(ForecastFunctions.FIT_ID), OPTIONS.stream())
                        .toList(),
                EstimateRows.createRowType(kind, PgType.TEXT),
                new SqlFunction.TimeColumns<>(
                        ForecastFunctions::getTimeType, timeType -> EstimateRows.createRowType(kind, timeType)),
                call -> estimateReadings(kind, call));
    }

    private static SqlFunction<SeriesRow> createEachFunction(String name, Kind kind) {
        return new SqlFunction<>(
                name,
                new FunctionAccess(false, ForecastEachFunctions::findSourceName),
                Streams.concat(
                                Stream.of(ForecastEachFunctions.MODEL_TABLE),
                                OPTIONS.stream(),
                                Stream.of(ForecastEachFunctions.FIT_ID))
                        .toList(),
                createSeriesType(kind, PgType.TEXT, PgType.TEXT),
                ForecastEachFunctions.describeTimeColumns(
                        (idType, timeType) -> createSeriesType(kind, idType, timeType)),
                call -> estimateEachSeries(kind, call));
    }

    private static RowType<SeriesRow> createSeriesType(Kind kind, PgType idType, PgType timeType) {
        return SeriesIds.appendColumn(new RowType<SeriesRow>(), idType, SeriesRow::seriesId)
                .withColumns(EstimateRows.createRowType(kind, timeType), _ -> true, SeriesRow::row)
                .withColumn("error", PgType.TEXT, SeriesRow::error);
    }

    private static SqlFunction.Rows<EstimateRows.Row> estimateReadings(Kind kind, FunctionCall call) {
        StatementScope scope = call.scope();
        FitRow fit = scope.getFits().getCompleteFit(ForecastFunctions.getFitId(call));
        EstimateQuery query = createQuery(kind, call, fit.timeColumnType(), ReadingEstimates.PAGE_LENGTH);
        EstimateRows rows = new EstimateRows(
                scope, scope.getTablesForFit(fit), query, List.of(fit.request()), fit.timeColumnType());
        Estimates estimates = scope.getPinnedFits(fit).estimateReadings(call.getActor(), fit.fitId(), query);
        findGapWarning(estimates).ifPresent(scope.getContext()::sendWarning);
        EstimatePage page = estimates.firstPage();
        Object seriesId = SourceRegressors.findSeriesId(scope.getTablesForFit(fit), fit);
        return new SqlFunction.Rows<>(
                page.keys().length + (long) page.laterPages().size() * ReadingEstimates.PAGE_LENGTH,
                () -> Streams.stream(rows.iterateRows(
                        estimates,
                        seriesId,
                        fit.request(),
                        () -> requireNonNull(fit.result()).model())));
    }

    private static SqlFunction.Rows<SeriesRow> estimateEachSeries(Kind kind, FunctionCall call) {
        StatementScope scope = call.scope();
        SeriesModels models = ForecastEachFunctions.openModels(call);
        SeriesAnalyses.Source source = models.pinSource(scope).orElse(null);
        if (source == null) {
            return SqlFunction.Rows.of(List.of());
        }
        ColumnType timeType = source.table().schema().getTimeColumn().type();
        EstimateQuery query = createQuery(kind, call, timeType, MAX_BATCHED_COUNT);
        EstimateRows rows = new EstimateRows(
                scope,
                models.view(),
                query,
                Iterables.transform(source.regressors().values(), BatchRegressors::request),
                timeType);
        SeriesAnalyses analyses = scope.getCoordinator().getSeriesAnalyses();
        return new SqlFunction.Rows<>(
                source.table().sumStoredRows() / 1000,
                () -> SeriesModels.flattenLazily(
                        models.analyzeModels(input -> analyses.estimateReadings(source, input, query)),
                        result -> iterateRows(rows, result)));
    }

    private static Iterator<SeriesRow> iterateRows(
            EstimateRows rows, SeriesAnalyses.Result<SeriesAnalyses.ModelEstimates> result) {
        SeriesAnalyses.ModelEstimates value = result.value();
        Optional<String> error =
                value == null ? Optional.ofNullable(result.error()) : findGapWarning(value.estimates());
        return Iterators.concat(
                value == null
                        ? Collections.emptyIterator()
                        : Iterators.transform(
                                rows.iterateRows(value.estimates(), result.seriesId(), value.request(), value.model()),
                                row -> new SeriesRow(result.seriesId(), row, null)),
                error.map(message -> new SeriesRow(result.seriesId(), null, message)).stream()
                        .iterator());
    }

    private static EstimateQuery createQuery(Kind kind, FunctionCall call, ColumnType timeType, int maxCount) {
        OptionValues bounds = SearchArguments.parseOptions(call, () -> timeType);
        return new EstimateQuery(
                kind,
                call.findArgument(ForecastFunctions.LEVEL.name(), Double.class)
                        .orElse(kind == Kind.FILL ? ForecastFunctions.DEFAULT_LEVEL : DEFAULT_ANOMALY_LEVEL),
                bounds.findValue(SearchOptions.TIME_FROM).orElse(Long.MIN_VALUE),
                bounds.findValue(SearchOptions.TIME_TO).orElse(Long.MAX_VALUE),
                maxCount,
                null);
    }

    private static Optional<String> findGapWarning(Estimates estimates) {
        return Optional.of(estimates.firstPage().skippedGapCount())
                .filter(count -> count > 0)
                .map(count -> "%s of more than %d missing readings %s not filled; arima_gaps lists the gaps"
                        .formatted(
                                SeriesColumns.formatCount(count, "gap"),
                                EstimateTask.MAX_GAP_LENGTH,
                                count == 1 ? "is" : "are"));
    }
}
