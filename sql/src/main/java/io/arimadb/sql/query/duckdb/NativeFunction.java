package io.arimadb.sql.query.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Ascii;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Collections;
import java.util.List;
import org.duckdb.DuckDBDriver;

/**
 * The functions of DuckDB's C API that take and return only integers and pointers. On 64-bit platforms each of those
 * occupies one register, so all are declared as {@code long}; a caller narrows a result that C declares as narrower.
 *
 * <p>The JDBC driver only supplies the library. Its streaming results lose error messages and cannot be cancelled, and
 * its table functions cannot return arrays (journal/query-engine.md).
 */
@SuppressWarnings("ImmutableEnumChecker") // Method handles are immutable.
enum NativeFunction {
    CREATE_CONFIG(1),
    SET_CONFIG(3),
    DESTROY_CONFIG(1),
    OPEN_EXT(4),
    CLOSE(1),
    CONNECT(2),
    DISCONNECT(1),
    INTERRUPT(1),
    FREE(1),
    QUERY(3),

    PREPARE(3),
    PREPARE_ERROR(1),
    DESTROY_PREPARE(1),
    NPARAMS(1),
    PARAMETER_NAME(2),

    PREPARED_STATEMENT_COLUMN_COUNT(1),
    PREPARED_STATEMENT_COLUMN_NAME(2),
    PREPARED_STATEMENT_COLUMN_LOGICAL_TYPE(2),
    BIND_VARCHAR_LENGTH(4),
    BIND_NULL(2),
    EXECUTE_PREPARED_STREAMING(2),

    RESULT_ERROR(1),
    DESTROY_RESULT(1),
    COLUMN_COUNT(1),
    COLUMN_LOGICAL_TYPE(2),
    DESTROY_DATA_CHUNK(1),
    DATA_CHUNK_GET_SIZE(1),
    DATA_CHUNK_SET_SIZE(2),
    DATA_CHUNK_GET_VECTOR(2),

    VECTOR_SIZE(0),
    VECTOR_GET_DATA(1),
    VECTOR_GET_VALIDITY(1),
    VECTOR_ENSURE_VALIDITY_WRITABLE(1),
    VALIDITY_SET_ROW_INVALID(2),
    VECTOR_ASSIGN_STRING_ELEMENT_LEN(4),
    LIST_VECTOR_GET_CHILD(1),
    LIST_VECTOR_GET_SIZE(1),
    LIST_VECTOR_SET_SIZE(2),
    LIST_VECTOR_RESERVE(2),

    CREATE_LOGICAL_TYPE(1),
    CREATE_LIST_TYPE(1),
    CREATE_DECIMAL_TYPE(2),
    DESTROY_LOGICAL_TYPE(1),
    GET_TYPE_ID(1),
    DECIMAL_SCALE(1),
    DECIMAL_INTERNAL_TYPE(1),
    LIST_TYPE_CHILD_TYPE(1),

    CREATE_TABLE_FUNCTION(0),
    DESTROY_TABLE_FUNCTION(1),
    TABLE_FUNCTION_SET_NAME(2),
    TABLE_FUNCTION_ADD_PARAMETER(2),
    TABLE_FUNCTION_SET_BIND(2),
    TABLE_FUNCTION_SET_INIT(2),
    TABLE_FUNCTION_SET_FUNCTION(2),
    TABLE_FUNCTION_SUPPORTS_PROJECTION_PUSHDOWN(2),
    REGISTER_TABLE_FUNCTION(2),
    BIND_GET_PARAMETER(2),
    GET_VARCHAR(1),
    DESTROY_VALUE(1),
    BIND_ADD_RESULT_COLUMN(3),
    BIND_SET_CARDINALITY(3),
    BIND_SET_BIND_DATA(3),
    BIND_SET_ERROR(2),
    INIT_GET_BIND_DATA(1),
    INIT_GET_COLUMN_COUNT(1),
    INIT_GET_COLUMN_INDEX(2),
    INIT_SET_INIT_DATA(3),
    INIT_SET_ERROR(2),
    FUNCTION_GET_INIT_DATA(1),
    FUNCTION_SET_ERROR(2),
    CREATE_SCALAR_FUNCTION(0),
    DESTROY_SCALAR_FUNCTION(1),
    SCALAR_FUNCTION_SET_NAME(2),
    SCALAR_FUNCTION_ADD_PARAMETER(2),
    SCALAR_FUNCTION_SET_RETURN_TYPE(2),
    SCALAR_FUNCTION_SET_EXTRA_INFO(3),
    SCALAR_FUNCTION_SET_SPECIAL_HANDLING(1),
    SCALAR_FUNCTION_SET_VOLATILE(1),
    SCALAR_FUNCTION_SET_FUNCTION(2),
    REGISTER_SCALAR_FUNCTION(2),
    SCALAR_FUNCTION_GET_EXTRA_INFO(1),
    SCALAR_FUNCTION_SET_ERROR(2);

    /** The struct {@code duckdb_result}. */
    static final MemoryLayout RESULT_LAYOUT = MemoryLayout.structLayout(MemoryLayout.sequenceLayout(6, JAVA_LONG));

    private static final MethodHandle FETCH_CHUNK = linkFunction("fetch_chunk", List.of(RESULT_LAYOUT));

    private final MethodHandle handle;

    NativeFunction(int parameterCount) {
        handle = linkFunction(Ascii.toLowerCase(name()), Collections.nCopies(parameterCount, JAVA_LONG))
                .asSpreader(long[].class, parameterCount);
    }

    private static MethodHandle linkFunction(String name, List<MemoryLayout> parameters) {
        try {
            // The initializer of this class loads the native library.
            Class.forName(DuckDBDriver.class.getPackageName() + ".DuckDBNative");
        } catch (ClassNotFoundException e) {
            throw new LinkageError("cannot load the DuckDB library", e);
        }
        return Linker.nativeLinker()
                .downcallHandle(
                        SymbolLookup.loaderLookup().findOrThrow("duckdb_" + name),
                        FunctionDescriptor.of(JAVA_LONG, parameters.toArray(MemoryLayout[]::new)));
    }

    long call(long... arguments) {
        try {
            return (long) handle.invokeExact(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("the DuckDB call " + this + " failed", e);
        }
    }

    /** Calls a destructor, which takes the address of the pointer. */
    void release(long pointer) {
        try (Arena arena = Arena.ofConfined()) {
            call(arena.allocateFrom(JAVA_LONG, pointer).address());
        }
    }

    /** Returns the next chunk of {@code result}, or 0 at its end or after an error. */
    static long fetchChunk(MemorySegment result) {
        try {
            return (long) FETCH_CHUNK.invokeExact(result);
        } catch (Throwable e) {
            throw new IllegalStateException("the DuckDB call FETCH_CHUNK failed", e);
        }
    }

    static String readString(long pointer) {
        return MemorySegment.ofAddress(pointer).reinterpret(Integer.MAX_VALUE).getString(0);
    }

    static String readAndFreeString(long pointer) {
        String text = readString(pointer);
        FREE.call(pointer);
        return text;
    }
}
