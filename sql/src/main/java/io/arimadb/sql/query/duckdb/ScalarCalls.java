package io.arimadb.sql.query.duckdb;

import io.arimadb.expression.function.ScalarFunction;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.expression.type.PgType;
import java.lang.foreign.Arena;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link ScalarFunction}s of one connection, which callbacks find in a scoped value.
 *
 * <p>DuckDB merges calls whose arguments are equal, and to it 1 month equals 30 days. So an interval argument is passed
 * as its 16 bytes, in a UUID.
 */
record ScalarCalls(List<ScalarFunction> functions, ZoneId timeZone) {
    static final ScalarFunction PACK_INTERVAL = new ScalarFunction(
            "pack_interval",
            List.of(PgType.INTERVAL),
            PgType.UUID,
            (arguments, _) -> packInterval((PgInterval) arguments[0]));

    private static final ScopedValue<ScalarCalls> CURRENT = ScopedValue.newInstance();
    private static final long INVOKE = new NativeCallback(ScalarCalls::invokeFunction).createStub(3);

    /** Registers all functions, and returns the script that defines macros for those that take intervals. */
    String registerFunctions(long connection) {
        StringBuilder macros = new StringBuilder();
        for (int index = 0; index < functions.size(); index++) {
            ScalarFunction function = functions.get(index);
            List<PgType> nativeTypes = getNativeTypes(function);
            boolean needsMacro = !nativeTypes.equals(function.parameterTypes());
            registerFunction(connection, index, function.name() + (needsMacro ? "_packed" : ""), nativeTypes);
            if (needsMacro) {
                StringJoiner parameters = new StringJoiner(", ");
                StringJoiner arguments = new StringJoiner(", ");
                for (int position = 0; position < nativeTypes.size(); position++) {
                    boolean isPacked = function.parameterTypes().get(position) == PgType.INTERVAL;
                    parameters.add("a" + position);
                    arguments.add((isPacked ? PACK_INTERVAL.name() : "") + "(a" + position + ")");
                }
                macros.append("CREATE MACRO %1$s(%2$s) AS %1$s_packed(%3$s);"
                        .formatted(function.name(), parameters, arguments));
            }
        }
        return macros.toString();
    }

    long callWithCallbacks(LongSupplier nativeCall) {
        return ScopedValue.where(CURRENT, this).call(nativeCall::getAsLong);
    }

    private void registerFunction(long connection, int index, String name, List<PgType> parameterTypes) {
        long handle = NativeFunction.CREATE_SCALAR_FUNCTION.call();
        try (Arena arena = Arena.ofConfined()) {
            NativeFunction.SCALAR_FUNCTION_SET_NAME.call(
                    handle, arena.allocateFrom(name).address());
            parameterTypes.forEach(type -> passType(NativeFunction.SCALAR_FUNCTION_ADD_PARAMETER, handle, type));
            passType(
                    NativeFunction.SCALAR_FUNCTION_SET_RETURN_TYPE,
                    handle,
                    functions.get(index).resultType());
            // DuckDB ignores extra information of 0.
            NativeFunction.SCALAR_FUNCTION_SET_EXTRA_INFO.call(handle, index + 1, 0);
            NativeFunction.SCALAR_FUNCTION_SET_SPECIAL_HANDLING.call(handle);
            if (functions.get(index).hasSideEffects()) {
                NativeFunction.SCALAR_FUNCTION_SET_VOLATILE.call(handle);
            }
            NativeFunction.SCALAR_FUNCTION_SET_FUNCTION.call(handle, INVOKE);
            DuckDbErrors.checkState(
                    NativeFunction.REGISTER_SCALAR_FUNCTION.call(connection, handle), "register " + name);
        } finally {
            NativeFunction.DESTROY_SCALAR_FUNCTION.release(handle);
        }
    }

    private static void passType(NativeFunction setter, long handle, PgType type) {
        long logicalType = VectorType.of(type).createLogicalType();
        setter.call(handle, logicalType);
        NativeFunction.DESTROY_LOGICAL_TYPE.release(logicalType);
    }

    private static List<PgType> getNativeTypes(ScalarFunction function) {
        return function.equals(PACK_INTERVAL)
                ? function.parameterTypes()
                : function.parameterTypes().stream()
                        .map(type -> type == PgType.INTERVAL ? PgType.UUID : type)
                        .toList();
    }

    /** An error travels in DuckDB's message, since DuckDB discards those of constants that no row needs. */
    private static void invokeFunction(long[] arguments) {
        try {
            ScalarCalls calls = CURRENT.get();
            int index = (int) NativeFunction.SCALAR_FUNCTION_GET_EXTRA_INFO.call(arguments[0]) - 1;
            calls.computeChunk(calls.functions.get(index), arguments[1], arguments[2]);
        } catch (Throwable e) {
            try (Arena arena = Arena.ofConfined()) {
                NativeFunction.SCALAR_FUNCTION_SET_ERROR.call(
                        arguments[0],
                        arena.allocateFrom(DuckDbErrors.encodeError(e)).address());
            }
        }
    }

    private void computeChunk(ScalarFunction function, long chunk, long output) {
        int rowCount = (int) NativeFunction.DATA_CHUNK_GET_SIZE.call(chunk);
        List<List<@Nullable Object>> columns = new ArrayList<>();
        for (PgType type : getNativeTypes(function)) {
            List<@Nullable Object> column = VectorReader.readVector(
                    NativeFunction.DATA_CHUNK_GET_VECTOR.call(chunk, columns.size()), VectorType.of(type), rowCount);
            if (type != function.parameterTypes().get(columns.size())) {
                column.replaceAll(value -> value instanceof UUID packed ? unpackInterval(packed) : null);
            }
            columns.add(column);
        }
        VectorWriter writer = new VectorWriter(output, VectorType.of(function.resultType()), rowCount);
        for (int row = 0; row < rowCount; row++) {
            writer.writeValue(row, computeRow(function, columns, row));
        }
    }

    private @Nullable Object computeRow(ScalarFunction function, List<List<@Nullable Object>> columns, int row) {
        Object[] arguments = new Object[columns.size()];
        for (int index = 0; index < arguments.length; index++) {
            Object argument = columns.get(index).get(row);
            if (argument == null) {
                return null;
            }
            arguments[index] = argument;
        }
        return function.body().apply(arguments, timeZone);
    }

    private static UUID packInterval(PgInterval interval) {
        return new UUID(
                ((long) interval.months() << Integer.SIZE) | Integer.toUnsignedLong(interval.days()),
                interval.micros());
    }

    private static PgInterval unpackInterval(UUID packed) {
        long monthsAndDays = packed.getMostSignificantBits();
        return new PgInterval(
                (int) (monthsAndDays >> Integer.SIZE), (int) monthsAndDays, packed.getLeastSignificantBits());
    }
}
