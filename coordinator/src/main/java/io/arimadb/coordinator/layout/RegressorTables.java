package io.arimadb.coordinator.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.table.BlockClient;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.SnapshotScan;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the regressors of a table whose rows are matched with a series by time. */
public final class RegressorTables {
    /** The scanned rows, sorted, as columns and as cells. */
    private static final int COPY_COUNT = 4;

    private static final long SCAN_BYTES = 4 << 20;

    /** Rows in the order of their {@code keys}, with NaN for NULL. */
    public record Rows(long[] keys, List<double[]> columns) {}

    private RegressorTables() {}

    /** Returns the index of each of {@code columnNames}, or throws unless they can be regressors. */
    public static List<Integer> findColumnIndexes(String tableName, TableSchema schema, List<String> columnNames) {
        List<Integer> indexes = new ArrayList<>();
        for (String name : columnNames) {
            int index = Lists.transform(schema.columns(), Column::name).indexOf(name);
            if (index < 0) {
                throw new ArimadbException(
                        ErrorCode.UNDEFINED_COLUMN,
                        "regressor \"%s\" is not a column of table \"%s\"".formatted(name, tableName));
            }
            ColumnType type = schema.columns().get(index).type();
            if (!type.isNumeric() && type != ColumnType.BOOLEAN) {
                throw new ArimadbException(
                        ErrorCode.DATATYPE_MISMATCH,
                        "regressor \"%s\" has type %s; expected a numeric type or boolean"
                                .formatted(name, type.getSqlName()));
            }
            indexes.add(index);
        }
        return indexes;
    }

    /** Throws unless a table of {@code schema} can supply {@code columnNames} to a series whose times have {@code seriesTimeType}. */
    public static void checkSchema(
            String tableName, TableSchema schema, List<String> columnNames, ColumnType seriesTimeType) {
        var _ = findColumnIndexes(tableName, schema, columnNames);
        ColumnType timeType = schema.getTimeColumn().type();
        if (SeriesSchemas.toKeyType(timeType) != SeriesSchemas.toKeyType(seriesTimeType)
                && (timeType != ColumnType.DATE || seriesTimeType.isInteger())) {
            throw new ArimadbException(
                    ErrorCode.DATATYPE_MISMATCH,
                    "the times of table \"%s\" have type %s, which cannot be matched with the series' times of type %s"
                            .formatted(tableName, timeType.getSqlName(), seriesTimeType.getSqlName()));
        }
    }

    /** Returns a bound on the heap that {@link #readTable} takes for {@code rowCount} stored rows. */
    public static long estimateBytes(long rowCount, int columnCount) {
        return SCAN_BYTES
                + (long) COPY_COUNT
                        * Double.BYTES
                        * Math.min(RegressorTable.MAX_CELL_COUNT, rowCount * (columnCount + 2));
    }

    /**
     * Reads the rows that {@code scanner} gives. A date stands for its day on the clock of {@code zone}.
     *
     * @param zone that of the series; UTC unless its times are of type timestamptz
     */
    public static RegressorTable readTable(
            String tableName,
            TableSchema schema,
            List<String> columnNames,
            ColumnType seriesTimeType,
            ZoneId zone,
            EstimatorVersion version,
            Function<ScanRequest, RowCursor> scanner) {
        checkSchema(tableName, schema, columnNames, seriesTimeType);
        return createTable(
                tableName, schema, readRows(tableName, schema, columnNames, scanner), seriesTimeType, zone, version);
    }

    /** Reads {@code columnNames} of the rows that {@code scanner} gives. */
    public static Rows readRows(
            String tableName, TableSchema schema, List<String> columnNames, Function<ScanRequest, RowCursor> scanner) {
        List<Integer> indexes = new ArrayList<>(findColumnIndexes(tableName, schema, columnNames));
        indexes.add(schema.timeColumnIndex());
        RowBatch.Builder builder = RowBatch.builder(Lists.transform(indexes, schema.getColumnTypes()::get));
        try (RowCursor cursor = scanner.apply(new ScanRequest(
                tableName, indexes, KeyRange.ALL, ScanRequest.RowOrder.UNORDERED, ScanRequest.NO_LIMIT))) {
            for (RowBatch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
                RegressorTable.checkSize(
                        tableName, (long) builder.getRowCount() + batch.getRowCount(), columnNames.size());
                builder.appendRows(batch, 0, batch.getRowCount());
            }
        }
        RowBatch rows = builder.build().sortByKey(columnNames.size());
        List<double[]> columns = IntStream.range(0, columnNames.size())
                .mapToObj(column -> IntStream.range(0, rows.getRowCount())
                        .mapToDouble(row -> rows.isNull(column, row) ? Double.NaN : rows.getDouble(column, row))
                        .toArray())
                .toList();
        long[] keys = Arrays.copyOf(rows.getColumn(columnNames.size()).getLongs(), rows.getRowCount());
        return new Rows(keys, columns);
    }

    /** As {@link #readTable} for rows that have been read. */
    public static RegressorTable createTable(
            String tableName,
            TableSchema schema,
            Rows rows,
            ColumnType seriesTimeType,
            ZoneId zone,
            EstimatorVersion version) {
        RegressorTable table = RegressorTable.create(
                tableName,
                rows.keys,
                rows.columns,
                SeriesSchemas.describeColumns(schema, schema.timeColumnIndex()).withZone(zone),
                version);
        return schema.getTimeColumn().type() == ColumnType.DATE && seriesTimeType != ColumnType.DATE
                ? table.convertTimes(day -> ChronoUnit.MICROS.between(
                        Instant.EPOCH,
                        LocalDate.ofEpochDay(day).atStartOfDay(zone).toInstant()))
                : table;
    }

    /** Reads the regressor table of {@code request}, or returns null if it has none. Waits for workers as the series does. */
    static @Nullable RegressorTable readTable(
            ChunkCluster cluster, SeriesContext context, SeriesMemory memory, SeriesRequest request) {
        TableSnapshot table = request.regressorTable();
        if (table == null) {
            return null;
        }
        long byteCount = estimateBytes(
                table.sumStoredRows(),
                requireNonNull(request.key().regression()).columnNames().size());
        memory.holdBytes(byteCount / COPY_COUNT);
        return memory.callWithMemory(
                "a table of regressors", byteCount, () -> readTable(cluster, context, request.key(), table));
    }

    /** Reads the regressors of {@code series}, which is in the snapshot of {@code context}, from {@code table}. The caller reserves their memory. */
    public static RegressorTable readTable(
            ChunkCluster cluster, SeriesContext context, SeriesDescriptor series, TableSnapshot table) {
        BlockClient client = new BlockClient(cluster.client().directory(), cluster.membership());
        ColumnType timeType = context.getSnapshot().schema().getTimeColumn().type();
        return cluster.getScheduler()
                .callWithRetries(
                        context.getRetryPolicy(),
                        () -> readTable(
                                table.name(),
                                table.schema(),
                                requireNonNull(series.regression()).columnNames(),
                                timeType,
                                series.getZone(timeType),
                                series.grid().version(),
                                scan -> new SnapshotScan(cluster.catalog(), client, table, scan)));
    }
}
