package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Generated outer joins with NULL tests and comparisons on key columns give PostgreSQL's rows, whether or not a scan takes the conditions. */
@Tag("process")
class OuterJoinTest {
    private static final int QUERY_COUNT = 60;
    private static final List<String> JOINS = List.of("LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "JOIN");

    /** Each has a key of another kind, and the ids of one type. */
    private static final List<String> RELATIONS = List.of("series", "series", "series", "lookup", "times", "view");

    private static final List<String> CONDITIONS = List.of(
            "# IS NULL",
            "# IS NULL",
            "# IS NOT NULL",
            "NOT (# IS NOT NULL)",
            "(# IS NULL OR # = ?)",
            "NOT (# IS NOT NULL AND # > ?)",
            "# IS DISTINCT FROM ?",
            "# = ?",
            "# <> ?",
            "# >= ?",
            "NOT # < ?",
            "# IN (?, ?)",
            "# NOT IN (?, ?)",
            "# NOT BETWEEN ? AND ?",
            "# = ANY ('{1,4}')",
            "# = ALL ('{}')",
            "NOT # = ANY ('{}')",
            "(# = ?) IS NOT TRUE",
            "coalesce(#, ?) = ?");

    private static ServerPair servers;

    @BeforeAll
    static void createTables() throws SQLException {
        assumeTrue(PostgresServer.isInstalled());
        servers = new ServerPair();
        for (String type : List.of("int", "text")) {
            servers.executeOnBoth("""
                    CREATE TABLE joined_#_series (id #, ts bigint, n int, PRIMARY KEY (id, ts));
                    CREATE TABLE joined_#_lookup (id # PRIMARY KEY, ts int, n int);
                    CREATE TABLE joined_#_times (ts bigint PRIMARY KEY, id #, n int);
                    CREATE VIEW joined_#_view AS SELECT id, ts, n FROM joined_#_series WHERE ts <> 2;
                    INSERT INTO joined_#_series SELECT i, t, nullif(i + t, 4) FROM generate_series(1, 4) i, generate_series(0, 4) t WHERE (i + t) % 3 > 0;
                    INSERT INTO joined_#_lookup SELECT i, 5 - i, nullif(i, 3) FROM generate_series(0, 5) i WHERE i <> 2;
                    INSERT INTO joined_#_times SELECT t, nullif(t % 4 + 2, 3), t FROM generate_series(1, 6) t""".replace("#", type));
        }
    }

    @AfterAll
    static void dropTables() throws SQLException {
        if (servers != null) {
            for (String type : List.of("int", "text")) {
                servers.executeOnBoth(
                        "DROP VIEW joined_#_view; DROP TABLE joined_#_series, joined_#_lookup, joined_#_times"
                                .replace("#", type));
            }
            servers.close();
        }
    }

    /** A subquery with an OFFSET keeps the conditions from its table's scan. */
    @ParameterizedTest
    @CsvSource({"1, int, -1", "2, int, 0", "3, text, 0"})
    void generatedJoinsMatchPostgres(long seed, String idType, int minFragmentRows) throws SQLException {
        servers.executeOnEach("SET min_fragment_rows = " + minFragmentRows, "");
        Random random = new Random(seed);
        List<ServerPair.Comparison> comparisons = new ArrayList<>();
        for (int index = 0; index < QUERY_COUNT; index++) {
            String query = createQuery(random, idType);
            comparisons.add(servers.compareQuery(query));
            comparisons.add(servers.compareQuery(query.replaceAll("joined_\\w+", "(SELECT * FROM $0 OFFSET 0)")));
        }

        assertThat(comparisons)
                .filteredOn(comparison -> !comparison.isIdentical())
                .isEmpty();
        assertThat(comparisons).allMatch(comparison -> comparison.expected().isSuccess());
        assertThat(comparisons)
                .filteredOn(comparison -> !comparison.expected().rows().isEmpty())
                .hasSizeGreaterThan(QUERY_COUNT);
    }

    @Test
    void antiJoinDeletesOnlyUnmatchedRows() throws SQLException {
        servers.executeOnBoth("BEGIN");
        ServerPair.Comparison deletion = servers.compareUpdate("""
                DELETE FROM joined_int_lookup WHERE id IN
                (SELECT m.id FROM joined_int_lookup AS m LEFT JOIN joined_int_series AS r ON r.id = m.id WHERE r.id IS NULL)""");
        servers.executeOnBoth("ROLLBACK");

        assertThat(deletion.actual().rows())
                .isEqualTo(deletion.expected().rows())
                .containsExactly(List.of(2));
    }

    private static String createQuery(Random random, String idType) {
        List<String> aliases = List.of("a", "b", "c").subList(0, random.nextInt(4) == 0 ? 3 : 2);
        boolean mergesIds = random.nextInt(4) == 0;
        StringBuilder from = new StringBuilder();
        List<String> keys = new ArrayList<>(mergesIds ? List.of("id") : List.of());
        for (String alias : aliases) {
            String relation = "joined_%s_%s AS %s".formatted(idType, chooseElement(random, RELATIONS), alias);
            String condition = mergesIds
                    ? "USING (id)"
                    : chooseElement(
                            random, List.of("ON a.id = #.id", "ON a.id = #.id AND a.ts + 1 = #.ts", "ON a.ts = #.ts"));
            from.append(
                    from.isEmpty()
                            ? relation
                            : " %s %s %s"
                                    .formatted(chooseElement(random, JOINS), relation, condition.replace("#", alias)));
            keys.addAll(List.of(alias + ".id", alias + ".id", alias + ".ts"));
        }
        String columns = String.join(
                ", ",
                aliases.stream().map("%1$s.id, %1$s.ts, %1$s.n"::formatted).toList());
        String where = createCondition(random, chooseElement(random, keys));
        if (random.nextInt(3) == 0) {
            where += (random.nextBoolean() ? " AND " : " OR ") + createCondition(random, chooseElement(random, keys));
        }
        return "SELECT %1$s FROM %2$s WHERE %3$s ORDER BY %1$s".formatted(columns, from, where);
    }

    private static String createCondition(Random random, String column) {
        String condition = chooseElement(random, CONDITIONS).replace("#", column);
        while (condition.contains("?")) {
            condition = condition.replaceFirst("\\?", "'%d'".formatted(random.nextInt(6)));
        }
        return condition;
    }

    private static String chooseElement(Random random, List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
