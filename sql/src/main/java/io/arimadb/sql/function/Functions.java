package io.arimadb.sql.function;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.SqlFunction;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The registry of the functions that are implemented in Java. */
public final class Functions {
    private static final ImmutableListMultimap<String, SqlFunction<?>> FUNCTIONS_BY_NAME = Multimaps.index(
            addNamedOverloads(List.<SqlFunction<?>>of(
                    SearchFunctions.FIT,
                    SearchFunctions.SUBMIT,
                    SearchFunctions.WAIT,
                    SearchFunctions.CANCEL,
                    SearchFunctions.DELETE,
                    SearchCleanupFunctions.DELETE_SEARCHES,
                    SearchCleanupFunctions.SET_RETENTION,
                    ForecastFunctions.FORECAST,
                    ForecastFunctions.BACKTEST,
                    BacktestFunctions.GROUPED,
                    BacktestFunctions.OF_SEARCH,
                    ModelNameFunctions.NAME_MODEL,
                    ModelNameFunctions.DROP_NAME,
                    FitEachFunction.FIT_EACH,
                    ForecastEachFunctions.FORECAST_EACH,
                    ForecastEachFunctions.BACKTEST_EACH,
                    ForecastEachFunctions.GROUPED_BACKTEST_EACH,
                    EstimateFunctions.FILL,
                    EstimateFunctions.ANOMALIES,
                    EstimateFunctions.FILL_EACH,
                    EstimateFunctions.ANOMALIES_EACH,
                    DiagnosticFunctions.RESIDUALS,
                    DiagnosticFunctions.ACF,
                    DiagnosticFunctions.RESIDUAL_ACF,
                    DiagnosticFunctions.LJUNG_BOX,
                    DiagnosticFunctions.ROOTS,
                    GapsFunction.GAPS,
                    GenerateFunction.GENERATE,
                    MadlibFunctions.TRAIN,
                    MadlibFunctions.FORECAST,
                    UndoFunctions.RESTORE_TABLE,
                    UndoFunctions.PURGE_TABLE,
                    UndoFunctions.SET_RETENTION,
                    ClusterFunctions.DECOMMISSION_WORKER,
                    ClusterFunctions.SET_COORDINATORS,
                    ClusterFunctions.RAISE_CLUSTER_VERSION)),
            SqlFunction::name);

    private Functions() {}

    public static Collection<SqlFunction<?>> getFunctions() {
        return FUNCTIONS_BY_NAME.values();
    }

    /** Looks up a name that is qualified by its schema, unless that is {@code public}. */
    public static Optional<SqlFunction<?>> findFunction(String name) {
        return FUNCTIONS_BY_NAME.get(name).stream().findFirst();
    }

    /** Returns the first of the functions with the name of {@code function} that have the most of {@code argumentNames}. */
    public static SqlFunction<?> selectOverload(SqlFunction<?> function, Collection<String> argumentNames) {
        return Collections.min(
                FUNCTIONS_BY_NAME.get(function.name()),
                Comparator.comparingLong(overload -> -overload.parameters().stream()
                        .map(Parameter::name)
                        .filter(argumentNames::contains)
                        .count()));
    }

    /** A function that reads a {@code fit_id} also takes a {@code model_name} instead. */
    private static List<SqlFunction<?>> addNamedOverloads(List<SqlFunction<?>> functions) {
        return functions.stream()
                .flatMap(function -> !function.parameters().contains(ModelNameFunctions.MODEL_NAME)
                                && function.parameters().stream()
                                        .map(Parameter::name)
                                        .anyMatch(ForecastFunctions.FIT_ID.name()::equals)
                        ? Stream.<SqlFunction<?>>of(function, ModelNameFunctions.createOverload(function))
                        : Stream.<SqlFunction<?>>of(function))
                .toList();
    }
}
