package io.arimadb.sql.query.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.GuardedTask;
import io.arimadb.expression.function.ScalarFunction;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.sql.query.ResultColumn;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An in-memory DuckDB instance without access to files other than its spilled rows, the network, extensions or its own settings. Thread-safe. */
public final class EmbeddedDatabase implements Database, AutoCloseable {

    private static final long INTERRUPT_POLL_MILLIS = 50;

    /**
     * The first two disabled optimizers would merge expressions that differ only in equal intervals, such as 1 month and 30
     * days. The third causes an internal error for an unused aggregate of a correlated subquery.
     * The fourth removes a join whose duplicates a LIMIT or a window function counts.
     *
     * <p>All threads are external, so each statement runs on its caller's. With one, DuckDB grows a hash table until it cannot spill it. With three or more, it
     * keeps many partial states of each group, which are slow to merge for an ordered aggregate.
     *
     * <p>Spilled rows are encrypted for the authentication tags, which are DuckDB's only check of those files. Its built-in cipher is unsafe only for secrecy.
     */
    private static final String SETTINGS = """
            SET threads = 2;
            SET external_threads = 2;
            SET allocator_flush_threshold = '16MiB';
            SET allocator_bulk_deallocation_flush_threshold = '16MiB';
            SET async_threads = 0;
            SET memory_limit = '%dMiB';
            SET temp_directory = %%s;
            SET force_mbedtls_unsafe = true;
            SET temp_file_encryption = true;
            SET GLOBAL integer_division = true;
            SET GLOBAL ieee_floating_point_ops = false;
            SET GLOBAL default_null_order = 'postgres';
            SET GLOBAL TimeZone = 'UTC';
            SET GLOBAL Calendar = 'gregorian';
            SET autoinstall_known_extensions = false;
            SET autoload_known_extensions = false;
            SET disabled_optimizers = 'common_subexpressions,common_aggregate,partial_aggregate_pushdown,join_elimination';
            SET enable_external_access = false;
            SET lock_configuration = true;
            """.formatted(MEMORY_LIMIT_MIB);

    private final Set<DatabaseConnection> connections = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService interruptPoller = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("query-interrupt-poller").daemon().factory());
    private final List<ScalarFunction> functions;
    private long handle;

    /**
     * Opens a database and runs {@code setupScript} in it.
     *
     * @param sourcesByName the sources that the script's views and macros refer to
     */
    public EmbeddedDatabase(
            List<ScalarFunction> functions, String setupScript, Function<String, ScanSource> sourcesByName) {
        this(functions, setupScript, sourcesByName, "");
    }

    /** @param spillDirectory is created when sorts, joins or groups first exceed the memory limit. If it is empty, they then fail */
    public EmbeddedDatabase(
            List<ScalarFunction> functions,
            String setupScript,
            Function<String, ScanSource> sourcesByName,
            String spillDirectory) {
        this.functions = ImmutableList.<ScalarFunction>builder()
                .add(ScalarCalls.PACK_INTERVAL)
                .addAll(functions)
                .build();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment output = arena.allocate(JAVA_LONG);
            DuckDbErrors.checkState(NativeFunction.CREATE_CONFIG.call(output.address()), "create its configuration");
            long config = output.get(JAVA_LONG, 0);
            // By default, an internal error in one statement makes all later statements fail.
            DuckDbErrors.checkState(
                    NativeFunction.SET_CONFIG.call(
                            config,
                            arena.allocateFrom("disable_database_invalidation").address(),
                            arena.allocateFrom("true").address()),
                    "set its configuration");
            long state = NativeFunction.OPEN_EXT.call(0, output.address(), config, 0);
            NativeFunction.DESTROY_CONFIG.release(config);
            DuckDbErrors.checkState(state, "start");
            handle = output.get(JAVA_LONG, 0);
        }
        try (DatabaseConnection connection = connect(sourcesByName, ZoneOffset.UTC)) {
            connection.registerFunctions();
            connection.runScript(SETTINGS.formatted(SqlQuoting.quoteString(spillDirectory)) + setupScript);
        }
        var _ = interruptPoller.scheduleWithFixedDelay(
                new GuardedTask("query interruption", () -> connections.forEach(DatabaseConnection::forwardInterrupt)),
                INTERRUPT_POLL_MILLIS,
                INTERRUPT_POLL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public List<ResultColumn> describeQuery(String sql, Function<String, ScanSource> sourcesByName) {
        try (DatabaseConnection connection = connect(sourcesByName, ZoneOffset.UTC)) {
            return connection.prepareStatement(sql).getColumns();
        }
    }

    @Override
    public ResultCursor executeQuery(
            String sql,
            Function<String, @Nullable String> parametersByName,
            Function<String, ScanSource> sourcesByName,
            ZoneId timeZone) {
        DatabaseConnection connection = connect(sourcesByName, timeZone);
        try {
            return connection.prepareStatement(sql).execute(parametersByName);
        } catch (RuntimeException | Error e) {
            connection.close();
            throw e;
        }
    }

    private synchronized DatabaseConnection connect(Function<String, ScanSource> sourcesByName, ZoneId timeZone) {
        if (handle == 0) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "the coordinator is shutting down");
        }
        DatabaseConnection connection = new DatabaseConnection(
                handle, new ScanFunction(sourcesByName), new ScalarCalls(functions, timeZone), connections::remove);
        connections.add(connection);
        return connection;
    }

    /** Open cursors stay usable: the native instance is freed with the last of them. */
    @Override
    public synchronized void close() {
        interruptPoller.shutdownNow();
        NativeFunction.CLOSE.release(handle);
        handle = 0;
    }
}
