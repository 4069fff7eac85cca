package io.arimadb.sql.function;

import static io.arimadb.sql.function.ForecastFunctions.FIT_ID;
import static io.arimadb.sql.function.ForecastFunctions.getFitId;
import static java.util.Objects.requireNonNull;

import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.layout.SeriesSelection;
import io.arimadb.coordinator.option.SearchOption.Scope;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.Order;
import io.arimadb.model.diagnostics.CorrelogramLag;
import io.arimadb.model.diagnostics.Root;
import io.arimadb.model.diagnostics.Roots;
import io.arimadb.model.search.FittedRows;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The functions that examine a series or a fitted model. */
final class DiagnosticFunctions {
    private static final int DEFAULT_MAX_LAG = 48;
    private static final Parameter MAX_LAG = Parameter.createOptional("max_lag", PgType.INT4);

    private static final RowType<CorrelogramLag> CORRELOGRAM = new RowType<CorrelogramLag>()
            .withColumn("lag", PgType.INT4, CorrelogramLag::lag)
            .withColumn("acf", PgType.FLOAT8, lag -> toNullable(lag.acf()))
            .withColumn("pacf", PgType.FLOAT8, lag -> toNullable(lag.pacf()))
            .withColumn("std_error", PgType.FLOAT8, CorrelogramLag::standardError);

    static final SqlFunction<CorrelogramLag> ACF = new SqlFunction<>(
            "arima_acf",
            FunctionAccess.READS_CATALOG.withSourceTable(SearchArguments::getSourceTableName),
            SearchArguments.appendOptions(
                    Scope.VALUES,
                    SearchArguments.SOURCE_TABLE,
                    SearchArguments.VALUE_COLUMN,
                    MAX_LAG,
                    Parameter.createOptional("differencing", PgType.TEXT)),
            CORRELOGRAM,
            DiagnosticFunctions::computeSeriesCorrelogram);

    static final SqlFunction<CorrelogramLag> RESIDUAL_ACF = new SqlFunction<>(
            "arima_residual_acf",
            ForecastFunctions.READS_FITTED_TABLE,
            List.of(FIT_ID, MAX_LAG),
            CORRELOGRAM,
            DiagnosticFunctions::computeResidualCorrelogram);

    static final SqlFunction<CorrelogramLag> LJUNG_BOX = new SqlFunction<>(
            "arima_ljung_box",
            ForecastFunctions.READS_FITTED_TABLE,
            List.of(FIT_ID, MAX_LAG),
            new RowType<CorrelogramLag>()
                    .withColumn("lag", PgType.INT4, CorrelogramLag::lag)
                    .withColumn("statistic", PgType.FLOAT8, CorrelogramLag::ljungBox)
                    .withColumn("degrees_of_freedom", PgType.INT4, CorrelogramLag::degreesOfFreedom)
                    .withColumn("p_value", PgType.FLOAT8, lag -> toNullable(lag.pValue())),
            DiagnosticFunctions::computeResidualCorrelogram);

    static final SqlFunction<Root> ROOTS = new SqlFunction<>(
            "arima_roots",
            FunctionAccess.READS_CATALOG,
            List.of(FIT_ID),
            new RowType<Root>()
                    .withColumn("polynomial", PgType.TEXT, Root::polynomial)
                    .withColumn("period", PgType.INT4, Root::period)
                    .withColumn("real_part", PgType.FLOAT8, Root::real)
                    .withColumn("imaginary_part", PgType.FLOAT8, Root::imaginary)
                    .withColumn("modulus", PgType.FLOAT8, Root::modulus),
            call -> Roots.compute(requireNonNull(call.scope()
                            .getFits()
                            .getCompleteFit(getFitId(call))
                            .result())
                    .model()));

    static final SqlFunction<CreatedTable> RESIDUALS = new SqlFunction<>(
            "arima_residuals",
            FunctionAccess.CHANGES_STATE.withSourceTable(ForecastFunctions::getFittedTableName),
            List.of(FIT_ID, Parameter.createRequired("output_table", PgType.TEXT)),
            CreatedTable.ROW_TYPE,
            call -> {
                String tableName = CreatedTable.checkName(call.getArgument("output_table", String.class));
                long rowCount = call.scope()
                        .getFits()
                        .writeResiduals(
                                call.scope().getContext().getUserIdentity(),
                                getFitId(call),
                                call.scope().getTransaction(),
                                tableName);
                return List.of(new CreatedTable(tableName, rowCount));
            });

    private DiagnosticFunctions() {}

    private static List<CorrelogramLag> computeSeriesCorrelogram(FunctionCall call) {
        String differencing = call.findArgument("differencing", String.class).orElse("(0,0,0)");
        Consumer<String> warningListener = call.scope().getContext()::sendWarning;
        List<CorrelogramLag> lags = computeLags(
                call,
                maxLag -> call.scope()
                        .getFits()
                        .computeSeriesCorrelogram(
                                SearchArguments.createSequenceRequest(call, differencing), maxLag, warningListener));
        lags.stream()
                .filter(lag -> Double.isNaN(lag.pacf()))
                .findFirst()
                .ifPresent(lag -> warningListener.accept("pacf is NULL from lag " + lag.lag()
                        + " on, and unreliable just before it, because too many readings are missing; set differencing,"
                        + " or select a part without gaps with time_from and time_to"));
        return lags;
    }

    private static @Nullable Double toNullable(double value) {
        return Double.isNaN(value) ? null : value;
    }

    private static List<CorrelogramLag> computeResidualCorrelogram(FunctionCall call) {
        StatementScope scope = call.scope();
        long fitId = getFitId(call);
        List<CorrelogramLag> lags = computeLags(
                call,
                maxLag -> scope.getFits()
                        .computeResidualCorrelogram(scope.getContext().getUserIdentity(), fitId, maxLag));
        FitRow fit = scope.getFits().getCompleteFit(fitId);
        SeriesSelection selection = fit.request().series().selection();
        // A merged fit does not store where each series ends, so an append can lie in its range.
        if (selection.mode() != null) {
            FittedRows rows = requireNonNull(fit.result()).rows();
            scope.getTablesForFit(fit)
                    .findUnconfirmedTable(fit.request().tableName())
                    .filter(table -> ForecastWarnings.hasChangedRows(
                            table,
                            fit,
                            selection.omitLaterSeries(rows.mergedSeriesCount()),
                            fit.request().getFittedRange(rows)))
                    .ifPresent(table -> scope.getContext()
                            .sendWarning(
                                    "table \"%s\" has changed in the range of fit_id %d, and the residuals are those of its current rows"
                                            .formatted(table.name(), fitId)));
        }
        return lags;
    }

    private static List<CorrelogramLag> computeLags(FunctionCall call, IntFunction<List<CorrelogramLag>> computation) {
        int maxLag = call.findArgument(MAX_LAG.name(), Integer.class).orElse(DEFAULT_MAX_LAG);
        // The computation refuses a max_lag outside this range.
        return call.scope()
                .computeRows("a correlogram", Math.clamp(maxLag, 0, Order.MAX_LAG), () -> computation.apply(maxLag));
    }
}
