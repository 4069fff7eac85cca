package io.arimadb.sql.session;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Savepoints and REPEATABLE READ. */
class SavepointTest extends SqlTestBase {
    /** Compares random writes and savepoints with a list. Few steps read, since a read empties the write buffer. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void commitsExactlyTheWritesThatWereNotRolledBack(long seed) throws SQLException {
        Random random = new Random(seed);
        List<Long> keys = new ArrayList<>();
        List<List<Long>> savedKeys = new ArrayList<>();
        execute("CREATE TABLE t (ts bigint); BEGIN");
        for (int step = 0; step < 150; step++) {
            long key = random.nextInt(50);
            int index = random.nextInt(Math.max(1, savedKeys.size()));
            switch (savedKeys.isEmpty() ? 0 : random.nextInt(14)) {
                case 0, 1, 2 -> {
                    execute("SAVEPOINT s" + savedKeys.size());
                    savedKeys.add(List.copyOf(keys));
                }
                case 3 -> {
                    execute("RELEASE s" + index);
                    savedKeys.subList(index, savedKeys.size()).clear();
                }
                case 4, 5 -> {
                    if (random.nextBoolean()) {
                        assertSqlError(
                                "22P02", () -> execute("INSERT INTO t VALUES (1); DROP TABLE t; SELECT 'x'::int"));
                    }
                    execute("ROLLBACK TO s" + index);
                    savedKeys.subList(index + 1, savedKeys.size()).clear();
                    keys = new ArrayList<>(savedKeys.getLast());
                }
                case 6 -> {
                    int previousCount = keys.size();
                    keys.removeIf(stored -> stored >= key && stored <= key + 9);
                    assertThat(execute("DELETE FROM t WHERE ts BETWEEN %d AND %d".formatted(key, key + 9)))
                            .isEqualTo(previousCount - keys.size());
                }
                case 7 -> {
                    execute("INSERT INTO t SELECT generate_series(1, 10000)");
                    LongStream.rangeClosed(1, 10_000).forEach(keys::add);
                }
                case 8 ->
                    assertThat(queryRows("SELECT count(*) FROM t")).containsExactly(Integer.toString(keys.size()));
                default -> {
                    execute("INSERT INTO t VALUES (%d)".formatted(key));
                    keys.add(key);
                }
            }
        }
        execute("COMMIT");

        assertThat(queryRows("SELECT ts FROM t ORDER BY ts"))
                .isEqualTo(keys.stream().sorted().map(String::valueOf).toList());
    }

    @Test
    void restoresTablesSettingsAndCursors() throws SQLException {
        execute(
                "BEGIN; DECLARE kept CURSOR FOR SELECT generate_series(1, 3); SAVEPOINT a; SET TIME ZONE 'Europe/Berlin'; SAVEPOINT a");
        execute("CREATE TABLE t (ts bigint); DECLARE closed CURSOR FOR SELECT 1; FETCH kept; RELEASE a; ROLLBACK TO a");

        assertThat(queryRows("SHOW TIME ZONE")).containsExactly("UTC");
        assertThat(queryRows("FETCH kept")).containsExactly("2");
        assertSqlError("34000", () -> execute("FETCH closed"));
        assertSqlError("3B001", () -> execute("ROLLBACK TO b"));
        assertSqlError("25P02", () -> execute("RELEASE a"));
        execute("ROLLBACK TO a; COMMIT");
        assertSqlError("42P01", () -> execute("TABLE t"));
        assertSqlError("25P01", () -> execute("SAVEPOINT a"));
    }

    @Test
    void doesNotCommitAFailedBlockOrResumeAFailedCursor() throws SQLException {
        execute("BEGIN; CREATE TABLE t (ts bigint)");
        execute(
                "DECLARE c CURSOR FOR SELECT 1 / (g - 3000000) FROM generate_series(1, 3000000) g WHERE g % 10 = 0; SAVEPOINT a");
        assertSqlError("22012", () -> execute("FETCH ALL FROM c"));
        execute("ROLLBACK TO a");
        assertSqlError("55000", () -> execute("FETCH c"));
        execute("COMMIT");

        assertSqlError("42P01", () -> execute("TABLE t"));
    }

    @Test
    void failedSavepointDoesNotExposeAnEarlierOneOfItsName() throws SQLException {
        execute("BEGIN; SAVEPOINT first;" + "SAVEPOINT a;".repeat(9_999) + "CREATE TABLE t (ts bigint)");
        assertSqlError("54000", () -> execute("SAVEPOINT a"));
        assertSqlError("3B001", () -> execute("ROLLBACK TO a"));
        execute("ROLLBACK TO first;" + "SAVEPOINT a;".repeat(9_999));
        assertSqlError("54000", () -> execute("SAVEPOINT a"));

        assertSqlError("40001", () -> execute("COMMIT"));
        assertSqlError("42P01", () -> execute("TABLE t"));
    }

    @Test
    void doesNotResumeACursorAfterATimeout() throws SQLException {
        // In the extended protocol, the timeout could also expire in Parse, which leaves the cursor intact.
        try (Connection simple =
                EmbeddedCluster.connect(EmbeddedCluster.getShared().getPort(), Map.of("preferQueryMode", "simple"))) {
            execute(
                    simple,
                    "BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 10000000000); FETCH 10 FROM c");
            execute(simple, "SAVEPOINT a");
            assertSqlError("57014", () -> execute(simple, "SET statement_timeout = 300; FETCH ALL FROM c"));
            execute(simple, "ROLLBACK TO a");

            assertSqlError("55000", () -> execute(simple, "FETCH c"));
        }
    }

    @Test
    void continuesACursorOnlyFromTheEndOfItsPreviousFetch() throws SQLException {
        execute("BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 9); FETCH 0 FROM c; SAVEPOINT a");
        try (var limited = connection.createStatement()) {
            limited.setMaxRows(2);
            limited.execute("FETCH 2 FROM c");
            assertThat(queryRows("FETCH c")).containsExactly("3");
            assertSqlError("0A000", () -> execute("FETCH 0 FROM c"));
            execute("ROLLBACK TO a");
            limited.execute("FETCH 3 FROM c");
        }
        assertSqlError("55000", () -> execute("FETCH c"));
    }

    @Test
    void keepsATransactionReadOnlyAfterItsFirstQueryOrSavepoint() throws SQLException {
        for (String sql : List.of("SELECT 1", "SAVEPOINT a")) {
            execute("BEGIN READ ONLY; " + sql);
            assertSqlError("25001", () -> execute("SET TRANSACTION READ WRITE"));
            execute("ROLLBACK");
        }
        execute("BEGIN READ ONLY; SET TRANSACTION READ WRITE; SAVEPOINT a; SET TRANSACTION READ ONLY; RELEASE a");
        execute("SET default_transaction_read_only = on; CREATE TABLE t (ts bigint); COMMIT");
        execute("BEGIN; SET default_transaction_read_only = off");
        assertSqlError("25006", () -> execute("INSERT INTO t VALUES (1)"));
    }

    @Test
    void readsOneSnapshotInRepeatableRead() throws SQLException {
        execute(
                "CREATE TABLE t (ts bigint); CREATE TABLE u (ts bigint); INSERT INTO t VALUES (1); INSERT INTO u VALUES (1)");
        execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        try (Connection writer = EmbeddedCluster.getShared().connect()) {
            execute(writer, "DELETE FROM t; INSERT INTO t VALUES (2); DROP TABLE u");
        }
        execute("INSERT INTO t VALUES (3); SAVEPOINT a");

        assertThat(queryRows("SELECT ts FROM t UNION ALL TABLE u ORDER BY 1")).containsExactly("1", "1", "3");
        assertSqlError("0A000", () -> execute("SELECT * FROM arima_forecast(1, 1)"))
                .hasMessageContaining("REPEATABLE READ");
        execute("ROLLBACK TO a");
        assertSqlError("25001", () -> execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED"));
        execute("ROLLBACK TO a; COMMIT");
        assertThat(queryRows("SELECT ts FROM t ORDER BY 1")).containsExactly("2", "3");
        assertThat(queryRows("SHOW transaction_isolation")).containsExactly("read committed");
    }

    @Test
    void deleteInRepeatableReadConflictsOnlyWithWritesInItsRange() throws SQLException {
        execute("CREATE TABLE t (ts bigint); INSERT INTO t VALUES (1), (3), (10)");
        try (Connection writer = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            execute(writer, "INSERT INTO t VALUES (2)");
            assertThat(execute("DELETE FROM t WHERE ts <= 3")).isEqualTo(2);
            assertSqlError("40001", () -> execute("COMMIT"));
            assertThat(queryRows("SELECT ts FROM t ORDER BY 1")).containsExactly("1", "2", "3", "10");

            execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (0); TABLE t");
            assertThat(execute("DELETE FROM t WHERE ts <= 3")).isEqualTo(4);
            execute(writer, "INSERT INTO t VALUES (4)");
            execute("COMMIT");
            assertThat(queryRows("SELECT ts FROM t ORDER BY 1")).containsExactly("4", "10");
        }
    }

    /** The DELETE is the first statement, so it takes the snapshot itself. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE FROM t WHERE ts = 3; INSERT INTO t VALUES (3, 11) | 11
            INSERT INTO t VALUES (3, 11)                             | 10 11
            DELETE FROM t WHERE ts = 3                               | ''
            TRUNCATE t                                               | ''
            """)
    void replacementInRepeatableReadLosesNoConcurrentWrite(String concurrentSql, String expectedValues)
            throws SQLException {
        execute("CREATE TABLE t (ts bigint, value integer); INSERT INTO t VALUES (3, 10)");
        try (Connection writer = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE ts = 3; INSERT INTO t VALUES (3, 12)");
            execute(writer, concurrentSql);
            assertSqlError("40001", () -> execute("COMMIT"));
        }
        assertThat(String.join(" ", queryRows("SELECT value FROM t ORDER BY 1")))
                .isEqualTo(expectedValues);
    }

    @Test
    void appliesADefaultIsolationLevelFromTheNextTransaction() throws SQLException {
        execute("BEGIN; SELECT 1");
        execute("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ");
        assertThat(queryRows("SHOW transaction_isolation")).containsExactly("read committed");
        execute("COMMIT");

        assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_REPEATABLE_READ);
        assertSqlError("22023", () -> execute("SET default_transaction_isolation = 'serializable'"));
    }
}
