package io.arimadb.sql.function;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Doubles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.layout.RegressorTables;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.expression.SqlLimits;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.regression.Design;
import io.arimadb.model.regression.RegressionForecast;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.model.regression.SourceRows;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TimeRange;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the regressors of a series at grid times, for forecasts and fills. It finds the rows that a fit finds for readings at those times, whichever
 * other times are read. A table that all series share is read once. Thread-safe.
 */
final class RegressorReader {
    private static final String PURPOSE = "a table of regressors";

    /** The rows of one scan, unless it cannot be split. So many fit in a {@link RegressorTable}, whatever their columns. */
    private static final int BATCH_ROW_COUNT = 1 << 13;

    private static final int GROWTH_FACTOR = 8;

    private final StatementScope scope;
    private final ReadView tables;
    private final @Nullable String futureTableName;
    private final Map<TableKey, RegressorTable> sharedTables = new HashMap<>();

    private record TableKey(String name, List<String> columnNames, ColumnType timeType, ZoneId zone) {}

    /**
     * A series, and the regression of its model.
     *
     * @param request must have a regression
     * @param id null unless the series has one
     */
    record Series(
            SearchRequest request, @Nullable Object id, ColumnType timeType, TimeGrid grid, double[] coefficients) {
        RegressionSpec getSpec() {
            return requireNonNull(request.regression());
        }
    }

    /** The times of one series in a table of future values are refused, so the other series can go on. */
    static final class SeriesTimesException extends ArimadbException {
        private static final long serialVersionUID = 1;

        SeriesTimesException(String tableName, ArimadbException cause) {
            super(cause.getCode(), "future_table \"%s\": %s".formatted(tableName, cause.getMessage()), cause);
        }
    }

    /** @param futureTableName null for the table from which a fit took its regressors */
    RegressorReader(StatementScope scope, ReadView tables, @Nullable String futureTableName) {
        this.scope = scope;
        this.tables = tables;
        this.futureTableName = futureTableName;
    }

    /** Returns the table that has the regressors of {@code request}, which must have a regression. */
    String getTableName(SearchRequest request) {
        return requireNonNullElse(futureTableName, getFittedTableName(request));
    }

    /** Pins the table of regressors and reads a shared one, for a statement that computes its rows later. */
    void prepareTable(SearchRequest request, ColumnType timeType) {
        TableKey key = createKey(request, timeType);
        if (!key.columnNames.isEmpty() && isShared(request, tables.getTable(key.name))) {
            var _ = readSharedTable(key);
        }
    }

    /** Returns what the regressors add at each of the ascending {@code times}, of which there is at least one. It is not finite where one is missing. */
    double[] computeEffects(Series series, long[] times, RegressionForecast.MissingListener listener) {
        TableKey key = createKey(series.request, series.timeType);
        if (key.columnNames.isEmpty()) {
            return predictEffects(series, null, times, listener);
        }
        TableDescription table = tables.getTable(key.name);
        if (isSource(series.request)) {
            RegressorTables.checkSchema(key.name, table.schema(), key.columnNames, key.timeType);
            return computeFromSource(series, table, times, listener);
        }
        Function<RegressorTable, double[]> predictor =
                rows -> predictEffects(series, rows.selectGridTimes(series.grid, times), times, listener);
        if (isShared(series.request, table)) {
            return predictor.apply(readSharedTable(key));
        }
        RegressorTables.checkSchema(key.name, table.schema(), key.columnNames, key.timeType);
        return callWithRows(table, series.id, key.columnNames, List.of(TimeRange.ALL), BATCH_ROW_COUNT, rows -> {
            try {
                return predictor.apply(RegressorTables.createTable(
                        key.name, table.schema(), rows, key.timeType, key.zone, EstimatorVersion.LATEST));
            } catch (ArimadbException e) {
                throw e.getCode() == ErrorCode.INVALID_SERIES ? new SeriesTimesException(key.name, e) : e;
            }
        });
    }

    /** The source table may be long, so this reads only the rows around {@code times}, and halves those until the rows are few. */
    private double[] computeFromSource(
            Series series, TableDescription table, long[] times, RegressionForecast.MissingListener listener) {
        List<String> names = Stream.concat(
                        Stream.of(series.request.valueColumn()), series.getSpec().columnNames().stream())
                .toList();
        List<TimeRange> ranges = listNeighborhoods(series.grid, times);
        Function<RegressorTables.Rows, double[]> predictor = rows -> {
            List<double[]> columns = rows.columns();
            RegressorTable regressors = new SourceRows(
                            rows.keys(), columns.getFirst(), columns.subList(1, columns.size()))
                    .selectRegressors(series.grid, times, time -> checkDuplicate(series, table, time));
            return predictEffects(series, regressors, times, listener);
        };
        if (times.length == 1) {
            return callWithRows(table, series.id, names, ranges, BATCH_ROW_COUNT, predictor);
        }
        Optional<double[]> effects = times.length > BATCH_ROW_COUNT / 2
                ? Optional.empty()
                : tryWithRows(table, series.id, names, ranges, BATCH_ROW_COUNT, predictor);
        return effects.orElseGet(() -> Doubles.concat(
                computeFromSource(series, table, Arrays.copyOf(times, times.length / 2), listener),
                computeFromSource(series, table, Arrays.copyOfRange(times, times.length / 2, times.length), listener)));
    }

