package io.arimadb.cli.fit;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static java.util.Objects.requireNonNullElse;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.layout.RegressorTables;
import io.arimadb.coordinator.layout.SeriesSelection;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.regression.RegressionColumns;
import io.arimadb.model.regression.RegressionInputs;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.KeyValueSorter;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.PGCopyInputStream;

/** Reads a series from the cluster by binary COPY, and sorts it in this process's memory. */
final class SeriesReader {
    /** The pairs, their copy while sorting or selecting, and the values that are fitted. */
    private static final int BYTES_PER_ROW = 48;

    private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;
    private static final int COPY_HEADER_BYTES = 19;

    /** The readings of a column, and the chunks of its table, whose rows with a NULL value count too. */
    record SortedColumn(Readings readings, ChunkBoundaries chunks) {}

    private SeriesReader() {}

    /** Returns null unless {@code request} has a regression. */
    static @Nullable RegressionInputs readRegressors(Client client, TableSchema schema, SearchRequest request)
            throws SQLException, IOException {
        RegressionSpec spec = request.regression();
        if (spec == null) {
            return null;
        }
        String tableName = requireNonNullElse(spec.tableName(), request.tableName());
        TableSchema tableSchema = client.getSchema(tableName);
        EstimatorVersion version = request.estimatorVersion();
        String filter = "";
        if (spec.tableName() == null && schema.hasSeriesColumn()) {
            filter = formatSeriesFilter(schema, request.series().selection());
        } else if (spec.tableName() == null && version.isAtLeast(EstimatorVersion.THIRD)) {
            filter = " WHERE %s IS NOT NULL".formatted(quoteIdentifier(request.valueColumn()));
        }
        ColumnType timeType = schema.getTimeColumn().type();
        RegressorTables.checkSchema(tableName, tableSchema, spec.columnNames(), timeType);
        List<Readings> columns = new ArrayList<>();
        for (String name : spec.columnNames()) {
            columns.add(readSortedColumn(client, tableName, tableSchema, name, filter)
                    .readings());
        }
        if (spec.tableName() == null) {
            return new RegressionInputs(spec, columns, null);
        }
        Readings times = readSortedColumn(
                        client,
                        tableName,
                        tableSchema,
                        tableSchema.getTimeColumn().name())
                .readings();
        RegressorTable.checkSize(tableName, times.count(), columns.size());
        long[] keys = Arrays.copyOf(times.keys(), times.count());
        return new RegressionInputs(
                spec,
                List.of(),
                RegressorTables.createTable(
                        tableName,
                        tableSchema,
                        new RegressorTables.Rows(
                                keys,
                                columns.stream()
                                        .map(column -> RegressionColumns.matchValues(column, keys))
                                        .toList()),
                        timeType,
                        request.series().getZone(timeType),
                        version));
    }

    static SortedColumn readSortedColumn(Client client, String tableName, TableSchema schema, String columnName)
            throws SQLException, IOException {
        return readSortedColumn(client, tableName, schema, columnName, "");
    }

    /** Returns the selected series of a table that has many, by id and in the order of the ids. */
    static SequencedMap<Object, SortedColumn> readSeries(Client client, TableSchema schema, SearchRequest request)
            throws SQLException, IOException {
        SeriesSelection selection = request.series().selection();
        String table = request.tableName();
        String idColumn = quoteIdentifier(schema.getSeriesColumn().name());
        // All series are read from one snapshot.
        client.executeUpdate("BEGIN ISOLATION LEVEL REPEATABLE READ");
        String filter = formatSeriesFilter(schema, selection);
        var _ = countRows(client, table, filter);
        List<Object> ids = client
                .executeQuery("SELECT %1$s AS id FROM %2$s%3$s GROUP BY %1$s"
                        .formatted(idColumn, quoteIdentifier(table), filter))
                .getColumn("id", Object.class)
                .stream()
                .map(id -> id instanceof Number number ? number.longValue() : id)
                .sorted(Comparator.comparing(SeriesDictionary::encodeId, Arrays::compareUnsigned))
                .toList();
        selection.checkSeriesCount(table, ids.size());
        SequencedMap<Object, SortedColumn> series = new LinkedHashMap<>();
        for (Object id : ids) {
            series.put(
                    id,
                    readSortedColumn(
                            client,
                            table,
                            schema,
                            request.valueColumn(),
                            " WHERE %s = %s".formatted(idColumn, SqlQuoting.quoteString(id.toString()))));
        }
        client.executeUpdate("COMMIT");
        return series;
    }

