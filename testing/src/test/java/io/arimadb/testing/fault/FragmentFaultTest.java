package io.arimadb.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.expression.copy.ColumnarFrame;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.postgresql.copy.CopyIn;

/** Statements whose workers fail give the same bits as undisturbed ones, and write each row once. */
@Tag("process")
class FragmentFaultTest {
    private static final int ROW_COUNT = 3_000_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** Its groups pass through two exchanges, and its sums depend on the order of their terms. */
    private static final String QUERY = """
            SELECT ts % 7, count(*), sum(total), var_pop(total)
            FROM (SELECT ts % 400000 AS ts, sum(value / 3) AS total FROM readings GROUP BY 1) AS totals GROUP BY 1 ORDER BY 1""";

    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = ProcessCluster.start(
                new ClusterOptions(0, 1, 3, 2, 2, ProcessCluster.CHUNK_ROWS), new TestLaunchSettings());
        try (Connection connection = cluster.connect()) {
            var _ = queryRows(connection, "SELECT * FROM arima_generate('readings', %d)".formatted(ROW_COUNT));
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** The transaction holds one snapshot, so that clustering cannot change the blocks between the executions. */
    @Test
    void repeatsTheTasksOfAKilledWorker() throws Exception {
        try (Connection connection = cluster.connect();
                var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            connection.setAutoCommit(false);
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            List<String> expected = queryRows(connection, QUERY);
            ProcessNode worker = cluster.getWorkers().getFirst();
            double taskCount = worker.waitForMetric("arimadb_fragment_tasks_total");
            AtomicBoolean isKilled = new AtomicBoolean();
            Future<?> queries = executor.submit(() -> {
                while (!isKilled.get()) {
                    assertThat(queryRows(connection, QUERY)).isEqualTo(expected);
                }
                return true;
            });
            await().atMost(TIMEOUT)
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> queries.isDone() || worker.waitForMetric("arimadb_fragment_tasks_total") > taskCount);
            worker.kill();
            isKilled.set(true);
            queries.get();
            assertThat(queryRows(connection, QUERY)).isEqualTo(expected);
        } finally {
            cluster.startStoppedNodes();
        }
    }

    /** The cursor's first rows show that all tasks have run. Each worker then loses its spools in turn. */
    @Test
    void recomputesLostOutputsUnderAnOpenCursor() throws Exception {
        try (Connection connection = cluster.connect();
                var statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(10_000);
            // A worker that has missed the release of an earlier test's spool keeps that for minutes.
            double earlierBytes = cluster.getWorkers().getFirst().waitForMetric("arimadb_spool_bytes");
            BitSet keys = new BitSet();
            long rowCount = 0;
            try (ResultSet result =
                    statement.executeQuery("SELECT ts / 3, sum(value), count(*) FROM readings GROUP BY 1")) {
                while (result.next()) {
                    if (rowCount == 0) {
                        for (ProcessNode worker : cluster.getWorkers().subList(1, 3)) {
                            worker.kill();
                            cluster.startStoppedNodes();
                        }
                    }
                    assertThat(keys.get(result.getInt(1))).isFalse();
                    keys.set(result.getInt(1));
                    rowCount += result.getLong(3);
                }
            }
            assertThat(rowCount).isEqualTo(ROW_COUNT);
            connection.commit();
            await().atMost(TIMEOUT)
                    .until(() -> cluster.getWorkers().stream()
                            .allMatch(worker -> worker.waitForMetric("arimadb_spool_bytes") <= earlierBytes));
        }
    }

    @Test
    void writesEachRowOnceWhileAWorkerIsPaused() throws Exception {
        ProcessNode worker = cluster.getWorkers().getLast();
        try (Connection connection = cluster.connect();
                var statement = connection.createStatement()) {
            worker.pause();
            try {
                assertThat(statement.executeUpdate(
                                "CREATE TABLE copy AS SELECT DISTINCT ON (ts / 2) * FROM readings ORDER BY ts / 2, ts"))
                        .isEqualTo(ROW_COUNT / 2);
            } finally {
                worker.resume();
            }
            String summary = "SELECT count(*), sum(ts), min(value), max(value) FROM ";
            assertThat(queryRows(connection, summary + "copy"))
                    .isEqualTo(queryRows(connection, summary + "readings WHERE ts % 2 = 0"));
        }
    }

    /** The frames' times interleave, so their keys are also exchanged without that worker. */
    @Test
    void loadsEachFrameOnceWhileAWorkerIsKilled() throws Exception {
        ProcessNode worker = cluster.getWorkers().getFirst();
        try (Client client = new Client(cluster.connect())) {
            client.executeUpdate("CREATE TABLE frames (meter bigint, ts bigint, PRIMARY KEY (meter, ts))");
            TableSchema schema = client.getSchema("frames");
            CopyIn copy = client.getCopyManager().copyIn("COPY frames FROM STDIN (FORMAT columnar)");
            copy.writeToCopy(ColumnarFrame.STREAM_HEADER, 0, ColumnarFrame.STREAM_HEADER.length);
            for (int index = 0; index < 20; index++) {
                long firstTime = index;
                long[] numbers = LongStream.range(0, 20_000).toArray();
                RowBatch rows = RowBatch.ofLongs(
                        Arrays.stream(numbers).map(number -> number % 100).toArray(),
                        Arrays.stream(numbers)
                                .map(number -> number / 100 * 20 + firstTime)
                                .toArray());
                ColumnarFrame frame = ColumnarFrame.encodeRows(List.of(rows), schema);
                byte[] bytes = Bytes.concat(frame.encodeHeader(), frame.ids(), frame.batches());
                copy.writeToCopy(bytes, 0, bytes.length);
                copy.flushCopy();
                if (index == 10) {
                    worker.kill();
                }
            }
            assertThat(copy.endCopy()).isEqualTo(400_000);
            assertThat(queryRows(
                            client.connection(),
                            "SELECT count(*), count(DISTINCT meter * 4000 + ts), max(ts) FROM frames"))
                    .containsExactly("400000", "400000", "3999");
        } finally {
            cluster.startStoppedNodes();
        }
    }

    private static List<String> queryRows(Connection connection, String sql) throws SQLException {
        try (var statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<String> values = new ArrayList<>();
            while (result.next()) {
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    values.add(result.getString(column));
                }
            }
            return values;
        }
    }
}
