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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT pg_terminate_backend(pid) FROM :sessions ORDER BY xact_start LIMIT 1",
                "SELECT pg_terminate_backend(pid) FROM :sessions ORDER BY xact_start OFFSET 1",
                "SELECT DISTINCT ON (usename) pg_terminate_backend(pid) FROM :sessions ORDER BY usename, backend_start",
                "SELECT count(pg_terminate_backend(pid)) FROM :sessions LIMIT (SELECT 0)",
                "SELECT count(pg_terminate_backend(pid)) FROM :sessions GROUP BY usename LIMIT 1",
                "SELECT pg_terminate_backend((SELECT pid FROM :sessions)) LIMIT (SELECT 0)",
                "SELECT count(*) FROM (SELECT pg_terminate_backend(pid) FROM :sessions) s",
                "SELECT state = 'active' AND pg_terminate_backend(pid) FROM :sessions",
                "SELECT CASE WHEN state = 'active' THEN (SELECT pg_terminate_backend(pid)) END FROM :sessions",
                "SELECT count(pg_terminate_backend(pid)) FILTER (WHERE state = (SELECT 'active')) FROM :sessions",
                "SELECT pid FROM :sessions AND pg_cancel_backend(pid)"
            })
    void refusesASignalThatCouldReachOtherSessionsThanInPostgres(String template) throws SQLException {
        assertSqlError(
                "0A000", () -> execute(template.replace(":sessions", "pg_stat_activity WHERE pid = " + analystId)));
        assertThat(queryRows(analyst, "SELECT 1")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(pg_terminate_backend(pid)) FROM :sessions LIMIT 1",
                "count(*) FILTER (WHERE pg_terminate_backend(pid)) FROM :sessions",
                "pg_terminate_backend(pid)::int FROM (SELECT pid FROM :sessions ORDER BY xact_start LIMIT 1) s",
                "CASE WHEN pid > 0 OR pid < 0 THEN pg_terminate_backend(pid) ELSE pg_cancel_backend(pid) END::int FROM :sessions",
                "pg_terminate_backend((SELECT pid FROM :sessions))::int LIMIT 1"
            })
    void signalsFromTheOutermostSelectList(String template) throws SQLException {
        assertThat(queryRows("SELECT " + template.replace(":sessions", "pg_stat_activity WHERE pid = " + analystId)))
                .containsExactly("1");
        waitForActivity();
    }

    @Test
    void refusesASignalForRowsThatMayNotBeFetched() throws SQLException {
        String sessions = " FROM pg_stat_activity WHERE pid = " + analystId;
        assertSqlError(
                "0A000", () -> execute("BEGIN; DECLARE c CURSOR FOR SELECT pg_terminate_backend(pid)" + sessions));
        execute("ROLLBACK");
        try (var statement = connection.createStatement()) {
            statement.setMaxRows(1);
            assertSqlError("0A000", () -> statement.executeQuery("SELECT pg_terminate_backend(pid)" + sessions));
            assertThat(queryRows(analyst, "SELECT 1")).containsExactly("1");

            statement.executeQuery("SELECT pg_cancel_backend(" + analystId + ")");
            statement.executeQuery("SELECT count(pg_terminate_backend(pid))" + sessions);
        }
        waitForActivity();
        assertThat(analyst.isValid(0)).isFalse();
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