    /** Returns a WHERE clause, which is empty for all series. */
    private static String formatSeriesFilter(TableSchema schema, SeriesSelection selection) {
        return selection.ids() == null
                ? ""
                : " WHERE %s IN (%s)"
                        .formatted(
                                quoteIdentifier(schema.getSeriesColumn().name()),
                                Stream.concat(selection.ids().stream().map(SqlQuoting::quoteString), Stream.of("NULL"))
                                        .collect(Collectors.joining(", ")));
    }

    /** @param filter a WHERE clause, or empty */
    private static SortedColumn readSortedColumn(
            Client client, String tableName, TableSchema schema, String columnName, String filter)
            throws SQLException, IOException {
        KeyValueBuffer pairs = new KeyValueBuffer();
        pairs.reserve(countRows(client, tableName, filter));
        LongStream.Builder tableKeys = LongStream.builder();
        Column time = schema.getTimeColumn();
        Column value = schema.columns().get(schema.getColumnIndex(columnName));
        String sql = (filter.isEmpty()
                        ? "COPY %1$s (%3$s) TO STDOUT (FORMAT binary)"
                        : "COPY (SELECT %3$s FROM %1$s%2$s) TO STDOUT (FORMAT binary)")
                .formatted(
                        quoteIdentifier(tableName),
                        filter,
                        Stream.of(time, value)
                                .distinct()
                                .map(column -> quoteIdentifier(column.name()))
                                .collect(Collectors.joining(", ")));
        try (DataInputStream input = new DataInputStream(
                new PGCopyInputStream(client.getCopyManager().copyOut(sql)))) {
            input.skipNBytes(COPY_HEADER_BYTES);
            while (input.readShort() > 0) {
                long key = toKey(readInteger(input, input.readInt()), time.type());
                tableKeys.add(key);
                if (value.equals(time)) {
                    pairs.append(key, 0);
                    continue;
                }
                int valueLength = input.readInt();
                if (valueLength >= 0) {
                    pairs.append(key, toValue(readInteger(input, valueLength), value.type()));
                }
            }
            input.transferTo(OutputStream.nullOutputStream());
        }
        new KeyValueSorter().sort(pairs);
        long[] keys = tableKeys.build().toArray();
        Arrays.parallelSort(keys);
        return new SortedColumn(
                new Readings(pairs.getKeys(), pairs.getValues(), pairs.size()),
                ChunkBoundaries.ofDefaultSize(keys, keys.length));
    }

    private static int countRows(Client client, String table, String filter) throws SQLException {
        long rowCount = client.executeQuery("SELECT count(*) AS row_count FROM " + quoteIdentifier(table) + filter)
                .getColumn("row_count", Long.class)
                .getFirst();
        if (rowCount > MAX_ARRAY_LENGTH) {
            throw new InvalidInputException(
                    "--sequential reads at most %d rows, but %s has %d", MAX_ARRAY_LENGTH, table, rowCount);
        }
        if (rowCount * BYTES_PER_ROW > Runtime.getRuntime().maxMemory()) {
            throw new InvalidInputException(
                    "--sequential needs a larger heap for %d rows; set ARIMADB_JAVA_OPTIONS=-Xmx%dg",
                    rowCount, Math.ceilDiv(rowCount * BYTES_PER_ROW, 1L << 30));
        }
        return (int) rowCount;
    }

    private static long readInteger(DataInputStream input, int byteCount) throws IOException {
        return switch (byteCount) {
            case Byte.BYTES -> input.readByte();
            case Short.BYTES -> input.readShort();
            case Integer.BYTES -> input.readInt();
            default -> input.readLong();
        };
    }

    private static long toKey(long bits, ColumnType type) {
        return switch (type) {
            case TIMESTAMP, TIMESTAMPTZ -> DateTimes.decodeTimestamp(bits);
            case DATE -> DateTimes.decodeDate((int) bits);
            default -> bits;
        };
    }

    private static double toValue(long bits, ColumnType type) {
        return switch (type) {
            case DOUBLE_PRECISION -> Double.longBitsToDouble(bits);
            case REAL -> Float.intBitsToFloat((int) bits);
            default -> (double) bits;
        };
    }
}
