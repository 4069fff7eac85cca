package io.arimadb.sql.session;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.KeyedSemaphore;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.SqlLimits;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import io.arimadb.storage.KeyRange;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;

/** Small versions of {@code arimadb bench overload}: an analyst is at a limit, and the administrator is not affected. */
class OverloadTest extends SqlTestBase {
    private static final String USER = "overload_analyst";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final EmbeddedCluster cluster = EmbeddedCluster.getShared();
    private final MemoryBudget budget = cluster.getCoordinator().getMemoryBudget();
    private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    private Connection analyst;
    private UserIdentity identity;
    private long initialChunkBytes;

    @BeforeEach
    void connectAnalyst() throws SQLException {
        analyst = cluster.connectAnalyst(cluster.getPort(), USER);
        identity = cluster.getCoordinator()
                .getCatalog()
                .read()
                .findUser(USER)
                .orElseThrow()
                .identity();
        Metrics.addRegistry(metrics);
        initialChunkBytes = budget.getUserBytes("(chunks)");
    }

    /** Only caches may remain, and of the cached chunks only those of other classes' tables. */
    @AfterEach
    void checkThatAllMemoryIsReleased() throws SQLException {
        Metrics.removeRegistry(metrics);
        analyst.close();
        connection.close();
        try (Connection cleanup = cluster.connect()) {
            execute(cleanup, "DROP TABLE IF EXISTS t; DROP VIEW IF EXISTS tariffs");
        }
        await().atMost(TIMEOUT).until(() -> budget.getUserBytes("(chunks)") <= initialChunkBytes);
        await().atMost(TIMEOUT)
                .until(() ->
                        budget.getReservedBytes() == budget.getUserBytes("(caches)") + budget.getUserBytes("(chunks)"));
    }

    /** Series that earlier tests left in the cache hold a part of the budget. */
    private MemoryBudget.Reservation fillShare() {
        return budget.reserveBytes(
                identity, "a test", budget.getShareBytes(identity) - budget.getUserBytes(identity), Duration.ZERO);
    }

    @Test
    void largeStatementQueuesAndCanTimeOut() throws Exception {
        execute(analyst, "CREATE TABLE t (ts int)");
        String insert = IntStream.range(0, 5000)
                .mapToObj(key -> "(" + key + ")")
                .collect(joining(",", "INSERT INTO t VALUES ", ""));
        FutureTask<Integer> queued = new FutureTask<>(() -> execute(analyst, insert));
        try (var _ = fillShare()) {
            // A connection of its own has the timeout, so no other statement runs under it.
            try (Connection timed = cluster.connectAnalyst(cluster.getPort(), USER)) {
                execute(timed, "SET statement_timeout = 100");
                assertSqlError("57014", () -> execute(timed, insert));
            }
            assertThat(execute(insert)).isEqualTo(5000);
            Thread.startVirtualThread(queued);
            await().atMost(TIMEOUT).until(() -> budget.getWaitingCount() == 1);
        }
        assertThat(queued.get()).isEqualTo(5000);
    }

    @Test
    void shortQueryOfALargeViewQueuesWithoutHoldingMemory() throws Exception {
        createLargeView();
        String query = "SELECT count(*) FROM (TABLE tariffs" + " UNION ALL TABLE tariffs".repeat(5) + ") AS copies";
        FutureTask<List<String>> queued = new FutureTask<>(() -> queryRows(analyst, query));
        evictCaches();
        try (var filler = fillShare()) {
            // This leaves room for one expansion of the view, but not for all.
            filler.shrinkTo(filler.getByteCount() - (32 << 20));
            Thread.startVirtualThread(queued);
            await().atMost(TIMEOUT).until(() -> budget.getWaitingCount() == 1 || queued.isDone());
            assertThat(queued).isNotDone();
            assertThat(budget.getUserBytes(identity)).isEqualTo(filler.getByteCount());
        }
        assertThat(queued.get()).containsExactly("18000");
    }

