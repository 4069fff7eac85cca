package io.arimadb.testing.search;

import static io.arimadb.testing.ProcessCluster.CHUNK_ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.cli.cluster.Role;
import io.arimadb.model.readings.Readings;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.search.SearchSession.Fit;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Every search here must give the bits that a healthy cluster of another size gave for another load order. A search without workers needs
 * three coordinators, since a single one commits nothing without witnesses.
 */
@Tag("process")
class SearchRecoveryTest {
    private static final Readings READINGS = SearchSession.generateReadings(200_000);
    private static List<List<Double>> expectedEstimates;

    @BeforeAll
    static void searchWithoutFaults() throws Exception {
        try (var session = new SearchSession(ProcessCluster.getShared().connect(), "search_recovery")) {
            session.loadShuffled(READINGS, 1);
            expectedEstimates = runSearch(session);
        }
    }

    @Test
    void searchSurvivesPausedAndKilledWorkersAndWaitsForUnreachableBlocks() throws Exception {
        try (var cluster = ProcessCluster.start(3, 4);
                var observer = cluster.connect();
                var session = new SearchSession(cluster.connect(), "series")) {
            session.loadShuffled(READINGS, 2);
            var workers = cluster.getWorkers();
            workers.get(0).pause();
            assertThat(runSearch(session)).isEqualTo(expectedEstimates);
            workers.get(0).resume();
            workers.get(1).kill();
            assertThat(runSearch(session)).isEqualTo(expectedEstimates);

            for (var worker : workers) {
                worker.kill();
            }
            var search = new FutureTask<>(() -> runSearch(session));
            Thread.startVirtualThread(search);
            await().atMost(Duration.ofMinutes(1)).until(() -> isAFitWaiting(observer));
            cluster.startStoppedNodes();
            assertThat(search.get()).isEqualTo(expectedEstimates);
        }
    }

    @Test
    void searchFinishesWhenChunksExceedMemoryAndFailsWithItsReasonWithoutWorkers() throws Exception {
        // Only the search that must time out gets the short timeout.
        var coordinatorOptions = new AtomicReference<List<String>>(List.of());
        var settings = new TestLaunchSettings() {
            @Override
            public List<String> getCommandOptions(NodeSpec node) {
                return node.role() == Role.WORKER ? List.of("--memory-budget=100K") : coordinatorOptions.get();
            }
        };
        try (var cluster = ProcessCluster.start(new ClusterOptions(0, 3, 1, 2, null, CHUNK_ROWS), settings);
                var session = new SearchSession(cluster.connect(), "series")) {
            session.loadShuffled(READINGS, 3);
            assertThat(runSearch(session)).isEqualTo(expectedEstimates);
            double builtRowCount = countBuiltRows(cluster);
            assertThat(runSearch(session)).isEqualTo(expectedEstimates);
            assertThat(countBuiltRows(cluster) - builtRowCount)
                    .as("rows of the evicted chunks that the second search rebuilt")
                    .isGreaterThan(READINGS.count() / 2.0);
            assertThat(cluster.getWorkers().getFirst().getDataDirectory().resolve("segment-0/chunks"))
                    .doesNotExist();

            coordinatorOptions.set(List.of("--fit-wait-timeout=5"));
            cluster.getCoordinators().forEach(ProcessNode::kill);
            cluster.startStoppedNodes();
            cluster.getWorkers().getFirst().kill();
            try (var newSession = new SearchSession(cluster.connect(), "series")) {
                assertThat(newSession.runSearch("(1,1,1)").getFirst().error())
                        .contains("timed out after waiting 5 s", "0 live workers");
            }
        }
    }

    /** Like snapshots that differ in every chunk, the tables share none. The worker's memory holds one of them. */
    @Test
    void concurrentSearchesBuildEachChunkOnce() throws Exception {
        int rowCount = 100_000;
        List<String> tables = List.of("t1", "t2", "t3", "t4", "t5", "t6");
        var settings = new TestLaunchSettings() {
            @Override
            public List<String> getCommandOptions(NodeSpec node) {
                return node.role() == Role.WORKER ? List.of("--memory-budget=1M") : List.of();
            }
        };
        try (var cluster = ProcessCluster.start(new ClusterOptions(0, 3, 1, 2, null, CHUNK_ROWS), settings);
                var session = new SearchSession(cluster.connect(), "t1")) {
            for (String table : tables) {
                session.execute("SELECT * FROM arima_generate('%s', %d, ar => ARRAY[0.5])".formatted(table, rowCount));
            }
            cluster.getWorkers().getFirst().pause();
            for (String table : tables) {
                session.execute("SELECT * FROM arima_submit('%s', 'value', '(1,0,0..2)')".formatted(table));
            }
            cluster.getWorkers().getFirst().resume();
            for (int searchId = 1; searchId <= tables.size(); searchId++) {
                session.execute("SELECT * FROM arima_wait(%d)".formatted(searchId));
            }

            assertThat(countBuiltRows(cluster)).isEqualTo(tables.size() * rowCount);
        }
    }

    @Test
    void relaysGiveTheSameBitsAndAreBypassedWhenTheyFail() throws Exception {
        var settings = new TestLaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return List.of("-Darimadb.treeMergeWorkerCount=2", "-Darimadb.twoStageWorkerCount=2");
            }
        };
        try (var cluster = ProcessCluster.start(new ClusterOptions(0, 1, 6, 1, null, CHUNK_ROWS), settings);
                var session = new SearchSession(cluster.connect(), "series")) {
            session.loadShuffled(READINGS, 4);
            assertThat(runSearch(session)).isEqualTo(expectedEstimates);
            cluster.getWorkers().get(0).pause();
            cluster.getWorkers().get(3).kill();
            assertThat(runSearch(session)).isEqualTo(expectedEstimates);
        }
    }

    private static List<List<Double>> runSearch(SearchSession session) throws SQLException {
        List<Fit> fits = session.runSearch("(0..2,1,1); (1,2,1)");
        assertThat(fits).extracting(Fit::error).containsOnlyNulls();
        return Lists.transform(fits, Fit::estimates);
    }

    private static double countBuiltRows(ProcessCluster cluster) {
        return cluster.getCoordinators().stream()
                .mapToDouble(coordinator -> coordinator.waitForMetric("arimadb_chunk_built_rows_total"))
                .sum();
    }

    private static boolean isAFitWaiting(Connection connection) throws SQLException {
        try (var statement = connection.createStatement()) {
            return statement
                    .executeQuery(
                            "SELECT 1 FROM arima_fits WHERE status = 'running' AND phase LIKE 'waiting for workers%'")
                    .next();
        }
    }
}
