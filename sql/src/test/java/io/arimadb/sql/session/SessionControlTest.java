package io.arimadb.sql.session;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Listing, canceling and terminating sessions. The inherited connection is an administrator's. */
class SessionControlTest extends SqlTestBase {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private Connection analyst;
    private int analystId;

    @BeforeEach
    void connectAnalyst() throws SQLException {
        EmbeddedCluster cluster = EmbeddedCluster.getShared();
        analyst = cluster.connectAnalyst(cluster.getPort(), "control_analyst");
        analystId = analyst.unwrap(PGConnection.class).getBackendPID();
    }

    @AfterEach
    void closeAnalyst() throws SQLException {
        analyst.close();
    }

    @Test
    void listsSessionsWithoutOtherUsersStatementsOrPasswords() throws SQLException {
        execute(analyst, "ALTER USER control_analyst PASSWORD '" + EmbeddedCluster.PASSWORD + "'");
        waitForActivity("idle|<CREATE, ALTER or DROP USER>|f");
        execute(analyst, "BEGIN");
        assertThat(queryRows(analyst, "SELECT pg_backend_pid()")).containsExactly(Integer.toString(analystId));
        waitForActivity("idle in transaction|SELECT pg_backend_pid()|t");
        assertThat(queryRows(analyst, "SELECT DISTINCT state, query FROM pg_stat_activity WHERE usename = 'arimadb'"))
                .containsExactly("null|<insufficient privilege>");
    }

    @Test
    void cancelsAStatementAndKeepsItsSession() throws SQLException {
        CompletableFuture<?> failure = startSleep("57014");
        assertThat(queryRows("SELECT pg_cancel_backend(" + analystId + ")")).containsExactly("t");
        failure.join();
        assertThat(queryRows(analyst, "SELECT pg_cancel_backend(0), pg_cancel_backend(NULL)"))
                .containsExactly("f|null");
    }

    @Test
    void terminatesOnlyTheSelectedSessionAndRollsItBack() throws SQLException {
        execute(analyst, "CREATE TABLE t (ts int)");
        execute(analyst, "BEGIN; INSERT INTO t VALUES (1)");
        CompletableFuture<?> failure = startSleep("57P01");
        assertThat(
                        queryRows(
                                "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'active' AND usename = 'control_analyst'"))
                .containsExactly("t");
        failure.join();
        waitForActivity();
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("0");
    }

    @Test
    void terminatesAnIdleSessionButNotForAnotherAnalyst() throws SQLException {
        int administratorId = connection.unwrap(PGConnection.class).getBackendPID();
        assertSqlError("42501", () -> execute(analyst, "SELECT pg_terminate_backend(" + administratorId + ")"));
        assertSqlError("42501", () -> execute(analyst, "SELECT pg_cancel_backend(" + administratorId + ")"));
        execute("SELECT pg_terminate_backend(" + analystId + ")");
        waitForActivity();
        assertThat(analyst.isValid(0)).isFalse();
    }

    @Test
    void endsAnIdleTransaction() throws SQLException {
        assertThat(queryRows(analyst, "SHOW idle_in_transaction_session_timeout"))
                .containsExactly("1h");
        execute(analyst, "CREATE TABLE t (ts int)");
        execute(analyst, "BEGIN; INSERT INTO t VALUES (1); SET idle_in_transaction_session_timeout = 1");
        waitForActivity();
        assertSqlError("25P03", () -> execute(analyst, "COMMIT"));
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("0");
    }

    @Test
    void setConfigAcceptsOnlyTheCurrentValue() throws SQLException {
        assertThat(queryRows("SELECT set_config('TimeZone', 'UTC', false)")).containsExactly("UTC");
        assertSqlError("0A000", () -> execute("SELECT set_config('TimeZone', 'Europe/Berlin', false)"));
    }

    private CompletableFuture<?> startSleep(String expectedSqlState) {
        String sql = "SELECT pg_sleep(100000)";
        CompletableFuture<?> failure = CompletableFuture.runAsync(
                () -> assertSqlError(expectedSqlState, () -> execute(analyst, sql)), Thread::startVirtualThread);
        waitForActivity("active|" + sql + "|t");
        return failure;
    }

    private void waitForActivity(String... expectedRows) {
        String sql = "SELECT state, query, xact_start IS NOT NULL FROM pg_stat_activity WHERE pid = " + analystId;
        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(queryRows(sql)).containsExactly(expectedRows));
    }
}
