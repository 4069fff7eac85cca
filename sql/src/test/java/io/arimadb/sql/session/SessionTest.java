package io.arimadb.sql.session;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class SessionTest extends SqlTestBase {
    @Test
    void publishesATransactionOnlyAtItsCommit() throws SQLException {
        execute("CREATE TABLE t (ts bigint); INSERT INTO t VALUES (1)");
        try (Connection observer = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN; TRUNCATE t; ROLLBACK");
            execute("BEGIN; DELETE FROM t; INSERT INTO t VALUES (2)");
            assertThat(queryRows("TABLE t")).containsExactly("2");
            assertThat(queryRows(observer, "TABLE t")).containsExactly("1");

            execute("COMMIT");
            assertThat(queryRows(observer, "TABLE t")).containsExactly("2");
        }
    }

    @Test
    void rollsBackAFailedBlockEvenOnCommit() throws SQLException {
        execute("BEGIN; CREATE TABLE t (ts bigint)");
        assertSqlError("42601", () -> execute("INSERT t"));
        assertSqlError("25P02", () -> execute("SELECT 1"));
        execute("COMMIT");

        assertSqlError("42P01", () -> execute("TABLE t"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void runsSeveralStatementsAsOneImplicitTransaction(String queryMode) throws SQLException {
        try (Connection client =
                EmbeddedCluster.connect(EmbeddedCluster.getShared().getPort(), Map.of("preferQueryMode", queryMode))) {
            String script =
                    "CREATE TABLE t (ts bigint); INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (2); INSERT INTO t VALUES ('x')";
            assertSqlError("22P02", () -> execute(client, script));

            assertThat(queryRows(client, "TABLE t")).containsExactly("1");
        }
    }

    @Test
    void reportsAFailedCommitAndRecovers() throws SQLException {
        execute("BEGIN; CREATE TABLE t (ts bigint); INSERT INTO t VALUES (1)");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute(other, "CREATE TABLE t (ts bigint)");
        }

        assertThatThrownBy(() -> execute("COMMIT")).hasMessageContaining("\"t\"");
        assertThat(queryRows("TABLE t")).isEmpty();
    }

    @Test
    void scopesSettingsToTransactions() throws SQLException {
        execute("SET statement_timeout = 600000");
        execute("BEGIN; SET statement_timeout = '1h'; ROLLBACK");
        execute("BEGIN; SET LOCAL statement_timeout TO '2h'");
        assertThat(queryRows("SHOW statement_timeout")).containsExactly("2h");
        execute("COMMIT");
        assertThat(queryRows("SHOW ALL")).contains("statement_timeout|10min");

        execute("DISCARD ALL");
        assertThat(queryRows("SHOW statement_timeout")).containsExactly("0");
        assertSqlError("42704", () -> execute("SET missing = 1"));
        assertSqlError("22023", () -> execute("SET TIME ZONE 'Unknown/Zone'")).hasMessageContaining("Unknown/Zone");
        assertSqlError("0A000", () -> execute("SET TIME ZONE INTERVAL '+10:00' HOUR TO MINUTE"));
        assertSqlError("22023", () -> execute("SET client_encoding = 'LATIN1'"));
        for (String assignment : List.of("extra_float_digits = 4", "synchronous_commit = x", "xmloption = x")) {
            assertSqlError("22023", () -> execute("SET " + assignment));
        }
        assertSqlError("0A000", () -> execute("SET search_path = public, madlib"));
        assertSqlError("0A000", () -> execute("SET extra_float_digits = 0"));
        execute("SET extra_float_digits = 3; SET search_path = '$user', analytics, PUBLIC, pg_catalog");
        assertThat(queryRows("SHOW search_path")).containsExactly("\"$user\", analytics, public, pg_catalog");
    }

    @Test
    void refusesWritesInAReadOnlyTransaction() throws SQLException {
        assertSqlError("25006", () -> execute("BEGIN READ ONLY; CREATE TABLE t (ts bigint)"));
        execute("ROLLBACK; CREATE TABLE t (ts bigint)");
        execute("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY");
        assertSqlError("25006", () -> execute("DROP TABLE t"));
    }

    @Test
    void fetchesFromACursorOnItsSnapshot() throws SQLException {
        execute("CREATE TABLE t (ts bigint); INSERT INTO t VALUES (1), (2), (3)");
        execute("BEGIN; DECLARE c CURSOR FOR SELECT ts FROM t ORDER BY ts; INSERT INTO t VALUES (4)");

        assertThat(queryRows("FETCH 2 FROM c")).containsExactly("1", "2");
        assertThat(queryRows("FETCH ALL c")).containsExactly("3");
        assertThat(queryRows("FETCH c")).isEmpty();
        execute("CLOSE c");
        assertSqlError("34000", () -> execute("FETCH c"));
    }

    @Test
    void cancelsOnRequestAndKeepsTheConnection() throws SQLException {
        CompletableFuture<Void> query = CompletableFuture.runAsync(
                () -> assertSqlError("57014", () -> execute("SELECT pg_sleep(600)"))
                        .hasMessageContaining("user request"),
                Thread::startVirtualThread);
        await().atMost(Duration.ofMinutes(5)).until(() -> {
            connection.unwrap(PGConnection.class).cancelQuery();
            return query.isDone();
        });

        assertThat(query).isCompleted();
        assertThat(queryRows("SELECT 1")).containsExactly("1");
    }

    @Test
    void cancelsAtTheStatementTimeout() throws SQLException {
        try (Connection client =
                EmbeddedCluster.connect(EmbeddedCluster.getShared().getPort(), Map.of("preferQueryMode", "simple"))) {
            assertSqlError(
                            "57014",
                            () -> execute(
                                    client,
                                    "CREATE TABLE t (ts bigint); SET statement_timeout = 50; SELECT pg_sleep(600)"))
                    .hasMessageContaining("statement timeout");
            assertSqlError("42P01", () -> execute(client, "TABLE t"));
        }
    }

    @Test
    void findsAnUnqualifiedTableOnlyIfTheSearchPathHasPublic() throws SQLException {
        execute("CREATE TABLE t (ts bigint)");
        for (String path : List.of("analytics", "''", "'a, public'", "pg_catalog")) {
            execute("SET search_path = " + path);
            for (String sql : List.of(
                    "TABLE t",
                    "TABLE arima_fits",
                    "INSERT INTO t VALUES (1)",
                    "INSERT INTO public.t TABLE t",
                    "DROP TABLE t")) {
                assertSqlError("42P01", () -> execute(sql)).hasMessageContaining("search_path");
            }
            execute("INSERT INTO public.t VALUES (1)");
        }
        assertThat(queryRows("SELECT count(*), current_schema(), current_schemas(true) FROM public.t"))
                .containsExactly("4|pg_catalog|{pg_catalog}");
        assertThat(queryRows("SELECT pg_table_is_visible(oid) FROM pg_class WHERE relname = 't'"))
                .containsExactly("f");
        execute("SET search_path = analytics, public");
        assertThat(queryRows("SELECT count(*), current_schema(), current_schemas(true) FROM t"))
                .containsExactly("4|public|{pg_catalog,public}");
    }
}
