package io.arimadb.sql.query;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

class QueryExecutionTest extends SqlTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH RECURSIVE first AS (TABLE t), t AS (SELECT 42 AS ts) TABLE first",
                "SELECT sum((SELECT extract(day FROM d))) FROM (VALUES (interval '30 days'), ('1 mon')) v(d) GROUP BY d",
                "SELECT (SELECT sum((SELECT b.ts) + a.ts) FROM t b) FROM t a",
                "SELECT ARRAY[interval '1 day'] @> ARRAY[interval '24 hours']",
                "SELECT (SELECT d) FROM (VALUES (1, interval '1 day')) v(i, d) GROUP BY i, d"
            })
    void refusesWhatDuckDbWouldComputeDifferently(String sql) throws SQLException {
        execute("CREATE TABLE t (ts integer)");

        assertSqlError("0A000", () -> execute(sql));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1::foo.int4", "'{1}'::public.int4[]", "'pg_class'::foo.regclass", "'pg_tables'::regclass"})
    void refusesTypesOfOtherSchemasAndSystemViewsWithoutOid(String expression) {
        assertSqlError("0A000", () -> execute("SELECT " + expression));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT CASE (:call) WHEN -1 THEN 1 WHEN -2 THEN 2 END",
                "SELECT rank() OVER w, count(*) OVER w FROM t WINDOW w AS (ORDER BY (:call))"
            })
    void runsACallOnceAlthoughTheParserCopiesIt(String template) throws SQLException {
        execute("SELECT arima_generate('t', 100)");
        String countQuery = "SELECT count(DISTINCT search_id) FROM arima_fits";
        int searchCount = Integer.parseInt(queryRows(countQuery).getFirst());
        execute(template.replace(":call", "SELECT max(search_id) FROM arima_fit('t', 'value', '(1,0,0)')"));

        assertThat(queryRows(countQuery)).containsExactly(Integer.toString(searchCount + 1));
    }

    @Test
    void doesNotRoundAFunctionsIntegerArgument() {
        assertSqlError("22023", () -> execute("SELECT * FROM arima_delete(1000000.4)"));
    }

    @Test
    void readsAnArrayParameterOfIntervalsWithMixedSigns() throws SQLException {
        try (var statement = connection.prepareStatement("SELECT (?::interval[])[1]::text")) {
            statement.setObject(1, "{-1 days +23:00}", Types.OTHER);
            try (var result = statement.executeQuery()) {
                assertThat(result.next()).isTrue();
                assertThat(result.getString(1)).isEqualTo("-1 days +23:00:00");
            }
        }
    }

    @Test
    void driverPreparesAgainAfterItsTableIsReplaced() throws SQLException {
        execute("CREATE TABLE t AS SELECT 1 AS ts; CREATE TABLE u (ts bigint, value float8)");
        try (var select = connection.prepareStatement("TABLE t");
                var insert = connection.prepareStatement("INSERT INTO u TABLE t");
                Connection owner = EmbeddedCluster.getShared().connect()) {
            for (int index = 0; index < 6; index++) {
                select.execute();
                insert.execute();
            }
            execute(owner, "DROP TABLE t; CREATE TABLE t AS SELECT 2 AS ts, 0.5 AS value");

            connection.setAutoCommit(false);
            assertThat(insert.executeUpdate()).isEqualTo(1);
            connection.setAutoCommit(true);
            try (var result = select.executeQuery()) {
                assertThat(result.getMetaData().getColumnCount()).isEqualTo(2);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT count(*) FROM generate_series(1, ?::integer)                               | 5          | 5
            SELECT count(*) FROM generate_series(?::timestamptz, '2024-03-02', '30 minutes')  | 2024-03-01 | 49
            SELECT string_agg(x, ? ORDER BY x) FROM (VALUES ('a'), ('b')) v(x)                | +          | a+b
            SELECT count(*) FROM unnest(?::text[]) WITH ORDINALITY                            | {a,b}      | 2
            """)
    void passesAParameterToAFunctionThatDuckDbBindsByValue(String sql, String value, String expected)
            throws SQLException {
        try (var statement = connection.prepareStatement(sql)) {
            statement.setString(1, value);
            try (var result = statement.executeQuery()) {
                assertThat(result.next()).isTrue();
                assertThat(result.getString(1)).isEqualTo(expected);
            }
        }
    }

    @Test
    void bindsParametersOfDeclaredAndInferredTypes() throws SQLException {
        execute(
                "CREATE TABLE t (ts timestamp, site int); INSERT INTO t VALUES ('2020-01-01', 1), ('2020-01-02', 2), ('2020-01-03', 2)");
        String[] labels = {"a,b", "\"q\" \\ '", "NULL", null, ""};
        try (var statement = connection.prepareStatement(
                "SELECT ts, ?, ?, ?, ? FROM t WHERE ts > ? AND site = ? AND site = ANY (?) ORDER BY ts LIMIT ?")) {
            statement.setDouble(1, 0.1 + 0.2);
            statement.setArray(2, connection.createArrayOf("text", labels));
            statement.setNull(3, Types.INTEGER);
            statement.setBytes(4, new byte[] {0, -1, '\\'});
            statement.setObject(5, "2020-01-01", Types.OTHER);
            statement.setObject(6, "2", Types.OTHER);
            statement.setObject(7, new int[] {1, 2});
            statement.setInt(8, 1);
            // The driver switches to a named statement and binary results at the sixth execution.
            for (int run = 0; run < 7; run++) {
                ResultSet result = statement.executeQuery();
                assertThat(result.next()).isTrue();
                assertThat(result.getObject(1, LocalDateTime.class)).isEqualTo("2020-01-02T00:00");
                assertThat(result.getDouble(2)).isEqualTo(0.1 + 0.2);
                assertThat(result.getArray(3).getArray()).isEqualTo(labels);
                assertThat(result.getObject(4)).isNull();
                assertThat(result.getBytes(5)).containsExactly(0, -1, '\\');
                assertThat(result.next()).isFalse();
            }
        }
    }

    @Test
    void recompilesAPreparedQueryAfterItsTableIsReplaced() throws SQLException {
        execute("CREATE TABLE t (ts int, value float8); INSERT INTO t VALUES (1, 1.5)");
        try (var statement = connection.prepareStatement("SELECT value FROM t")) {
            for (int run = 0; run < 7; run++) {
                statement.execute();
            }
            for (String valueType : List.of("float8", "text")) {
                execute("DROP TABLE t; CREATE TABLE t (value " + valueType
                        + ", ts int); INSERT INTO t VALUES ('2.5', 1)");
                ResultSet result = statement.executeQuery();
                assertThat(result.next()).isTrue();
                assertThat(result.getString(1)).isEqualTo("2.5");
            }
        }
    }

    @Test
    void keepsNowConstantWithinATransaction() throws SQLException {
        connection.setAutoCommit(false);
        List<String> first = queryRows("SELECT now()");
        execute("SELECT pg_sleep(0.002)");
        assertThat(queryRows("SELECT now()")).isEqualTo(first);
        connection.commit();
        assertThat(queryRows("SELECT now()")).isNotEqualTo(first);
    }

    /** The JDK's rules and those inside DuckDB differ for this zone and date. */
    @Test
    void printsAndComputesWithTheSameZoneRules() throws SQLException {
        execute("SET TIME ZONE 'America/Vancouver'");
        ZonedDateTime expected = Instant.parse("2028-01-10T20:00:00Z").atZone(ZoneId.of("America/Vancouver"));
        String text = expected.format(DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ssx"));

        assertThat(queryRows("SELECT t, t::text, extract(hour FROM t) FROM to_timestamp(%d) t"
                        .formatted(expected.toEpochSecond())))
                .containsExactly(text + "|" + text + "|" + expected.getHour());
    }

    @Test
    void scansManyChunksWithNulls() throws SQLException {
        execute(
                "CREATE TABLE t AS SELECT g AS ts, nullif(g % 3, 0)::float8 AS value, nullif(g % 5, 0)::text AS label FROM generate_series(1, 30000) g");
        assertThat(
                        queryRows(
                                "SELECT count(*) FROM t WHERE (value IS NULL) = (ts % 3 = 0) AND (label IS NULL) = (ts % 5 = 0)"))
                .containsExactly("30000");
        assertThat(queryRows("SELECT ts FROM t WHERE value > 0 ORDER BY ts"))
                .map(Integer::valueOf)
                .hasSize(20000)
                .isSorted();
    }

    @Test
    void streamsAResultLargerThanMemory() throws SQLException {
        connection.setAutoCommit(false);
        try (var statement = connection.createStatement()) {
            statement.setFetchSize(10);
            ResultSet result = statement.executeQuery("SELECT g * 2 FROM generate_series(1, 1000000000000) g");
            for (long expected = 2; expected < 100; expected += 2) {
                assertThat(result.next()).isTrue();
                assertThat(result.getLong(1)).isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(g) FROM generate_series(1, 1000000000000000) g",
                "SELECT pg_sleep(100000)",
                "SELECT repeat('a', 200) ~ '(.*)(.*)(.*)(.*)(.*)(.*)(.*)(.*)\\1b'"
            })
    void cancelsARunningQuery(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            CompletableFuture<?> failure =
                    CompletableFuture.runAsync(() -> assertSqlError("57014", () -> statement.execute(sql)));
            await().atMost(Duration.ofMinutes(5)).until(() -> {
                connection.unwrap(PGConnection.class).cancelQuery();
                return failure.isDone();
            });
            assertThat(failure).isCompleted();
        }
    }

    /** The distinct values take 1.3 GB. */
    @Test
    void spillsGroupsThatExceedTheMemoryLimit() throws SQLException {
        assertThat(queryRows("SELECT count(DISTINCT rpad(g::text, 1000, 'x')) FROM generate_series(1, 1300000) g"))
                .containsExactly("1300000");
    }

    @Test
    void refusesQueriesPastTheLimits() throws SQLException {
        assertSqlError(
                "53200",
                () -> execute(
                        "SELECT length(string_agg(repeat('x', 50000) || g, '')) FROM generate_series(1, 10000000) g"));
        assertSqlError("54000", () -> execute("SELECT repeat('ab', 2000000000)"));
        assertSqlError("54000", () -> execute("SELECT generate_series(1, 2000000000)"));
        assertSqlError("54000", () -> execute("SELECT " + "(".repeat(10_000) + "1" + ")".repeat(10_000)));
        assertSqlError("54000", () -> execute("SELECT " + "nullif(".repeat(30) + "1" + ", 0)".repeat(30)));
        assertSqlError("54000", () -> execute("SELECT 1" + " + 1".repeat(20_000)));
        assertSqlError("54000", () -> execute("SELECT " + "NOT ".repeat(40_000) + "true"));
        assertSqlError("54000", () -> execute("SELECT 1" + " UNION SELECT 1".repeat(15_000)));
        assertSqlError("54000", () -> execute("SELECT 1 FROM pg_am" + ", pg_am".repeat(20_000)));
        assertThat(queryRows("SELECT 1 + 1")).containsExactly("2");
    }

    @Test
    void integerLiteralsObeyEveryClause() throws SQLException {
        assertThat(queryRows("SELECT 1 AS a, -2, 2147483647"))
                .isEqualTo(queryRows("SELECT 1 AS a, -2, 2147483647 WHERE true"))
                .hasSize(1);
        assertThat(queryRows("SELECT 2147483648")).containsExactly("2147483648");
        assertThat(queryRows("SELECT 1 UNION ALL SELECT 1")).containsExactly("1", "1");
        assertSqlError("0A000", () -> execute("SELECT 1 GROUP BY GROUPING SETS ((), ())"))
                .hasMessageContaining("grouping set");
        assertThat(queryRows("SELECT 1 WHERE false GROUP BY ()")).containsExactly("1");
        assertThat(queryRows("SELECT 1 FROM (VALUES (1), (2)) t(a) GROUP BY ()"))
                .containsExactly("1");
        assertThat(
                        queryRows(
                                "SELECT count(*) FROM (SELECT 1 FROM (VALUES (1), (2)) t(a) GROUP BY GROUPING SETS ((), (), (a))) s"))
                .containsExactly("4");
        for (String clause : List.of("WHERE false", "HAVING false", "LIMIT 0", "OFFSET 1")) {
            assertThat(queryRows("SELECT 1 " + clause)).as(clause).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT '{}'::jsonb",
                "SELECT json_agg(1)",
                "SELECT timestamptz '2024-01-01 10:00 MSK'",
                "SELECT '23:59:59.9'::time(0)",
                "SELECT 'a b' ~ '[[:<:]]b'",
                "SELECT count(*) OVER (ORDER BY now() RANGE '1 day' PRECEDING) HAVING true",
                "SELECT date 'Jan 5, 2024'",
                "SELECT to_char(1, 'L9')",
                "SELECT 1 ORDER BY 1 FETCH FIRST ROW WITH TIES",
                "SELECT string_agg('a', g::text) FROM generate_series(1, 2) g",
                "SELECT ARRAY[[1], [2]]",
                "SELECT ROW(1, 2)",
                "SELECT 'a' SIMILAR TO 'a'",
                "SELECT 'a' COLLATE \"de_DE\"",
                "SELECT * FROM arima_fits FOR UPDATE",
                "SELECT * FROM arima_fits TABLESAMPLE SYSTEM (1)",
                "SELECT 'infinity'::timestamp"
            })
    void reportsUnsupportedFeatures(String sql) {
        assertSqlError("0A000", () -> execute(sql)).hasMessageContaining("not supported");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE t SET ts = (TABLE x)", "DELETE FROM t WHERE ts IN (TABLE x)"})
    void namesACommonTableBeforeAChangeAsUnsupported(String change) {
        assertSqlError("0A000", () -> execute("WITH x AS (SELECT 1) " + change))
                .hasMessageContaining("WITH before UPDATE, DELETE");
    }

    /** With {@code use_remote_estimate}, postgres_fdw parses these figures from the first row. */
    @Test
    @ExpectedToFail(value = "EXPLAIN has no estimates", withExceptions = AssertionError.class)
    void explainsAQueryWithItsEstimates() throws SQLException {
        assertThat(queryRows("EXPLAIN SELECT 1").getFirst()).contains("(cost=", "rows=", "width=");
    }

    @Test
    void showsTheClusterInViews() throws SQLException {
        execute("SELECT arima_generate('t', 100)");
        assertThat(queryRows("SELECT time_column, stored_row_count FROM arimadb_tables WHERE table_name = 't'"))
                .containsExactly("ts|100");
        assertThat(queryRows("SELECT block_count FROM arimadb_replication WHERE table_name = 't'"))
                .containsExactly("1");
        assertThat(queryRows("SELECT coordinator_id, is_self FROM arimadb_coordinators"))
                .containsExactly("0|t");

        assertThat(
                        queryRows(
                                "SELECT segment_index, segment_count, memory_budget_bytes > 0 FROM arimadb_segments JOIN arimadb_workers USING (worker_id)"))
                .containsExactlyInAnyOrder("0|2|t", "1|2|t");
        assertThatThrownBy(() -> execute("SELECT arimadb_decommission_worker((SELECT worker_id FROM arimadb_workers))"))
                .hasMessageContaining("replication");
    }
}
