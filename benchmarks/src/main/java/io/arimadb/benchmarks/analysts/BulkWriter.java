package io.arimadb.benchmarks.analysts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.cli.client.Client;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.copy.PGCopyOutputStream;

/** Writes many rows to a benchmark's table by binary COPY. */
record BulkWriter(SearchClient target) {
    /** The signature, no flags and no header extension. */
    private static final byte[] COPY_HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);

    private static final int BUFFER_BYTES = 1 << 16;

    private interface RowSource {
        void writeRows(DataOutputStream output) throws IOException;
    }

    /** In one transaction, deletes the keys of {@code days} if {@code deletes}, and inserts their values. */
    void commitDays(List<Day> days, boolean deletes) throws SQLException {
        Client client = new Client(target.connection());
        client.executeUpdate("BEGIN");
        if (deletes) {
            client.executeUpdate(days.stream()
                    .map(day -> "ts BETWEEN %d AND %d"
                            .formatted(
                                    day.firstRow() * target.keyStep(),
                                    (day.firstRow() + Day.ROW_COUNT - 1) * target.keyStep()))
                    .collect(joining(" OR ", "DELETE FROM " + target.table() + " WHERE ", "")));
        }
        copyRows(output -> {
            for (Day day : days) {
                writeValues(output, day.firstRow(), day.values());
            }
        });
        client.executeUpdate("COMMIT");
    }

    /** Skips the rows whose value is NaN. */
    void copyValues(long firstRow, double[] values) throws SQLException {
        copyRows(output -> writeValues(output, firstRow, values));
    }

    private void copyRows(RowSource source) throws SQLException {
        String sql = "COPY " + target.table() + " FROM STDIN (FORMAT binary)";
        try (DataOutputStream output = new DataOutputStream(new BufferedOutputStream(
                new PGCopyOutputStream(
                        new Client(target.connection()).getCopyManager().copyIn(sql)),
                BUFFER_BYTES))) {
            output.write(COPY_HEADER);
            source.writeRows(output);
            output.writeShort(-1);
        } catch (IOException e) {
            throw new SQLException(sql + " failed", e);
        }
    }

    private void writeValues(DataOutputStream output, long firstRow, double[] values) throws IOException {
        for (int index = 0; index < values.length; index++) {
            if (!Double.isNaN(values[index])) {
                output.writeShort(2);
                output.writeInt(Long.BYTES);
                output.writeLong((firstRow + index) * target.keyStep());
                output.writeInt(Double.BYTES);
                output.writeDouble(values[index]);
            }
        }
    }
}
