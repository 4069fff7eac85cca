package io.arimadb.sql.function;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.fit.Forecast;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.fit.SeriesAnalyses;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.ColumnType;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that forecast each series of a table. Their rows are computed as they are read. A series that fails is one row with its error. */
final class ForecastEachFunctions {
    static final Parameter MODEL_TABLE = Parameter.createOptional("model_table", PgType.TEXT);
    static final Parameter FIT_ID = Parameter.createOptional("fit_id", PgType.INT8);

    private static final int MAX_CACHED_REQUEST_COUNT = 32;

    private static final ImmutableSet<String> SHARED_PARAMETERS = ImmutableSet.of(
            "steps", "origin_count", "level", "from_newest_rows", "naive_period", "variance", "future_table");

    static final SqlFunction<StepRow> FORECAST_EACH = new SqlFunction<>(
            "arima_forecast_each",
            new FunctionAccess(false, call -> readsRows(call) ? findSourceName(call) : Optional.empty()),
            replaceFitId(ForecastFunctions.FORECAST),
            createForecastType(PgType.TEXT, PgType.TEXT),
            describeTimeColumns(ForecastEachFunctions::createForecastType),
            ForecastEachFunctions::forecastSeries);

    static final SqlFunction<SeriesAnalyses.Result<BacktestResult>> BACKTEST_EACH = new SqlFunction<>(
            "arima_backtest_each",
            new FunctionAccess(false, ForecastEachFunctions::findSourceName),
            replaceFitId(ForecastFunctions.BACKTEST),
            createBacktestType(PgType.TEXT),
            new SqlFunction.TimeColumns<>(
                    ForecastEachFunctions::getTimeType,
                    _ -> createBacktestType(PgType.TEXT),
                    call -> createBacktestType(openModels(call).getIdType()),
                    List.of(MODEL_TABLE, FIT_ID)),
            ForecastEachFunctions::backtestSeries);

    static final SqlFunction<GroupRow> GROUPED_BACKTEST_EACH = new SqlFunction<>(
            BACKTEST_EACH.name(),
            BACKTEST_EACH.access(),
            BacktestFunctions.appendGrouping(BACKTEST_EACH.parameters()),
            createGroupType(PgType.TEXT, PgType.TEXT),
            describeTimeColumns(ForecastEachFunctions::createGroupType),
            ForecastEachFunctions::backtestGroups);

    record GroupRow(
            Object seriesId,
            BacktestFunctions.@Nullable ScoreRow scores,
            @Nullable String error) {}

    record StepRow(
            Object seriesId,
            ForecastFunctions.@Nullable ForecastRow step,
            @Nullable String error) {}

    private ForecastEachFunctions() {}

    /** @param rowTypeFactory takes the types of the series' id and of the time */
    static <T> SqlFunction.TimeColumns<T> describeTimeColumns(BiFunction<PgType, PgType, RowType<T>> rowTypeFactory) {
        return new SqlFunction.TimeColumns<>(
                ForecastEachFunctions::getTimeType,
                timeType -> rowTypeFactory.apply(PgType.TEXT, timeType),
                call -> rowTypeFactory.apply(openModels(call).getIdType(), getTimeType(call)),
                List.of(MODEL_TABLE, FIT_ID));
    }

