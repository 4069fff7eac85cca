package io.arimadb.sql.query.duckdb;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.arimadb.common.Blocking;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A DuckDB connection for one statement. It owns the native memory of that statement and of its result. */
final class DatabaseConnection implements AutoCloseable {
    private final Arena outputArena = Arena.ofAuto();
    private final MemorySegment statementPointer = outputArena.allocate(JAVA_LONG);
    private final MemorySegment result = outputArena.allocate(NativeFunction.RESULT_LAYOUT);
    private final ScanFunction scanFunction;
    private final ScalarCalls scalarCalls;
    private final Consumer<DatabaseConnection> closeListener;
    private long handle;
    private volatile @Nullable Thread callingThread;

    DatabaseConnection(
            long database,
            ScanFunction scanFunction,
            ScalarCalls scalarCalls,
            Consumer<DatabaseConnection> closeListener) {
        this.scanFunction = scanFunction;
        this.scalarCalls = scalarCalls;
        this.closeListener = closeListener;
        MemorySegment output = outputArena.allocate(JAVA_LONG);
        DuckDbErrors.checkState(NativeFunction.CONNECT.call(database, output.address()), "connect");
        handle = output.get(JAVA_LONG, 0);
    }

    void registerFunctions() {
        ScanFunction.registerFunction(handle);
        runScript(scalarCalls.registerFunctions(handle));
    }

    void runScript(String script) {
        try (Arena arena = Arena.ofConfined()) {
            callInterruptibly(() ->
                    NativeFunction.QUERY.call(handle, arena.allocateFrom(script).address(), result.address()));
            checkResult();
        } finally {
            NativeFunction.DESTROY_RESULT.call(result.address());
        }
    }

    NativeStatement prepareStatement(String sql) {
        try (Arena arena = Arena.ofConfined()) {
            long state = callInterruptibly(() ->
                    NativeFunction.PREPARE.call(handle, arena.allocateFrom(sql).address(), statementPointer.address()));
            long statement = statementPointer.get(JAVA_LONG, 0);
            DuckDbErrors.checkMessage(NativeFunction.PREPARE_ERROR.call(statement));
            DuckDbErrors.checkState(state, "prepare the statement");
            return new NativeStatement(this, statement);
        }
    }

    /** Starts the prepared statement, and returns the types of its result. */
    List<VectorType> startExecution() {
        long state = callInterruptibly(() ->
                NativeFunction.EXECUTE_PREPARED_STREAMING.call(statementPointer.get(JAVA_LONG, 0), result.address()));
        checkResult();
        DuckDbErrors.checkState(state, "execute the statement");
        return LongStream.range(0, NativeFunction.COLUMN_COUNT.call(result.address()))
                .map(index -> NativeFunction.COLUMN_LOGICAL_TYPE.call(result.address(), index))
                .mapToObj(type -> VectorType.readAndDestroy(type).orElseThrow())
                .toList();
    }

    /** Returns the next chunk of the result, which the caller destroys, or 0 at the end. */
    long fetchChunk() {
        long chunk = callInterruptibly(() -> NativeFunction.fetchChunk(result));
        if (chunk == 0) {
            checkResult();
        }
        return chunk;
    }

    private void checkResult() {
        DuckDbErrors.checkMessage(NativeFunction.RESULT_ERROR.call(result.address()));
    }

    private long callInterruptibly(LongSupplier nativeCall) {
        checkState(handle != 0, "the connection is closed");
        if (Thread.currentThread().isInterrupted()) {
            throw Blocking.toCanceled(new InterruptedException());
        }
        callingThread = Thread.currentThread();
        try {
            return scanFunction.callWithCallbacks(() -> scalarCalls.callWithCallbacks(nativeCall));
        } finally {
            callingThread = null;
        }
    }

    /** Cancels the running native call if its thread is interrupted, which native code does not notice. */
    synchronized void forwardInterrupt() {
        Thread thread = callingThread;
        if (thread != null && thread.isInterrupted() && handle != 0) {
            NativeFunction.INTERRUPT.call(handle);
        }
    }

    @Override
    public synchronized void close() {
        if (handle == 0) {
            return;
        }
        closeListener.accept(this);
        NativeFunction.DESTROY_RESULT.call(result.address());
        NativeFunction.DESTROY_PREPARE.call(statementPointer.address());
        NativeFunction.DISCONNECT.release(handle);
        handle = 0;
        scanFunction.close();
    }
}
