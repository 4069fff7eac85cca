package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DELETE, TRUNCATE and DROP remove only rows that they have seen. */
class ConcurrentRemovalTest extends SqlTestBase {
    private Connection writer;

    @BeforeEach
    void createTable() throws SQLException {
        writer = EmbeddedCluster.getShared().connect();
        execute("CREATE TABLE t (ts bigint, value float8, note text); INSERT INTO t VALUES (1, 1, 'a'), (2, 2, NULL)");
    }

    @AfterEach
    void closeWriter() throws SQLException {
        writer.close();
    }

    @ParameterizedTest
    @CsvSource({
        "READ COMMITTED, DELETE FROM t WHERE ts < 100",
        "READ COMMITTED, TRUNCATE t",
        "READ COMMITTED, DROP TABLE t",
        "REPEATABLE READ, DELETE FROM t WHERE ts < 100",
        "REPEATABLE READ, TRUNCATE t",
        "REPEATABLE READ, DROP TABLE t; CREATE TABLE t AS TABLE u"
    })
    void commitFailsInsteadOfRemovingAnUnseenRow(String isolation, String removal) throws SQLException {
        execute("BEGIN ISOLATION LEVEL %s; CREATE TABLE u AS TABLE t; %s".formatted(isolation, removal));
        execute(writer, "INSERT INTO t VALUES (3)");

        assertSqlError("40001", () -> execute("COMMIT"));
        assertThat(queryRows("SELECT ts FROM t ORDER BY ts")).containsExactly("1", "2", "3");
        assertSqlError("42P01", () -> execute("TABLE u"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2, 5, NULL", "2, 2, ''", "3, 2, NULL"})
    void secondOfTwoCorrectionsFails(String correctedRow) throws SQLException {
        execute("BEGIN; DELETE FROM t WHERE ts >= 2; INSERT INTO t VALUES (2, 9)");
        execute(writer, "DELETE FROM t WHERE ts >= 2; INSERT INTO t VALUES (%s)".formatted(correctedRow));

        assertSqlError("40001", () -> execute("COMMIT"));
        assertThat(queryRows("SELECT count(*), count(*) FILTER (WHERE value = 9) FROM t"))
                .containsExactly("2|0");
    }

    @Test
    void queryFailsInsteadOfHidingACommittedRow() throws SQLException {
        execute("BEGIN; DELETE FROM t WHERE ts < 10");
        execute(writer, "INSERT INTO t VALUES (40)");
        assertThat(queryRows("SELECT ts FROM t")).containsExactly("40");
        execute(writer, "INSERT INTO t VALUES (5), (50)");

        assertSqlError("40001", () -> execute("TABLE t"));
    }

    @Test
    void twoTransactionsDoNotBothCountOneRow() throws SQLException {
        execute("BEGIN; DELETE FROM t WHERE ts = 2");
        assertThat(execute(writer, "DELETE FROM t WHERE ts = 2")).isEqualTo(1);

        assertSqlError("40001", () -> execute("COMMIT"));
    }

    @Test
    void eachDeleteIsCheckedAgainstItsOwnSnapshot() throws SQLException {
        execute("BEGIN; DELETE FROM t WHERE ts = 1; SAVEPOINT a; DELETE FROM t WHERE ts = 4; ROLLBACK TO a");
        execute(writer, "INSERT INTO t VALUES (2), (4)");
        assertThat(execute("DELETE FROM t WHERE ts = 2")).isEqualTo(2);
        execute("COMMIT");

        assertThat(queryRows("SELECT ts FROM t")).containsExactly("4");
    }

    /** The change log covers the first append with ranges that include key 2, and the later ones overflow it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void appendsOutsideTheRangeDoNotConflict(int scatteredAppendCount) throws SQLException {
        execute("BEGIN; DELETE FROM t WHERE ts = 2; INSERT INTO t VALUES (2, 9)");
        execute(writer, "INSERT INTO t VALUES (0), (3), (1000000)");
        for (int index = 0; index < scatteredAppendCount; index++) {
            execute(writer, "INSERT INTO t SELECT 1000 * (1 + i % 1000) FROM generate_series(1, 20000) i");
        }
        execute("COMMIT");

        assertThat(queryRows("SELECT ts, value FROM t WHERE ts < 10 ORDER BY ts"))
                .containsExactly("0|null", "1|1", "2|9", "3|null");
    }

    @ParameterizedTest
    @CsvSource({"simple, DELETE FROM t WHERE ts < 100", "extended, DELETE FROM t WHERE ts < 100", "extended, TRUNCATE t"
    })
    void singleStatementNeedsNoRetryAndCountsExactly(String queryMode, String removal) throws Exception {
        int writerCount = 4;
        int insertCount = 40;
        long removedCount = 0;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                Connection remover = EmbeddedCluster.connect(
                        EmbeddedCluster.getShared().getPort(), Map.of("preferQueryMode", queryMode))) {
            List<Future<Integer>> writers = new ArrayList<>();
            for (int index = 0; index < writerCount; index++) {
                writers.add(executor.submit(() -> insertRows(insertCount)));
            }
            do {
                removedCount += execute(remover, removal);
            } while (!writers.stream().allMatch(Future::isDone));
            for (Future<Integer> future : writers) {
                assertThat(future.get()).isEqualTo(2 * insertCount);
            }
            removedCount += execute(remover, removal);
        }

        assertThat(queryRows("SELECT ts FROM t WHERE ts < 100")).isEmpty();
        assertThat(removedCount).isEqualTo(removal.startsWith("DELETE") ? 2 + writerCount * insertCount : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundsAndRowsOfADeleteComeFromOneSnapshot(boolean isInBlock) throws Exception {
        String delete = "DELETE FROM t WHERE ts < (SELECT max(ts) FROM t) + length(pg_sleep(0.3))";
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Integer> removal =
                    executor.submit(() -> execute(isInBlock ? "BEGIN; " + delete + "; COMMIT" : delete));
            // The replacement is meant to commit during the sleep. The assertions hold for any other order too.
            Thread.sleep(200);
            execute(writer, "BEGIN; INSERT INTO t VALUES (-2), (-1); DELETE FROM t WHERE ts = 2; COMMIT");
            try {
                var _ = removal.get();
            } catch (ExecutionException e) {
                assertThat(isInBlock).isTrue();
                assertThat(e.getCause()).hasFieldOrPropertyWithValue("SQLState", "40001");
            }
        }

        assertThat(queryRows("SELECT ts FROM t")).isNotEmpty();
    }

    private static int insertRows(int insertCount) throws SQLException {
        int rowCount = 0;
        try (Connection inserter = EmbeddedCluster.getShared().connect()) {
            for (int index = 0; index < insertCount; index++) {
                rowCount += execute(inserter, "INSERT INTO t VALUES (%d), (1000)".formatted(index));
            }
        }
        return rowCount;
    }
}