    private static SqlFunction.Rows<StepRow> forecastSeries(FunctionCall call) {
        StatementScope scope = call.scope();
        int stepCount = ForecastFunctions.getStepCount(call);
        double level = ForecastFunctions.getLevel(call);
        Forecaster.checkArguments(stepCount, level);
        VarianceMode varianceMode = getVarianceMode(call);
        SeriesModels models = openModels(call);
        if (!hasMergedFit(call)) {
            // Each model names its own table of regressors, which a cursor reads only when it reaches that model.
            models.view().pinAllTables();
        }
        Function<Iterator<SeriesAnalyses.Model>, Stream<SeriesAnalyses.Result<Forecast>>> analysis;
        if (readsRows(call)) {
            SeriesAnalyses.Source source = models.pinSource(scope).orElse(null);
            boolean fromNewestRows = ForecastFunctions.isFromNewestRows(call);
            if (!fromNewestRows && models instanceof MergedFitModels merged) {
                ForecastWarnings.findLaterRowsWarning(merged.table(), merged.fit())
                        .ifPresent(scope.getContext()::sendWarning);
            }
            analysis = rows -> source == null
                    ? Stream.empty()
                    : scope.getCoordinator()
                            .getSeriesAnalyses()
                            .forecastFromRows(source, rows, fromNewestRows, stepCount, level, varianceMode);
        } else {
            scope.reserveBytes("a forecast", SeriesAnalyses.BYTES_PER_STEP * stepCount);
            ForecastWarnings.listWarnings(models).forEach(scope.getContext()::sendWarning);
            analysis = rows -> Streams.stream(rows)
                    .map(model -> SeriesAnalyses.forecastFromFit(model, stepCount, level, varianceMode));
        }
        ZoneId zone = scope.getContext().getTimeZone();
        return new SqlFunction.Rows<>(
                models.estimateSeriesCount() * stepCount,
                () -> SeriesModels.flattenLazily(
                        models.analyzeModels(rows -> {
                            Stream<SeriesAnalyses.Result<Forecast>> results =
                                    analysis.apply(rows).map(result -> checkLastTime(result, zone));
                            return hasMergedFit(call) ? results : addRegressions(call, models, results);
                        }),
                        result -> iterateSteps(result, zone)));
    }

    /** A series whose forecast ends beyond the times of its column's type gets that error. */
    private static SeriesAnalyses.Result<Forecast> checkLastTime(SeriesAnalyses.Result<Forecast> result, ZoneId zone) {
        try {
            if (result.value() instanceof Forecast forecast) {
                ColumnType timeType = forecast.timeColumnType();
                DateTimes.checkStorable(new TimeConverter(timeType, zone)
                        .castKey(forecast.getKey(forecast.steps().getLast()), ColumnTypes.toPgType(timeType)));
            }
            return result;
        } catch (ArimadbException e) {
            return new SeriesAnalyses.Result<>(result.model(), null, e.getMessage());
        }
    }

    /** A series whose regressors lack a future value, or have refused times, gets that error. */
    private static Stream<SeriesAnalyses.Result<Forecast>> addRegressions(
            FunctionCall call, SeriesModels models, Stream<SeriesAnalyses.Result<Forecast>> results) {
        RegressionForecasts regressions = new RegressionForecasts(
                call.scope(),
                models.view(),
                call.findArgument("future_table", String.class).orElse(null));
        // The models of a table have few definitions.
        Map<SearchDefinition, SearchRequest> requests = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(MAX_CACHED_REQUEST_COUNT)
                .<SearchDefinition, SearchRequest>build()
                .asMap();
        return results.map(result -> {
            SeriesAnalyses.Model model = result.model();
            try {
                return result.value() instanceof Forecast errors
                        ? new SeriesAnalyses.Result<>(
                                model,
                                regressions.addRegression(
                                        requests.computeIfAbsent(
                                                model.stored().getDefinition(), _ -> model.readRequest()),
                                        model.seriesId(),
                                        () -> model.readFit().model(),
                                        errors),
                                null)
                        : result;
            } catch (ArimadbException e) {
                if (e.getCode() != ErrorCode.NULL_VALUE_NOT_ALLOWED
                        && !(e instanceof RegressorReader.SeriesTimesException)) {
                    throw e;
                }
                return new SeriesAnalyses.Result<>(model, null, e.getMessage());
            }
        });
    }

    /** A merged fit does not store where each series ends. */
    private static boolean readsRows(FunctionCall call) {
        return ForecastFunctions.isFromNewestRows(call) || hasMergedFit(call);
    }

    private static boolean hasMergedFit(FunctionCall call) {
        return call.arguments().containsKey(FIT_ID.name()) || ForecastFunctions.hasModelName(call);
    }

    private static Iterator<StepRow> iterateSteps(SeriesAnalyses.Result<Forecast> result, ZoneId zone) {
        Forecast forecast = result.value();
        return forecast == null
                ? Iterators.singletonIterator(new StepRow(result.seriesId(), null, result.error()))
                : Iterators.transform(
                        ForecastFunctions.listRows(forecast, zone).iterator(),
                        step -> new StepRow(result.seriesId(), step, null));
    }

