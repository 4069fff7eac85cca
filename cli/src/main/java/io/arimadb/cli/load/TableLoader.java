package io.arimadb.cli.load;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import io.arimadb.cli.client.Client;
import io.arimadb.storage.Column;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TableSchema;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.PGCopyInputStream;

/** The statements of a load. The caller runs them in one transaction. */
record TableLoader(Client client, String table, TableSchema schema) {
    /** What a COPY stored. */
    record Totals(long rowCount, long nullCount) {}

    private interface RowConsumer {
        void accept(CopyRow row) throws IOException;
    }

    private static final byte[] COPY_HEADER =
            "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);
    private static final byte[] COPY_TRAILER = {-1, -1};
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    /** The number of rows that can be read in the time that a query takes to start. */
    private static final long QUERY_COST_IN_ROWS = 100_000;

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

    /** Returns the number of rows deleted. The connection must be in REPEATABLE READ if {@code options} read stored rows. */
    long deleteReplacedRows(ReplaceOptions options, List<RowEncoder> encoders)
            throws IOException, SQLException, InterruptedException {
        Replacement replacement = new Replacement(table, schema, options, encoders);
        KeyRangeSet ranges = replacement.findRanges();
        if (ranges.isEmpty()) {
            return 0;
        }
        String delete = "DELETE " + formatSource(ranges.ranges());
        if (!options.readsStoredRows()) {
            return client.executeUpdate(delete);
        }
        try (FileChannel keptRows =
                FileChannel.open(Files.createTempFile("arimadb-load", ".copy"), READ, WRITE, DELETE_ON_CLOSE)) {
            DataOutputStream output =
                    new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(keptRows)));
            output.write(COPY_HEADER);
            for (KeyRange range : planScans(ranges)) {
                readRows(formatSource(List.of(range)), row -> {
                    if (ranges.contains(row.getKey()) && !replacement.isReplaced(row)) {
                        row.writeTo(output);
                    }
                });
            }
            output.write(COPY_TRAILER);
            output.flush();
            long deletedCount = client.executeUpdate(delete);
            return deletedCount
                    - client.getCopyManager().copyIn(formatCopyIn(), Channels.newInputStream(keptRows.position(0)));
        }
    }

    /** Sends all files through one binary COPY. */
    Totals copyRows(List<RowEncoder> encoders) throws IOException, SQLException, InterruptedException {
        CopyIn copy = client.getCopyManager().copyIn(formatCopyIn());
        LongAdder nullCount = new LongAdder();
        copy.writeToCopy(COPY_HEADER, 0, COPY_HEADER.length);
        ParallelEncoder.encodeFiles("Loading", encoders, (_, rows) -> {
            sendBytes(rows.getBytes(), copy);
            nullCount.add(rows.getNullCount());
        });
        copy.writeToCopy(COPY_TRAILER, 0, COPY_TRAILER.length);
        return new Totals(copy.endCopy(), nullCount.sum());
    }

    /** Returns ranges that cover {@code ranges}. A query prunes blocks by one range only, so each takes a query. */
    private List<KeyRange> planScans(KeyRangeSet ranges) throws SQLException {
        if (ranges.ranges().size() == 1) {
            return ranges.ranges();
        }
        long rowCount = client.executeQuery("SELECT count(*) AS row_count "
                        + formatSource(SortedKeys.joinClosestRanges(ranges.ranges(), 1)))
                .getColumn("row_count", Long.class)
                .getFirst();
        return SortedKeys.joinClosestRanges(ranges.ranges(), 1 + rowCount / QUERY_COST_IN_ROWS);
    }

    private void readRows(String source, RowConsumer consumer) throws IOException, SQLException {
        String sql = "COPY (SELECT * " + source + ") TO STDOUT (FORMAT binary)";
        try (DataInputStream input = new DataInputStream(
                new PGCopyInputStream(client.getCopyManager().copyOut(sql)))) {
            input.skipNBytes(COPY_HEADER.length);
            for (CopyRow row = CopyRow.readRow(input, schema); row != null; row = CopyRow.readRow(input, schema)) {
                consumer.accept(row);
            }
            input.transferTo(OutputStream.nullOutputStream());
        }
    }

    private String formatCopyIn() {
        return "COPY " + quoteIdentifier(table) + " FROM STDIN (FORMAT binary)";
    }

    private String formatSource(List<KeyRange> ranges) {
        Column time = schema.getTimeColumn();
        return ranges.stream()
                .map(range -> "%s BETWEEN %s AND %s"
                        .formatted(
                                quoteIdentifier(time.name()),
                                quoteString(time.type().formatKey(range.firstKey())),
                                quoteString(time.type().formatKey(range.lastKey()))))
                .collect(joining(" OR ", "FROM " + quoteIdentifier(table) + " WHERE ", ""));
    }

    private static void sendBytes(ByteBuffer bytes, CopyIn copy) throws SQLException {
        for (int offset = 0; offset < bytes.limit(); offset += MAX_MESSAGE_BYTES) {
            copy.writeToCopy(
                    bytes.array(), bytes.arrayOffset() + offset, Math.min(MAX_MESSAGE_BYTES, bytes.limit() - offset));
        }
    }
}
