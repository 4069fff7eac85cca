package io.arimadb.sql.query.duckdb;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.sql.query.RowCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a streaming result one chunk at a time. */
public final class ResultCursor implements RowCursor {
    private final DatabaseConnection connection;
    private final List<VectorType> types;
    private final List<List<@Nullable Object>> columns = new ArrayList<>();
    private int rowCount;
    private int rowIndex = -1;
    private boolean isExhausted;

    ResultCursor(DatabaseConnection connection, List<VectorType> types) {
        this.connection = connection;
        this.types = types;
    }

    @Override
    public boolean next() {
        boolean hasRow = fillBuffer();
        rowIndex++;
        return hasRow;
    }

    /** Computes the next chunk unless the current one has a row left, and returns whether there is a next row. */
    @CanIgnoreReturnValue
    public boolean fillBuffer() {
        while (!hasBufferedRow() && !isExhausted) {
            readChunk();
        }
        return !isExhausted;
    }

    public boolean hasBufferedRow() {
        return rowIndex + 1 < rowCount;
    }

    /** Advances to the next buffered row and returns it. */
    public List<@Nullable Object> readRow() {
        rowIndex++;
        List<@Nullable Object> row = new ArrayList<>(columns.size());
        columns.forEach(column -> row.add(column.get(rowIndex)));
        return row;
    }

    private void readChunk() {
        columns.clear();
        long chunk = connection.fetchChunk();
        if (chunk == 0) {
            isExhausted = true;
            return;
        }
        try {
            rowIndex = -1;
            rowCount = (int) NativeFunction.DATA_CHUNK_GET_SIZE.call(chunk);
            for (VectorType type : types) {
                columns.add(VectorReader.readVector(
                        NativeFunction.DATA_CHUNK_GET_VECTOR.call(chunk, columns.size()), type, rowCount));
            }
        } finally {
            NativeFunction.DESTROY_DATA_CHUNK.release(chunk);
        }
    }

    @Override
    public @Nullable Object getValue(int columnIndex) {
        return columns.get(columnIndex).get(rowIndex);
    }

    @Override
    public void close() {
        connection.close();
    }
}