    private static SqlFunction.Rows<SeriesAnalyses.Result<BacktestResult>> backtestSeries(FunctionCall call) {
        Backtest backtest = ForecastFunctions.createBacktest(call);
        VarianceMode varianceMode = getVarianceMode(call);
        SeriesModels models = openModels(call);
        SeriesAnalyses analyses = call.scope().getCoordinator().getSeriesAnalyses();
        return models.pinSource(call.scope())
                .map(source -> new SqlFunction.Rows<>(
                        models.estimateSeriesCount(),
                        () -> models.analyzeModels(
                                rows -> analyses.runBacktests(source, rows, backtest, varianceMode))))
                .orElseGet(() -> SqlFunction.Rows.of(List.of()));
    }

    private static SqlFunction.Rows<GroupRow> backtestGroups(FunctionCall call) {
        SqlFunction.Rows<SeriesAnalyses.Result<BacktestResult>> results = backtestSeries(call);
        TimeConverter converter = new TimeConverter(
                openModels(call)
                        .findFirstModel()
                        .map(model -> ColumnType.fromCode(model.getDefinition().getTimeTypeCode()))
                        .orElse(ColumnType.BIGINT),
                call.scope().getContext().getTimeZone());
        return new SqlFunction.Rows<>(
                results.estimatedCount()
                        * Math.max(1, ForecastFunctions.createBacktest(call).countGroups()),
                () -> results.opener()
                        .get()
                        .flatMap(result -> result.value() instanceof BacktestResult scores
                                ? BacktestFunctions.listRows(scores, converter)
                                        .map(row -> new GroupRow(result.seriesId(), row, null))
                                : Stream.of(new GroupRow(result.seriesId(), null, result.error()))));
    }

    private static RowType<GroupRow> createGroupType(PgType idType, PgType timeType) {
        return SeriesIds.appendColumn(new RowType<GroupRow>(), idType, GroupRow::seriesId)
                .withColumns(BacktestFunctions.createScoreType(timeType), _ -> true, GroupRow::scores)
                .withColumn("error", PgType.TEXT, GroupRow::error);
    }

    /** Puts {@code model_table} in the position of {@code fit_id}, which becomes the last parameter. */
    private static List<Parameter> replaceFitId(SqlFunction<?> function) {
        return Streams.concat(
                        Stream.of(MODEL_TABLE),
                        function.parameters().stream()
                                .filter(parameter -> SHARED_PARAMETERS.contains(parameter.name())),
                        Stream.of(FIT_ID))
                .toList();
    }

    static SeriesModels openModels(FunctionCall call) {
        Optional<String> tableName = call.findArgument(MODEL_TABLE.name(), String.class);
        if (tableName.isPresent() == hasMergedFit(call)) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, "pass either model_table or fit_id");
        }
        return tableName.isPresent()
                ? ModelTable.open(call.scope().getTables(), tableName.get())
                : MergedFitModels.open(call.scope(), ForecastFunctions.getFitId(call));
    }

    static Optional<String> findSourceName(FunctionCall call) {
        return openModels(call).findSourceName();
    }

    private static PgType getTimeType(FunctionCall call) {
        return openModels(call)
                .findFirstModel()
                .map(model -> ColumnTypes.toPgType(
                        ColumnType.fromCode(model.getDefinition().getTimeTypeCode())))
                .orElse(PgType.TEXT);
    }

    private static VarianceMode getVarianceMode(FunctionCall call) {
        return Objects.requireNonNullElse(ForecastFunctions.getVarianceMode(call), VarianceMode.RECENT);
    }

    private static RowType<StepRow> createForecastType(PgType idType, PgType timeType) {
        return SeriesIds.appendColumn(new RowType<StepRow>(), idType, StepRow::seriesId)
                .withColumns(ForecastFunctions.createRowType(timeType), _ -> true, StepRow::step)
                .withColumn("error", PgType.TEXT, StepRow::error);
    }

    private static RowType<SeriesAnalyses.Result<BacktestResult>> createBacktestType(PgType idType) {
        return SeriesIds.appendColumn(
                        new RowType<SeriesAnalyses.Result<BacktestResult>>(), idType, SeriesAnalyses.Result::seriesId)
                .withColumns(ForecastFunctions.BACKTEST.rowType(), _ -> true, SeriesAnalyses.Result::value)
                .withColumn("error", PgType.TEXT, SeriesAnalyses.Result::error);
    }
}
