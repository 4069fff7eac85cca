package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.SqlTestBase;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class LookupTableTest extends SqlTestBase {
    @Test
    void storesAndChangesRowsWithoutATime() throws SQLException {
        execute("CREATE TABLE t (feeder text, capacity float8)");
        execute("INSERT INTO t VALUES ('north', 1.5), ('south', NULL), ('south', NULL), (NULL, 4)");
        assertThat(queryRows("SELECT * FROM t ORDER BY 1"))
                .containsExactly("north|1.5", "south|null", "south|null", "null|4");

        assertThat(execute("UPDATE t SET capacity = 2 WHERE feeder = 'south'")).isEqualTo(2);
        assertThat(execute("DELETE FROM t WHERE capacity > 3")).isEqualTo(1);
        assertThat(queryRows("SELECT * FROM t ORDER BY 1")).containsExactly("north|1.5", "south|2", "south|2");
        assertThat(execute("DELETE FROM t")).isEqualTo(3);
    }

    @Test
    void hidesItsKeyFromClients() throws Exception {
        execute("CREATE TABLE t (feeder text, capacity float8)");
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        copies.copyIn("COPY t FROM STDIN (FORMAT csv)", new StringReader("north,1.5\n"));
        StringWriter output = new StringWriter();
        copies.copyOut("COPY t TO STDOUT (FORMAT csv, HEADER)", output);

        assertThat(output).hasToString("feeder,capacity\nnorth,1.5\n");
        assertThat(
                        queryRows(
                                "SELECT column_name FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position"))
                .containsExactly("feeder", "capacity");
        assertThat(queryRows("SELECT time_column FROM arimadb_tables WHERE table_name = 't'"))
                .containsExactly("null");
        assertSqlError("42601", () -> execute("INSERT INTO t VALUES ('south', 1, 2)"));
        assertSqlError("22000", () -> execute("SELECT * FROM arima_fit('t', 'capacity', '(1,0,0)')"))
                .hasMessageContaining("has no time column");
    }

    @Test
    void enforcesAKeyOfOneText() throws SQLException {
        execute("CREATE TABLE t (meter text PRIMARY KEY, feeder integer, installed date)");
        execute("INSERT INTO t VALUES ('a', 1, NULL), ('b', NULL, '2024-01-01')");

        assertSqlError("23505", () -> execute("INSERT INTO t VALUES ('a', 2, '2020-01-01')"))
                .hasMessageContaining("(meter)=(a)");
        execute(
                "INSERT INTO t VALUES ('a', 5), ('c', 3) ON CONFLICT (meter) DO UPDATE SET feeder = t.feeder + excluded.feeder");
        execute("INSERT INTO t VALUES ('b', 7) ON CONFLICT (meter) DO UPDATE SET feeder = excluded.feeder");
        execute("UPDATE t SET meter = 'd' WHERE meter = 'c'");
        assertThat(queryRows("SELECT * FROM t ORDER BY 1")).containsExactly("a|6|null", "b|7|2024-01-01", "d|3|null");
        assertThat(queryRows("SELECT feeder FROM t WHERE meter = 'b'")).containsExactly("7");
        assertThat(queryRows("SELECT column_name FROM information_schema.key_column_usage WHERE table_name = 't'"))
                .containsExactly("meter");
    }

    @Test
    void allowsNullInAnIntegerColumnIfNoTimeColumnIsDeclared() throws SQLException {
        execute("CREATE TABLE t (name text, phase_count integer) WITH (time_column = '')");
        execute("INSERT INTO t VALUES ('a', NULL)");
        assertThat(queryRows("TABLE t")).containsExactly("a|null");
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void isCreatedFromAQueryAndJoined(int minFragmentRows) throws SQLException {
        execute("SET min_fragment_rows = " + minFragmentRows);
        execute("CREATE TABLE u AS SELECT i, 'f' || i % 3 AS feeder FROM generate_series(1, 30) s(i)");
        execute("CREATE TABLE t AS SELECT feeder, avg(i::float8) AS mean FROM u GROUP BY 1");

        assertThat(queryRows("SELECT t.*, count(*) FROM u JOIN t USING (feeder) GROUP BY 1, 2 ORDER BY 1"))
                .containsExactly("f0|16.5|10", "f1|14.5|10", "f2|15.5|10");
    }

    @Test
    void updatesAllRowsOfALargeTableWithoutAPrimaryKey() throws SQLException {
        execute(
                "CREATE TABLE t AS SELECT repeat('n', 500) || i AS name, 'a' AS feeder FROM generate_series(1, 40000) i");

        assertThat(execute("UPDATE t SET feeder = 'b'")).isEqualTo(40_000);
        assertThat(queryRows("SELECT feeder, count(DISTINCT name), count(*) FROM t GROUP BY 1"))
                .containsExactly("b|40000|40000");
    }

    @Test
    void deletesManyEqualRowsThatAJoinSelectsTwice() throws SQLException {
        execute("CREATE TABLE t AS SELECT repeat('n', 2000) || i % 3 AS name FROM generate_series(1, 15000) i");

        assertThat(execute("DELETE FROM t USING (VALUES ('1'), ('1'), ('2')) AS s(digit) WHERE right(name, 1) = digit"))
                .isEqualTo(10_000);
        assertThat(queryRows("SELECT right(name, 1), count(*) FROM t GROUP BY 1"))
                .containsExactly("0|5000");
    }
}
