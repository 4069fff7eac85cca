package io.arimadb.sql.command;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DELETE removes exactly the rows that SELECT finds, with its condition pushed down or evaluated for each row. */
class DeletePropertyTest extends SqlTestBase {
    private static final int CONDITION_COUNT = 20;
    private static final List<String> OPERATORS = List.of("=", "<", "<=", ">", ">=");

    private final Random random = new Random(10);

    @Test
    void agreesInTheRepeatedHour() throws SQLException {
        execute("SET TIME ZONE 'Australia/Melbourne'");
        execute("CREATE TABLE t (ts timestamp); INSERT INTO t VALUES ('2024-04-07 02:00')");

        assertThat(execute("DELETE FROM t WHERE ts < timestamptz '2024-04-07 02:30+11'"))
                .isZero();
    }

    @Test
    void agreesInTheSkippedHour() throws SQLException {
        execute("SET TIME ZONE 'Australia/Melbourne'");
        execute("CREATE TABLE t (ts timestamp)");
        execute(
                "INSERT INTO t VALUES ('2024-10-06 02:00'), ('2024-10-06 02:30'), ('2024-10-06 03:00'), ('2024-10-06 03:30')");

        assertThat(execute("DELETE FROM t WHERE ts < timestamptz '2024-10-06 03:15+11'"))
                .isEqualTo(2);
        assertThat(queryRows("SELECT ts::time FROM t ORDER BY 1")).containsExactly("02:30:00", "03:30:00");
    }

    @Test
    void convertsAnInListToOneType() throws SQLException {
        execute("SET TIME ZONE 'Australia/Melbourne'");
        execute("CREATE TABLE t (ts date); INSERT INTO t VALUES ('2024-04-07')");
        execute("CREATE TABLE u (ts timestamp); INSERT INTO u VALUES ('2024-10-06 02:00'), ('2024-10-06 03:00')");

        assertThat(execute("DELETE FROM t WHERE ts IN ('2024-04-07 02:15', timestamptz '2024-04-07 02:15+11')"))
                .isZero();
        assertThat(execute(
                        "DELETE FROM u WHERE ts IN (timestamp '2024-10-06 02:00', timestamptz '2024-10-06 01:15+10')"))
                .isEqualTo(2);
    }

    /** Each zone changes its clocks at about {@code center}: by an hour, half an hour, at midnight, or by a day. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            timestamp,   Australia/Melbourne, 2024-04-07T02:30, 15
            timestamp,   Australia/Melbourne, 2024-10-06T02:30, 15
            timestamp,   Australia/Lord_Howe, 2024-10-06T02:15, 5
            timestamp,   Pacific/Apia,        2011-12-30T12:00, 180
            timestamptz, Australia/Melbourne, 2024-04-07T02:30, 15
            date,        America/Havana,      2024-11-03T00:30, 150
            date,        America/Sao_Paulo,   2018-11-04T00:00, 360
            """)
    void agreesOnTimesAroundAClockChange(String columnType, String zone, LocalDateTime center, int stepMinutes)
            throws SQLException {
        execute("SET TIME ZONE '" + zone + "'");
        execute(
                "CREATE TABLE t AS SELECT (timestamp '%s' + i * interval '%d minutes')::%s AS ts, i, i / 4.0::float8 AS x FROM generate_series(-12, 12) i"
                        .formatted(center, stepMinutes, columnType));
        checkConditions(() -> {
            LocalDateTime time = center.plusMinutes((long) stepMinutes * random.nextInt(-8, 9));
            return switch (random.nextInt(6)) {
                case 0 -> "'" + time + "'";
                case 1 -> "timestamp '" + time + "'";
                case 2 -> "date '" + time.toLocalDate() + "'";
                case 3 -> "timestamptz '" + time + "' - interval '1 hour'";
                case 4 -> "'" + time.atZone(ZoneId.of(zone)).toOffsetDateTime() + "'";
                default -> "timestamptz '" + time.atZone(ZoneId.of(zone)).toOffsetDateTime() + "'";
            };
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1L << 53, Long.MAX_VALUE - 12, Long.MIN_VALUE + 13})
    void agreesOnIntegers(long center) throws SQLException {
        execute(
                "CREATE TABLE t AS SELECT (%d + i)::bigint AS ts, i, i / 4.0::float8 AS x FROM generate_series(-12, 12) i"
                        .formatted(center));
        checkConditions(() -> {
            long key = center + random.nextInt(-8, 9);
            return switch (random.nextInt(7)) {
                case 0 -> "'" + key + "'";
                case 1 -> key + ".5";
                case 2 -> "CAST(" + key + " AS float8)";
                case 3 -> random.nextBoolean() ? "NULL" : "'NaN'::float8";
                default -> Long.toString(key);
            };
        });
    }

    private void checkConditions(Supplier<String> bounds) throws SQLException {
        connection.setAutoCommit(false);
        for (int index = 0; index < CONDITION_COUNT; index++) {
            String condition = createCondition(bounds, random.nextInt(3));
            // CASE hides the comparisons from the pushdown.
            String perRow = "CASE WHEN " + condition + " THEN true ELSE false END";
            for (String query : List.of(
                    "SELECT i FROM (SELECT i FROM t WHERE %s ORDER BY ts DESC) matches ORDER BY i",
                    "SELECT ts FROM t WHERE %s ORDER BY ts DESC LIMIT 5",
                    "SELECT count(*), min(ts), max(ts), sum(i), sum(x), min(x) FROM t WHERE %s")) {
                assertThat(queryRows(query.formatted(condition)))
                        .as(condition)
                        .isEqualTo(queryRows(query.formatted(perRow)));
            }
            List<String> expectedRows = queryRows("SELECT i FROM t WHERE NOT " + perRow + " ORDER BY i");

            execute("DELETE FROM t WHERE " + condition);

            assertThat(queryRows("SELECT i FROM t ORDER BY i")).as(condition).isEqualTo(expectedRows);
            connection.rollback();
        }
    }

    private String createCondition(Supplier<String> bounds, int depth) {
        String operator = OPERATORS.get(random.nextInt(OPERATORS.size()));
        return switch (depth == 0 ? random.nextInt(4) : random.nextInt(6)) {
            case 0 -> "ts " + operator + " " + bounds.get();
            case 1 -> bounds.get() + " " + operator + " ts";
            case 2 -> "ts BETWEEN " + bounds.get() + " AND " + bounds.get();
            case 3 -> Stream.generate(bounds).limit(random.nextInt(1, 5)).collect(joining(", ", "ts IN (", ")"));
            default ->
                "(%s %s %s)"
                        .formatted(
                                createCondition(bounds, depth - 1),
                                random.nextBoolean() ? "AND" : "OR",
                                createCondition(bounds, depth - 1));
        };
    }
}