    @Test
    void planIsChargedWhileItsCursorIsOpen() throws SQLException {
        createLargeView();
        execute(analyst, "BEGIN; DECLARE c CURSOR FOR SELECT count(*) FROM tariffs");
        assertThat(budget.getUserBytes(identity)).isPositive();
        execute(analyst, "CLOSE c");
        assertThat(budget.getUserBytes(identity)).isZero();
    }

    @Test
    void shortPreparedQueriesWithManyColumnsAreReserved() throws SQLException {
        execute(IntStream.range(0, 1000)
                .mapToObj(index -> "c" + index + " int")
                .collect(joining(",", "CREATE TABLE t (", ")")));
        for (int index = 0; index < 5; index++) {
            try (var statement = analyst.prepareStatement("TABLE t LIMIT " + index)) {
                statement.unwrap(PGStatement.class).setPrepareThreshold(1);
                statement.execute();
            }
        }
        assertThat(budget.getUserBytes(identity)).isPositive();
    }

    @Test
    void idlePlanIsEvictedAndCompiledAgain() throws SQLException {
        execute("CREATE TABLE t AS SELECT 7 AS ts");
        try (var statement = analyst.prepareStatement("SELECT ts + 1 FROM t")) {
            statement.unwrap(PGStatement.class).setPrepareThreshold(1);
            for (int round = 0; round < 2; round++) {
                evictCaches();
                long cachedBytes = budget.getUserBytes("(caches)");
                try (var result = statement.executeQuery()) {
                    assertThat(result.next()).isTrue();
                    assertThat(result.getInt(1)).isEqualTo(8);
                }
                assertThat(budget.getUserBytes("(caches)")).isGreaterThan(cachedBytes);
            }
        }
    }

    /** Asks for the share that the user would have without the caches. */
    private void evictCaches() {
        await().atMost(TIMEOUT).until(() -> {
            try (var reservation = budget.openReservation(identity, "a test")) {
                long freeBytes =
                        budget.getCapacityBytes() - budget.getReservedBytes() + budget.getUserBytes("(caches)");
                var _ = reservation.tryResizeByEviction(freeBytes / 3 * 2);
                return budget.getUserBytes("(caches)") == 0;
            }
        });
    }

    private void createLargeView() throws SQLException {
        execute(IntStream.range(0, 3000)
                .mapToObj(id -> "(%d, %d)".formatted(id, id % 97))
                .collect(joining(",", "CREATE VIEW tariffs AS VALUES ", "")));
    }

    @Test
    void cursorPastTheShareIsRefusedWithTheLimit() throws SQLException {
        execute("SELECT arima_generate('t', 100000)");
        execute(analyst, "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t ORDER BY ts; FETCH 1 FROM c");
        assertThat(budget.getUserBytes(identity)).isPositive();
        try (var _ = fillShare()) {
            assertSqlError("53200", () -> execute(analyst, "DECLARE d CURSOR FOR SELECT * FROM t ORDER BY ts"))
                    .hasMessageContainingAll("a table scan", USER, "memory budget");
            assertThat(queryRows("SELECT count(DISTINCT ts) FROM t")).containsExactly("100000");
        }
    }

    @Test
    void recreatedUserHasANewShare() throws SQLException {
        execute("SELECT arima_generate('t', 1000)");
        try (var _ = fillShare()) {
            execute("DROP USER " + USER);
            try (Connection successor = cluster.connectAnalyst(cluster.getPort(), USER)) {
                assertThat(queryRows(successor, "SELECT * FROM t ORDER BY ts")).hasSize(1000);
            }
        }
    }

    @Test
    void userNamedLikeAnInternalShareDoesNotUseIt() throws SQLException {
        execute("SELECT arima_generate('t', 1000)");
        execute("CREATE USER \"(copies)\" PASSWORD 'secret'");
        try (Connection namesake =
                EmbeddedCluster.connect(cluster.getPort(), Map.of("user", "(copies)", "password", "secret"))) {
            execute(namesake, "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t ORDER BY ts; FETCH 1 FROM c");
            assertThat(budget.getUserBytes("(copies)")).isZero();
        }
    }

