package io.arimadb.sql.query.duckdb;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.query.ResultColumn;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A DuckDB prepared statement. It is valid until its connection is closed. */
final class NativeStatement {
    private final DatabaseConnection connection;
    private final long handle;

    NativeStatement(DatabaseConnection connection, long handle) {
        this.connection = connection;
        this.handle = handle;
    }

    /** Returns no columns if DuckDB defers binding until it has the value of a parameter, as for a table function. */
    List<ResultColumn> getColumns() {
        if (getParameterNumbers().count() > 0 && getColumnName(0).equals("unknown")) {
            return List.of();
        }
        return LongStream.range(0, NativeFunction.PREPARED_STATEMENT_COLUMN_COUNT.call(handle))
                .mapToObj(this::getColumn)
                .toList();
    }

    /** Returns a cursor that owns the connection. */
    ResultCursor execute(Function<String, @Nullable String> parametersByName) {
        getParameterNumbers()
                .forEach(number -> bindParameter(number, parametersByName.apply(getParameterName(number))));
        return new ResultCursor(connection, connection.startExecution());
    }

    private String getColumnName(long index) {
        return NativeFunction.readAndFreeString(NativeFunction.PREPARED_STATEMENT_COLUMN_NAME.call(handle, index));
    }

    private ResultColumn getColumn(long index) {
        String name = getColumnName(index);
        return VectorType.readAndDestroy(NativeFunction.PREPARED_STATEMENT_COLUMN_LOGICAL_TYPE.call(handle, index))
                .map(type -> new ResultColumn(name, type.toPgType()))
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "the type of result column \"%s\" is not supported; cast it to text".formatted(name)));
    }

    private LongStream getParameterNumbers() {
        return LongStream.rangeClosed(1, NativeFunction.NPARAMS.call(handle));
    }

    private String getParameterName(long number) {
        return NativeFunction.readAndFreeString(NativeFunction.PARAMETER_NAME.call(handle, number));
    }

    private void bindParameter(long number, @Nullable String value) {
        if (value == null) {
            DuckDbErrors.checkState(NativeFunction.BIND_NULL.call(handle, number), "bind a parameter");
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment bytes = arena.allocateFrom(value);
            DuckDbErrors.checkState(
                    NativeFunction.BIND_VARCHAR_LENGTH.call(handle, number, bytes.address(), bytes.byteSize() - 1),
                    "bind a parameter");
        }
    }
}
