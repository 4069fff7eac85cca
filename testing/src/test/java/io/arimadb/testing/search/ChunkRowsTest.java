package io.arimadb.testing.search;

import static io.arimadb.testing.catalog.Queries.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.cli.cluster.Role;
import io.arimadb.model.FitOptions;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.readings.Readings;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The cluster's chunk size, and the switches that make the chunks exchange their states. */
@Tag("process")
class ChunkRowsTest {
    private final List<String> coordinatorOptions = new ArrayList<>();
    private final List<String> javaOptions = new ArrayList<>();
    private final TestLaunchSettings settings = new TestLaunchSettings() {
        @Override
        public List<String> getCommandOptions(NodeSpec node) {
            return node.role() == Role.COORDINATOR ? coordinatorOptions : List.of();
        }

        @Override
        public List<String> getJavaOptions(NodeSpec node) {
            return javaOptions;
        }
    };

    @Test
    void coordinatorExitsWithAConflictingValueAndKeepsTheStoredOneWithoutAny() throws SQLException {
        coordinatorOptions.add("--chunk-rows=500");
        try (ProcessCluster cluster = ProcessCluster.start(new ClusterOptions(0, 1, 1, 1, null), settings)) {
            ProcessNode coordinator = cluster.getCoordinators().getFirst();
            coordinator.stop();
            coordinatorOptions.set(0, "--chunk-rows=501");
            coordinator.restart();

            await().atMost(Duration.ofMinutes(5)).until(() -> !coordinator.isRunning());
            assertThat(coordinator.getLogFile()).content().contains("--chunk-rows is 501, but was fixed at 500");

            coordinatorOptions.clear();
            cluster.startStoppedNodes();
            assertThat(runSql(cluster, 0, "SELECT chunk_rows, replication_factor FROM arimadb_cluster"))
                    .containsExactly("500", "1");
        }
    }

    /** The second difference puts an MA root next to 1. The second search reuses the moments of the unchanged chunks. */
    @Test
    void longChunksStartFromPredictedStatesBeforeAndAfterACorrection() throws SQLException, IOException {
        int chunkRows = 1 << 16;
        Readings readings = SearchSession.generateReadings(5 * chunkRows);
        try (ProcessCluster cluster = ProcessCluster.start(new ClusterOptions(0, 1, 2, 1, null, chunkRows), settings)) {
            try (var session = new SearchSession(cluster.connect(), "readings")) {
                session.loadShuffled(readings, 1);
                session.runSearch("(2,2,3)")
                        .getFirst()
                        .assertMatchesSequentialFit(readings.values(), FitOptions.DEFAULT);

                // The row is in the history of the last chunk.
                int row = 4 * chunkRows - 2;
                readings.values()[row] += 3;
                session.execute("DELETE FROM %s WHERE ts = " + row);
                session.execute("INSERT INTO %s VALUES (" + row + ", " + readings.values()[row] + ")");
                session.runSearch("(2,2,3)")
                        .getFirst()
                        .assertMatchesSequentialFit(readings.values(), FitOptions.DEFAULT);
            }

            assertThat(runSql(cluster, 0, "SELECT pass_count FROM arima_fits")).containsExactly("1", "1");
        }
    }

    /** The summary gives no minimum of this order, so its path runs on the two chunks of the default size. */
    @Test
    void longSeriesOnSmallChunksEndsInTheSequentialMinimum() throws SQLException {
        double[] values = new double[1_100_000];
        new SeriesGenerator(
                        new SeriesSpec(values.length, List.of(), 2, List.of(), 0, 1, 2, false, SeriesSpec.Shape.ARIMA))
                .generateValues(values, values.length);
        try (ProcessCluster cluster = ProcessCluster.start(new ClusterOptions(0, 1, 1, 1, null, 1 << 16), settings);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.execute("SELECT * FROM arima_generate('%s', 1100000, d => 2, seed => 2)");

            session.runSearch("(2,0,0)").getFirst().assertMatchesSequentialFit(values, FitOptions.DEFAULT);

            assertThat(runSql(
                            cluster, 0, "SELECT count(*) < (SELECT pass_count FROM arima_fits) FROM arima_iterations"))
                    .containsExactly("t");
        }
    }

    @Test
    void plainLaggingTakesMorePassesToTheSameModel() throws SQLException, IOException {
        Readings readings = SearchSession.generateReadings(2000);
        FitOptions options = FitOptions.DEFAULT.withInitialValues(FitOptions.InitialValues.ZERO);
        try (ProcessCluster cluster = ProcessCluster.start(new ClusterOptions(0, 1, 1, 1, null, 32), settings)) {
            try (var session = new SearchSession(cluster.connect(), "readings")) {
                session.loadShuffled(readings, 1);
                session.runSearch("(0,1,1)", "initial_values => 'zero'");
            }
            javaOptions.addAll(List.of("-Darimadb.plainLagging=true", "-Darimadb.unseededStates=true"));
            cluster.getCoordinators().getFirst().restart();
            cluster.startStoppedNodes();
            try (var session = new SearchSession(cluster.connect(), "readings")) {
                session.runSearch("(0,1,1)", "initial_values => 'zero'")
                        .getFirst()
                        .assertMatchesSequentialFit(readings.values(), options);
            }

            assertThat(runSql(cluster, 0, "SELECT pass_count FROM arima_fits ORDER BY fit_id"))
                    .map(Integer::valueOf)
                    .hasSize(2)
                    .isSorted()
                    .doesNotHaveDuplicates();
        }
    }
}
