package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.testing.PostgresServer;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stored numeric is compared exactly with numbers that round to its double, as in PostgreSQL. */
@Tag("process")
class NumericComparisonTest {
    private static final List<String> OPERATORS = List.of("=", "<>", "<", "<=", ">", ">=");

    /** Some of them round to a power of two, below which the doubles are twice as dense. */
    private static final List<String> NUMBERS = List.of(
            "871687120000000011",
            "871687119999999990",
            "871687120000000000",
            "-871687120000000011",
            "9007199254740993",
            "0.30000000000000004",
            "0.30000000000000001",
            "0.99999999999999999",
            "1.0000000000000000001",
            "-1.0000000000000000001");

    private static final String SELECT_IDS = "SELECT ts FROM compared WHERE %s ORDER BY ts";

    private static ServerPair servers;

    @BeforeAll
    static void createTables() throws SQLException {
        assumeTrue(PostgresServer.isInstalled());
        servers = new ServerPair();
        servers.executeOnBoth("""
                CREATE TABLE compared (ts bigint, id numeric);
                INSERT INTO compared VALUES (1, 871687120000000000), (2, 871687120000000100), (3, 871687119999999900), (4, NULL),
                    (5, -871687120000000000), (6, 9007199254740992), (7, 9007199254740994), (8, 0.3), (9, 0.30000000000000004),
                    (10, 1), (11, 0.9999999999999999), (12, 1.0000000000000002), (13, -1), (14, 1e300), (15, 'NaN'), (16, 0);
                CREATE TABLE compared_integers (ts bigint, n bigint);
                INSERT INTO compared_integers VALUES (1, 871687120000000011), (2, 871687120000000100), (3, 9007199254740993),
                    (4, 1), (5, NULL), (6, -871687119999999999), (7, 9223372036854775807)""");
    }

    @AfterAll
    static void dropTables() throws SQLException {
        if (servers != null) {
            servers.executeOnBoth("DROP TABLE compared, compared_integers");
            servers.close();
        }
    }

