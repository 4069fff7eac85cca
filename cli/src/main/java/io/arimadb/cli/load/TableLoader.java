package io.arimadb.cli.load;

import static io.arimadb.sql.token.SqlQuoting.quoteIdentifier;
import static io.arimadb.sql.token.SqlQuoting.quoteString;
import static java.util.stream.Collectors.joining;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.postgresql.copy.CopyIn;

/** The statements of a load. The caller runs them in one transaction. */
record TableLoader(Client client, String table, TableSchema schema) {
    /** What a COPY stored. */
    record Totals(long rowCount, long nullCount) {}

    private static final byte[] COPY_HEADER =
            "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);
    private static final byte[] COPY_TRAILER = {-1, -1};
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    /** Returns the statement that it ran. */
    String createTable() throws SQLException {
        String columns = schema.columns().stream()
                .map(column ->
                        quoteIdentifier(column.name()) + " " + column.type().getSqlName())
                .collect(joining(", "));
        String sql = "CREATE TABLE %s (%s) WITH (time_column = %s)"
                .formatted(
                        quoteIdentifier(table),
                        columns,
                        quoteString(schema.getTimeColumn().name()));
        client.executeUpdate(sql);
        return sql;
    }

    /** Refuses to replace time ranges that other series share: {@code --where} would load only one of them again. */
    void checkHoldsOnlySeries(Map<String, String> filters) throws SQLException {
        List<String> names = schema.columns().stream().map(Column::name).toList();
        for (Map.Entry<String, String> filter : filters.entrySet()) {
            int index = ColumnNames.findIndex(names, filter.getKey());
            if (index >= 0 && hasOtherValue(names.get(index), filter.getValue())) {
                throw new InvalidInputException(
                        "--replace would also delete the rows of %s whose \"%s\" is not \"%s\"; omit --where, or load into another table",
                        table, names.get(index), filter.getValue());
            }
        }
    }

    private boolean hasOtherValue(String column, String value) throws SQLException {
        return !client.executeQuery("SELECT 1 FROM %s WHERE %s <> %s LIMIT 1"
                        .formatted(quoteIdentifier(table), quoteIdentifier(column), quoteString(value)))
                .rows()
                .isEmpty();
    }

    /** Deletes the rows from each file's first time to its last, and returns their number. */
    long deleteTimeRanges(List<RowEncoder> encoders) throws IOException, SQLException, InterruptedException {
        Map<InputFile, LongSummaryStatistics> keysByFile = new HashMap<>();
        ParallelEncoder.encodeFiles(
                "Checking",
                encoders,
                (file, rows) -> keysByFile
                        .computeIfAbsent(file, _ -> new LongSummaryStatistics())
                        .combine(rows.getKeys()));
        Column time = schema.getTimeColumn();
        long deletedCount = 0;
        for (LongSummaryStatistics keys : keysByFile.values()) {
            if (keys.getCount() > 0) {
                deletedCount += client.executeUpdate("DELETE FROM %s WHERE %s BETWEEN %s AND %s"
                        .formatted(
                                quoteIdentifier(table), quoteIdentifier(time.name()),
                                quoteString(time.type().formatKey(keys.getMin())),
                                        quoteString(time.type().formatKey(keys.getMax()))));
            }
        }
        return deletedCount;
    }

    /** Sends all files through one binary COPY. */
    Totals copyRows(List<RowEncoder> encoders) throws IOException, SQLException, InterruptedException {
        CopyIn copy = client.getCopyManager().copyIn("COPY " + quoteIdentifier(table) + " FROM STDIN (FORMAT binary)");
        LongAdder nullCount = new LongAdder();
        copy.writeToCopy(COPY_HEADER, 0, COPY_HEADER.length);
        ParallelEncoder.encodeFiles("Loading", encoders, (_, rows) -> {
            sendBytes(rows.getBytes(), copy);
            nullCount.add(rows.getNullCount());
        });
        copy.writeToCopy(COPY_TRAILER, 0, COPY_TRAILER.length);
        return new Totals(copy.endCopy(), nullCount.sum());
    }

    private static void sendBytes(ByteBuffer bytes, CopyIn copy) throws SQLException {
        for (int offset = 0; offset < bytes.limit(); offset += MAX_MESSAGE_BYTES) {
            copy.writeToCopy(
                    bytes.array(), bytes.arrayOffset() + offset, Math.min(MAX_MESSAGE_BYTES, bytes.limit() - offset));
        }
    }
}
