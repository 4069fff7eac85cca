package io.arimadb.sql.query;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import io.arimadb.sql.pgcatalog.base.BaseViews;
import io.arimadb.sql.query.duckdb.EmbeddedDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a query must not reach. The only file named here is one that the test creates. */
class QueryIsolationTest extends SqlTestBase {
    @TempDir
    Path directory;

    private String createFile() throws IOException {
        return SqlQuoting.quoteString(
                Files.writeString(directory.resolve("data.csv"), "a\n1\n").toString());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT * FROM read_csv(:file)                                           | 42883
            SELECT (SELECT content FROM read_text(:file))                           | 42883
            SELECT 1 ORDER BY (SELECT 1 FROM glob(:file))                           | 42883
            SELECT * FROM :file                                                     | 42P01
            SELECT * FROM duckdb_settings()                                         | 42883
            SELECT * FROM query('SELECT 1')                                         | 42883
            SELECT * FROM arimadb_scan('users')                                     | 42883
            SELECT main.current_setting('secret_directory')                         | 42883
            SELECT current_setting('secret_directory')                              | 42704
            SELECT json_serialize_plan('SELECT 1')                                  | 42883
            SELECT * FROM duckdb_views                                              | 42P01
            WITH RECURSIVE duckdb_views AS (TABLE duckdb_views) TABLE duckdb_views  | 42P01
            SELECT * FROM system.pg_catalog.pg_settings                             | 0A000
            WITH gone AS (DELETE FROM pg_enum RETURNING *) TABLE gone               | 0A000
            SELECT * FROM pg_authid                                                 | 42P01
            """)
    void refusesTheObjectsOfTheEmbeddedEngine(String sql, String sqlState) {
        assertSqlError(sqlState, () -> execute(sql.replace(":file", createFile())));
    }

    @Test
    void locksTheEmbeddedEngineAsASecondBarrier() throws IOException {
        try (EmbeddedDatabase database = new EmbeddedDatabase(List.of(), "", BaseViews::describeBaseView)) {
            for (String sql :
                    List.of("SET enable_external_access = true", "SELECT * FROM read_csv(" + createFile() + ")")) {
                assertThatThrownBy(
                                () -> database.executeQuery(sql, _ -> null, BaseViews::describeBaseView, ZoneOffset.UTC)
                                        .close())
                        .hasMessageMatching(".*(locked|disabled).*");
            }
        }
    }

    @Test
    void keepsUserTextAsText() throws SQLException {
        String text = "'); SELECT \"x\" \\ $1 /* -- é";
        String name = SqlQuoting.quoteIdentifier(text);
        execute("CREATE TABLE t (ts int, %s text); INSERT INTO t VALUES (1, %s)"
                .formatted(name, SqlQuoting.quoteString(text)));
        assertThat(queryRows("WITH %1$s AS (TABLE t) SELECT %1$s.%1$s AS %1$s FROM %1$s WHERE %1$s = %2$s"
                        .formatted(name, SqlQuoting.quoteString(text))))
                .containsExactly(text);
    }

    @Test
    void hidesUncommittedRowsAndTablesFromOtherSessions() throws SQLException {
        execute("CREATE TABLE t (ts int)");
        connection.setAutoCommit(false);
        execute("INSERT INTO t VALUES (1); CREATE TABLE u (ts int)");
        String sql = "SELECT (SELECT count(*) FROM t), (SELECT ts FROM t), to_regclass('u') IS NOT NULL";
        assertThat(queryRows(sql)).containsExactly("1|1|t");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            assertThat(queryRows(other, sql)).containsExactly("0|null|f");
        }
    }

    @Test
    void restrictsAnAnalyst() throws SQLException {
        execute("CREATE USER query_analyst PASSWORD 'analyst password'");
        execute("SELECT arima_generate('t', 100)");
        String searchId = queryRows("SELECT search_id FROM arima_fit('t', 'value', '(1,0,0)')")
                .getFirst();
        assertThat(queryRows("SELECT current_user")).containsExactly("arimadb");
        try (Connection analyst = EmbeddedCluster.connect(
                EmbeddedCluster.getShared().getPort(),
                Map.of("user", "query_analyst", "password", "analyst password"))) {
            assertThat(queryRows(analyst, "SELECT current_user")).containsExactly("query_analyst");
            assertThat(queryRows(analyst, "SELECT DISTINCT rolpassword FROM pg_roles"))
                    .containsExactly("********");
            assertSqlError("42501", () -> execute(analyst, "SELECT arimadb_decommission_worker(1)"));
            assertSqlError("42501", () -> execute(analyst, "SELECT arima_cancel(" + searchId + ")"));
            assertSqlError("42501", () -> execute(analyst, "SELECT arima_delete(" + searchId + ")"));
        }
        execute("DROP USER query_analyst");
    }
}
