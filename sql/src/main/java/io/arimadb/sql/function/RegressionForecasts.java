package io.arimadb.sql.function;

import static java.util.Objects.requireNonNullElse;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.Forecast;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.layout.RegressorTables;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.model.FittedModel;
import io.arimadb.model.regression.Design;
import io.arimadb.model.regression.RegressionForecast;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TimeRange;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Completes the forecasts of regressions' errors with the future values of their regressors. It reads a table that all series share once. Not thread-safe. */
final class RegressionForecasts {
    private final StatementScope scope;
    private final ReadView tables;
    private final @Nullable String futureTableName;
    private final Map<TableKey, RegressorTable> futureTables = new HashMap<>();
    private final Set<List<String>> reservedColumnNames = new HashSet<>();

    private record TableKey(String name, List<String> columnNames, ColumnType timeType, ZoneId zone) {}

    /** @param futureTableName null for the table from which a fit took its regressors */
    RegressionForecasts(StatementScope scope, ReadView tables, @Nullable String futureTableName) {
        this.scope = scope;
        this.tables = tables;
        this.futureTableName = futureTableName;
    }

    /**
     * Returns the forecast of the readings of a fit of {@code request}, which is {@code errors} itself unless it has a regression.
     *
     * @param seriesId null unless the fit is of a series that has an id
     */
    Forecast addRegression(
            SearchRequest request, @Nullable Object seriesId, Supplier<FittedModel> model, Forecast errors) {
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
        RegressorTable table = null;
        if (hasColumns) {
            TableKey key = new TableKey(tableName, spec.columnNames(), errors.timeColumnType(), zone);
            // The source table may be long, and a table of many series has other rows for each.
            boolean readsOwnRows = spec.tableName() == null
                    && (tableName.equals(request.tableName())
                            || tables.getTable(tableName).schema().hasSeriesColumn());
            table = readsOwnRows
                    ? readOwnRows(key, seriesId, keys)
                    : futureTables.computeIfAbsent(key, this::readTable);
        }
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

    private RegressorTable readTable(TableKey key) {
        TableDescription table = tables.getTable(key.name);
        reserveTable(scope, table.storedRowCount(), key.columnNames.size());
        return readRows(key, table, tables::scanRows);
    }

    /** Reads the rows of one series from the first of {@code times} to the last. One reservation serves all series, since the rows are not kept. */
    private RegressorTable readOwnRows(TableKey key, @Nullable Object seriesId, long[] times) {
        TableDescription table = tables.getTable(key.name);
        if (reservedColumnNames.add(key.columnNames)) {
            reserveTable(scope, times.length, key.columnNames.size());
        }
        List<TimeRange> range = List.of(new TimeRange(times[0], times[times.length - 1]));
        return readRows(key, table, scan -> SourceRegressors.scanTimes(tables, table, seriesId, range, scan));
    }

    private static RegressorTable readRows(
            TableKey key, TableDescription table, Function<ScanRequest, RowCursor> scanner) {
        return RegressorTables.readTable(key.name, table.schema(), key.columnNames, key.timeType, key.zone, scanner);
    }

    private static void reserveTable(StatementScope scope, long rowCount, int columnCount) {
        scope.reserveBytes("a table of regressors", RegressorTables.estimateBytes(rowCount, columnCount));
    }
}
