package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.Collections;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An expression raises its error only for the rows that pass the conditions that precede it. */
@Tag("process")
class GuardedEvaluationTest {
    private static ServerPair servers;

    @BeforeAll
    static void loadTables() throws SQLException {
        assumeTrue(PostgresServer.isInstalled());
        servers = new ServerPair();
        servers.executeOnBoth("""
                CREATE TABLE operands (ts bigint, n integer, price numeric, label text);
                INSERT INTO operands SELECT i, i % 7 - 2, (i % 9 - 3) / 2.0, CASE WHEN i % 4 = 0 THEN 'x' ELSE i::text END
                    FROM generate_series(1, 60) i;
                CREATE TABLE lookup (ts bigint, k integer);
                INSERT INTO lookup SELECT i, i FROM generate_series(1, 4) i""");
    }

    @AfterAll
    static void dropTables() throws SQLException {
        if (servers != null) {
            servers.executeOnBoth("DROP TABLE IF EXISTS operands, lookup");
            servers.close();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n > 0 AND ln(n) > 1",
                "n = 0 OR 12 / n > 1",
                "nullif(n, 3) > 0 AND price > 0 AND ln(n) + ln(price) > 1",
                "label = 'x' OR label::integer > 5",
                "n > 0 AND ln(n) + random() < 9",
                "n BETWEEN 1 AND 12 / n",
                "n IN (0, 12 / n)",
                "CASE WHEN n <> 0 THEN CASE WHEN (SELECT 12 / n) > random() THEN 1 END END",
                "n <> 0 AND 12 / n = ANY (ARRAY[3, 24 / n])",
                "n <> 0 AND (12 / n, 3) IN (SELECT k, k FROM lookup)",
                "CASE WHEN n >= 4 THEN (SELECT count(*) FROM lookup WHERE k < (SELECT k FROM lookup WHERE k >= n)) END",
                "n <= 0 OR EXISTS (SELECT 1 FROM lookup WHERE k > ln(n))",
                "CASE WHEN price >= 0 THEN (SELECT sqrt(price)) END",
                "CASE WHEN n > 0 THEN ceil(ln(n)) IN (SELECT k FROM lookup) END",
                "CASE WHEN n <> 0 THEN ARRAY(SELECT k / n FROM lookup ORDER BY ts DESC) END::text",
                "CASE WHEN n = 4 THEN (SELECT k FROM lookup WHERE k >= n) END",
                "CASE WHEN (SELECT count(*) FROM lookup WHERE k > 9) > 0 THEN (SELECT 12 / count(*) FROM lookup WHERE k > 9) END",
                "CASE WHEN n > 9 THEN (SELECT count(*) FROM operands WHERE label::integer > 5) END",
                "coalesce(n, (SELECT 12 / n), (SELECT k FROM lookup))",
                "(SELECT sum(12 / other.n) FROM operands other WHERE other.n = o.n + 3)",
                "sum((SELECT 12 / n)) FILTER (WHERE n > 0) OVER (ORDER BY ts)"
            })
    void guardsAnExpression(String expression) {
        guardsAClause("SELECT %s FROM operands o ORDER BY ts".formatted(expression));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM operands WHERE NOT (n > 0 AND ln(n) > 1)",
                "SELECT count(*) FROM operands WHERE ln(n) > 1 AND n IN (3, 4)",
                "SELECT count(*) FROM operands WHERE n + 0 > (SELECT min(k) FROM lookup) AND ln(n) > 1",
                "SELECT count(*) FROM (SELECT 12 / n AS q FROM operands WHERE abs(n) > 0) quotients WHERE q > 3",
                "WITH nonzero AS (SELECT * FROM operands WHERE abs(n) > 0) SELECT count(*) FROM nonzero WHERE 12 / n > 3",
                "SELECT count(*) FROM operands o LEFT JOIN lookup l ON o.n > 0 AND ln(o.n) > l.k - 1",
                "SELECT (SELECT sum(12 / n) FROM operands WHERE n = k) FROM lookup ORDER BY ts",
                "SELECT (SELECT count(*) FROM operands WHERE n = k AND 12 / n > 3) FROM lookup ORDER BY ts",
                "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY 12 / n) FILTER (WHERE n IN (SELECT k FROM lookup)) FROM operands",
                "SELECT CASE WHEN sum(n) <> 0 THEN (SELECT 12 / n) END FROM operands GROUP BY n ORDER BY n",
                "SELECT CASE WHEN count(*) > 1 AND ts / 30 >= 0 AND n <> 0 THEN (SELECT 12 / n) END FROM operands GROUP BY n, ts / 30 ORDER BY n, ts / 30",
                "SELECT CASE WHEN n > 0 THEN (SELECT ln(n)) END, count(*) FROM operands GROUP BY 1 ORDER BY 1",
                "SELECT CASE WHEN n <> 0 THEN lag(n) OVER (ORDER BY ts) > ALL (SELECT k / n FROM lookup) END FROM operands ORDER BY ts",
                "SELECT CASE WHEN n <> 0 THEN floor(random()) NOT IN (SELECT nullif(k / n, 4) FROM lookup) END FROM operands ORDER BY ts",
                "SELECT CASE WHEN n <> 0 THEN (SELECT 12 / n) END FROM operands GROUP BY 1 HAVING sum(ts) > 1 AND CASE WHEN n <> 0 THEN (SELECT 12 / n) END > 3 ORDER BY 1",
                "SELECT count(*) > 1 AND n <> 0 AND 4 = ANY (ARRAY[12 / n]) FROM operands GROUP BY n ORDER BY n",
                "SELECT row_number() OVER (ORDER BY ts) > 1 AND n <> 0 AND 4 = ANY (ARRAY[12 / n]) FROM operands ORDER BY ts",
                // The first execution returns many pages before it reaches the guarded row.
                "SELECT i, i <> 50000 AND 12 / (i - 50000) >= 0 FROM generate_series(1, 60000) i"
            })
    void guardsAClause(String sql) {
        ServerPair.Comparison comparison = servers.compareQuery(sql);

        assertThat(comparison.expected().isSuccess()).as("%s", comparison).isTrue();
        assertThat(comparison.hasEqualRows()).withFailMessage("%s", comparison).isTrue();
    }

    /** DuckDB would draw these more often than PostgreSQL does. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(DISTINCT (WITH c AS (TABLE lookup) SELECT (SELECT max(k * random()) FROM c) WHERE ts > 0)) FROM operands",
                "SELECT (SELECT count(DISTINCT (SELECT (SELECT random() + n) WHERE k > 0)) FROM lookup) FROM operands",
                "SELECT (WITH c AS (SELECT n + random() AS x) SELECT count(DISTINCT (SELECT x FROM c WHERE k > 0)) FROM lookup) FROM operands",
                "SELECT (SELECT count(DISTINCT x) FROM lookup, unnest(ARRAY[k * 0 + (SELECT random() + n)]) x) FROM operands",
                "SELECT (WITH RECURSIVE w(i, x) AS (SELECT 1, random() UNION ALL SELECT i + 1, (SELECT random() + n) FROM w WHERE i < 5) SELECT count(DISTINCT x) FROM w) FROM operands"
            })
    void refusesAVolatileSubqueryThatWouldBeRepeated(String sql) {
        ServerPair.Comparison comparison = servers.compareQuery(sql);

        assertThat(comparison.expected().isSuccess()).as("%s", comparison).isTrue();
        assertThat(comparison.actual().sqlState()).isEqualTo("0A000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH c AS (TABLE lookup) SELECT (SELECT max(k * random()) FROM c)",
                "WITH b AS (SELECT k + n AS k FROM lookup), c AS (TABLE b) SELECT (SELECT max(k * random()) FROM c)",
                "SELECT (SELECT random() + n) WHERE ts > 0",
                "SELECT (WITH c AS (TABLE lookup) SELECT (SELECT max(k * random()) FROM c)) WHERE ts > 0",
                "SELECT (SELECT 'relation_1_' || random()) WHERE ts > 0"
            })
    void drawsAVolatileSubqueryAsOftenAsPostgres(String subquery) {
        guardsAClause("SELECT count(DISTINCT (%s)) FROM operands".formatted(subquery));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT :key, count(*) FROM operands GROUP BY :key ORDER BY :key",
                "SELECT NOT :key, count(*) FILTER (WHERE :key) FROM operands GROUP BY :key HAVING :key",
                "SELECT :key AS is_high, rank() OVER (ORDER BY :key) FROM operands GROUP BY is_high ORDER BY 1",
                "SELECT count(*), grouping(:key) FROM operands GROUP BY :key ORDER BY :key",
                "SELECT DISTINCT ON (:key) :key, ts FROM operands ORDER BY :key, ts"
            })
    void matchesAKeyWhoseSubqueryReadsATable(String sql) {
        guardsAClause(sql.replace(":key", "n > (SELECT avg(k) FROM lookup)"));
    }

    @Test
    void matchesANestedVolatileGroupingKeyInsideAnExpression() {
        guardsAClause(
                "SELECT (SELECT count(*) FROM (SELECT 2 * (k + (SELECT random())) FROM lookup GROUP BY k + (SELECT random())) keys)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT :key AS a, max(:key) AS b FROM lookup GROUP BY a HAVING :key > 0",
                "SELECT :key AS a, :key AS b FROM lookup GROUP BY 1, k",
                "SELECT :key AS k, :key AS b FROM lookup GROUP BY k"
            })
    void drawsSeparatelyWhereACopyOfAKeyNeedsNoMatch(String query) {
        guardsAClause("SELECT (SELECT count(*) FROM (%s) draws(a, b) WHERE a <> b)"
                .formatted(query.replace(":key", "k + (SELECT random())")));
    }

    @Test
    void matchesARepeatedVolatileSubqueryWithANestedGroupingKey() {
        guardsAClause(
                "SELECT (SELECT count(*) FROM (SELECT k + (SELECT random()) FROM lookup GROUP BY k + (SELECT random())) keys)");
    }

    @Test
    void longConditionLeavesTheOtherGuardsInEffect() {
        guardsAClause("SELECT CASE WHEN n <> 0 THEN (SELECT 12 / n) END FROM operands WHERE %s ORDER BY ts"
                .formatted(String.join(" OR ", Collections.nCopies(200, "label LIKE '2%'"))));
    }

    @Test
    void guardsASubqueryWhoseOperandIsCountOfRows() {
        guardsAClause(
                "SELECT CASE WHEN n <> 0 THEN count(*) IN (SELECT k / n FROM lookup) END FROM operands GROUP BY n ORDER BY n");
    }

    @Test
    void windowFunctionDoesNotGuardASubquery() {
        assertUnguarded(
                "22003", "SELECT CASE WHEN min(n) OVER (PARTITION BY n) > 0 THEN (SELECT ln(n)) END FROM operands");
    }

    @Test
    void nullifGuardsAColumnOfAFromItem() {
        guardsAClause(
                "SELECT sum(CASE WHEN n <> 0 THEN q END) FROM (SELECT n, 12 / nullif(n, 0) AS q FROM operands) quotients");
    }

    private static void assertUnguarded(String expectedSqlState, String sql) {
        ServerPair.Comparison comparison = servers.compareQuery(sql);

        assertThat(comparison.expected().isSuccess()).as("%s", comparison).isTrue();
        assertThat(comparison.actual().sqlState()).isEqualTo(expectedSqlState);
        assertThat(comparison.actual().toString()).contains("nullif");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n >= 0 AND 12 / n > 1",
                "nullif(n, 0) > 0 AND 12 / n > 1",
                "n > 0 AND ln(n) > 1, 12 / n",
                "CASE WHEN n >= 0 THEN (SELECT ln(n + 1) / n) END",
                "CASE WHEN n = 4 THEN (SELECT 12 / count(*) FROM lookup WHERE k > 9) END",
                "CASE WHEN n > 2 THEN (SELECT k FROM lookup WHERE k >= n) END",
                "CASE WHEN count(*) OVER () > 1 THEN (SELECT 12 / n) END"
            })
    void raisesAnErrorThatIsReached(String expression) {
        ServerPair.Comparison comparison = servers.compareQuery("SELECT %s FROM operands".formatted(expression));

        assertThat(comparison.expected().isSuccess()).isFalse();
        assertThat(comparison.actual().sqlState())
                .isEqualTo(comparison.expected().sqlState());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(CASE WHEN n <> 0 THEN q END) FROM (SELECT n, 12 / n AS q FROM operands) quotients",
                "WITH a AS (SELECT ts, n, 12 / n AS q FROM operands), b(t, m, r) AS (SELECT * FROM a) SELECT m > 0 AND r > 3 FROM b ORDER BY t",
                "SELECT max(r) FILTER (WHERE n > 0), k FROM (SELECT n, ln(n)::int AS r, n % 2 AS k FROM operands) s GROUP BY k ORDER BY k",
                "SELECT o.ts, CASE WHEN s.n IS DISTINCT FROM 0 THEN q END FROM operands o LEFT JOIN (SELECT ts, n, 12 / n AS q FROM operands) s ON s.ts = o.ts + 1 ORDER BY 1"
            })
    void outerQueryGuardsAColumnOfItsFromItem(String sql) {
        guardsAClause(sql);
    }

    @Test
    void raisesTheErrorOfAColumnThatTheOuterQueryReads() {
        assertThat(servers.compareQuery(
                                "SELECT count(CASE WHEN n >= 0 THEN q END) FROM (SELECT n, 12 / n AS q FROM operands) quotients")
                        .actual()
                        .sqlState())
                .isEqualTo("22012");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(CASE WHEN n > (SELECT 0) THEN q END) FROM (SELECT n, 12 / n AS q FROM operands) quotients",
                "SELECT sum(CASE WHEN n <> 0 THEN q END) FROM (SELECT n, 12 / n AS q FROM operands) s WHERE EXISTS (SELECT 1 FROM lookup WHERE k >= s.n)",
                "SELECT q, CASE WHEN q > 0 THEN (SELECT 12 / q) END FROM (SELECT n + 0 AS q FROM operands) s GROUP BY q ORDER BY q"
            })
    void outerQueryWithASubqueryGuardsAColumnOfItsFromItem(String sql) {
        guardsAClause(sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(CASE WHEN n <> 0 THEN q END) FROM (SELECT n, interval '1 hour' / n AS q FROM operands) quotients",
                "SELECT CASE WHEN n <> 0 THEN q[1]::text END FROM (SELECT ts, n, ARRAY[interval '1 month' / n] AS q FROM operands) s ORDER BY ts"
            })
    void outerQueryGuardsAnIntervalColumnOfItsFromItem(String sql) {
        guardsAClause(sql);
    }

    @Test
    void outerQueryGuardsAColumnWhoseLiteralNamesAVolatileFunction() {
        guardsAClause(
                "SELECT sum(CASE WHEN n <> 0 THEN q END) FROM (SELECT n, length('it''s random()' || label) / n AS q FROM operands) quotients");
    }

    @Test
    @ExpectedToFail(
            value = "a column in FROM that a subquery reads is not guarded",
            withExceptions = AssertionError.class)
    void outerQueryGuardsAColumnThatItsSubqueryReads() {
        guardsAClause(
                "SELECT sum(CASE WHEN n <> 0 THEN (SELECT q) END) FROM (SELECT n, 12 / n AS q FROM operands) quotients");
    }
}
