package io.arimadb.sql.function;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.layout.RegressorTables;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.regression.Design;
import io.arimadb.model.regression.RegressionForecast;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TimeRange;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes what the regressors of fits with one regression contribute at the times of missing readings. Any thread may use it. */
final class RegressorEffects {
    /** So many rows of the source table fit in a {@link RegressorTable}, whatever their columns. */
    private static final int BATCH_LENGTH = 1 << 13;

    private final ReadView tables;
    private final RegressionSpec spec;
    private final ColumnType timeType;
    private final ZoneId zone;

    /** Has the regressors, if they are columns. */
    private final @Nullable TableDescription source;

    /** The rows of {@link #source}, unless that is the series' table, which may be long. */
    private final @Nullable RegressorTable matchedTable;

    /** {@code request} must have a regression. */
    RegressorEffects(StatementScope scope, ReadView tables, SearchRequest request, ColumnType timeType) {
        this.tables = tables;
        this.timeType = timeType;
        spec = requireNonNull(request.regression());
        zone = request.series().getZone(timeType);
        TableDescription table = spec.columnNames().isEmpty()
                ? null
                : tables.getTable(requireNonNullElse(spec.tableName(), request.tableName()));
        source = table;
        if (table != null) {
            long rowCount = spec.tableName() == null ? BATCH_LENGTH : table.storedRowCount();
            scope.reserveBytes(
                    "a table of regressors",
                    RegressorTables.estimateBytes(rowCount, spec.columnNames().size()));
        }
        matchedTable = table == null || spec.tableName() == null ? null : readTable(table, tables::scanRows);
    }

    /** Returns the effect at each of the ascending {@code keys}. It is not finite where a regressor is missing. */
    double[] computeEffects(double[] coefficients, TimeGrid grid, @Nullable Object seriesId, long[] keys) {
        if (source == null || matchedTable != null) {
            return RegressionForecast.predictEffects(Design.of(spec, matchedTable, grid, zone), coefficients, keys);
        }
        return Doubles.concat(Lists.partition(Longs.asList(keys), BATCH_LENGTH).stream()
                .map(batch ->
                        computeFromSource(requireNonNull(source), coefficients, grid, seriesId, Longs.toArray(batch)))
                .toArray(double[][]::new));
    }

    private double[] computeFromSource(
            TableDescription table, double[] coefficients, TimeGrid grid, @Nullable Object seriesId, long[] keys) {
        List<TimeRange> times =
                Arrays.stream(keys).mapToObj(key -> new TimeRange(key, key)).toList();
        Set<Long> storedKeys = new HashSet<>();
        RegressorTable rows = readTable(
                table,
                scan -> recordKeys(
                        SourceRegressors.scanTimes(tables, table, seriesId, times, scan),
                        scan.columnIndexes().indexOf(table.schema().timeColumnIndex()),
                        storedKeys));
        double[] effects = RegressionForecast.predictEffects(Design.of(spec, rows, grid, zone), coefficients, keys);
        // The selected rows can have a longer interval than the series, but each applies only at its own time.
        Arrays.setAll(effects, index -> storedKeys.contains(keys[index]) ? effects[index] : Double.NaN);
        return effects;
    }

    private RegressorTable readTable(TableDescription table, Function<ScanRequest, RowCursor> scanner) {
        return RegressorTables.readTable(table.name(), table.schema(), spec.columnNames(), timeType, zone, scanner);
    }

    private static RowCursor recordKeys(RowCursor cursor, int keyColumnIndex, Set<Long> keys) {
        return new RowCursor() {
            @Override
            public @Nullable RowBatch readBatch() {
                RowBatch batch = cursor.readBatch();
                if (batch != null) {
                    keys.addAll(Longs.asList(batch.getColumn(keyColumnIndex).getLongs())
                            .subList(0, batch.getRowCount()));
                }
                return batch;
            }

            @Override
            public void close() {
                cursor.close();
            }
        };
    }
}
