package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import io.arimadb.testing.PostgresServer;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the same writes to arimadb and PostgreSQL, and compares their outcomes, their counts and the rows that they leave. */
@Tag("process")
class DifferentialWriteTest {
    private static final String ALL_ROWS = "SELECT * FROM written ORDER BY meter, ts, kwh, note";
    private static final String KEYED_TABLE =
            "meter text, ts timestamp, kwh float8, note text, PRIMARY KEY (meter, ts)";

    private ServerPair servers;

    @BeforeEach
    void connect() throws SQLException {
        assumeTrue(PostgresServer.isInstalled());
        servers = new ServerPair();
    }

    @AfterEach
    void dropTables() throws SQLException {
        if (servers != null) {
            servers.executeOnBoth("ROLLBACK; DROP TABLE IF EXISTS written, fixes");
            servers.close();
        }
    }

    @Test
    void scriptMatchesPostgres() throws Exception {
        servers.executeOnBoth("CREATE TABLE written (%s)".formatted(KEYED_TABLE));
        for (String sql : ServerPair.splitStatements(ServerPair.readResource("writes.sql"))) {
            assertIdentical(sql.startsWith("SELECT") ? servers.compareQuery(sql) : servers.compareUpdate(sql));
            assertIdentical(servers.compareQuery(ALL_ROWS));
        }
    }

    /** The times lie on both sides of 1970, and in several partitions. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "meter text, ts timestamp, kwh float8, note text, PRIMARY KEY (meter, ts) | meter, ts",
                "ts date, note text, meter int, kwh float8, PRIMARY KEY (meter, ts) | meter, ts",
                "meter int, ts timestamptz PRIMARY KEY, kwh float8, note text | ts",
                "meter text, ts timestamp, kwh float8, note text | "
            })
    void randomTransactionsMatchPostgres(String definition, String key) throws SQLException {
        servers.executeOnBoth("CREATE TABLE written (%s)".formatted(definition));
        Random random = new Random(definition.length());
        for (int round = 0; round < 14; round++) {
            servers.executeOnBoth("BEGIN");
            for (int count = random.nextInt(1, 6); count > 0; count--) {
                servers.executeOnBoth("SAVEPOINT s");
                ServerPair.Comparison write = servers.compareUpdate(createWrite(random, key));
                assertIdentical(write);
                if (!write.expected().isSuccess() || random.nextInt(8) == 0) {
                    servers.executeOnBoth("ROLLBACK TO s");
                }
            }
            servers.executeOnBoth("COMMIT");
            assertIdentical(servers.compareQuery(ALL_ROWS));
            assertIdentical(servers.compareQuery(
                    "SELECT count(*), min(ts), max(ts), sum(kwh) FROM written WHERE " + createCondition(random)));
        }
    }

    /** Each statement changes thousands of runs of keys, which a table of one series rewrites. */
    @ParameterizedTest
    @ValueSource(strings = {KEYED_TABLE, "meter text, ts timestamp, kwh float8, note text"})
    void largeStatementsMatchPostgres(String definition) throws SQLException {
        String rows =
                "SELECT 'm' || i %% 3000, timestamp '2024-01-01' + i / 3000 * interval '2 days', i, NULL FROM generate_series(%s) i";
        servers.executeOnBoth("CREATE TABLE written (%s)".formatted(definition));
        List<String> statements = Lists.newArrayList(
                "INSERT INTO written " + rows.formatted("0, 59999"),
                "UPDATE written SET kwh = -kwh, note = 'updated' WHERE kwh::int % 7 = 0",
                "DELETE FROM written WHERE kwh::int % 11 = 0",
                "DELETE FROM written WHERE ts < '2024-01-04' OR ts = '2024-01-29'");
        if (definition.equals(KEYED_TABLE)) {
            statements.add("INSERT INTO written %s ON CONFLICT (meter, ts) DO UPDATE SET kwh = excluded.kwh"
                    .formatted(rows.formatted("51000, 65000")));
            statements.add(
                    "INSERT INTO written AS w %s ON CONFLICT (meter, ts) DO UPDATE SET kwh = w.kwh + excluded.kwh WHERE w.note IS NULL"
                            .formatted(rows.formatted("0, 30000, 2")));
        }
        for (String sql : statements) {
            assertIdentical(servers.compareUpdate(sql));
            assertIdentical(
                    servers.compareQuery(
                            "SELECT ts, count(*), count(note), sum(kwh), sum(kwh * substr(meter, 2)::int) FROM written GROUP BY ts ORDER BY ts"));
        }
    }

