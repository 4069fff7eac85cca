package io.arimadb.sql.function;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.fit.FitFilter;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.Forecast;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that forecast with a fitted model. */
final class ForecastFunctions {
    static final double DEFAULT_LEVEL = 0.95;
    static final Parameter FIT_ID = Parameter.createRequired("fit_id", PgType.INT8);
    static final FunctionAccess READS_FITTED_TABLE =
            FunctionAccess.READS_CATALOG.withSourceTable(ForecastFunctions::getFittedTableName);

    private static final int DEFAULT_STEP_COUNT = 48;
    static final Parameter LEVEL = Parameter.createOptional("level", PgType.FLOAT8);
    private static final Parameter VARIANCE = Parameter.createOptional("variance", PgType.TEXT);

    static final SqlFunction<ForecastRow> FORECAST = new SqlFunction<>(
            "arima_forecast",
            new FunctionAccess(
                    false, call -> isFromNewestRows(call) ? Optional.of(getFittedTableName(call)) : Optional.empty()),
            List.of(
                    FIT_ID,
                    Parameter.createOptional("steps", PgType.INT4),
                    LEVEL,
                    Parameter.createOptional("from_newest_rows", PgType.BOOL),
                    VARIANCE,
                    Parameter.createOptional("future_table", PgType.TEXT)),
            createRowType(PgType.TEXT),
            ForecastFunctions::computeForecastRows,
            new SqlFunction.TimeColumns<>(ForecastFunctions::getTimeType, ForecastFunctions::createRowType));

    static final SqlFunction<BacktestResult> BACKTEST = new SqlFunction<>(
            "arima_backtest",
            READS_FITTED_TABLE,
            List.of(
                    FIT_ID,
                    Parameter.createRequired("steps", PgType.INT4),
                    Parameter.createRequired("origin_count", PgType.INT4),
                    LEVEL,
                    Parameter.createOptional("naive_period", PgType.INT4),
                    VARIANCE),
            new RowType<BacktestResult>()
                    .withColumn("steps", PgType.INT4, BacktestResult::stepCount)
                    .withColumn("origin_count", PgType.INT4, BacktestResult::originCount)
                    .withColumn("mape", PgType.FLOAT8, result -> result.model().mape())
                    .withColumn("mae", PgType.FLOAT8, result -> result.model().mae())
                    .withColumn("rmse", PgType.FLOAT8, result -> result.model().rmse())
                    .withColumn("coverage", PgType.FLOAT8, BacktestResult::coverage)
                    .withColumn("naive_period", PgType.INT4, BacktestResult::naivePeriod)
                    .withColumn(
                            "naive_mape",
                            PgType.FLOAT8,
                            result -> result.naive().mape())
                    .withColumn(
                            "naive_mae", PgType.FLOAT8, result -> result.naive().mae())
                    .withColumn(
                            "naive_rmse",
                            PgType.FLOAT8,
                            result -> result.naive().rmse())
                    .withColumn("reading_count", PgType.INT4, BacktestResult::readingCount),
            call -> List.of(call.scope()
                    .getFits()
                    .runBacktest(
                            call.scope().getContext().getUserIdentity(),
                            getFitId(call),
                            createBacktest(call),
                            getVarianceMode(call),
                            call.scope().getContext()::sendWarning)));

    record ForecastRow(ForecastStep step, long key, TimeConverter converter) {}

    private ForecastFunctions() {}

    static long getFitId(FunctionCall call) {
        return call.findArgument(ModelNameFunctions.MODEL_NAME.name(), String.class)
                .map(call.scope()::getNamedFitId)
                .orElseGet(() -> call.getArgument(FIT_ID.name(), Long.class));
    }

    static boolean hasModelName(FunctionCall call) {
        return call.arguments().containsKey(ModelNameFunctions.MODEL_NAME.name());
    }

    static String getFittedTableName(FunctionCall call) {
        return getFittedTableName(call.scope(), getFitId(call));
    }

    static String getFittedTableName(StatementScope scope, long fitId) {
        return scope.getFits().getCompleteFit(fitId).request().series().tableName();
    }

