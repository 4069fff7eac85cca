package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UndoFunctionsTest extends SqlTestBase {
    private static final String FIT_SQL = "SELECT ar_params, log_likelihood FROM arima_fit('%s', 'value', '(1,0,0)')";

    @BeforeEach
    void createTable() throws SQLException {
        execute("SELECT arimadb_set_retention('1 day')");
        execute("SELECT arimadb_purge_table('t')");
        execute("SELECT * FROM arima_generate('t', 500, ar => ARRAY[0.5])");
    }

    @AfterEach
    void resetRetention() throws SQLException {
        execute("SELECT arimadb_set_retention('1 day')");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE t", "TRUNCATE t", "DELETE FROM t WHERE ts >= 100"})
    void restoredTableHasTheSameRowsAndFit(String removal) throws SQLException {
        List<String> expectedRows = queryRows("SELECT * FROM t ORDER BY ts");
        List<String> expectedFit = queryRows(FIT_SQL.formatted("t"));
        execute(removal);

        assertThat(queryRows("SELECT operation FROM arimadb_restore_points WHERE table_name = 't'"))
                .containsExactly(removal.split(" ", -1)[0]);
        execute("SELECT * FROM arimadb_restore_table('t', output_table => 'u')");

        assertThat(queryRows("SELECT * FROM u ORDER BY ts")).isEqualTo(expectedRows);
        assertThat(queryRows(FIT_SQL.formatted("u"))).isEqualTo(expectedFit);
    }

    @Test
    void asOfChoosesTheFirstLaterRemovalAcrossTablesOfOneName() throws SQLException {
        execute("DELETE FROM t WHERE ts >= 300");
        execute("DELETE FROM t WHERE ts >= 1000");
        execute("DROP TABLE t");
        execute("SELECT * FROM arima_generate('t', 70)");
        execute("TRUNCATE t");
        List<String> times = queryRows("SELECT removed_at FROM arimadb_restore_points WHERE table_name = 't'");

        assertThat(times).hasSize(3);
        assertThat(countRestoredRows("'%s'".formatted(times.get(0)))).isEqualTo("500");
        assertThat(countRestoredRows("timestamptz '%s' + interval '1 microsecond'".formatted(times.get(0))))
                .isEqualTo("300");
        assertThat(countRestoredRows("'%s'".formatted(times.get(2)))).isEqualTo("70");
        assertSqlError("42704", () -> countRestoredRows("now() - interval '1 day'"));
        assertSqlError("42704", () -> countRestoredRows("now() + interval '1 day'"));
    }

    @Test
    void pointsOfATableOfManySeriesHaveTheRowCountsOfTheirStatements() throws SQLException {
        execute("DROP TABLE t; CREATE TABLE t (id integer, ts timestamp, kwh float8, PRIMARY KEY (id, ts))");
        execute("SELECT arimadb_purge_table('t')");
        execute("""
                INSERT INTO t SELECT id, timestamp '2024-03-01' + day * interval '1 day', 1
                FROM generate_series(0, 19) a(id), generate_series(0, 59) b(day)""");

        execute("UPDATE t SET kwh = 0 WHERE id >= 10");
        execute("""
                INSERT INTO t VALUES (1, '2024-03-02', 2), (1, '2024-03-03', 2), (1, '2025-01-01', 2)
                ON CONFLICT (id, ts) DO UPDATE SET kwh = excluded.kwh""");
        execute("""
                INSERT INTO t SELECT id, ts + interval '55 days', 3 FROM t WHERE id = 2
                ON CONFLICT (id, ts) DO UPDATE SET kwh = excluded.kwh""");
        execute("BEGIN; DELETE FROM t WHERE id = 3; SAVEPOINT s; DELETE FROM t WHERE id = 4; ROLLBACK TO s; COMMIT");
        execute("DELETE FROM t WHERE ts < '2024-03-03'");

        assertThat(listRemovedRowCounts()).containsExactly("600", "2", "5", "60", "38");
    }

    @Test
    void deleteWithoutRowsLeavesNoPoint() throws SQLException {
        execute("DELETE FROM t WHERE ts BETWEEN 100 AND 199");
        execute("DELETE FROM t WHERE ts BETWEEN 100 AND 199");
        execute("INSERT INTO t VALUES (1000, 0), (2000, 0)");
        execute("DELETE FROM t WHERE ts BETWEEN 1100 AND 1199");

        assertThat(listRemovedRowCounts()).containsExactly("100");
    }

    @Test
    void lookupTableIsRestoredAndPurgedWhileItExists() throws SQLException {
        execute("DROP TABLE t; CREATE TABLE t (id text PRIMARY KEY, feeder text); INSERT INTO t VALUES ('a', 'north')");
        execute("DELETE FROM t");

        execute("SELECT * FROM arimadb_restore_table('t', output_table => 'u')");

        assertThat(queryRows("SELECT * FROM u")).containsExactly("a|north");
        assertThat(queryRows("SELECT * FROM arimadb_purge_table('t')")).containsExactly("2");
    }

    @Test
    void restoreKeepsTheNameUnlessItIsTaken() throws SQLException {
        execute("DELETE FROM t WHERE ts >= 100");
        assertSqlError("42P07", () -> execute("SELECT * FROM arimadb_restore_table('t')"));
        execute("DROP TABLE t");

        assertThat(queryRows("SELECT table_name FROM arimadb_restore_table('t')"))
                .containsExactly("t");
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("100");
    }

    @Test
    void purgedOrUnretainedRowsCannotBeRestored() throws SQLException {
        execute("DELETE FROM t WHERE ts >= 100");
        assertThat(queryRows("SELECT * FROM arimadb_purge_table('t')")).containsExactly("1");
        execute("SELECT arimadb_set_retention('0')");
        execute("DROP TABLE t");

        assertThat(queryRows("SELECT retention FROM arimadb_cluster")).containsExactly("00:00:00");
        assertSqlError("42704", () -> execute("SELECT * FROM arimadb_restore_table('t')"));
        assertSqlError("22023", () -> execute("SELECT arimadb_set_retention('-1 hour')"));
    }

    @Test
    void onlyTheOwnerRestoresOrPurgesEvenIfItsNameIsReused() throws SQLException {
        try (Connection owner = EmbeddedCluster.getShared()
                .connectAnalyst(EmbeddedCluster.getShared().getPort(), "undo_user")) {
            execute(owner, "CREATE TABLE undo_owned (ts bigint); INSERT INTO undo_owned VALUES (1)");
            execute(owner, "DROP TABLE undo_owned");
            execute("DROP TABLE t");
            assertSqlError("42501", () -> execute(owner, "SELECT * FROM arimadb_restore_table('t')"));
            assertSqlError("42501", () -> execute(owner, "SELECT arimadb_purge_table('t')"));
            assertSqlError("42501", () -> execute(owner, "SELECT arimadb_set_retention('0')"));

            execute("SELECT * FROM arimadb_restore_table('undo_owned')");
            execute(owner, "DROP TABLE undo_owned");
        }
        execute("DROP USER undo_user");
        try (Connection namesake = EmbeddedCluster.getShared()
                .connectAnalyst(EmbeddedCluster.getShared().getPort(), "undo_user")) {
            assertSqlError("42501", () -> execute(namesake, "SELECT * FROM arimadb_restore_table('undo_owned')"));
        } finally {
            execute("DROP USER undo_user");
        }
    }

    private List<String> listRemovedRowCounts() throws SQLException {
        return queryRows(
                "SELECT estimated_removed_row_count FROM arimadb_restore_points WHERE table_name = 't' ORDER BY removed_at");
    }

    private String countRestoredRows(String asOfSql) throws SQLException {
        execute("DROP TABLE IF EXISTS u");
        execute("SELECT * FROM arimadb_restore_table('t', %s, 'u')".formatted(asOfSql));
        return queryRows("SELECT count(*) FROM u").getFirst();
    }
}
