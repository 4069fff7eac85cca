package io.arimadb.sql.query.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;

/**
 * An in-memory DuckDB instance that reads the files of a client, and lasts until its process ends. It copies whole vectors, where the JDBC driver
 * takes a lock or a native call for each value. Thread-safe; each query runs on its caller's thread.
 */
public final class FileDatabase {
    /** Each part of a file is a query of its own, so the file's metadata is cached. The disabled optimizers read the statistics of all row groups. */
    private static final String SETTINGS = """
            SET autoinstall_known_extensions = false;
            SET threads = 1;
            SET async_threads = 0;
            SET disabled_optimizers = 'join_order,statistics_propagation,build_side_probe_side';
            SET GLOBAL TimeZone = 'UTC';
            SET GLOBAL parquet_metadata_cache = true;
            """;

    private final long handle;
    private final Consumer<String[]> textSharer;

    /** @param textSharer may replace the strings of a vector by equal ones, so that a column does not retain one for each row */
    public FileDatabase(Consumer<String[]> textSharer) {
        this.textSharer = textSharer;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment output = arena.allocate(JAVA_LONG);
            DuckDbErrors.checkState(NativeFunction.OPEN_EXT.call(0, output.address(), 0, 0), "start");
            handle = output.get(JAVA_LONG, 0);
        }
        var _ = readColumns(SETTINGS, List.of(), 0);
    }

    /**
     * Returns the leading columns of a result, or throws {@code IO_ERROR} with DuckDB's message. The query must give each column the type that
     * {@link VectorReader#appendVector} requires for its element of {@code types}.
     */
    public List<ColumnVector> readColumns(String sql, List<ColumnType> types, int expectedRowCount) {
        List<ColumnVector> columns = types.stream().map(ColumnVector::new).toList();
        columns.forEach(column -> column.reserveLongs(column.getType().isStoredAsText() ? 0 : expectedRowCount));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment connection = arena.allocate(JAVA_LONG);
            MemorySegment result = arena.allocate(NativeFunction.RESULT_LAYOUT);
            DuckDbErrors.checkState(NativeFunction.CONNECT.call(handle, connection.address()), "connect");
            try {
                NativeFunction.QUERY.call(
                        connection.get(JAVA_LONG, 0), arena.allocateFrom(sql).address(), result.address());
                checkResult(result);
                appendChunks(result, columns);
                checkResult(result);
            } finally {
                NativeFunction.DESTROY_RESULT.call(result.address());
                NativeFunction.DISCONNECT.call(connection.address());
            }
        }
        return columns;
    }

    private void appendChunks(MemorySegment result, List<ColumnVector> columns) {
        for (long chunk = NativeFunction.fetchChunk(result); chunk != 0; chunk = NativeFunction.fetchChunk(result)) {
            try {
                int rowCount = (int) NativeFunction.DATA_CHUNK_GET_SIZE.call(chunk);
                for (int index = 0; index < columns.size(); index++) {
                    VectorReader.appendVector(
                            NativeFunction.DATA_CHUNK_GET_VECTOR.call(chunk, index),
                            rowCount,
                            textSharer,
                            columns.get(index));
                }
            } finally {
                NativeFunction.DESTROY_DATA_CHUNK.release(chunk);
            }
        }
    }

    private static void checkResult(MemorySegment result) {
        long message = NativeFunction.RESULT_ERROR.call(result.address());
        if (message != 0) {
            throw new ArimadbException(ErrorCode.IO_ERROR, NativeFunction.readString(message));
        }
    }
}