    @Test
    void scanQueuesWhenItOpensAndInEachLaterStatement() throws Exception {
        execute("SELECT arima_generate('t', 1000)");
        KeyedSemaphore<UserIdentity> permitsByUser = new KeyedSemaphore<>(1);
        Semaphore permits = permitsByUser.getSemaphore(identity);
        ScanAdmission admission = new ScanAdmission(permitsByUser, identity);
        ScanRequest request =
                new ScanRequest("t", List.of(0), KeyRange.ALL, ScanRequest.RowOrder.UNORDERED, ScanRequest.NO_LIMIT);
        try (Transaction transaction = cluster.getCoordinator().getTables().begin(identity);
                ReadView view = transaction.openView();
                RowCursor scan = callAfterQueueing(permits, () -> admission.openScan(view, request))) {
            admission.releasePermit();
            assertThat(callAfterQueueing(permits, scan::readBatch)).isNotNull();
            admission.releasePermit();
            await().atMost(TIMEOUT).until(() -> permits.availablePermits() == 1);
        }
    }

    /** Holds the only permit until {@code action} waits for it. */
    private static <T extends @Nullable Object> T callAfterQueueing(Semaphore permits, Callable<T> action)
            throws Exception {
        permits.acquire();
        FutureTask<T> result = new FutureTask<>(action);
        Thread.startVirtualThread(result);
        await().atMost(TIMEOUT).until(permits::hasQueuedThreads);
        permits.release();
        return result.get();
    }

    @Test
    void sessionsBlockedInAScanDoNotBlockTheirUsersOtherScans() throws SQLException {
        execute("SELECT arima_generate('t', 1000000)");
        List<Connection> stalled = new ArrayList<>();
        try {
            while (stalled.size() <= SqlLimits.ADMISSION_PERMIT_COUNT) {
                stalled.add(cluster.connectAnalyst(cluster.getPort(), USER));
                // The rows exceed the socket buffers, and the client reads none of them.
                stalled.getLast().unwrap(PGConnection.class).getCopyAPI().copyOut("COPY t TO STDOUT");
            }
            assertThat(queryRows(analyst, "SELECT ts FROM t ORDER BY ts LIMIT 5"))
                    .hasSize(5);
        } finally {
            for (Connection session : stalled) {
                session.abort(Runnable::run);
            }
        }
    }

