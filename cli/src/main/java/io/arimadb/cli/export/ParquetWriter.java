package io.arimadb.cli.export;

import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.arimadb.cli.load.file.EmbeddedDuckDb;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/** Has DuckDB write the rows of a binary COPY to a Parquet file. It reads them as a table function, so they stream. */
final class ParquetWriter implements DuckDBTableFunction<Object, Object, Object> {
    /** The signature, the flags and the length of an empty extension. */
    private static final int COPY_HEADER_BYTES = 19;

    /** Converting and encoding a row take about four times as long as reading it, which one thread does at a time. */
    private static final int MAX_THREAD_COUNT = 6;

    private final List<ExportedColumn> columns;
    private final CopyOut copy;
    private final boolean keepsOrder;
    private boolean isFirstMessage = true;

    /** DuckDB would pass on only its text. */
    private volatile @Nullable SQLException copyFailure;

    /** @param keepsOrder whether the file must have the rows in the order of {@code copy}, which limits the work to one thread */
    ParquetWriter(List<ExportedColumn> columns, CopyOut copy, boolean keepsOrder) {
        this.keepsOrder = keepsOrder;
        this.columns = columns;
        this.copy = copy;
    }

    /** Returns the number of rows. */
    long writeFile(Path path) throws SQLException {
        String conversions = IntStream.range(0, columns.size())
                .mapToObj(index -> columns.get(index).formatConversion("copied.c" + index))
                .collect(joining(", "));
        try (Connection duckDb = EmbeddedDuckDb.openConnection();
                var statement = duckDb.createStatement()) {
            DuckDBFunctions.tableFunction()
                    .withName("read_copy")
                    .withFunction(this)
                    .register(duckDb);
            statement.execute(
                    "COPY (SELECT %s FROM read_copy() AS copied) TO %s (FORMAT parquet, USE_TMP_FILE false, PRESERVE_ORDER %s, KV_METADATA {'%s': ''})"
                            .formatted(
                                    conversions,
                                    quoteString(path.toString()),
                                    keepsOrder,
                                    EmbeddedDuckDb.EXPORT_METADATA_KEY));
        } catch (SQLException e) {
            throw requireNonNullElse(copyFailure, e);
        }
        return copy.getHandledRowCount();
    }

    @Override
    public Object bind(DuckDBTableFunctionBindInfo info) {
        for (int index = 0; index < columns.size(); index++) {
            info.addResultColumn("c" + index, columns.get(index).getVectorType());
        }
        return this;
    }

    @Override
    public Object init(DuckDBTableFunctionInitInfo info) {
        info.setMaxThreads(keepsOrder ? 1 : MAX_THREAD_COUNT);
        return this;
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter output) throws SQLException {
        List<DuckDBWritableVector> vectors =
                IntStream.range(0, columns.size()).mapToObj(output::vector).toList();
        List<ByteBuffer> rows = readRows(output.capacity());
        for (int index = 0; index < rows.size(); index++) {
            writeRow(rows.get(index), vectors, index);
        }
        return rows.size();
    }

    /** Returns the next rows, each positioned at its first field. */
    private synchronized List<ByteBuffer> readRows(long maxCount) throws SQLException {
        List<ByteBuffer> rows = new ArrayList<>();
        while (rows.size() < maxCount && copyFailure == null && copy.isActive()) {
            ByteBuffer message = readMessage();
            if (message.hasRemaining() && message.getShort() >= 0) {
                rows.add(message);
            }
        }
        return rows;
    }

    /** Returns one row, the trailer, or no bytes at the end. */
    private ByteBuffer readMessage() throws SQLException {
        try {
            ByteBuffer message = ByteBuffer.wrap(requireNonNullElse(copy.readFromCopy(), new byte[0]));
            message.position(isFirstMessage ? COPY_HEADER_BYTES : 0);
            isFirstMessage = false;
            return message;
        } catch (SQLException e) {
            copyFailure = e;
            throw e;
        }
    }

    private void writeRow(ByteBuffer fields, List<DuckDBWritableVector> vectors, int row) {
        for (int index = 0; index < columns.size(); index++) {
            int length = fields.getInt();
            if (length < 0) {
                vectors.get(index).setNull(row);
            } else {
                columns.get(index).writeValue(fields, length, vectors.get(index), row);
            }
        }
    }
}
