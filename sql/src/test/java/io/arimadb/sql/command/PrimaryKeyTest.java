package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.TaskGroup;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;

class PrimaryKeyTest extends SqlTestBase {
    private static final String CREATE_TABLE =
            "CREATE TABLE t (meter text, ts timestamp, kwh float8, PRIMARY KEY (meter, ts))";
    private static final String INSERT_ROW = "INSERT INTO t VALUES ('%s', '2024-01-01', %d)";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "(id int PRIMARY KEY, ts date) | 0A000",
                "(a int, b int, ts date, PRIMARY KEY (a, b, ts)) | 0A000",
                "(ts date PRIMARY KEY, PRIMARY KEY (ts)) | 42P16",
                "(id float8, ts date, PRIMARY KEY (id, ts)) | 42P16",
                "(ts date, PRIMARY KEY (id, ts)) | 42703",
                "(ts date, PRIMARY KEY (ts, ts)) | 42701",
                "(ts date PRIMARY KEY) WITH (time_resolution = 'second') | 22023",
                "(id int, ts date, PRIMARY KEY (id, ts)) WITH (time_resolution = 'hour') | 22023"
            })
    void refusesDefinition(String definition, String sqlState) {
        assertSqlError(sqlState, () -> execute("CREATE TABLE t " + definition));
    }

    @ParameterizedTest
    @CsvSource({"second, 00:00:01, 00:00:00.5", "millisecond, 00:00:00.001, 00:00:00.0001"})
    void refusesTimeFinerThanTheResolution(String resolution, String validTime, String fineTime) throws SQLException {
        execute(CREATE_TABLE + " WITH (time_resolution = '%s')".formatted(resolution));
        execute("INSERT INTO t VALUES ('a', '1969-01-01 %s')".formatted(validTime));

        assertSqlError("22008", () -> execute("INSERT INTO t VALUES ('a', '1969-01-01 %s')".formatted(fineTime)))
                .hasMessageContaining("time_resolution");
        assertThat(queryRows("SELECT ts FROM t WHERE ts > '1969-01-01 %s'".formatted(fineTime)))
                .containsExactly("1969-01-01 " + validTime);
    }

    @Test
    void refusesWhatTheKeyCannotHold() throws SQLException {
        execute(CREATE_TABLE + " WITH (time_resolution = 'microsecond')");
        execute("INSERT INTO t SELECT i, '2024-01-01' FROM generate_series(1, 2048) i");

        assertSqlError("54000", () -> execute(INSERT_ROW.formatted("another", 1)));
        assertSqlError("54000", () -> execute(INSERT_ROW.formatted("x".repeat(256), 1)));
        assertSqlError("22008", () -> execute("INSERT INTO t VALUES ('1', '2200-01-01')"));
    }

    @Test
    void secondOfTwoInsertsOfOneKeyFails() throws SQLException {
        execute(CREATE_TABLE);
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN;" + INSERT_ROW.formatted("a", 1));
            execute(other, INSERT_ROW.formatted("a", 2));
            assertSqlError("23505", () -> execute("COMMIT"))
                    .hasMessageContaining("(meter, ts)=(a, 2024-01-01 00:00:00)");

            execute("BEGIN;" + INSERT_ROW.formatted("b", 3) + " ON CONFLICT DO NOTHING");
            execute(other, INSERT_ROW.formatted("b", 4));
            assertSqlError("40001", () -> execute("COMMIT"));
        }
        assertThat(queryRows("SELECT meter, kwh FROM t ORDER BY 1")).containsExactly("a|2", "b|4");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE t",
                "UPDATE t SET kwh = kwh + 10",
                "DELETE FROM t WHERE kwh = 1",
                "DELETE FROM t WHERE ts < '2025-01-01'",
                "TRUNCATE t",
                "INSERT INTO t VALUES ('a', '2024-01-01', 3) ON CONFLICT (meter, ts) DO UPDATE SET kwh = t.kwh + 1",
                "INSERT INTO t VALUES ('a', '2024-01-01', 3) ON CONFLICT (meter, ts) DO UPDATE SET kwh = excluded.kwh",
                "INSERT INTO t VALUES ('b', '2024-01-01', 3) ON CONFLICT DO NOTHING",
                "ALTER TABLE t ADD COLUMN note text"
            })
    void statementFailsOnceAnotherTransactionHasCommittedAnInsertedKey(String statement) throws SQLException {
        execute(CREATE_TABLE);
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN;" + INSERT_ROW.formatted("a", 1) + "; SAVEPOINT s");
            execute(other, INSERT_ROW.formatted("a", 2));
            assertSqlError("23505", () -> execute(statement));
            execute("ROLLBACK TO s");
            assertSqlError("23505", () -> execute("COMMIT"));
        }
        assertThat(queryRows("SELECT meter, kwh FROM t")).containsExactly("a|2");
    }

    /** The UPDATE has so many runs that it would write the rows between them again. */
    @Test
    void rewrittenRangeDoesNotCommitAKeyTwice() throws SQLException {
        execute("CREATE TABLE t (ts bigint PRIMARY KEY, n int)");
        execute("INSERT INTO t SELECT i, 0 FROM generate_series(0, 9999) i WHERE i <> 1001");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN; INSERT INTO t VALUES (1001, 1)");
            execute(other, "INSERT INTO t VALUES (1001, 2)");
            assertSqlError("23505", () -> execute("UPDATE t SET n = 3 WHERE ts % 2 = 0; COMMIT"));
            assertThat(queryRows(other, "SELECT * FROM t WHERE n > 0")).containsExactly("1001|2");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "u"})
    void upsertOfAnotherKeyDoesNotMakeAViolationAConflict(String upsertedTable) throws SQLException {
        execute("CREATE TABLE t (ts bigint PRIMARY KEY); CREATE TABLE u (ts bigint PRIMARY KEY)");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN; INSERT INTO %s VALUES (1), (3) ON CONFLICT DO NOTHING; INSERT INTO t VALUES (2)"
                    .formatted(upsertedTable));
            execute(other, "INSERT INTO t VALUES (2)");
            assertSqlError("23505", () -> execute("COMMIT"));
        }
    }

    @Test
    void interleavedKeysDoNotConflict() throws SQLException {
        execute("CREATE TABLE t (ts bigint PRIMARY KEY)");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN; INSERT INTO t SELECT generate_series(0, 50000, 2)");
            execute(other, "INSERT INTO t SELECT generate_series(1, 50000, 2)");
            execute("COMMIT");
        }
        assertThat(queryRows("SELECT count(DISTINCT ts), count(*) FROM t")).containsExactly("50001|50001");
    }

    /** The change log merges the keys of each statement into ranges that span several series. */
    @Test
    void correctionOfAllSeriesDoesNotConflictWithLaterReadings() throws SQLException {
        String rows = "INSERT INTO t SELECT i, %d, %d FROM generate_series(1, 5000) i";
        execute("CREATE TABLE t (meter int, ts bigint, n int, PRIMARY KEY (meter, ts))");
        execute(rows.formatted(1, 0) + ";" + rows.formatted(2, 0));
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN;" + rows.formatted(1, 7) + " ON CONFLICT (meter, ts) DO UPDATE SET n = excluded.n");
            execute(other, rows.formatted(3, 1));
            execute("COMMIT");

            execute("BEGIN; UPDATE t SET n = 8 WHERE ts = 1");
            execute(other, "DELETE FROM t WHERE meter = 4321 AND ts < 3");
            assertSqlError("40001", () -> execute("COMMIT"));
        }
        assertThat(queryRows("SELECT ts, count(*), sum(n) FROM t GROUP BY 1 ORDER BY 1"))
                .containsExactly("1|4999|34993", "2|4999|0", "3|5000|5000");
    }

    /** A table of many series has at most 262,144 exact tombstones. */
    @ParameterizedTest
    @CsvSource({"'(series_id, ts)', 600000", "'(ts)', 20000"})
    void deletionOfEveryOtherRowRewritesTheOthers(String key, int rowCount) throws SQLException {
        execute("CREATE TABLE t (series_id int, ts bigint, PRIMARY KEY %s)".formatted(key));
        execute("INSERT INTO t SELECT i / 100, i FROM generate_series(1, %d) i".formatted(rowCount));

        assertThat(execute("DELETE FROM t WHERE ts % 2 = 0")).isEqualTo(rowCount / 2);
        assertThat(queryRows("SELECT count(*), sum(ts) FROM t"))
                .containsExactly(rowCount / 2 + "|" + (long) rowCount * rowCount / 4);
    }

    @Test
    void concurrentUpsertsAndUpdatesLoseNoIncrement() throws SQLException {
        execute(CREATE_TABLE);
        var _ = TaskGroup.mapConcurrently(List.of(1, 2, 3), client -> {
            try (Connection writer = EmbeddedCluster.getShared().connect()) {
                for (int round = 0; round < 5; round++) {
                    execute(
                            writer,
                            INSERT_ROW.formatted("m" + round, 1)
                                    + " ON CONFLICT (meter, ts) DO UPDATE SET kwh = t.kwh + 1");
                    execute(writer, "UPDATE t SET kwh = kwh + 10 WHERE meter = 'm%d'".formatted(round));
                }
                return client;
            } catch (SQLException e) {
                throw new AssertionError(e);
            }
        });

        assertThat(queryRows("SELECT kwh FROM t")).isEqualTo(Collections.nCopies(5, "33"));
    }

    @Test
    void findsDuplicateAcrossTheBlocksOfOneStatement() throws Exception {
        execute("CREATE TABLE t (meter int, ts bigint, PRIMARY KEY (meter, ts))");
        String rows = "INSERT INTO t SELECT i % 1000, i / 1000 % 1100 FROM generate_series(0, 1100000) i";

        assertSqlError("23505", () -> execute(rows)).hasMessageContaining("(meter, ts)=(0, 0)");
        assertThat(execute(rows + " ON CONFLICT DO NOTHING")).isEqualTo(1_100_000);
        assertSqlError(
                "23505",
                () -> connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY t FROM STDIN", new StringReader("7\t1100\n7\t1099\n")));
        assertThat(queryRows("SELECT count(*) FROM t WHERE meter IN (7, 8, 5000)"))
                .containsExactly("2200");
    }

    @Test
    void workersKeepOneRowOfEachKeyUnchanged() throws SQLException {
        execute("CREATE TABLE u (meter text, price numeric)");
        execute("INSERT INTO u VALUES ('a', 0.30000000000000004), ('b', NULL)");
        execute("INSERT INTO u VALUES ('a', 2), ('b', 3), ('c', 4)");
        execute("CREATE TABLE t (meter text PRIMARY KEY, price numeric, note text); SET min_fragment_rows = 0");
        assertThat(execute("INSERT INTO t SELECT * FROM u WHERE meter = 'a' OR price > 2 ON CONFLICT DO NOTHING"))
                .isEqualTo(3);
        assertThat(queryRows("SELECT count(*) FROM t JOIN u USING (meter, price)"))
                .containsExactly("3");
    }

    @Test
    void newTableCommitsADictionaryThatExceedsOneRecord() throws SQLException {
        execute(
                "BEGIN; %s; INSERT INTO t SELECT repeat('x', 200) || i, '2024-01-01', i FROM generate_series(1, 25000) i; COMMIT"
                        .formatted(CREATE_TABLE));

        assertThat(queryRows("SELECT kwh FROM t WHERE meter = repeat('x', 200) || 24999"))
                .containsExactly("24999");
    }

    @Test
    void seriesOfARolledBackSavepointAreForgotten() throws SQLException {
        execute("BEGIN; %s; %s; SAVEPOINT s; %s; ROLLBACK TO s; %s; COMMIT"
                .formatted(
                        CREATE_TABLE,
                        INSERT_ROW.formatted("a", 1),
                        INSERT_ROW.formatted("b", 2),
                        INSERT_ROW.formatted("c", 3)));
        execute(INSERT_ROW.formatted("b", 4));

        assertThat(queryRows("SELECT meter, kwh FROM t WHERE meter IN ('a', 'b', 'c') ORDER BY 1"))
                .containsExactly("a|1", "b|4", "c|3");
    }

    @Test
    void repeatableReadSeesItsOwnNewSeries() throws SQLException {
        execute(CREATE_TABLE);
        execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; " + INSERT_ROW.formatted("a", 1));

        assertThat(queryRows("SELECT kwh FROM t WHERE meter = 'a'")).containsExactly("1");
    }

    /** The subquery writes the buffered row as a block, between the keys that the statement's tombstone spans. */
    @Test
    void subqueryOfAnUpsertKeepsBufferedRows() throws SQLException {
        execute("CREATE TABLE t (ts bigint PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (3, 0)");
        try (PreparedStatement upsert = connection.prepareStatement(
                "INSERT INTO t VALUES (?), (3) ON CONFLICT (ts) DO UPDATE SET n = (SELECT count(*) FROM t) + ?")) {
            upsert.unwrap(PGStatement.class).setPrepareThreshold(1);
            upsert.setInt(1, 1);
            upsert.setInt(2, 10);
            assertThat(upsert.executeUpdate()).isEqualTo(2);
            execute("BEGIN; INSERT INTO t VALUES (2, 0)");
            assertThat(upsert.executeUpdate()).isEqualTo(2);
            execute("COMMIT");
        }
        assertThat(queryRows("SELECT * FROM t ORDER BY ts")).containsExactly("1|13", "2|0", "3|13");
    }

    @Test
    void manySelectedSeriesAreFiltered() throws SQLException {
        execute("CREATE TABLE t (meter int, ts bigint, PRIMARY KEY (meter, ts))");
        execute(
                "INSERT INTO t SELECT i * 7 % 100, ts FROM generate_series(0, 99) i, (VALUES (5), (6), (100000000000)) v(ts)");

        assertThat(queryRows("SELECT count(*), sum(meter) FROM t WHERE meter < 50 AND ts > 5"))
                .containsExactly("100|2450");
    }

    @ParameterizedTest
    @CsvSource({"text, text", "text, varchar", "integer, int8", "bigint, int2"})
    void arraySelectsSeries(String idType, String elementType) throws SQLException {
        execute(
                "CREATE TABLE t (meter %s, ts bigint, PRIMARY KEY (meter, ts)); INSERT INTO t SELECT i, i FROM generate_series(1, 9) i"
                        .formatted(idType));
        try (PreparedStatement query = connection.prepareStatement("SELECT sum(ts) FROM t WHERE meter = ANY (?)")) {
            query.setArray(1, connection.createArrayOf(elementType, new String[] {"2", null, "7", "70"}));
            ResultSet result = query.executeQuery();
            assertThat(result.next()).isTrue();
            assertThat(result.getInt(1)).isEqualTo(9);
        }
        assertThat(queryRows("SELECT count(*) FROM t WHERE meter = ANY ('{1,2,30}')"))
                .containsExactly("2");
        assertThat(queryRows("SELECT count(*) FROM t WHERE meter <> ANY ('{1}')"))
                .containsExactly("8");
        assertThat(queryRows("SELECT count(*) FROM t WHERE meter = ANY (NULL::%s[])".formatted(elementType)))
                .containsExactly("0");
    }

    @Test
    void generatesSeriesOfUnevenLengths() throws SQLException {
        execute("SELECT arima_generate('t', 1200001, ar => '{0.5}', series_count => 401, seed => 3)");
        long rowCount = Long.parseLong(
                queryRows("SELECT count(*) FROM t WHERE series_id = 400").getFirst());
        execute("SELECT arima_generate('u', %d, ar => '{0.5}', seed => 402)".formatted(rowCount));

        assertThat(
                        queryRows(
                                "SELECT sum(n), count(*), count(DISTINCT n) > 100, count(DISTINCT last) FROM (SELECT count(*) AS n, max(ts) AS last FROM t GROUP BY series_id) s"))
                .containsExactly("1200001|401|t|1");
        assertThat(queryRows("SELECT value FROM t WHERE series_id = 400 ORDER BY ts"))
                .isEqualTo(queryRows("SELECT value FROM u ORDER BY ts"));
        assertSqlError("23505", () -> execute("INSERT INTO t SELECT 401, max(ts) FROM t"));
        assertThatThrownBy(() -> execute("SELECT * FROM arima_fit('t', 'value', '(1,0,0)')"))
                .hasMessageContaining("series_id");
    }

    @Test
    void updateOfManyAdjacentSeriesDoesNotConflictWithALaterReading() throws SQLException {
        execute("CREATE TABLE t (meter int, ts bigint, n int, PRIMARY KEY (meter, ts))");
        execute("INSERT INTO t SELECT i % 100, i / 100, 1 FROM generate_series(0, 4799) i");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN; UPDATE t SET n = 2 WHERE ts < 48");
            execute(other, "INSERT INTO t VALUES (5, 48, 1)");
            execute("COMMIT");
        }

        assertThat(queryRows("SELECT n, count(*) FROM t GROUP BY n ORDER BY n")).containsExactly("1|1", "2|4800");
    }

    @Test
    void upsertsANarrowColumnOfWideRows() throws SQLException {
        execute("CREATE TABLE t (ts bigint PRIMARY KEY, n int, note text)");
        execute("INSERT INTO t SELECT i, 1, repeat('n', 1000) || i FROM generate_series(1, 40000) i");

        assertThat(
                        execute(
                                "INSERT INTO t SELECT i, 2 FROM generate_series(1, 40000) i ON CONFLICT (ts) DO UPDATE SET n = excluded.n"))
                .isEqualTo(40_000);
        assertThat(
                        execute(
                                "INSERT INTO t SELECT i, i FROM generate_series(1, 40000) i ON CONFLICT (ts) DO UPDATE SET n = t.n + excluded.n WHERE t.ts % 4 > 0"))
                .isEqualTo(30_000);
        assertThat(
                        queryRows(
                                "SELECT count(*), bool_and(n = CASE WHEN ts % 4 > 0 THEN 2 + ts ELSE 2 END AND note = repeat('n', 1000) || ts) FROM t"))
                .containsExactly("40000|t");
    }

    @Test
    void keyThatWasUpsertedBeforeARollbackToASavepointConflicts() throws SQLException {
        execute("CREATE TABLE t (ts bigint PRIMARY KEY, n int)");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN; INSERT INTO t VALUES (1, 1) ON CONFLICT DO NOTHING; SAVEPOINT s; ROLLBACK TO s");
            execute(other, "INSERT INTO t VALUES (1, 2)");
            assertSqlError("40001", () -> execute("COMMIT"));
        }

        execute("BEGIN; INSERT INTO t VALUES (2, 1) ON CONFLICT DO NOTHING; SELECT * FROM t");
        assertSqlError("23505", () -> execute("INSERT INTO t VALUES (2, 2)"));
        execute("ROLLBACK");
    }

    @ParameterizedTest
    @CsvSource({"2501, ", "2500, 23505"})
    void commitOfOverOneRecordConflictsOnlyWithItsOwnKeys(int otherMeterId, String sqlState) throws SQLException {
        execute("CREATE TABLE t (meter_id int, ts bigint, PRIMARY KEY (meter_id, ts))");
        execute("INSERT INTO t SELECT i, 0 FROM generate_series(1, 5000) i");
        execute("BEGIN; CREATE TABLE u (meter_id text PRIMARY KEY)");
        execute("INSERT INTO u SELECT repeat('m', 200) || i FROM generate_series(1, 6000) i");
        execute("INSERT INTO t SELECT 2 * i, 1800 FROM generate_series(1, 2500) i");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute(other, "INSERT INTO t VALUES (%d, 1800)".formatted(otherMeterId));
        }

        if (sqlState == null) {
            execute("COMMIT");
        } else {
            assertSqlError(sqlState, () -> execute("COMMIT"));
        }
        assertThat(queryRows("SELECT count(*) FROM t WHERE ts = 1800"))
                .containsExactly(sqlState == null ? "2501" : "1");
    }

    @Test
    void doNothingTakesTheFirstOfVeryManyRowsOfOneKey() throws SQLException {
        execute("CREATE TABLE t (ts bigint PRIMARY KEY, n int, note text)");

        assertThat(
                        execute(
                                "INSERT INTO t SELECT i / 19999, i, repeat('n', 2000) FROM generate_series(1, 20000) i ON CONFLICT DO NOTHING"))
                .isEqualTo(2);
        assertThat(queryRows("SELECT ts, n FROM t ORDER BY 1")).containsExactly("0|1", "1|19999");
    }

    @Test
    @ExpectedToFail(
            value = "series ids are committed apart from their transaction",
            withExceptions = SQLException.class)
    void seriesOfARolledBackTransactionDoNotCountTowardsTheLimit() throws SQLException {
        execute(
                "CREATE TABLE t (meter text, ts timestamp, PRIMARY KEY (meter, ts)) WITH (time_resolution = 'microsecond')");
        execute("INSERT INTO t VALUES ('first', '2024-01-01')");
        execute("BEGIN; INSERT INTO t SELECT 'wrong' || i, '2024-01-01' FROM generate_series(1, 2047) i; ROLLBACK");

        assertThat(execute("INSERT INTO t VALUES ('second', '2024-01-01')")).isOne();
    }
}