    /** The source has several blocks, so a key can repeat within a block or between two. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"meter, ts | 40", "ts | 1"})
    void upsertsOnWorkersMatchPostgres(String key, int meterCount) throws SQLException {
        String columns = "meter text, ts timestamp, kwh float8, note text";
        servers.executeOnBoth(
                "CREATE TABLE written (%1$s, PRIMARY KEY (%2$s)); CREATE TABLE fixes (%1$s)".formatted(columns, key));
        for (String range : List.of("0, 1999", "2000, 3999", "3990, 3999")) {
            servers.executeOnBoth(
                    "INSERT INTO fixes SELECT 'm' || i %% %1$d, timestamp '1969-12-01' + i / %1$d * interval '1 day', i, '%2$s' FROM generate_series(%2$s) i"
                            .formatted(meterCount, range));
        }
        servers.executeOnEach("SET min_fragment_rows = 0", "");
        String select = "INSERT INTO written AS w SELECT meter, ts, kwh + %d, note FROM fixes WHERE %s ";
        String replace =
                "ON CONFLICT (%s) DO UPDATE SET meter = excluded.meter, kwh = excluded.kwh, note = excluded.note"
                        .formatted(key);
        String update = "ON CONFLICT (%s) DO UPDATE SET ".formatted(key);
        for (String sql : List.of(
                select.formatted(0, "kwh < 500") + replace,
                select.formatted(1, "kwh BETWEEN 1500 AND 2500") + "ON CONFLICT DO NOTHING",
                select.formatted(2, "kwh < 3000 AND kwh::int % 3 = 0") + replace,
                select.formatted(3, "kwh < 3200 AND kwh::int % 7 < 5") + "ON CONFLICT DO NOTHING",
                select.formatted(4, "kwh < 3400 AND kwh::int % 5 = 0") + update + "kwh = excluded.kwh",
                select.formatted(5, "kwh < 3600") + update + "kwh = w.kwh + excluded.kwh WHERE w.kwh::int % 2 = 0",
                select.formatted(6, "kwh < 0") + replace,
                select.formatted(7, "kwh > 3900") + replace,
                select.formatted(8, "true") + update + "kwh = 0",
                "INSERT INTO written SELECT 'm0', '2100-01-01', kwh, note FROM fixes " + replace,
                "INSERT INTO written SELECT 'm0', '2100-01-01', kwh, 'last' FROM fixes ORDER BY 3 DESC ON CONFLICT DO NOTHING",
                // Without ORDER BY, any row of a repeated key may be kept, so these rows are equal.
                "INSERT INTO written SELECT meter, ts, kwh FROM fixes WHERE kwh > 3995 ON CONFLICT DO NOTHING",
                "INSERT INTO written SELECT 'm0', '2101-01-01', 7, 'equal' FROM fixes ON CONFLICT DO NOTHING",
                "INSERT INTO written (ts, meter) SELECT ts::date + 30000, meter FROM fixes ON CONFLICT DO NOTHING",
                select.formatted(9, "kwh > 3900") + "ORDER BY note DESC ON CONFLICT DO NOTHING",
                "INSERT INTO written SELECT meter, ts + interval '3 days', kwh, note FROM written " + replace)) {
            assertIdentical(servers.compareUpdate(sql));
            assertIdentical(servers.compareQuery(ALL_ROWS));
        }
    }

    /** The scan takes over an order by time. The newest rows are in the first block, and the oldest in the second. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT meter, ts::date, kwh FROM fixes ORDER BY fixes.ts %s",
                "SELECT meter, ts::date, kwh FROM fixes WHERE kwh * 2 > 1 ORDER BY fixes.ts %s",
                "SELECT meter, ts::date, kwh FROM (SELECT * FROM fixes ORDER BY ts %s) AS s",
                "SELECT * FROM (SELECT meter, ts::date, kwh FROM (SELECT * FROM fixes ORDER BY ts %s) AS s) AS t WHERE kwh > 0",
                "WITH s AS (SELECT * FROM fixes ORDER BY ts %s) SELECT meter, ts::date, kwh FROM s"
            })
    void doNothingKeepsTheFirstRowInTimeOrder(String query) throws SQLException {
        servers.executeOnBoth("CREATE TABLE written (%s); CREATE TABLE fixes (meter text, ts timestamp, kwh float8)"
                .formatted(KEYED_TABLE));
        for (String hours : List.of("12, 23", "0, 11")) {
            servers.executeOnBoth(
                    "INSERT INTO fixes SELECT 'm', timestamp '2024-01-01' + (24 * d + h) * interval '1 hour', h FROM generate_series(0, 2) d, generate_series(%s) h"
                            .formatted(hours));
        }
        servers.executeOnEach("SET min_fragment_rows = 0", "");
        for (String direction : List.of("ASC", "DESC")) {
            assertIdentical(servers.compareUpdate(
                    "INSERT INTO written %s ON CONFLICT DO NOTHING".formatted(query.formatted(direction))));
            assertIdentical(servers.compareQuery(ALL_ROWS));
            servers.executeOnBoth("TRUNCATE written");
        }
    }

    private static void assertIdentical(ServerPair.Comparison comparison) {
        assertThat(comparison.isIdentical()).withFailMessage("%s", comparison).isTrue();
    }

    /** {@code key} is null for a table without a primary key. */
    private static String createWrite(Random random, String key) {
        String insert = Stream.generate(
                        () -> "('%d', %s, %d)".formatted(random.nextInt(6), createTime(random), random.nextInt(4)))
                .limit(random.nextInt(1, 7))
                .collect(Collectors.joining(", ", "INSERT INTO written (meter, ts, kwh) VALUES ", ""));
        return switch (random.nextInt(key == null ? 6 : 10)) {
            case 0 -> insert;
            case 1, 2 -> insert + " ON CONFLICT DO NOTHING";
            case 3 -> "UPDATE written SET kwh = kwh + 1, note = 'updated' WHERE " + createCondition(random);
            case 4 ->
                "UPDATE written SET ts = %s WHERE %s AND %s"
                        .formatted(createTime(random), createCondition(random), createCondition(random));
            case 5 -> "DELETE FROM written WHERE %s AND %s".formatted(createCondition(random), createCondition(random));
            case 6, 7 -> insert + " ON CONFLICT (%s) DO UPDATE SET kwh = excluded.kwh".formatted(key);
            default ->
                insert
                        + " ON CONFLICT (%s) DO UPDATE SET kwh = written.kwh * 2 + excluded.kwh, note = 'sum'"
                                .formatted(key);
        };
    }

    private static String createCondition(Random random) {
        return switch (random.nextInt(6)) {
            case 0 -> "meter = '%d'".formatted(random.nextInt(7));
            case 1 ->
                "meter IN ('%d', '%d') AND ts >= %s"
                        .formatted(random.nextInt(7), random.nextInt(7), createTime(random));
            case 2 -> "meter > '%d'".formatted(random.nextInt(6));
            case 3 -> "ts < " + createTime(random);
            case 4 -> "ts BETWEEN %s AND %s".formatted(createTime(random), createTime(random));
            default -> "kwh = " + random.nextInt(5);
        };
    }

    private static String createTime(Random random) {
        return "'%s'".formatted(LocalDate.ofEpochDay(random.nextInt(-6, 12) * 11L));
    }
}
