package io.arimadb.sql.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.SqlAssertions;
import io.arimadb.sql.SqlTestBase;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No pushdown changes a result: each query gives the same rows when a subquery hides the table from it, and when
 * the workers run fragments of it. */
class PushdownEquivalenceTest extends SqlTestBase {
    private static final String HIDDEN_TABLE = "(SELECT * FROM t)";

    private static final List<String> CONDITIONS = List.of(
            "b.ts >= 0",
            "b.ts > 10.5 AND 40 >= b.ts",
            "b.ts BETWEEN 7 AND 3",
            "b.ts > (SELECT max(ts) FROM t) - 20 AND b.value > 0",
            "b.value BETWEEN -1.5 AND (SELECT avg(value) FROM t) AND b.note IS NOT NULL AND b.ts <> 8",
            "b.value IS NULL",
            "b.ratio NOT BETWEEN 3 AND 9.1 AND 1 <> b.price AND b.ts < 50");

    private static final String EDGE_VALUES = """
            CREATE TABLE t (ts bigint, value float8, ratio real, price numeric, small smallint, large bigint, day date, local timestamp)
                WITH (time_column = 'ts');
            INSERT INTO t VALUES
                (1, 'NaN', 'NaN', 0.1, 0, 9007199254740993, '2024-03-31', '2024-03-31 02:30'),
                (2, '-0', '-0', 0, -1, 9007199254740992, '2024-03-30', '2024-03-31 03:00'),
                (3, 0, 0, -2.5, 1, 9223372036854775807, '2024-04-01', '2024-03-31 00:00'),
                (4, 0.1, 0.1, 1e20, 32767, -9223372036854775808, '1969-12-31', '2024-03-31 03:45'),
                (5, 'Infinity', 'Infinity', 1, -32768, 0, NULL, NULL),
                (6, '-Infinity', '-Infinity', NULL, NULL, 1, NULL, NULL),
                (7, -5e-324, 16777216, NULL, 2, NULL, NULL, NULL),
                (8, NULL, NULL, NULL, NULL, -3, NULL, NULL),
                (9, 9007199254740992, -2.5, NULL, -3, 2, NULL, NULL);
            SET TIME ZONE 'Europe/Berlin'""";

    private static final List<String> NUMBERS = List.of(
            "0",
            "'0'",
            "'-0'::float8",
            "0.1",
            "'0.1'",
            "0.1::real",
            "0.1::float8",
            "-2.5",
            "16777217",
            "9007199254740993",
            "9007199254740992::float8",
            "'NaN'::real",
            "'-Infinity'::float8",
            "NULL::int",
            "'1'::text",
            "true");

