package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.catalog.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Fits a table of many series while nodes fail. Every result must have the bits of the run without faults. */
@Tag("process")
class ManySeriesFaultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final int SERIES_COUNT = 120;
    private static final int ORDER_COUNT = 6;
    private static final int COLUMN_COUNT = 7;
    private static final String ORDERS = "(0..2,0,0..1)";
    private static final String ESTIMATES = "model, ar_params, ma_params, mean, log_likelihood, rank";

    private static ProcessCluster cluster;
    private static List<String> expectedModels;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = ProcessCluster.start(3, 4, 4096);
        Queries.runSql(
                cluster,
                0,
                "SELECT * FROM arima_generate('meters', %d, series_count => %d, ar => ARRAY[0.5], ma => ARRAY[0.3])"
                        .formatted(1000 * SERIES_COUNT, SERIES_COUNT));
        expectedModels = fitEachSeries(0, "expected");
        assertThat(expectedModels).hasSize(SERIES_COUNT * ORDER_COUNT * COLUMN_COUNT);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void startNodes() {
        cluster.startStoppedNodes();
    }

    @Test
    void fitsEachSeriesWhileAWorkerAndTheLeaderFail() {
        await().atMost(TIMEOUT).pollInSameThread().until(ManySeriesFaultTest::checkModelsAfterKills);
    }

    /** Returns whether the call was still running after the kills. */
    private static boolean checkModelsAfterKills() throws Exception {
        cluster.startStoppedNodes();
        int leaderId = Queries.waitForLeader(cluster);
        ProcessNode worker = cluster.getWorkers().getFirst();
        FutureTask<List<String>> call =
                new FutureTask<>(() -> fitEachSeries((leaderId + 1) % 3, "after_kills" + System.nanoTime()));
        Thread.startVirtualThread(call);
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> call.isDone()
                        || worker.fetchMetrics()
                                        .map(metrics -> metrics.get("arimadb_memory_reserved_bytes"))
                                        .orElse(0.0)
                                > 0);

        worker.kill();
        cluster.getCoordinators().get(leaderId).kill();
        boolean wasRunning = !call.isDone();

        assertThat(call.get()).isEqualTo(expectedModels);
        return wasRunning;
    }

    @Test
    void fitsEachAndMergedSeriesWhileAWorkerIsPaused() throws SQLException {
        Queries.runSql(
                cluster,
                0,
                "CREATE TABLE merged AS SELECT row_number() OVER (ORDER BY series_id, ts) AS position, value FROM meters");
        String search = "SELECT " + ESTIMATES + " FROM arima_fit('%s', 'value', '" + ORDERS + "'%s) ORDER BY fit_id";
        List<String> expectedMerged = Queries.runSql(cluster, 0, search.formatted("merged", ""));
        ProcessNode worker = cluster.getWorkers().getLast();

        worker.pause();
        try {
            assertThat(fitEachSeries(0, "after_pause")).isEqualTo(expectedModels);
            assertThat(Queries.runSql(cluster, 0, search.formatted("meters", ", series_mode => 'concatenate'")))
                    .isEqualTo(expectedMerged);
        } finally {
            worker.resume();
        }
    }

    @Test
    void createsNoTableIfTheCallIsCanceled() throws SQLException {
        try (Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = 300");
            assertThatThrownBy(
                            () -> statement.execute(
                                    "SELECT arima_fit_each('meters', 'value', '(0..3,0,0..3)(1,0,1)[48]', 'canceled', method => 'ml')"))
                    .hasMessageContaining("timeout");
        }
        assertThat(Queries.runSql(cluster, 0, "SELECT table_name FROM arimadb_tables WHERE table_name = 'canceled'"))
                .isEmpty();
    }

    private static List<String> fitEachSeries(int coordinatorId, String outputTable) throws SQLException {
        Queries.runSql(
                cluster,
                coordinatorId,
                "SELECT * FROM arima_fit_each('meters', 'value', '%s', '%s')".formatted(ORDERS, outputTable));
        return Queries.runSql(
                cluster,
                coordinatorId,
                "SELECT series_id, %s FROM %s WHERE status = 'complete' ORDER BY series_id, order_number"
                        .formatted(ESTIMATES, outputTable));
    }
}
