package io.arimadb.sql.function;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.arimadb.sql.query.relation.SqlFunction;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** The registry of the functions that are implemented in Java. */
public final class Functions {
    private static final ImmutableMap<String, SqlFunction<?>> FUNCTIONS_BY_NAME = Maps.uniqueIndex(
            List.<SqlFunction<?>>of(
                    SearchFunctions.FIT,
                    SearchFunctions.SUBMIT,
                    SearchFunctions.WAIT,
                    SearchFunctions.CANCEL,
                    SearchFunctions.DELETE,
                    SearchCleanupFunctions.DELETE_SEARCHES,
                    SearchCleanupFunctions.SET_RETENTION,
                    ForecastFunctions.FORECAST,
                    ForecastFunctions.BACKTEST,
                    FitEachFunction.FIT_EACH,
                    ForecastEachFunctions.FORECAST_EACH,
                    ForecastEachFunctions.BACKTEST_EACH,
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
                    ClusterFunctions.RAISE_CLUSTER_VERSION),
            SqlFunction::name);

    private Functions() {}

    public static Collection<SqlFunction<?>> getFunctions() {
        return FUNCTIONS_BY_NAME.values();
    }

    /** Looks up a name that is qualified by its schema, unless that is {@code public}. */
    public static Optional<SqlFunction<?>> findFunction(String name) {
        return Optional.ofNullable(FUNCTIONS_BY_NAME.get(name));
    }
}