    private static final List<String> TIMES = List.of(
            "'2024-03-31'",
            "date '2024-03-31'",
            "timestamp '2024-03-31 02:45'",
            "timestamptz '2024-03-31 03:15+02'",
            "NULL::date",
            "1");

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
                    .isEqualTo(queryRows(sql.replace(":table", HIDDEN_TABLE)))
                    .isEqualTo(queryWithFragments(sql.replace(":table", "t")));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"value", "ratio", "price", "small", "large", "day", "local"})
    void comparesEdgeValuesAsTheQueryEngineDoes(String column) throws SQLException {
        execute(EDGE_VALUES);
        for (String operand : column.equals("day") || column.equals("local") ? TIMES : NUMBERS) {
            for (String form : List.of(
                    "%s = %s",
                    "%s <> %s",
                    "%s < %s",
                    "%s <= %s",
                    "%2$s < %1$s",
                    "%s NOT BETWEEN (CASE WHEN false THEN %2$s END) AND %2$s")) {
                String condition = form.formatted(column, operand);
                String times = selectTimes("t", condition);
                assertThat(times).as(condition).isEqualTo(selectTimes(HIDDEN_TABLE, condition));
                execute("SET min_fragment_rows = 0");
                assertThat(selectTimes(HIDDEN_TABLE, condition))
                        .as("on the workers: " + condition)
                        .isEqualTo(times);
                execute("RESET min_fragment_rows");
                assertThat(times)
                        .as(condition)
                        .matches(findExpectedError(column, form, operand).orElse("[1-9]?( [1-9])*"));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            value <= 0                    | 2 3 6 7
            value = 0                     | 2 3
            value > 'Infinity'            | 1
            value <> 'NaN'                | 2 3 4 5 6 7 9
            ratio = 0.1                   | ``
            ratio = '0.1'                 | 4
            small > -0.5 AND small < 1.5  | 1 3
            large = 9007199254740993      | 1
            large = 2 ^ 53                | 1 2
            NOT value IS NOT NULL         | 8
            """)
    void followsPostgreSqlOnEdgeValues(String condition, String expectedTimes) throws SQLException {
        execute(EDGE_VALUES);
        assertThat(selectTimes("t", condition)).isEqualTo(expectedTimes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t JOIN u USING (ts)", "u RIGHT JOIN t USING (ts)", "(TABLE t) x NATURAL JOIN u"})
    void comparesAMergedColumnInItsCommonType(String join) throws SQLException {
        execute("CREATE TABLE t AS SELECT timestamp '2024-01-03' AS ts");
        execute("CREATE TABLE u AS SELECT date '2024-01-03' AS ts, 'holiday' AS name");

        assertThat(queryRows("SELECT name FROM %s WHERE ts < '2024-01-03 12:00'".formatted(join)))
                .containsExactly("holiday");
    }

    @Test
    void filtersByTheCurrentValueOfAParameter() throws SQLException {
        execute(EDGE_VALUES);
        try (var statement = connection.prepareStatement("SELECT count(*) FROM t WHERE value <= ? AND small <> ?")) {
            List<Long> counts = new ArrayList<>();
            for (Double bound : Arrays.asList(0.0, Double.NaN, null, -1.0, 0.1)) {
                statement.setObject(1, bound, Types.DOUBLE);
                statement.setBigDecimal(2, new BigDecimal("1.0"));
                try (var result = statement.executeQuery()) {
                    result.next();
                    counts.add(result.getLong(1));
                }
            }
            assertThat(counts).containsExactly(2L, 6L, 0L, 0L, 3L);
        }
    }

    private List<String> queryWithFragments(String sql) throws SQLException {
        execute("SET min_fragment_rows = 0");
        List<String> rows = queryRows(sql);
        execute("RESET min_fragment_rows");
        return rows;
    }

    /** Returns the SQLSTATE of a comparison that PostgreSQL refuses too. Every other one must succeed. */
    private static Optional<String> findExpectedError(String column, String form, String operand) {
        boolean isTextCase = form.contains("CASE") && operand.matches("'.*'");
        if (isTextCase || Set.of("'1'::text", "true", "1").contains(operand)) {
            return Optional.of("42883");
        }
        return Optional.of("22P02")
                .filter(_ -> operand.equals("'0.1'") && Set.of("small", "large").contains(column));
    }

    /** Returns the matching times, or the SQLSTATE of the failure. */
    private String selectTimes(String table, String condition) {
        try {
            return String.join(" ", queryRows("SELECT ts FROM %s b WHERE %s ORDER BY ts".formatted(table, condition)));
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    @Test
    void evaluatesAVolatileCommonTableOnce() throws SQLException {
        execute("CREATE TABLE t AS SELECT i AS ts FROM generate_series(0, 1000) i");

        assertThat(queryRows("""
                WITH draw AS (SELECT floor(random() * 1000) AS x)
                SELECT ts = (SELECT x FROM draw) FROM t WHERE ts = (SELECT x FROM draw)""")).containsExactly("t");
    }

    /** The rows are not aggregated, and the last one would fail, so only the order of the workers' operators can help. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "t JOIN u ON meter_id = device::int WHERE device <> 'unknown'",
                "t LEFT JOIN u ON meter_id = device::int WHERE device ~ '^[0-9]+$'",
                "t JOIN u ON device ~ '^[0-9]+$' AND meter_id = device::int",
                "t, u WHERE device <> 'unknown' AND meter_id = device::int",
                "t JOIN u ON meter_id = ts % 10 AND 1 / (1000 - ts) >= 0 WHERE ts <> 1000 OR ts < 0"
            })
    void filterPrecedesTheJoinThatItGuards(String source) throws SQLException {
        createDevices();
        execute("SET min_fragment_rows = 0");

        assertThat(String.join("\n", queryRows("EXPLAIN SELECT ts, meter_id FROM " + source)))
                .containsPattern("(?s)Workers: scan t.*Filter.*[Jj]oin");
        assertThat(queryRows("SELECT ts, meter_id FROM " + source)).hasSize(999);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ts FROM t JOIN u ON meter_id = device::int WHERE array_position(ARRAY[device], 'unknown') IS NULL",
                "SELECT sum(device::int) FROM t GROUP BY ts, device HAVING device ~ '^[0-9]+$'",
                "SELECT ts FROM (SELECT ts, sum(device::int) FROM t GROUP BY ts) AS sums WHERE ts % 1000 <> 0",
                "SELECT ts FROM t JOIN u ON meter_id = ts % 10 WHERE length(repeat('x', 20000) || ts) > 0 AND device <> 'unknown'"
            })
    void coordinatorComputesAQueryThatFailsOnlyOnTheWorkers(String query) throws SQLException {
        createDevices();
        execute("SET min_fragment_rows = 0; CREATE TEMP TABLE results (ts bigint)");

        assertThat(queryRows(query)).hasSize(999);
        assertThat(execute("INSERT INTO results " + query)).isEqualTo(999);
        assertThat(queryRows("SELECT count(*) FROM results")).containsExactly("999");
    }

    /** The workers fail on the last block, which follows the first wave of tasks. The earlier rows exceed DuckDB's result buffer. */
    @Test
    @ExpectedToFail(
            value = "a query moves to the coordinator only until it has returned a row",
            withExceptions = SQLException.class)
    void coordinatorContinuesAQueryThatFailsOnTheWorkersAfterItsFirstRow() throws SQLException {
        int blockCount = 2 * Runtime.getRuntime().availableProcessors() + 2;
        int blockRowCount = 30_000 / blockCount;
        execute(
                "CREATE TABLE t (ts bigint, device text); CREATE TABLE u AS SELECT i AS meter_id FROM generate_series(0, %d) i"
                        .formatted(blockRowCount - 1));
        execute("SET min_fragment_rows = 0; BEGIN");
        for (int index = 0; index < blockCount; index++) {
            execute("INSERT INTO t SELECT meter_id + %d, '%s' FROM u"
                    .formatted(index * blockRowCount, index < blockCount - 1 ? "1" : "unknown"));
        }

        assertThat(queryRows("""
                SELECT lpad(ts::text, 2000) FROM t JOIN u ON meter_id = device::int WHERE array_position(ARRAY[device], 'unknown') IS NULL""")).hasSize((blockCount - 1) * blockRowCount);
    }

    /** Only the last block has the row that fails, and it is the largest, so the other tasks have added their blocks by then. */
    @Test
    void insertThatMovesToTheCoordinatorDiscardsTheBlocksOfTheWorkers() throws SQLException {
        execute(
                "CREATE TABLE t (ts bigint, device text); CREATE TABLE u AS SELECT i AS meter_id FROM generate_series(0, 9) i");
        execute("INSERT INTO t SELECT i, '1' FROM generate_series(1, 20000) i");
        execute(
                "INSERT INTO t SELECT i, CASE WHEN i = 400000 THEN 'unknown' ELSE (i % 10)::text END FROM generate_series(20001, 400000) i");
        execute("CREATE TEMP TABLE results (ts bigint); BEGIN; INSERT INTO results VALUES (0)");

        assertThat(execute("""
        INSERT INTO results SELECT ts FROM t JOIN u ON meter_id >= 0 AND length(device || ts) > 0 AND device ~ '^[0-9]+$' AND meter_id = device::int""")).isEqualTo(399_999);
        execute("COMMIT");
        assertThat(queryRows("SELECT count(*), count(DISTINCT ts) FROM results"))
                .containsExactly("400000|400000");
    }

    @ParameterizedTest
    @CsvSource({"ts, 0, 0", "ts, 2, 995", "value, 0, 0", "value, 2, 995"})
    void parameterGuardsTheConstantOfAScan(String column, int divisor, int expectedCount) throws SQLException {
        execute("CREATE TABLE t AS SELECT i AS ts, i AS value FROM generate_series(1, 1000) i");

        try (var statement =
                connection.prepareStatement("SELECT count(*) FROM t WHERE ? <> 0 AND %s > 10 / ?".formatted(column))) {
            statement.setInt(1, divisor);
            statement.setInt(2, divisor);
            try (var result = statement.executeQuery()) {
                assertThat(result.next()).isTrue();
                assertThat(result.getInt(1)).isEqualTo(expectedCount);
            }
        }
    }

    @Test
    void unguardedErrorOfAJoinStands() throws SQLException {
        createDevices();
        execute("SET min_fragment_rows = 0");

        SqlAssertions.assertSqlError("22P02", () -> execute("SELECT count(*) FROM t JOIN u ON meter_id = device::int"));
        SqlAssertions.assertSqlError(
                "22P02", () -> execute("INSERT INTO u SELECT ts FROM t JOIN u ON meter_id = device::int"));
        assertThat(queryRows("SELECT count(*) FROM u")).containsExactly("10");
    }

    private void createDevices() throws SQLException {
        execute("""
            CREATE TABLE t AS SELECT i AS ts, CASE WHEN i = 1000 THEN 'unknown' ELSE (i % 10)::text END AS device
                FROM generate_series(1, 1000) i;
            CREATE TABLE u AS SELECT i AS meter_id FROM generate_series(0, 9) i""");
    }

    @Test
    void coordinatorComputesAChainOfCommonTablesThatIsTooLargeToInline() throws SQLException {
        execute("SELECT arima_generate('t', 1000)");
        StringBuilder steps = new StringBuilder("WITH step0 AS (SELECT ts, value FROM t)");
        for (int index = 0; index < 10; index++) {
            steps.append(
                    ", step%d AS (SELECT ts, CASE WHEN value > %d AND value < %d THEN value END AS value FROM step%d)"
                            .formatted(index + 1, index - 100, 100 - index, index));
        }

        assertThat(queryWithFragments(steps + " SELECT count(value) FROM step10"))
                .containsExactly("1000");
    }
}
