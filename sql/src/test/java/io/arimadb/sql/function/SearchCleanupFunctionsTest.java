package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cluster is shared, so each deletion names a table of this class, and no retention is short enough to take effect. */
class SearchCleanupFunctionsTest extends SqlTestBase {
    private static final String DELETE_SQL =
            "SELECT search_count FROM arima_delete_searches(now() + interval '1 day', 'cleanup_source'%s)";
    private static final String FIT_SQL = "SELECT search_id FROM arima_fit('%s', 'value', '(1,0,0)', request_id => %s)";

    @BeforeEach
    void createTable() throws SQLException {
        execute("SELECT * FROM arima_generate('cleanup_source', 500, ar => ARRAY[0.5])");
    }

    @AfterEach
    void dropTable() throws SQLException {
        execute("DROP TABLE cleanup_source");
        execute(DELETE_SQL.formatted(""));
    }

    @Test
    void deletionSelectsByTimeAndTableAndFreesTheRequestId() throws SQLException {
        execute("SELECT * FROM arima_generate('t', 500, ar => ARRAY[0.5])");
        String otherId = runSearch("t", "NULL");
        String deletedId = runSearch("cleanup_source", "'cleanup_request'");
        execute(FIT_SQL.formatted("cleanup_source", "NULL"));

        assertThat(queryRows(
                        "SELECT arima_delete_searches(now() - interval '1 day', source_table => 'cleanup_source')"))
                .containsExactly("0");
        assertThat(queryRows(DELETE_SQL.formatted(""))).containsExactly("2");

        assertThat(queryRows(
                        "SELECT search_id FROM arima_fits WHERE search_id IN (%s, %s)".formatted(otherId, deletedId)))
                .containsExactly(otherId);
        assertThat(runSearch("cleanup_source", "'cleanup_request'")).isNotEqualTo(deletedId);
    }

    @Test
    void madlibModelKeepsItsSearchWhileItsTableCanBeRestored() throws SQLException {
        execute("SELECT madlib.arima_train('cleanup_source', 'cleanup_model', 'ts', 'value')");
        assertThat(queryRows(DELETE_SQL.formatted(""))).containsExactly("0");
        execute("DROP TABLE cleanup_model, cleanup_model_summary, cleanup_model_residual");
        assertThat(queryRows(DELETE_SQL.formatted(""))).containsExactly("0");

        execute("SELECT * FROM arimadb_restore_table('cleanup_model')");
        execute("SELECT madlib.arima_forecast('cleanup_model', 'u', 3)");
        assertThat(queryRows("SELECT count(*) FROM u")).containsExactly("3");

        execute("DROP TABLE cleanup_model");
        execute("SELECT arimadb_purge_table('cleanup_model')");
        execute("SELECT arimadb_purge_table('cleanup_model_summary')");
        assertThat(queryRows(DELETE_SQL.formatted(""))).containsExactly("1");
    }

    @Test
    void onlyAnAdministratorNamesAnotherOwnerOrSetsTheRetention() throws SQLException {
        execute(FIT_SQL.formatted("cleanup_source", "NULL"));
        try (Connection analyst = EmbeddedCluster.getShared()
                .connectAnalyst(EmbeddedCluster.getShared().getPort(), "cleanup_user")) {
            assertSqlError("42501", () -> execute(analyst, DELETE_SQL.formatted(", owner => 'arimadb'")));
            assertSqlError("42501", () -> execute(analyst, "SELECT arimadb_set_search_retention('1 day')"));
            execute(analyst, DELETE_SQL.formatted(""));
            execute(analyst, FIT_SQL.formatted("cleanup_source", "NULL"));

            assertThat(queryRows(DELETE_SQL.formatted(""))).containsExactly("1");
            assertThat(queryRows(DELETE_SQL.formatted(", owner => 'cleanup_user'")))
                    .containsExactly("1");
        } finally {
            execute("DROP USER cleanup_user");
        }
    }

    @Test
    void retentionIsOffByDefaultAndAfterNull() throws SQLException {
        String countSql = "SELECT count(search_retention) FROM arimadb_cluster";
        assertThat(queryRows(countSql)).containsExactly("0");
        assertSqlError("22023", () -> execute("SELECT arimadb_set_search_retention('0')"));
        assertSqlError("22023", () -> execute("SELECT arimadb_set_search_retention('101 years')"));

        execute("SELECT arimadb_set_search_retention('2 days')");
        assertThat(queryRows("SELECT search_retention FROM arimadb_cluster")).containsExactly("48:00:00");

        execute("SELECT arimadb_set_search_retention(NULL)");
        assertThat(queryRows(countSql)).containsExactly("0");
    }

    private String runSearch(String tableName, String requestIdSql) throws SQLException {
        return queryRows(FIT_SQL.formatted(tableName, requestIdSql)).getFirst();
    }
}
