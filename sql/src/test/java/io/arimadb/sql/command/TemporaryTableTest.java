package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TemporaryTableTest extends SqlTestBase {
    @Test
    void hidesAPermanentTableOnlyInItsSession() throws SQLException {
        execute("CREATE TABLE t AS SELECT 0 AS i");
        execute(
                "CREATE TEMP TABLE t (i integer PRIMARY KEY, x text); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')");
        execute(
                "UPDATE t SET x = t.x || '!' WHERE i = 1; DELETE FROM t WHERE i = 2; INSERT INTO t VALUES (3, 'd') ON CONFLICT (i) DO UPDATE SET x = t.x || excluded.x");

        assertThat(queryRows("SELECT t.* FROM t ORDER BY 1")).containsExactly("1|a!", "3|cd");
        assertThat(queryRows("TABLE public.t")).containsExactly("0");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            assertThat(queryRows(other, "TABLE t")).containsExactly("0");
            execute(other, "CREATE TEMPORARY TABLE t AS SELECT 9 AS i");
            assertThat(queryRows(other, "TABLE t")).containsExactly("9");
        }
        execute("DROP TABLE t");
        assertThat(queryRows("TABLE t")).containsExactly("0");
    }

    @Test
    void resolvesThePreparedStatementsNamesAtEachExecution() throws SQLException {
        execute("CREATE TABLE t (i integer)");
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t SELECT count(*) FROM t")) {
            for (int index = 0; index < 7; index++) {
                insert.execute();
            }
            execute("CREATE TEMP TABLE t (i integer)");
            insert.execute();
        }
        assertThat(queryRows("TABLE t")).containsExactly("0");
        assertThat(queryRows("SELECT count(*) FROM public.t")).containsExactly("7");
    }

    @Test
    void isFittedRenamedAndListedUnderItsOwnName() throws SQLException {
        execute("SELECT * FROM arima_generate('t', row_count => 300, ar => ARRAY[0.5])");
        execute("CREATE TEMP TABLE u AS TABLE t; ALTER TABLE u RENAME TO scratch; ALTER TABLE scratch ADD note text");

        assertThat(queryRows("SELECT ar_params FROM arima_fit('scratch', 'value', '(1,0,0)')"))
                .isEqualTo(queryRows("SELECT ar_params FROM arima_fit('t', 'value', '(1,0,0)')"));
        String listing = "SELECT tablename FROM pg_tables WHERE tablename LIKE '%scratch'";
        assertThat(queryRows(listing)).containsExactly("scratch");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            assertThat(queryRows(other, listing)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"DISCARD TEMP", "DISCARD ALL"})
    void isDiscarded(String command) throws SQLException {
        execute("CREATE TEMP TABLE t (i integer)");
        execute(command);
        assertSqlError("42P01", () -> execute("TABLE t"));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void copiesThePermanentTableThatItHides(int minFragmentRows) throws SQLException {
        execute("SET min_fragment_rows = " + minFragmentRows);
        execute("CREATE TABLE t AS SELECT i, 1.5::float8 AS x FROM generate_series(1, 9) s(i) WHERE i <> 5");

        assertThat(execute("CREATE TEMP TABLE t AS SELECT * FROM t WHERE i > 6"))
                .isEqualTo(3);
        assertThat(queryRows("SELECT sum(i) FROM t")).containsExactly("24");

        execute("DROP TABLE t; CREATE TEMP TABLE t AS SELECT missing_count FROM arima_gaps('t', 'x')");
        assertThat(queryRows("TABLE t")).containsExactly("1");
    }

    @Test
    void keepsANameApartFromItsQualifiedForm() throws SQLException {
        execute("CREATE TABLE t AS SELECT 1 AS i; CREATE TEMP TABLE t AS SELECT 2 AS i");

        execute("TRUNCATE t, public.t");
        assertThat(queryRows("TABLE t UNION ALL TABLE public.t")).isEmpty();

        execute("DROP TABLE public.t, t");
        assertSqlError("42P01", () -> execute("TABLE t"));
    }

    @Test
    void yieldsToAQualifiedArgumentOfAFunction() throws SQLException {
        execute("CREATE TEMP TABLE t AS SELECT i AS ts, sin(i * i) AS value FROM generate_series(1, 99) s(i)");
        execute("SELECT * FROM arima_generate('public.t', row_count => 300, ar => ARRAY[0.5])");

        String query = "SELECT row_count FROM arima_fit('%s', 'value', '(1,0,0)')";
        assertThat(queryRows(query.formatted("t"))).containsExactly("99");
        assertThat(queryRows(query.formatted("public.t"))).containsExactly("300");
    }

    @Test
    void isTheInputOfMadlib() throws SQLException {
        execute("CREATE TEMP TABLE t AS SELECT i AS ts, sin(i * i) AS value FROM generate_series(1, 99) s(i)");

        execute("BEGIN; SELECT madlib.arima_train('T', 'u', 'ts', 'value', NULL, false, ARRAY[1, 0, 0])");

        assertThat(queryRows("SELECT count(*) FROM u")).containsExactly("1");
        execute("ROLLBACK");
    }

    @Test
    void needsNoSchemaInTheSearchPath() throws SQLException {
        execute("SET search_path = pg_catalog; CREATE TEMP TABLE t (i integer); INSERT INTO t VALUES (1)");

        assertThat(queryRows("TABLE t")).containsExactly("1");
    }

    @Test
    void isListedInItsOwnSchema() throws SQLException {
        execute("CREATE TABLE t (i integer, x text); CREATE TEMP TABLE t (j integer PRIMARY KEY)");

        assertThat(queryRows("""
                        SELECT nspname, relpersistence, relnatts, pg_table_is_visible(c.oid), c.oid::regclass
                        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relname = 't' ORDER BY 1""")).containsExactly("pg_temp_1|t|1|t|t", "public|p|2|f|public.t");
        assertThat(
                        queryRows(
                                "SELECT table_schema, column_name FROM information_schema.columns WHERE table_name = 't' ORDER BY 2"))
                .containsExactly("public|i", "pg_temp_1|j", "public|x");
        assertThat(queryRows("SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass"))
                .containsExactly("j");
        assertThat(queryRows("SELECT attname FROM pg_attribute WHERE attrelid = 'public.t'::regclass"))
                .containsExactly("i", "x");
    }

    @Test
    void followsARollback() throws SQLException {
        execute("BEGIN; CREATE TEMP TABLE t (i integer); ROLLBACK");
        assertSqlError("42P01", () -> execute("TABLE t"));
    }

    @Test
    void endsWithItsSessionAndLeavesNoRestorePoint() throws SQLException {
        String listing = "SELECT table_name FROM %s WHERE table_name LIKE '%%.short_lived'";
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute(other, "CREATE TEMP TABLE short_lived AS SELECT 1 AS i");
            String catalogName = Iterables.getOnlyElement(queryRows(listing.formatted("arimadb_tables")));
            assertSqlError("22023", () -> execute("CREATE TABLE \"%s2\" (i integer)".formatted(catalogName)));
        }
        await().atMost(Duration.ofMinutes(2))
                .until(() -> queryRows(listing.formatted("arimadb_tables")).isEmpty());
        assertThat(queryRows(listing.formatted("arimadb_restore_points"))).isEmpty();
    }
}