    static Backtest createBacktest(FunctionCall call) {
        return new Backtest(
                call.getArgument("steps", Integer.class),
                call.getArgument("origin_count", Integer.class),
                getLevel(call),
                call.findArgument("naive_period", Integer.class).orElse(0),
                BacktestFunctions.getGrouping(call));
    }

    static int getStepCount(FunctionCall call) {
        return call.findArgument("steps", Integer.class).orElse(DEFAULT_STEP_COUNT);
    }

    static boolean isFromNewestRows(FunctionCall call) {
        return call.findArgument("from_newest_rows", Boolean.class).orElse(hasModelName(call));
    }

    static double getLevel(FunctionCall call) {
        return call.findArgument(LEVEL.name(), Double.class).orElse(DEFAULT_LEVEL);
    }

    static @Nullable VarianceMode getVarianceMode(FunctionCall call) {
        return call.findEnum(VARIANCE.name(), VarianceMode.class).orElse(null);
    }

    static RowType<ForecastRow> createRowType(PgType timeType) {
        return new RowType<ForecastRow>()
                .withColumn("step", PgType.INT4, row -> row.step().step())
                .withColumn("time", timeType, row -> row.converter().castKey(row.key(), timeType))
                .withColumn("forecast", PgType.FLOAT8, row -> row.step().forecast())
                .withColumn("std_error", PgType.FLOAT8, row -> row.step().standardError())
                .withColumn("lower_bound", PgType.FLOAT8, row -> row.step().lowerBound())
                .withColumn("upper_bound", PgType.FLOAT8, row -> row.step().upperBound());
    }

    static PgType getTimeType(FunctionCall call) {
        try (Stream<FitRow> fits = call.scope().getFits().listFits(new FitFilter(getFitId(call), null))) {
            return fits.findFirst()
                    .map(fit -> ColumnTypes.toPgType(fit.timeColumnType()))
                    .orElse(PgType.TEXT);
        }
    }

    /** Returns a forecast that stays reserved in the memory budget until the statement ends, and sends its warnings. */
    static Forecast computeForecast(
            StatementScope scope,
            long fitId,
            int stepCount,
            double level,
            boolean fromNewestRows,
            @Nullable VarianceMode varianceMode) {
        return computeForecast(scope, fitId, stepCount, level, fromNewestRows, varianceMode, null);
    }

    private static Forecast computeForecast(
            StatementScope scope,
            long fitId,
            int stepCount,
            double level,
            boolean fromNewestRows,
            @Nullable VarianceMode varianceMode,
            @Nullable String futureTableName) {
        Forecaster.checkArguments(stepCount, level);
        Forecast forecast = scope.computeRows(
                "a forecast",
                stepCount,
                () -> scope.getFits()
                        .forecast(
                                scope.getContext().getUserIdentity(),
                                fitId,
                                stepCount,
                                level,
                                fromNewestRows,
                                varianceMode,
                                scope.getContext()::sendWarning));
        FitRow fit = scope.getFits().getCompleteFit(fitId);
        ForecastWarnings.findWarning(scope.getTablesForFit(fit), fit, forecast, fromNewestRows)
                .ifPresent(scope.getContext()::sendWarning);
        return new RegressionForecasts(scope, scope.getTablesForFit(fit), futureTableName)
                .addRegression(
                        fit.request(),
                        SourceRegressors.findSeriesId(scope.getTablesForFit(fit), fit),
                        () -> requireNonNull(fit.result()).model(),
                        forecast);
    }

    private static List<ForecastRow> computeForecastRows(FunctionCall call) {
        Forecast forecast = computeForecast(
                call.scope(),
                getFitId(call),
                getStepCount(call),
                getLevel(call),
                isFromNewestRows(call),
                getVarianceMode(call),
                call.findArgument("future_table", String.class).orElse(null));
        return listRows(forecast, call.scope().getContext().getTimeZone());
    }

    static List<ForecastRow> listRows(Forecast forecast, ZoneId timeZone) {
        var converter = new TimeConverter(forecast.timeColumnType(), timeZone);
        // A time out of range fails the call before any row is returned.
        long[] keys = forecast.listKeys();
        return Lists.transform(
                forecast.listNumberedSteps(), step -> new ForecastRow(step, keys[step.step() - 1], converter));
    }
}
