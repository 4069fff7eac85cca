package io.arimadb.sql.function;

import static java.util.Objects.requireNonNullElse;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.Forecast;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.layout.RegressorTables;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.model.FittedModel;
import io.arimadb.model.regression.Design;
import io.arimadb.model.regression.RegressionForecast;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Completes the forecasts of regressions' errors with the future values of their regressors. It reads each table once. Not thread-safe. */
final class RegressionForecasts {
    private final StatementScope scope;
    private final ReadView tables;
    private final @Nullable String futureTableName;
    private final Map<TableKey, RegressorTable> futureTables = new HashMap<>();

    private record TableKey(String name, KeyRange range, List<String> columnNames, ColumnType timeType, ZoneId zone) {}

    /** @param futureTableName null for the table from which a fit took its regressors */
    RegressionForecasts(StatementScope scope, ReadView tables, @Nullable String futureTableName) {
        this.scope = scope;
        this.tables = tables;
        this.futureTableName = futureTableName;
    }

    /** Returns the forecast of the readings of a fit of {@code request}, which is {@code errors} itself unless it has a regression. */
    Forecast addRegression(SearchRequest request, Supplier<FittedModel> model, Forecast errors) {
        RegressionSpec spec = request.regression();
        boolean hasColumns = spec != null && !spec.columnNames().isEmpty();
        if (futureTableName != null && !hasColumns) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "the model has no regressors, so omit future_table");
        }
        if (spec == null) {
            return errors;
        }
        String tableName =
                requireNonNullElse(futureTableName, requireNonNullElse(spec.tableName(), request.tableName()));
        long[] keys = errors.steps().stream().mapToLong(errors::getKey).toArray();
        ZoneId zone = request.series().getZone(errors.timeColumnType());
        // The source table may be long, so only the forecast's times are read of it.
        KeyRange range = spec.tableName() == null && tableName.equals(request.tableName())
                ? new KeyRange(keys[0], keys[keys.length - 1])
                : KeyRange.ALL;
        RegressorTable table = hasColumns
                ? futureTables.computeIfAbsent(
                        new TableKey(tableName, range, spec.columnNames(), errors.timeColumnType(), zone),
                        key -> readTable(key, keys.length))
                : null;
        double[] effects = RegressionForecast.predictEffects(
                spec,
                Design.of(spec, table, errors.grid(), zone),
                model.get().regression().coefficients(),
                keys,
                tableName,
                errors.timeColumnType()::formatKey);
        return errors.withSteps(errors.steps().stream()
                .map(step -> RegressionForecast.toReading(step, effects[step.step() - 1], spec.transform()))
                .toList());
    }

    /** Returns the statement's snapshot of the table that {@code spec} names, or null. Reserves the memory of reading it. */
    static @Nullable TableSnapshot pinRegressorTable(
            StatementScope scope, ReadView view, @Nullable RegressionSpec spec) {
        String name = spec == null ? null : spec.tableName();
        if (spec == null || name == null) {
            return null;
        }
        reserveTable(
                scope, view.getTable(name).storedRowCount(), spec.columnNames().size());
        return view.findUnconfirmedTable(name).orElseThrow();
    }

    private RegressorTable readTable(TableKey key, int stepCount) {
        TableDescription table = tables.getTable(key.name);
        reserveTable(
                scope, key.range.equals(KeyRange.ALL) ? table.storedRowCount() : stepCount, key.columnNames.size());
        return RegressorTables.readTable(
                key.name, table.schema(), key.range, key.columnNames, key.timeType, key.zone, tables::scanRows);
    }

    private static void reserveTable(StatementScope scope, long rowCount, int columnCount) {
        scope.reserveBytes("a table of regressors", RegressorTables.estimateBytes(rowCount, columnCount));
    }
}