    /** The scan evaluates a single comparison. DuckDB or a fragment evaluates the others. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void comparesWithLiterals(int minFragmentRows) throws SQLException {
        List<String> queries = new ArrayList<>();
        for (int index = 0; index < NUMBERS.size(); index++) {
            String number = NUMBERS.get(index);
            List<String> conditions = new ArrayList<>(List.of(
                    "id IN (#, 0)",
                    "id NOT IN (#, 1e300)",
                    "id IS DISTINCT FROM #",
                    "id = ANY (ARRAY[#, 0])",
                    "id = '#'"));
            OPERATORS.forEach(operator -> conditions.add("id %s #".formatted(operator)));
            queries.add(SELECT_IDS.formatted("id %s %s".formatted(OPERATORS.get(index % OPERATORS.size()), number)));
            queries.add(SELECT_IDS.formatted("id BETWEEN %1$s AND '%1$s'".formatted(number)));
            queries.add("SELECT ts, %s, # < id, CASE id WHEN # THEN 1 END FROM compared ORDER BY ts"
                    .formatted(String.join(", ", conditions))
                    .replace("#", number));
            queries.add(SELECT_IDS.formatted("id IN (%1$s, 0) OR id > %1$s AND ts < 9".formatted(number)));
        }
        assertEqualRows(minFragmentRows, queries);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void comparesWithColumns(int minFragmentRows) throws SQLException {
        List<String> queries = new ArrayList<>(List.of(
                SELECT_IDS.formatted("id IN (SELECT n FROM compared_integers)"),
                SELECT_IDS.formatted("(id, ts) IN (SELECT n, ts FROM compared_integers)"),
                SELECT_IDS.formatted("id = (SELECT n FROM compared_integers WHERE ts = 1)"),
                SELECT_IDS.formatted("id >= ALL (SELECT n FROM compared_integers WHERE ts IN (1, 3))"),
                "SELECT ts FROM compared_integers WHERE n IN (SELECT id FROM compared) ORDER BY ts",
                "SELECT max(id) = 871687120000000011 FROM compared WHERE ts = 1"));
        for (String operator : OPERATORS) {
            queries.add("SELECT a.ts, b.ts FROM compared AS a JOIN compared_integers AS b ON id %s n ORDER BY 1, 2"
                    .formatted(operator));
        }
        assertEqualRows(minFragmentRows, queries);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void combinesWithLongIntegers(int minFragmentRows) throws SQLException {
        String stored = "SELECT id FROM compared";
        String integers = "SELECT n FROM compared_integers";
        List<String> queries = new ArrayList<>();
        for (String operation : List.of("INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL")) {
            queries.add("SELECT id::float8 FROM (%s %s %s) AS s ORDER BY 1".formatted(stored, operation, integers));
            queries.add("SELECT n::text FROM (%s %s %s) AS s ORDER BY 1".formatted(integers, operation, stored));
        }
        String pairs = " FROM compared AS a JOIN compared_integers AS b USING (ts) ";
        queries.addAll(List.of(
                "SELECT ts, array_position(ARRAY[id, 1], n)" + pairs + "ORDER BY ts",
                "SELECT ts FROM compared WHERE ARRAY[id] <@ ARRAY[871687120000000011, 871687120000000100]::numeric(20)[] ORDER BY ts",
                "SELECT (id - n)::bigint, (n - id)::bigint, (id + -871687120000000011)::bigint, (n % id)::bigint"
                        + pairs + "WHERE ts < 3 ORDER BY ts",
                "SELECT coalesce(n, id)::float8" + pairs + "WHERE ts IN (2, 4, 5) ORDER BY ts",
                "SELECT id::float8 FROM (SELECT n AS id FROM compared_integers) AS a JOIN compared USING (id) WHERE id > 0 ORDER BY 1",
                SELECT_IDS.formatted(
                        "id > " + "(SELECT count(*) FROM compared WHERE id > ".repeat(6) + "0" + ")".repeat(6))));
        assertEqualRows(minFragmentRows, queries);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM compared UNION SELECT n FROM compared_integers",
                "SELECT coalesce(n, id) FROM compared JOIN compared_integers USING (ts)",
                "SELECT greatest(id, 871687120000000011) FROM compared",
                "VALUES ((SELECT id FROM compared WHERE ts = 1)), (871687120000000011)",
                "SELECT CASE WHEN ts = 1 THEN 871687120000000011::numeric ELSE id END FROM compared"
            })
    void refusesAResultThatWouldRoundAnInteger(String sql) {
        assertThat(servers.compareQuery(sql).actual().toString()).contains("22003");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ts FROM compared WHERE id + 0 = 871687120000000011",
                "SELECT ts FROM compared WHERE 871687120000000011.0 > id::numeric",
                "SELECT ts FROM compared WHERE abs(id) IN (0, 871687120000000011)",
                "SELECT ts FROM compared WHERE id * 1 = ANY (ARRAY[871687120000000011])",
                "SELECT ts FROM compared WHERE id + 0 IN (SELECT n FROM compared_integers)",
                "SELECT ts FROM compared GROUP BY ts HAVING sum(id) = 871687120000000011",
                "SELECT n FROM compared JOIN compared_integers ON id + 0 = n",
                "SELECT n FROM compared_integers WHERE n = (SELECT id + 0 FROM compared WHERE ts = 1)",
                "SELECT n FROM compared_integers EXCEPT SELECT id + 0 FROM compared",
                "SELECT array_position(ARRAY[id + 0], 871687120000000011) FROM compared",
                "SELECT n::text::numeric FROM compared_integers"
            })
    void refusesToRoundAnIntegerToAComputedNumeric(String sql) throws SQLException {
        for (int minFragmentRows : List.of(-1, 0)) {
            servers.executeOnEach("SET min_fragment_rows = " + minFragmentRows, "");
            assertThat(servers.compareQuery(sql).actual().toString()).contains("22003");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void distinguishesAComputedNumericFromNull(int minFragmentRows) throws SQLException {
        assertEqualRows(
                minFragmentRows,
                List.of(
                        SELECT_IDS.formatted("id + 0 IS NOT DISTINCT FROM NULL::bigint"),
                        SELECT_IDS.formatted("NULL::bigint IS DISTINCT FROM id + 0"),
                        SELECT_IDS.formatted("array_position(ARRAY[id + 0], NULL::bigint) = 1")));
        for (int type : List.of(Types.BIGINT, Types.NUMERIC)) {
            servers.assertEqualExecutions(
                    "SELECT count(*), sum(ts) FROM compared WHERE id + 0 IS NOT DISTINCT FROM ?",
                    type,
                    List.of(Collections.singletonList(null), List.of(1L)));
        }
    }

    @Test
    void refusesADeleteThatWouldRoundAnIntegerToAComputedNumeric() {
        ServerPair.Comparison deletion =
                servers.compareUpdate("DELETE FROM compared WHERE id + 0 = 871687120000000011");

        assertThat(deletion.actual().toString()).contains("22003");
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void comparesAComputedNumericWhereNoIntegerIsRounded(int minFragmentRows) throws SQLException {
        assertEqualRows(
                minFragmentRows,
                List.of(
                        SELECT_IDS.formatted("id + 0 = 871687120000000100"),
                        SELECT_IDS.formatted("id + 0 IN (1, 871687120000000100)"),
                        SELECT_IDS.formatted("id + 0 < 9223372036854775807"),
                        SELECT_IDS.formatted("id * 1 IN (9223372036854775807, 1, 0)"),
                        SELECT_IDS.formatted("id * 1 NOT IN (9223372036854775807, 9223372036854775805)"),
                        SELECT_IDS.formatted("id * 1 NOT IN (9223372036854775807, NULL)"),
                        SELECT_IDS.formatted("ts = id + 9"),
                        SELECT_IDS.formatted("id + 0 IN (SELECT n FROM compared_integers WHERE ts IN (2, 4))"),
                        "SELECT ts FROM compared_integers WHERE n = 871687120000000011.0",
                        "SELECT ts FROM compared_integers GROUP BY ts HAVING avg(n) >= min(n) ORDER BY ts"));
    }

    @Test
    @ExpectedToFail(value = "a computed numeric has 15 significant digits", withExceptions = AssertionError.class)
    void comparesAllDigitsOfAComputedNumeric() throws SQLException {
        assertEqualRows(
                -1,
                List.of(
                        SELECT_IDS.formatted("id + 1 = id"),
                        SELECT_IDS.formatted("id + 0 < (SELECT n FROM compared_integers WHERE ts = 1)")));
    }

    @Test
    @ExpectedToFail(value = "the integer is checked without the other operand", withExceptions = AssertionError.class)
    void acceptsALongIntegerThatTiesWithNoComputedNumeric() throws SQLException {
        assertEqualRows(
                -1,
                List.of(
                        "SELECT ts FROM compared WHERE id * 1 = ANY (ARRAY[9223372036854775807, 1]) ORDER BY ts",
                        "SELECT count(*) FROM (SELECT id * 1 FROM compared INTERSECT SELECT 9223372036854775807) AS s",
                        "SELECT count(*) FROM (SELECT id * 1 FROM compared EXCEPT SELECT 9223372036854775807) AS s",
                        "SELECT ts FROM compared_integers WHERE n::text::numeric > 5 ORDER BY ts"));
    }

    /** The scan evaluates the subquery once, and compares the column with its value. */
    @ParameterizedTest
    @ValueSource(strings = {"compared_integers WHERE n", "compared WHERE id"})
    void comparesWithASubqueryOfAStoredNumeric(String tableAndColumn) throws SQLException {
        List<String> queries = new ArrayList<>();
        for (int time : List.of(1, 2, 4, 6, 11, 14, 15)) {
            for (String operator : List.of("=", "<>", "<=")) {
                queries.add("SELECT ts FROM %s %s (SELECT id FROM compared WHERE ts = %d) ORDER BY ts"
                        .formatted(tableAndColumn, operator, time));
            }
        }
        assertEqualRows(-1, queries);
    }