    @Test
    void forecastIsReservedWhileItsCursorIsOpen() throws SQLException {
        execute("SELECT arima_generate('t', 100)");
        String fitId = queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)')")
                .getFirst();
        String forecast = "SELECT * FROM arima_forecast(%s, 100000)".formatted(fitId);
        execute(analyst, "BEGIN; DECLARE c CURSOR FOR " + forecast + "; FETCH 1 FROM c");
        assertThat(budget.getUserBytes(identity)).isBetween(100_000L * 48, 100_000L * 100);
        execute(analyst, "CLOSE c");
        assertThat(budget.getUserBytes(identity)).isZero();
        try (var _ = fillShare()) {
            assertSqlError("53200", () -> execute(analyst, forecast))
                    .hasMessageContainingAll("a forecast", USER, "memory budget");
        }
    }

    @Test
    void statementEndsWhenItsClientDisconnects() throws SQLException {
        execute(analyst, "CREATE TABLE t (ts bigint)");
        String activity = "SELECT state FROM pg_stat_activity WHERE query LIKE 'INSERT%' AND pid = "
                + analyst.unwrap(PGConnection.class).getBackendPID();
        Thread.startVirtualThread(
                new FutureTask<>(
                        () -> execute(
                                analyst,
                                "INSERT INTO t SELECT sum((a + b) % 7) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b")));
        await().atMost(TIMEOUT).until(() -> queryRows(activity).contains("active"));
        analyst.abort(Runnable::run);
        await().atMost(TIMEOUT).until(() -> queryRows(activity).isEmpty());
        assertThat(queryRows("SELECT * FROM t")).isEmpty();
    }

    @Test
    void manySmallCursorsAreReserved() throws SQLException {
        execute(analyst, "BEGIN");
        for (int index = 0; index < 40; index++) {
            execute(analyst, "DECLARE c%d CURSOR FOR SELECT '%s'".formatted(index, "x".repeat(500)));
        }
        assertThat(budget.getUserBytes(identity)).isGreaterThan(40 * 500);
        try (var _ = fillShare()) {
            execute(analyst, "ROLLBACK");
        }
        assertThat(budget.getUserBytes(identity)).isZero();
    }

    @Test
    void canceledSessionWhoseClientDoesNotReadIsClosed() throws SQLException {
        PGConnection client = analyst.unwrap(PGConnection.class);
        String activity = "SELECT state FROM pg_stat_activity WHERE pid = " + client.getBackendPID();
        // The call returns at the first bytes of the only row, which exceeds the socket buffers.
        client.getCopyAPI()
                .copyOut("COPY (SELECT string_agg(repeat('x', 1000000), '') FROM generate_series(1, 16)) TO STDOUT");
        client.cancelQuery();
        await().atMost(TIMEOUT).until(() -> queryRows(activity).isEmpty());
    }

    @Test
    void resultRowPastItsLimitIsRefused() throws SQLException {
        assertSqlError(
                "54000",
                () -> execute(analyst, "SELECT string_agg(repeat('x', 1000000), '') FROM generate_series(1, 34)"));
        assertThat(queryRows(analyst, "SELECT 1 + 1")).containsExactly("2");
    }

    @Test
    void statementPastTheProcessLimitEndsOnlyItsProcess() throws SQLException {
        execute("BEGIN; DECLARE c CURSOR FOR SELECT g * 2 FROM generate_series(1, 1000000) g");
        assertSqlError(
                        "53200",
                        () -> execute(
                                analyst,
                                "SELECT count(*) FROM (SELECT generate_series(g, g + 999998) FROM generate_series(1, 50000) g) s"))
                .hasMessageContaining("limit of");
        assertThat(queryRows("FETCH 5000 FROM c")).hasSize(5000);
        assertThat(queryRows(analyst, "SELECT 1 + 1")).containsExactly("2");
    }

    @Test
    void statementThatIgnoresInterruptsEndsAtItsTimeout() throws SQLException {
        execute("BEGIN; DECLARE c CURSOR FOR SELECT g * 2 FROM generate_series(1, 1000000) g");
        // The timeout must not expire while the analyst still waits for a process.
        assertThat(queryRows(analyst, "SELECT 1 + 1")).containsExactly("2");
        execute(analyst, "SET statement_timeout = '1s'");
        Counter kills = metrics.counter("arimadb.sql.query.process.kills", "cause", "cancellation");
        // Each match takes 1e10 steps in little memory, and DuckDB checks for an interrupt only after all 100 rows.
        assertSqlError(
                "57014",
                () -> execute(
                        analyst,
                        "SELECT (repeat('a', 200000) || g) LIKE '%' || repeat('a_', 50000) || 'b%' FROM generate_series(1, 100) g"));
        // Without a kill, the statement would have stopped by itself, and the test would show nothing.
        await().atMost(TIMEOUT).until(() -> kills.count() == 1);
        execute(analyst, "RESET statement_timeout");
        assertThat(queryRows(analyst, "SELECT 1 + 1")).containsExactly("2");
        assertThat(queryRows("FETCH 5000 FROM c")).hasSize(5000);
    }

    @Test
    void statusConditionSelectsTheSameFitsAsAFilter() throws SQLException {
        execute("SELECT arima_generate('t', 100)");
        execute("SELECT * FROM arima_fit('t', 'value', '(1,0,0)')");
        String sql = "SELECT count(*) FROM arima_fits WHERE source_table = 't' AND ";
        assertThat(queryRows(sql + "status = 'running'")).containsExactly("0");
        assertThat(queryRows(sql + "status = 'complete' AND status = 'failed'")).containsExactly("0");
        assertThat(queryRows(sql + "status = NULL")).containsExactly("0");
        assertSqlError("42883", () -> execute(sql + "status = 1"));
        assertThat(queryRows(sql + "(status = 'running' OR status = 'complete')"))
                .isEqualTo(queryRows(sql + "status = 'complete'"))
                .doesNotContain("0");
    }
}
