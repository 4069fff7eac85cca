package io.arimadb.cli.load;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static java.util.stream.Collectors.joining;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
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
        String key = schema.hasPrimaryKey() ? ", PRIMARY KEY (%s)".formatted(formatKeyColumns()) : "";
        String sql = "CREATE TABLE %s (%s%s) WITH (time_column = %s)"
                .formatted(
                        quoteIdentifier(table),
                        columns,
                        key,
                        quoteString(schema.getTimeColumn().name()));
        client.executeUpdate(sql);
        return sql;
    }

    String formatKeyColumns() {
        return schema.listPrimaryKeyNames().stream()
                .map(SqlQuoting::quoteIdentifier)
                .collect(joining(", "));
    }

    /** Sends all files through one binary COPY. {@code formatter} returns the bytes of some rows of a file. */
    Totals copyRows(List<RowEncoder> encoders, BiFunction<InputFile, CopyBuffer, ByteBuffer> formatter)
            throws IOException, SQLException, InterruptedException {
        CopyIn copy = client.getCopyManager().copyIn("COPY " + quoteIdentifier(table) + " FROM STDIN (FORMAT binary)");
        LongAdder nullCount = new LongAdder();
        copy.writeToCopy(COPY_HEADER, 0, COPY_HEADER.length);
        ParallelEncoder.encodeFiles("Loading", encoders, (file, rows) -> {
            sendBytes(formatter.apply(file, rows), copy);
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