    @ParameterizedTest
    @ValueSource(strings = {"id = ?", "id < ?", "id >= ? OR ts < 0", "id IN (?, 0)"})
    void comparesWithParameters(String condition) throws SQLException {
        String sql = "SELECT count(*), sum(ts) FROM compared WHERE " + condition;
        servers.assertEqualExecutions(
                sql,
                Types.NUMERIC,
                NUMBERS.stream()
                        .map(text -> List.<Object>of(new BigDecimal(text)))
                        .toList());
        servers.assertEqualExecutions(
                sql, Types.BIGINT, List.of(List.of(871687120000000011L), List.of(871687120000000000L)));
    }

    @Test
    void comparesWithALongListOfParameters() throws SQLException {
        List<Object> ids = List.copyOf(LongStream.range(0, 2000)
                .mapToObj(index -> 871687120000000001L + index)
                .toList());
        servers.assertEqualExecutions(
                "SELECT count(*), sum(ts) FROM compared WHERE id IN (%s)"
                        .formatted(String.join(", ", Collections.nCopies(ids.size(), "?"))),
                Types.BIGINT,
                List.of(ids));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM compared WHERE id = 871687120000000011",
                "DELETE FROM compared_integers WHERE n = (SELECT id FROM compared WHERE ts = 1)"
            })
    void deleteKeepsARowThatOnlyRoundsToTheSameDouble(String sql) {
        ServerPair.Comparison deletion = servers.compareUpdate(sql);

        assertThat(deletion.actual().rows())
                .isEqualTo(deletion.expected().rows())
                .containsExactly(List.of(0));
    }

    private static void assertEqualRows(int minFragmentRows, List<String> queries) throws SQLException {
        servers.executeOnEach("SET min_fragment_rows = " + minFragmentRows, "");
        assertThat(queries.stream().map(servers::compareQuery))
                .filteredOn(comparison -> !comparison.expected().isSuccess() || !comparison.hasEqualRows())
                .isEmpty();
    }
}
