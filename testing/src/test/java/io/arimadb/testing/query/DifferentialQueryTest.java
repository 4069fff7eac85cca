package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.testing.PostgresServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each query of {@code queries.sql} on arimadb and on PostgreSQL, and compares columns, rows and SQLSTATEs. */
@Tag("process")
class DifferentialQueryTest {
    private static ServerPair servers;

    @BeforeAll
    static void loadTables() throws Exception {
        assumeTrue(PostgresServer.isInstalled());
        servers = new ServerPair();
        servers.executeOnBoth(ServerPair.readResource("tables.sql"));
    }

    @AfterAll
    static void dropTables() throws SQLException {
        if (servers != null) {
            servers.executeOnBoth("DROP TABLE IF EXISTS readings, demand, zoned, days, nothing, extremes");
            servers.close();
        }
    }

    static List<String> readQueries() throws IOException {
        return ServerPair.splitStatements(ServerPair.readResource("queries.sql"));
    }

    @ParameterizedTest
    @MethodSource("readQueries")
    void matchesPostgres(String sql) {
        ServerPair.Comparison comparison = servers.compareQuery(sql);
        assertThat(comparison.isIdentical()).withFailMessage("%s", comparison).isTrue();
    }

    /** The types differ, since a column of regclass is reported as text. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH names AS (SELECT to_regclass('days') AS r, 'int'::regtype AS t, 'public'::regnamespace AS n) SELECT *, r::text, 'a' || t, concat(n), t::oid, pg_table_is_visible(r) FROM names",
                "SELECT (SELECT to_regclass('days')), coalesce(to_regclass('absent'), to_regclass('days')), CASE WHEN true THEN 'int'::regtype END",
                "SELECT count(*) FROM extremes WHERE ts < to_regtype('int')",
                "SELECT r, format_type(r, NULL), count(*) FROM (SELECT to_regtype('int') AS r) types GROUP BY 1",
                "SELECT to_regtype('int') UNION SELECT 'int4'::regtype",
                "SELECT r, relname, count(*) FROM to_regclass('days') r JOIN pg_class ON oid = r GROUP BY r, relname"
            })
    void showsTheNameOfAnObjectFromASubquery(String sql) {
        ServerPair.Comparison comparison = servers.compareQuery(sql);
        assertThat(comparison.expected().isSuccess()).isTrue();
        assertThat(comparison.hasEqualRows()).withFailMessage("%s", comparison).isTrue();
    }

    @Test
    void showsTheNameOfAnObjectFromAWindowFunction() {
        showsTheNameOfAnObjectFromASubquery("SELECT first_value(to_regtype('int')) OVER () FROM days");
    }

    static List<String> readInvalidQueries() throws IOException {
        return ServerPair.splitStatements(ServerPair.readResource("invalid_queries.sql"));
    }

    @ParameterizedTest
    @MethodSource("readInvalidQueries")
    void failsWherePostgresFails(String sql) {
        ServerPair.Comparison comparison = servers.compareQuery(sql);
        assertThat(comparison.expected().isSuccess()).isFalse();
        assertThat(comparison.actual().sqlState()).as("%s", comparison).matches("0A000|22007|42601");
    }

    /** One prepared statement runs with values of several scales. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (? + 0.2)::text, ? * 3 = 0.3",
                "SELECT 9007199254740993 = ?, coalesce(?, 0.1) + 0.2 = 0.3",
                "SELECT (SELECT count(*) FROM readings WHERE value <= ?), (?::numeric - 1)::text"
            })
    void computesExactlyOnNumericParameters(String sql) throws SQLException {
        List<List<Object>> executions = new ArrayList<>();
        for (String text : Arrays.asList("0.1", "2.675", "9007199254740992", null, "0.10")) {
            executions.add(Collections.nCopies(2, text == null ? null : new BigDecimal(text)));
        }
        servers.assertEqualExecutions(sql, Types.NUMERIC, executions);
    }

    @Test
    void keepsTheTrailingZerosOfAParameterScale() throws SQLException {
        for (int type : List.of(Types.SMALLINT, Types.INTEGER)) {
            servers.assertEqualExecutions(
                    "SELECT round(9345.004346::float8::numeric, ?::integer)::text, trunc(1.5, ?)::text",
                    type,
                    List.of(List.of(2, 3), List.of(4, 0), List.of(-1, 1)));
        }
    }

    @Test
    void dividesMatchesAmongGroupsAsPostgresDoes() {
        Random random = new Random(1);
        for (int index = 0; index < 200; index++) {
            matchesPostgres("""
                    SELECT s, regexp_match(s, '%1$s'), regexp_replace(s, '%1$s', '<\\1>', 'g')
                    FROM unnest(ARRAY['', 'a', 'ab', 'abab', 'aabb', 'baac', 'bbbab', 'cabaab']) s ORDER BY 1""".formatted(generatePattern(random, 2)));
        }
    }

    @Test
    void refusesOnlyTheRepetitionsThatJavaCannotMatch() {
        assertThat(servers.compareQuery("SELECT 'a' ~ '^(^|a){2}$'").actual().sqlState())
                .isEqualTo("0A000");
        matchesPostgres("SELECT regexp_match('1.22.3.4', '^([0-9]+([.]|$)){4}'), 'a' ~ '^(|a){2}$'");
    }

    private static String generatePattern(Random random, int depth) {
        List<String> quantifiers = List.of("", "", "", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{0,2}", "{1,2}?");
        StringBuilder pattern = new StringBuilder();
        for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
            pattern.append(
                            depth > 0 && random.nextBoolean()
                                    ? (random.nextInt(3) == 0 ? "(?:" : "(") + generatePattern(random, depth - 1) + ")"
                                    : "ab.".charAt(random.nextInt(3)))
                    .append(quantifiers.get(random.nextInt(quantifiers.size())))
                    .append(random.nextInt(5) == 0 ? "|" : "");
        }
        return pattern.toString();
    }
}