    private double[] callWithRows(
            TableDescription table,
            @Nullable Object seriesId,
            List<String> columnNames,
            List<TimeRange> times,
            long expectedRowCount,
            Function<RegressorTables.Rows, double[]> action) {
        return tryWithRows(table, seriesId, columnNames, times, expectedRowCount, action)
                .orElseGet(() ->
                        callWithRows(table, seriesId, columnNames, times, GROWTH_FACTOR * expectedRowCount, action));
    }

    /** Returns nothing if the series has over {@code maxRowCount} rows at {@code times}. */
    private Optional<double[]> tryWithRows(
            TableDescription table,
            @Nullable Object seriesId,
            List<String> columnNames,
            List<TimeRange> times,
            long maxRowCount,
            Function<RegressorTables.Rows, double[]> action) {
        long byteCount = RegressorTables.estimateBytes(maxRowCount + 1, columnNames.size());
        try (var _ = scope.getCoordinator()
                .getMemoryBudget()
                .reserveBytes(scope.getContext().getUserIdentity(), PURPOSE, byteCount, SqlLimits.MEMORY_TIMEOUT)) {
            RegressorTables.Rows rows = RegressorTables.readRows(
                    table.name(),
                    table.schema(),
                    columnNames,
                    scan -> SourceRegressors.scanTimes(
                            tables, table, seriesId, times, scan.columnIndexes(), maxRowCount + 1));
            return rows.keys().length > maxRowCount ? Optional.empty() : Optional.of(action.apply(rows));
        }
    }

    private synchronized RegressorTable readSharedTable(TableKey key) {
        return sharedTables.computeIfAbsent(key, _ -> {
            TableDescription table = tables.getTable(key.name);
            reserveTable(scope, table, key.columnNames.size());
            return RegressorTables.readTable(
                    key.name,
                    table.schema(),
                    key.columnNames,
                    key.timeType,
                    key.zone,
                    EstimatorVersion.LATEST,
                    tables::scanRows);
        });
    }

    /** Reserves the memory of reading all of {@code table}, until the statement ends. */
    static void reserveTable(StatementScope scope, TableDescription table, int columnCount) {
        scope.reserveBytes(PURPOSE, RegressorTables.estimateBytes(table.storedRowCount(), columnCount));
    }

    private TableKey createKey(SearchRequest request, ColumnType timeType) {
        return new TableKey(
                getTableName(request),
                requireNonNull(request.regression()).columnNames(),
                timeType,
                request.series().getZone(timeType));
    }

    /** Returns whether the regressors are stored beside the values, as they were for the fit. */
    private boolean isSource(SearchRequest request) {
        return requireNonNull(request.regression()).tableName() == null
                && getTableName(request).equals(request.tableName());
    }

    /** A fit gives all rows of its {@code regressor_table} to each series. Any other table of many series has rows for each. */
    private boolean isShared(SearchRequest request, TableDescription table) {
        return !isSource(request)
                && (!table.schema().hasSeriesColumn() || getTableName(request).equals(getFittedTableName(request)));
    }

    private static String getFittedTableName(SearchRequest request) {
        return requireNonNullElse(requireNonNull(request.regression()).tableName(), request.tableName());
    }

    /** Returns ascending, disjoint ranges with the rows that decide which one each of {@code times} takes. */
    private static List<TimeRange> listNeighborhoods(TimeGrid grid, long[] times) {
        List<TimeRange> ranges = new ArrayList<>();
        for (long time : times) {
            TimeRange range = new TimeRange(time, time);
            if (grid.kind() != TimeGrid.Kind.NONE) {
                long index = grid.getIndex(time);
                range = new TimeRange(
                        Math.min(time, grid.getKey(index - 1)), Math.max(time, grid.getKey(index + 1) - 1));
            }
            ranges.add(
                    !ranges.isEmpty() && ranges.getLast().overlaps(range)
                            ? ranges.removeLast().span(range)
                            : range);
        }
        return ranges;
    }

    private static void checkDuplicate(Series series, TableDescription table, long time) {
        if (series.request.series().onDuplicate() == OnDuplicate.ERROR) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "table \"%s\" has several rows at time %s; keep one, or fit with on_duplicate to average their regressors"
                            .formatted(table.name(), series.timeType.formatKey(time)));
        }
    }

    private static double[] predictEffects(
            Series series, @Nullable RegressorTable table, long[] times, RegressionForecast.MissingListener listener) {
        ZoneId zone = series.request.series().getZone(series.timeType);
        return RegressionForecast.predictEffects(
                Design.of(series.getSpec(), table, series.grid, zone), series.coefficients, times, listener);
    }
}
