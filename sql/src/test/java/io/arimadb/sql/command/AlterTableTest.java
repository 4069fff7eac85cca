package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AlterTableTest extends SqlTestBase {
    private static final String KEYED_TABLE =
            "CREATE TABLE t (meter text, i integer, v float8, PRIMARY KEY (meter, i)); INSERT INTO t VALUES ('b', 1, 1), ('a', 1, 2)";

    @ParameterizedTest
    @CsvSource({"RENAME TO u, u", "ADD COLUMN note text, t"})
    void keepsTheModelsOfATable(String action, String expectedName) throws SQLException {
        execute("SELECT * FROM arima_generate('t', row_count => 500, ar => ARRAY[0.5])");
        String fitId = queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)')")
                .getFirst();
        String forecast = "SELECT * FROM arima_forecast(%s, 3)".formatted(fitId);
        List<String> expected = queryRows(forecast);

        execute("ALTER TABLE t " + action);

        assertThat(queryRows(forecast)).isEqualTo(expected);
        assertThat(queryRows("SELECT source_table FROM arima_fits WHERE fit_id = " + fitId))
                .containsExactly(expectedName);
    }

    @ParameterizedTest
    @ValueSource(strings = {"RENAME TO u", "ADD COLUMN note text"})
    void doesNotChangeTheResultOfASubmittedSearch(String action) throws SQLException {
        execute("SELECT * FROM arima_generate('t', row_count => 300000, ar => ARRAY[0.5])");
        String searchId = queryRows("SELECT search_id FROM arima_submit('t', 'value', '(1,0,0..1)')")
                .getFirst();

        execute("ALTER TABLE t " + action);

        assertThat(queryRows("SELECT status, ar_params FROM arima_wait(%s) ORDER BY fit_id".formatted(searchId)))
                .isEqualTo(queryRows(
                        "SELECT 'complete', ar_params FROM arima_fit('%s', 'value', '(1,0,0..1)') ORDER BY fit_id"
                                .formatted(action.startsWith("RENAME") ? "u" : "t")));
    }

    @Test
    void swapsTablesInOneTransaction() throws SQLException {
        execute("CREATE TABLE t AS SELECT 1 AS i");
        execute(
                "BEGIN; CREATE TABLE u AS SELECT 2 AS i; ALTER TABLE t RENAME TO t_old; ALTER TABLE u RENAME TO t; INSERT INTO t VALUES (3); DROP TABLE t_old");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            assertThat(queryRows(other, "TABLE t")).containsExactly("1");
            execute("COMMIT");
            assertThat(queryRows(other, "SELECT i FROM t ORDER BY 1")).containsExactly("2", "3");
        }
        execute("SELECT * FROM arimadb_restore_table('t', output_table => 'u')");
        assertThat(queryRows("TABLE u")).containsExactly("1");
    }

    @Test
    void writesBeforeAndAfterARenameInOneTransaction() throws SQLException {
        execute(KEYED_TABLE);
        execute(
                "BEGIN; DELETE FROM t WHERE meter = 'b'; INSERT INTO t VALUES ('c', 1, 3); ALTER TABLE t RENAME TO u; INSERT INTO u VALUES ('d', 1, 4); UPDATE u SET v = 0 WHERE meter = 'a'; COMMIT");

        assertThat(queryRows("SELECT * FROM u ORDER BY 1")).containsExactly("a|1|0", "c|1|3", "d|1|4");
        assertSqlError("42P01", () -> execute("TABLE t"));
    }

    @Test
    void findsAKeyThatAnotherTransactionCommitsBeforeTheRename() throws SQLException {
        execute(KEYED_TABLE);
        execute("BEGIN; ALTER TABLE t RENAME TO u; INSERT INTO u VALUES ('c', 1, 3)");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute(other, "INSERT INTO t VALUES ('c', 1, 4)");
        }
        assertSqlError("23505", () -> execute("COMMIT"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"RENAME TO u", "ADD note text"})
    void failsAWriterThatCommitsLater(String action) throws SQLException {
        execute(KEYED_TABLE);
        execute("BEGIN; INSERT INTO t VALUES ('a', 2, 3)");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute(other, "ALTER TABLE t " + action);
        }
        assertSqlError("40001", () -> execute("COMMIT"));
    }

    @Test
    void losesNoRowThatIsCommittedWhileAColumnIsAdded() throws SQLException {
        execute(KEYED_TABLE);
        execute("BEGIN; ALTER TABLE t ADD note text");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute(other, "INSERT INTO t VALUES ('a', 2, 3)");
        }
        assertSqlError("40001", () -> execute("COMMIT"));
        assertThat(queryRows("SELECT * FROM t ORDER BY v")).containsExactly("b|1|1", "a|1|2", "a|2|3");
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void addsColumnsAndKeepsTheKey(int minFragmentRows) throws SQLException {
        execute("SET min_fragment_rows = " + minFragmentRows);
        execute(KEYED_TABLE);
        execute(
                "BEGIN; DELETE FROM t WHERE meter = 'b'; ALTER TABLE t ADD note text, ADD IF NOT EXISTS v integer; INSERT INTO t VALUES ('c', 1, 3, 'new'); ALTER TABLE t ADD day date; UPDATE t SET day = '2024-01-01' WHERE meter = 'a'; COMMIT");

        assertThat(queryRows("SELECT * FROM t ORDER BY 1")).containsExactly("a|1|2|null|2024-01-01", "c|1|3|new|null");
        assertSqlError("23505", () -> execute("INSERT INTO t VALUES ('a', 1)"));
    }

    @Test
    void addsAColumnToALookupTable() throws SQLException {
        execute(
                "CREATE TABLE t (name text PRIMARY KEY); INSERT INTO t VALUES ('a'); ALTER TABLE t ADD size integer; INSERT INTO t VALUES ('b', 2)");
        assertThat(queryRows("SELECT * FROM t ORDER BY 1")).containsExactly("a|null", "b|2");
    }

    @Test
    void keepsTheOwnerAndTheGrants() throws SQLException {
        EmbeddedCluster cluster = EmbeddedCluster.getShared();
        try (Connection owner = cluster.connectAnalyst(cluster.getPort(), "altering_owner");
                Connection writer = cluster.connectAnalyst(cluster.getPort(), "altering_writer")) {
            execute(owner, "CREATE TABLE t (i integer); GRANT INSERT ON t TO altering_writer");
            assertSqlError("42501", () -> execute(writer, "ALTER TABLE t ADD v float8"));
            assertSqlError("42501", () -> execute(writer, "ALTER TABLE t RENAME TO u"));

            execute("ALTER TABLE t ADD v float8; ALTER TABLE t RENAME TO u");

            execute(writer, "INSERT INTO u VALUES (1, 2)");
            assertThat(queryRows("SELECT owner FROM arimadb_tables WHERE table_name = 'u'"))
                    .containsExactly("altering_owner");
        }
    }

    @Test
    void undoesBothAtARollbackToASavepoint() throws SQLException {
        execute(KEYED_TABLE);
        execute(
                "BEGIN; INSERT INTO t VALUES ('c', 1, 3); SAVEPOINT s; ALTER TABLE t ADD note text; ALTER TABLE t RENAME TO u; ROLLBACK TO s; COMMIT");
        assertThat(queryRows("SELECT * FROM t ORDER BY v")).containsExactly("b|1|1", "a|1|2", "c|1|3");
    }

    @ParameterizedTest
    @CsvSource({
        "t RENAME TO t, 42P07",
        "t RENAME TO arima_fits, 42P07",
        "u RENAME TO w, 42P01",
        "t ADD v text, 42701",
        "t ADD w text NOT NULL, 23502",
        "t ADD w text PRIMARY KEY, 0A000",
        "t RENAME v TO w, 0A000"
    })
    void refusesAnInvalidChange(String change, String expectedSqlState) throws SQLException {
        execute(KEYED_TABLE);
        assertSqlError(expectedSqlState, () -> execute("ALTER TABLE " + change));
        assertThat(queryRows("SELECT * FROM t ORDER BY v")).containsExactly("b|1|1", "a|1|2");
    }

    @Test
    @ExpectedToFail(
            value = "ADD COLUMN conflicts with any commit after the end of its statement",
            withExceptions = SQLException.class)
    void addsAColumnWhileARowIsCommitted() throws SQLException {
        execute(KEYED_TABLE);
        execute("BEGIN; ALTER TABLE t ADD note text");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute(other, "INSERT INTO t VALUES ('c', 2, 3)");
        }

        execute("COMMIT");

        assertThat(queryRows("SELECT * FROM t WHERE v = 3")).containsExactly("c|2|3|null");
    }
}
