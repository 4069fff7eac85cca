package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that DuckDB plans incorrectly give PostgreSQL's rows, or are refused. */
@Tag("process")
class QueryPlanningTest {
    private static final String RANGE_JOIN_OF_A_WINDOW = """
            SELECT first_ts FROM tariffs JOIN (SELECT *, max(demand) OVER (PARTITION BY meter) AS peak FROM peaks) p
                ON first_ts BETWEEN peak AND peak + 1
            WHERE p.ts IN (2, 4, 6, 8, 10, 12, 14) ORDER BY 1""";

    private static ServerPair servers;

    @BeforeAll
    static void loadTables() throws SQLException {
        assumeTrue(PostgresServer.isInstalled());
        servers = new ServerPair();
        servers.executeOnBoth("""
                CREATE TABLE loads AS SELECT i AS ts, i % 3 AS meter, 1000 + i AS demand FROM generate_series(1, 12) i;
                CREATE TABLE meters AS SELECT i AS ts, i % 3 AS meter, 500 + i AS capacity FROM generate_series(1, 6) i;
                CREATE TABLE peaks AS SELECT 2 * i AS ts, i % 4 AS meter, i::bigint AS demand FROM generate_series(1, 25) i;
                CREATE TABLE tariffs AS SELECT 6 * i - 5 AS first_ts, 6 * i AS last_ts, 70 + i AS price FROM generate_series(1, 20) i""");
    }

    @AfterAll
    static void dropTables() throws SQLException {
        if (servers != null) {
            servers.executeOnBoth("DROP TABLE IF EXISTS loads, meters, peaks, tariffs");
            servers.close();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LEFT JOIN meters m ON m.ts = (SELECT max(ts) FROM meters)",
                "LEFT JOIN meters m ON m.meter = l.meter AND m.ts = (SELECT max(ts) FROM meters WHERE meter = l.meter)",
                "RIGHT JOIN meters m ON m.meter = l.meter AND l.ts IN (SELECT ts FROM peaks)",
                "FULL JOIN meters m ON m.meter = l.meter AND EXISTS (SELECT 1 FROM peaks WHERE ts = m.ts)",
                "JOIN peaks USING (ts) LEFT JOIN meters m ON m.ts = ANY (ARRAY[1, l.ts])"
            })
    void rangeJoinReadsTheColumnsOfAnOuterJoinWithASubquery(String join) {
        assertEqualRows(
                "SELECT l.ts, l.demand, capacity, price FROM loads l %s JOIN tariffs ON l.ts BETWEEN first_ts AND last_ts ORDER BY 1, 3"
                        .formatted(join));
        assertEqualRows(
                "SELECT l.ts, capacity, price FROM tariffs LEFT JOIN (loads l %s) ON l.ts > first_ts ORDER BY 1, 2, 3"
                        .formatted(join));
    }

    @Test
    void onlyNullifGuardsTheConditionOfAnOuterJoinWithASubquery() {
        String sql = """
                SELECT l.ts, m.ts FROM loads l LEFT JOIN meters m ON m.ts = l.ts / l.meter AND m.ts < (SELECT max(ts) FROM meters)
                WHERE abs(l.meter) > 0 ORDER BY 1""";

        assertThat(servers.compareQuery(sql).actual().sqlState()).isEqualTo("22012");
        assertEqualRows(sql.replace("/ l.meter", "/ nullif(l.meter, 0)"));
    }

    @Test
    void groupsAMergedColumnByItsSourcesAfterAnOuterJoinWithASubquery() {
        assertEqualRows("""
                SELECT ts FROM loads l FULL JOIN peaks p USING (ts) LEFT JOIN tariffs ON first_ts = (SELECT min(ts) FROM meters)
                GROUP BY l.ts, p.ts ORDER BY 1""");
    }

