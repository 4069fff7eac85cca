package io.arimadb.testing.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.testing.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements whose fragments run on three workers give PostgreSQL's rows and errors. */
@Tag("process")
class FragmentQueryTest {
    private static ServerPair servers;

    @BeforeAll
    static void createTables() throws Exception {
        assumeTrue(PostgresServer.isInstalled());
        servers = new ServerPair();
        for (String sql : ServerPair.splitStatements(ServerPair.readResource("fragment_tables.sql"))) {
            servers.executeOnBoth(sql);
        }
        servers.executeOnEach("SET min_fragment_rows = 1000", "");
    }

    @AfterAll
    static void dropTables() throws SQLException {
        if (servers != null) {
            servers.executeOnBoth("DROP TABLE fragment_readings, fragment_source, fragment_meters, fragment_weather");
            servers.close();
        }
    }

    @AfterEach
    void dropResult() throws SQLException {
        servers.executeOnBoth("DROP TABLE IF EXISTS fragment_result");
    }

    static List<String> listQueries() throws IOException {
        return ServerPair.splitStatements(ServerPair.readResource("fragment_queries.sql"));
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void runsOnTheWorkers(String sql) {
        assertSameRows(sql);
        assertThat(explainStatement(sql).getLast()).matches("Coordinator: (sort, )?(limit, )?select list");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT meter, percentile_disc(0.5) WITHIN GROUP (ORDER BY kwh) FROM fragment_readings WHERE quality = 'A' GROUP BY 1 ORDER BY 1",
                "SELECT feeder AS meter, count(DISTINCT ts), count(*) FROM fragment_readings JOIN fragment_meters USING (meter) GROUP BY feeder ORDER BY meter",
                "SELECT count(*) FROM fragment_readings AS r WHERE quality = 'F' AND kwh > (SELECT max(station) FROM fragment_meters WHERE meter = r.meter)",
                "SELECT count(*) FROM fragment_readings WHERE md5(quality) > '' AND quality <> 'E' AND sin(kwh) <> 0 AND 1 / kwh > 0",
                "SELECT meter, CASE WHEN meter < 0 THEN (SELECT sum(1 / (meter - 3)) FROM fragment_readings WHERE quality <> 'F') END FROM fragment_meters ORDER BY 1",
                "SELECT sum(sum(kwh)) OVER (ORDER BY meter) FROM fragment_readings WHERE quality <> 'F' GROUP BY meter ORDER BY meter",
                "SELECT quality, count(*) FROM fragment_readings WHERE quality <> 'F' GROUP BY ROLLUP (quality) ORDER BY 1",
                "SELECT meter FROM fragment_readings WHERE quality = 'F' UNION SELECT meter FROM fragment_meters ORDER BY 1"
            })
    void leavesTheRestToTheCoordinator(String sql) {
        assertSameRows(sql);
        assertThat(explainStatement(sql)).anyMatch(line -> line.matches(" *(Filter|Join) .*"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            sum(1 / (meter - 3))         | 22012
            sum(kwh / (meter - 3))       | 22012
            max(total + total)           | 22003
            max(meter * 100000000)       | 22003
            sum(kwh * 1e305)             | 22003
            max(quality::integer)        | 22P02
            max((kwh * 1000)::smallint)  | 22003
            """)
    void raisesTheSameErrors(String aggregate, String sqlState) {
        ServerPair.Comparison comparison =
                servers.compareQuery("SELECT %s FROM fragment_readings".formatted(aggregate));
        assertThat(List.of(comparison.actual().sqlState(), comparison.expected().sqlState()))
                .containsOnly(sqlState);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "meter + 1 = (SELECT meter FROM fragment_meters)",
                "quality = 'missing' AND meter + 1 = (SELECT meter FROM fragment_meters)",
                "quality = 'missing' AND meter + 1 IN (SELECT 1 / station FROM fragment_meters) OR meter < 0",
                "meter = ANY ('{1,2}') AND NOT kwh = ANY (NULL::float8[])"
            })
    void evaluatesASubqueryOnlyWherePostgresDoes(String condition) {
        ServerPair.Comparison comparison =
                servers.compareQuery("SELECT count(*) FROM fragment_readings WHERE " + condition);
        assertThat(comparison.isIdentical()).as(comparison.toString()).isTrue();
    }

    /** The first is too deep for a message, the second has too many vectors, and the third's batches are split. */
    @Test
    void boundsTheMemoryOfLargeExpressions() {
        assertSameRows("SELECT max(%s) FROM fragment_readings".formatted("meter" + " + 1".repeat(70)));
        assertSameRows(IntStream.range(0, 600)
                .mapToObj(index -> "WHEN %d THEN %d".formatted(index, 7 * index))
                .collect(joining(" ", "SELECT sum(CASE meter ", " END) FROM fragment_readings")));
        assertSameRows("""
                SELECT count(*), sum(length(padding))
                FROM (SELECT DISTINCT ON (ts, meter) padding FROM fragment_readings
                    JOIN (SELECT 3 AS meter, repeat('x', 100000) AS padding) AS wide USING (meter)) AS s""");
    }

    /** The other side has 36 MB of text. */
    @Test
    void joinsOnTheCoordinatorIfTheBroadcastIsTooLarge() throws SQLException {
        servers.executeOnBoth("""
                CREATE TABLE fragment_result AS SELECT ts, length(padding) FROM fragment_readings
                JOIN (SELECT i AS meter, repeat('x', 90000 + i) AS padding FROM generate_series(59, 260) AS i) AS wide USING (meter)""");
        assertSameRows("SELECT count(*), sum(length) FROM fragment_result");
    }

    @Test
    void bindsParameters() throws SQLException {
        servers.assertEqualExecutions(
                "SELECT count(*), sum(meter + ?) FROM fragment_readings WHERE meter IN (?, 5) AND ts < now()",
                Types.INTEGER,
                List.of(List.of(1, 2), List.of(-4, 59)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM fragment_readings",
                "SELECT ts, meter, kwh FROM fragment_readings ORDER BY ts",
                "SELECT DISTINCT ON (meter, ts) * FROM fragment_readings WHERE quality <> 'F' ORDER BY meter, ts, quality DESC",
                "SELECT ts::date, meter, round(sum(kwh)::numeric, 1) AS kwh, 'daily' AS kind FROM fragment_readings GROUP BY 1, 2",
                "SELECT r.ts, meter, kwh, temperature FROM fragment_readings AS r LEFT JOIN fragment_weather USING (ts)",
                "SELECT ts, meter, kwh FROM fragment_readings WHERE quality = 'missing'"
            })
    void createsATableOnTheWorkers(String query) throws SQLException {
        String sql = "CREATE TABLE fragment_result AS " + query;
        assertThat(explainStatement(sql)).endsWith("  Write blocks of fragment_result", "Coordinator: commit");
        servers.executeOnBoth(sql);
        ServerPair.Comparison comparison = servers.compareQuery("SELECT * FROM fragment_result ORDER BY 1, 2, 3"
                + (query.matches(".*(\\*|temperature).*") ? ", 4" : ""));
        assertThat(comparison.hasEqualRows()).as(comparison.toString()).isTrue();
    }

    @Test
    void insertsWithAssignmentCastsInsideATransaction() throws SQLException {
        String insert =
                "INSERT INTO fragment_result (label, day, whole, ratio) SELECT meter, ts, kwh, price FROM fragment_readings";
        servers.executeOnBoth(
                "CREATE TABLE fragment_result (day date, whole smallint, label text, ratio real, omitted bigint)");
        assertThat(explainStatement(insert)).contains("  Write blocks of fragment_result");
        for (String sql : List.of(
                "BEGIN",
                insert,
                "SAVEPOINT once",
                insert,
                "ROLLBACK TO once",
                "INSERT INTO fragment_result SELECT * FROM fragment_result WHERE label = '7'",
                "COMMIT")) {
            servers.executeOnBoth(sql);
        }
        assertSameRows("SELECT * FROM fragment_result ORDER BY 1, 2, 3, 4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ts", "meter, ts"})
    void enforcesAPrimaryKey(String key) throws SQLException {
        String insert = "INSERT INTO fragment_result SELECT %s ts, meter, kwh FROM fragment_readings %s";
        String uniqueInsert =
                insert.formatted("DISTINCT ON (%s)".formatted(key), "ORDER BY %s, meter, quality".formatted(key));
        servers.executeOnBoth(
                "CREATE TABLE fragment_result (ts timestamptz, meter integer, kwh float8, PRIMARY KEY (%s))"
                        .formatted(key));

        assertThatThrownBy(() -> servers.executeOnEach(insert.formatted("", ""), ""))
                .hasFieldOrPropertyWithValue("SQLState", "23505");
        assertThatThrownBy(() -> servers.executeOnEach(
                        "INSERT INTO fragment_result (meter) SELECT meter FROM fragment_readings", ""))
                .hasFieldOrPropertyWithValue("SQLState", "23502");
        servers.executeOnBoth(uniqueInsert);
        assertThatThrownBy(() -> servers.executeOnEach(uniqueInsert, ""))
                .hasFieldOrPropertyWithValue("SQLState", "23505");

        assertSameRows("SELECT * FROM fragment_result ORDER BY 1, 2");
        assertSameRows("""
                SELECT meter, ts::date, sum(kwh) FROM fragment_result
                WHERE meter IN (0, 9) AND ts >= '2024-04-07 12:00' AND kwh * 2 > 1 GROUP BY 1, 2 ORDER BY 1, 2""");
    }

    @Test
    void commitsNoBlockOfAFailedInsert() throws SQLException {
        servers.executeOnBoth("CREATE TABLE fragment_result (ts timestamptz, total bigint NOT NULL)");
        assertThatThrownBy(() -> servers.executeOnEach(
                        "INSERT INTO fragment_result SELECT ts, total FROM fragment_readings", ""))
                .hasFieldOrPropertyWithValue("SQLState", "23502")
                .hasMessageContaining("\"total\"");
        assertSameRows("SELECT count(*) FROM fragment_result");
    }

    @Test
    void explainsEachStep() {
        assertThat(explainStatement("""
                SELECT feeder, sum(kwh) FROM fragment_readings JOIN fragment_meters USING (meter)
                WHERE quality IN ('A', 'E') GROUP BY 1 ORDER BY 2"""))
                .containsExactly(
                        "Workers: scan fragment_readings",
                        "  Filter (quality IN ('A', 'E'))",
                        "  Join on meter, with the broadcast of:",
                        "    Workers: scan fragment_meters",
                        "    Coordinator: select list",
                        "  Aggregate sum(kwh) by feeder",
                        "Workers: exchange by feeder",
                        "  Merge groups",
                        "Coordinator: sort, select list");
    }

    private static List<String> explainStatement(String sql) {
        ServerPair.Outcome plan = servers.compareQuery("EXPLAIN " + sql).actual();
        assertThat(plan.isSuccess()).as(plan.message()).isTrue();
        return plan.rows().stream().map(row -> (String) row.getFirst()).toList();
    }

    private static void assertSameRows(String sql) {
        ServerPair.Comparison comparison = servers.compareQuery(sql);
        assertThat(comparison.expected().isSuccess()).as(comparison.toString()).isTrue();
        assertThat(comparison.hasEqualRows()).as(comparison.toString()).isTrue();
    }
}
