package io.arimadb.sql.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No pushdown changes a result: each query gives the same rows when a subquery hides the table from it. */
class PushdownEquivalenceTest extends SqlTestBase {
    private static final String HIDDEN_TABLE = "(SELECT * FROM t)";

    private static final List<String> CONDITIONS = List.of(
            "b.ts >= 0",
            "b.ts > 10.5 AND 40 >= b.ts",
            "b.ts BETWEEN 7 AND 3",
            "b.ts > (SELECT max(ts) FROM t) - 20 AND b.value > 0");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM :table b WHERE :condition ORDER BY ts DESC LIMIT 4 OFFSET 1",
                "SELECT -ts AS ts FROM :table b WHERE :condition ORDER BY ts LIMIT 3",
                "SELECT ts, note LIKE ANY (ARRAY['1%']), ts IN (1, 2, 3, 4, 5, 6, 7, 8) FROM :table b WHERE :condition ORDER BY ts DESC",
                "SELECT count(*), count(note), sum(ts) / 4, avg(ts), sum(ratio), sum(value), min(value), max(ratio) FROM :table b WHERE :condition",
                "SELECT round(avg(price), 1), round(max(price)), pg_typeof(sum(price)), pg_typeof(min(price)), pg_typeof(avg(ratio)) FROM :table b WHERE :condition",
                "SELECT (SELECT b.ts FROM :table b WHERE :condition AND b.ts < a.ts ORDER BY b.ts DESC LIMIT 1) FROM t a ORDER BY a.ts",
                "SELECT (SELECT b.ts + a.ts FROM :table b WHERE :condition ORDER BY ts DESC LIMIT 1 OFFSET 2) FROM t a ORDER BY a.ts",
                "SELECT (SELECT max(x.ts) FROM (SELECT ts FROM :table b WHERE :condition ORDER BY ts DESC LIMIT 9) x WHERE x.ts < a.ts) FROM t a ORDER BY a.ts",
                "SELECT a.ts, x.ts FROM t a, LATERAL (SELECT ts FROM :table b WHERE :condition AND value = a.value ORDER BY 1 DESC LIMIT 2) x ORDER BY 1, 2",
                "SELECT ARRAY(SELECT ts FROM :table b WHERE :condition ORDER BY ts DESC LIMIT 5), (SELECT ts FROM :table b WHERE :condition ORDER BY ts DESC LIMIT 1)",
                "SELECT ts FROM t a WHERE ts IN (SELECT ts FROM :table b WHERE :condition ORDER BY ts DESC LIMIT 3) ORDER BY ts",
                "SELECT a.ts, b.ts FROM :table a FULL JOIN :table b ON a.ts = b.ts + 30 WHERE :condition ORDER BY 1, 2",
                "WITH c AS (SELECT ts FROM :table b WHERE :condition ORDER BY ts DESC LIMIT 6) SELECT * FROM c x JOIN c y USING (ts) ORDER BY 1"
            })
    void givesTheSameRowsWithoutPushdown(String template) throws SQLException {
        execute("""
                CREATE TABLE t (ts bigint, value float8, ratio real, price numeric, note text);
                INSERT INTO t SELECT i * 37 % 61, nullif(i % 7, 2) - 2.5, i / 4.0, i % 6 * 0.5, nullif(i % 12, 0) FROM generate_series(1, 60) i;
                DELETE FROM t WHERE ts BETWEEN 55 AND 58""");
        for (String condition : CONDITIONS) {
            String sql = template.replace(":condition", condition);
            assertThat(queryRows(sql.replace(":table", "t")))
                    .as(sql)
                    .isEqualTo(queryRows(sql.replace(":table", HIDDEN_TABLE)));
        }
    }

    @Test
    void evaluatesAVolatileCommonTableOnce() throws SQLException {
        execute("CREATE TABLE t AS SELECT i AS ts FROM generate_series(0, 1000) i");

        assertThat(queryRows("""
                WITH draw AS (SELECT floor(random() * 1000) AS x)
                SELECT ts = (SELECT x FROM draw) FROM t WHERE ts = (SELECT x FROM draw)""")).containsExactly("t");
    }
}