    @Test
    void outerJoinWithASubqueryKeepsIntervalsMergedColumnsAndFrames() {
        assertEqualRows("""
                SELECT *, (SELECT span::text), count(*) OVER (ORDER BY start RANGE interval '1 month' PRECEDING)
                FROM (SELECT ts, ts * interval '1 day' AS span, timestamp '2024-01-01' + ts * interval '9 days' AS start FROM loads) l
                    JOIN peaks USING (ts) LEFT JOIN tariffs ON first_ts = (SELECT min(ts) FROM meters)
                ORDER BY ts""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT grouping(ts) FROM loads WHERE meter = p.meter GROUP BY ROLLUP (ts)",
                "SELECT DISTINCT ts FROM loads WHERE meter = p.meter GROUP BY CUBE (ts)",
                "SELECT count(*) FROM loads WHERE meter = p.meter GROUP BY GROUPING SETS (ts, (), ())",
                "SELECT grouping(ts), sum(ts + p.ts) FROM loads WHERE meter > 9 GROUP BY ROLLUP (ts)",
                "WITH a AS (SELECT ts FROM loads WHERE meter = p.meter), b AS (TABLE a) SELECT grouping(ts) FROM b GROUP BY ROLLUP (ts)"
            })
    void refusesACorrelatedGrandTotal(String subquery) {
        assertRefused("SELECT * FROM peaks p, LATERAL (%s) totals".formatted(subquery));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT grouping(ts), count(*) FROM loads WHERE meter = p.meter GROUP BY meter, ROLLUP (ts)",
                "SELECT DISTINCT 1, count(*) FROM loads WHERE meter = p.meter GROUP BY ()",
                "SELECT * FROM (SELECT grouping(ts), count(*) FROM loads GROUP BY ROLLUP (ts)) t WHERE count > p.meter"
            })
    void computesOtherTotalsInALateralQuery(String subquery) {
        assertEqualRows("SELECT p.ts, totals.* FROM peaks p, LATERAL (%s) totals ORDER BY 1, 2, 3".formatted(subquery));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT ts, row_number() OVER (PARTITION BY ts) AS n FROM :join) numbered WHERE n > 1",
                "(SELECT ts FROM :join ORDER BY ts LIMIT 9) limited",
                "(SELECT ts FROM :join ORDER BY ts OFFSET 9) limited"
            })
    void outerDistinctKeepsTheDuplicatesOfALeftJoin(String from) {
        assertEqualRows("SELECT DISTINCT ts FROM %s ORDER BY ts"
                .formatted(from.replace(":join", "loads LEFT JOIN tariffs ON ts >= first_ts")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(ts) :from",
                "SELECT DISTINCT max(ts) :from",
                "SELECT min(ts) :from UNION ALL SELECT max(ts) :from",
                "SELECT rank() OVER (ORDER BY max(ts)) :from",
                "SELECT count(*) OVER () FROM (SELECT max(ts) :from) newest",
                "SELECT max(ts) IN (SELECT ts FROM meters WHERE ts > 9) :from",
                "SELECT unnest(ARRAY[max(ts), 1]) :from"
            })
    void correlatedAggregateOfNoRowsHasARow(String subquery) {
        for (String join : List.of("JOIN", "LEFT JOIN")) {
            assertEqualRows("SELECT p.ts, totals.* FROM peaks p %s LATERAL (%s) totals ON true ORDER BY 1, 2"
                    .formatted(join, subquery.replace(":from", "FROM loads WHERE meter = p.meter")));
        }
    }

    @Test
    void refusesDistinctOnThatPrecedesASetReturningFunction() {
        String query = "SELECT DISTINCT ON (meter) meter, unnest(ARRAY[7, 8]) FROM meters ORDER BY meter";

        assertRefused(query);
        assertRefused(query + ", ts IN (SELECT unnest(ARRAY[7, 8]))");
        assertEqualRows(query + ", 2 DESC");
        assertEqualRows(query + ", unnest(ARRAY[capacity, ts])");
    }

    @Test
    void computesARangeJoinOfAWindowResultThatIsFilteredByAnInList() {
        assertEqualRows(RANGE_JOIN_OF_A_WINDOW);
    }

    @Test
    void lateralQueryJoinsItsCommonTableOnASubqueryAndAnOuterColumn() {
        assertEqualRows("""
                SELECT 1 FROM loads l JOIN LATERAL (
                    WITH p AS (SELECT demand FROM peaks)
                    SELECT q.meter FROM p JOIN peaks q ON p.demand = (SELECT count(*) FROM peaks) AND 10 < l.ts) x ON true""");
    }

    private static void assertEqualRows(String sql) {
        ServerPair.Comparison comparison = servers.compareQuery(sql);

        assertThat(comparison.expected().isSuccess()).as("%s", comparison).isTrue();
        assertThat(comparison.hasEqualRows()).withFailMessage("%s", comparison).isTrue();
    }

    private static void assertRefused(String sql) {
        ServerPair.Comparison comparison = servers.compareQuery(sql);

        assertThat(comparison.expected().isSuccess()).as("%s", comparison).isTrue();
        assertThat(comparison.actual().sqlState()).isEqualTo("0A000");
    }
}
