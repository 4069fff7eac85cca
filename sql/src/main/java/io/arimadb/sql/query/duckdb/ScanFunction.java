package io.arimadb.sql.query.duckdb;

import com.google.common.base.Throwables;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.ResultColumn;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The table function through which DuckDB reads {@link ScanSource}s, and its state for one connection.
 *
 * <p>DuckDB has no threads of its own here, so callbacks arrive on the calling thread and find their state in a scoped
 * value. Hence no statement can name the sources of another.
 */
final class ScanFunction implements AutoCloseable {
    private static final ScopedValue<ScanFunction> CURRENT = ScopedValue.newInstance();
    private static final int CHUNK_CAPACITY = (int) NativeFunction.VECTOR_SIZE.call();
    private static final long FAILURE_MESSAGE =
            Arena.global().allocateFrom("the scan failed").address();
    private static final long BIND =
            new Callback(ScanFunction::bindSource, NativeFunction.BIND_SET_ERROR).createStub(1);
    private static final long INIT = new Callback(ScanFunction::openScan, NativeFunction.INIT_SET_ERROR).createStub(1);
    private static final long FILL =
            new Callback(ScanFunction::fillChunk, NativeFunction.FUNCTION_SET_ERROR).createStub(2);

    private final Function<String, ScanSource> sourcesByName;
    // DuckDB's bind data and init data are indexes into these lists.
    private final List<ScanSource> boundSources = new ArrayList<>();
    private final List<OpenScan> openScans = new ArrayList<>();
    private @Nullable Throwable failure;

    private record OpenScan(Scan scan, List<VectorType> types) {}

    private record Callback(BiConsumer<ScanFunction, long[]> body, NativeFunction errorSetter) {
        private void invoke(long[] arguments) {
            try {
                body.accept(CURRENT.get(), arguments);
            } catch (Throwable e) {
                if (CURRENT.isBound()) {
                    CURRENT.get().failure = e;
                }
                errorSetter.call(arguments[0], FAILURE_MESSAGE);
            }
        }

        long createStub(int parameterCount) {
            return new NativeCallback(this::invoke).createStub(parameterCount);
        }
    }

    ScanFunction(Function<String, ScanSource> sourcesByName) {
        this.sourcesByName = sourcesByName;
    }

    static void registerFunction(long connection) {
        long function = NativeFunction.CREATE_TABLE_FUNCTION.call();
        long parameterType = VectorType.of(PgType.TEXT).createLogicalType();
        try (Arena arena = Arena.ofConfined()) {
            NativeFunction.TABLE_FUNCTION_SET_NAME.call(
                    function, arena.allocateFrom(ScanSource.FUNCTION_NAME).address());
            NativeFunction.TABLE_FUNCTION_ADD_PARAMETER.call(function, parameterType);
            NativeFunction.TABLE_FUNCTION_SET_BIND.call(function, BIND);
            NativeFunction.TABLE_FUNCTION_SET_INIT.call(function, INIT);
            NativeFunction.TABLE_FUNCTION_SET_FUNCTION.call(function, FILL);
            NativeFunction.TABLE_FUNCTION_SUPPORTS_PROJECTION_PUSHDOWN.call(function, 1);
            DuckDbErrors.checkState(
                    NativeFunction.REGISTER_TABLE_FUNCTION.call(connection, function), "register the scan function");
        } finally {
            NativeFunction.DESTROY_LOGICAL_TYPE.release(parameterType);
            NativeFunction.DESTROY_TABLE_FUNCTION.release(function);
        }
    }

    /** Makes a native call that may invoke the callbacks, and rethrows what they threw. */
    long callWithCallbacks(LongSupplier nativeCall) {
        long result = ScopedValue.where(CURRENT, this).call(nativeCall::getAsLong);
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException(failure);
        }
        return result;
    }

    private void bindSource(long[] arguments) {
        long info = arguments[0];
        long parameter = NativeFunction.BIND_GET_PARAMETER.call(info, 0);
        String name = NativeFunction.readAndFreeString(NativeFunction.GET_VARCHAR.call(parameter));
        NativeFunction.DESTROY_VALUE.release(parameter);
        ScanSource source = sourcesByName.apply(name);
        try (Arena arena = Arena.ofConfined()) {
            for (ResultColumn column : source.columns()) {
                long type = VectorType.of(column.type()).createLogicalType();
                NativeFunction.BIND_ADD_RESULT_COLUMN.call(
                        info, arena.allocateFrom(column.name()).address(), type);
                NativeFunction.DESTROY_LOGICAL_TYPE.release(type);
            }
        }
        NativeFunction.BIND_SET_CARDINALITY.call(info, source.estimatedRowCount(), 0);
        NativeFunction.BIND_SET_BIND_DATA.call(info, boundSources.size(), 0);
        boundSources.add(source);
    }

    private void openScan(long[] arguments) {
        long info = arguments[0];
        ScanSource source = boundSources.get((int) NativeFunction.INIT_GET_BIND_DATA.call(info));
        List<Integer> columnIndexes = LongStream.range(0, NativeFunction.INIT_GET_COLUMN_COUNT.call(info))
                .mapToObj(index -> (int) NativeFunction.INIT_GET_COLUMN_INDEX.call(info, index))
                .toList();
        List<VectorType> types = columnIndexes.stream()
                .map(index -> VectorType.of(source.columns().get(index).type()))
                .toList();
        NativeFunction.INIT_SET_INIT_DATA.call(info, openScans.size(), 0);
        openScans.add(new OpenScan(source.opener().apply(columnIndexes), types));
    }

    private void fillChunk(long[] arguments) {
        OpenScan openScan = openScans.get((int) NativeFunction.FUNCTION_GET_INIT_DATA.call(arguments[0]));
        long chunk = arguments[1];
        List<VectorWriter> writers = new ArrayList<>();
        for (VectorType type : openScan.types()) {
            writers.add(new VectorWriter(
                    NativeFunction.DATA_CHUNK_GET_VECTOR.call(chunk, writers.size()), type, CHUNK_CAPACITY));
        }
        NativeFunction.DATA_CHUNK_SET_SIZE.call(chunk, openScan.scan().writeRows(writers, CHUNK_CAPACITY));
    }

    @Override
    public void close() {
        openScans.forEach(openScan -> openScan.scan().close());
    }
}
