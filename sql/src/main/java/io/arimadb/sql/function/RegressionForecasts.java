package io.arimadb.sql.function;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.Forecast;
import io.arimadb.coordinator.layout.RegressorTables;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.expression.SqlLimits;
import io.arimadb.model.regression.Design;
import io.arimadb.model.regression.RegressionForecast;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.KeyRange;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Completes the forecast of a regression's errors with the future values of its regressors. */
final class RegressionForecasts {
    private RegressionForecasts() {}

    /**
     * Returns the forecast of the readings of {@code fit}, which is {@code errors} itself unless it has a regression.
     *
     * @param futureTableName null for the table from which the fit took its regressors
     */
    static Forecast addRegression(StatementScope scope, FitRow fit, Forecast errors, @Nullable String futureTableName) {
        RegressionSpec spec = fit.request().regression();
        boolean hasColumns = spec != null && !spec.columnNames().isEmpty();
        if (futureTableName != null && !hasColumns) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "fit_id %d has no regressors, so omit future_table".formatted(fit.fitId()));
        }
        if (spec == null) {
            return errors;
        }
        String tableName = requireNonNullElse(
                futureTableName,
                requireNonNullElse(spec.tableName(), fit.request().tableName()));
        long[] keys = errors.steps().stream().mapToLong(errors::getKey).toArray();
        ZoneId zone = fit.request().series().getZone(fit.timeColumnType());
        double[] effects = RegressionForecast.predictEffects(
                spec,
                Design.of(
                        spec,
                        hasColumns ? readFutureRows(scope, fit, spec, tableName, keys, zone) : null,
                        errors.grid(),
                        zone),
                requireNonNull(fit.result()).model().regression().coefficients(),
                keys,
                tableName,
                fit.timeColumnType()::formatKey);
        return errors.withSteps(errors.steps().stream()
                .map(step -> RegressionForecast.toReading(step, effects[step.step() - 1], spec.transform()))
                .toList());
    }

    /** The source table may be long, so only the forecast's times are read of it. */
    private static RegressorTable readFutureRows(
            StatementScope scope, FitRow fit, RegressionSpec spec, String tableName, long[] keys, ZoneId zone) {
        ReadView tables = scope.getTablesForFit(fit);
        TableDescription table = tables.getTable(tableName);
        KeyRange range = tableName.equals(fit.request().tableName())
                        && !table.schema().hasSeriesColumn()
                        && table.schema().getTimeColumn().type() == fit.timeColumnType()
                ? new KeyRange(keys[0], keys[keys.length - 1])
                : KeyRange.ALL;
        long byteCount = RegressorTables.estimateBytes(
                range.equals(KeyRange.ALL) ? table.storedRowCount() : keys.length,
                spec.columnNames().size());
        try (MemoryBudget.Reservation _ = scope.getCoordinator()
                .getMemoryBudget()
                .reserveBytes(
                        scope.getContext().getUserIdentity(),
                        "the regressors of a forecast",
                        byteCount,
                        SqlLimits.MEMORY_TIMEOUT)) {
            return RegressorTables.readTable(
                    tableName, table.schema(), range, spec.columnNames(), fit.timeColumnType(), zone, tables::scanRows);
        }
    }
}
