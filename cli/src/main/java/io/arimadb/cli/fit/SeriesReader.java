package io.arimadb.cli.fit;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.KeyValueSorter;
import io.arimadb.storage.TableSchema;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.stream.LongStream;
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

    static SortedColumn readSortedColumn(Client client, TableSchema schema, SearchRequest request)
            throws SQLException, IOException {
        KeyValueBuffer pairs = new KeyValueBuffer();
        pairs.reserve(countRows(client, request.series().tableName()));
        LongStream.Builder tableKeys = LongStream.builder();
        Column time = schema.getTimeColumn();
        Column value =
                schema.columns().get(schema.getColumnIndex(request.series().valueColumn()));
        String sql = "COPY %s (%s, %s) TO STDOUT (FORMAT binary)"
                .formatted(
                        quoteIdentifier(request.series().tableName()),
                        quoteIdentifier(time.name()),
                        quoteIdentifier(value.name()));
        try (DataInputStream input = new DataInputStream(
                new PGCopyInputStream(client.getCopyManager().copyOut(sql)))) {
            input.skipNBytes(COPY_HEADER_BYTES);
            while (input.readShort() > 0) {
                long key = toKey(readInteger(input, input.readInt()), time.type());
                tableKeys.add(key);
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

    private static int countRows(Client client, String table) throws SQLException {
        long rowCount = client.executeQuery("SELECT count(*) AS row_count FROM " + quoteIdentifier(table))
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
