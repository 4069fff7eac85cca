package io.arimadb.testing.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.TestLaunchSettings;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class SequentialStartTest {
    private static final String FIT = "fit --table sequential_start --value-column value --json --time-from 5"
            + " --on-gap interpolate --orders (2,1,2);(1,1,1);(1,1,0)(0,0,1)[48]";

    /** These orders take no step on the rows, so their coefficients are their start. */
    @ParameterizedTest
    @ValueSource(ints = {ChunkBoundaries.DEFAULT_CHUNK_ROWS, 8192})
    void startHasTheSameBitsOnTheClusterAndSequentially(int chunkRows) throws IOException, SQLException {
        try (ProcessCluster cluster = ProcessCluster.start(1, 3, chunkRows);
                Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "SELECT * FROM arima_generate('sequential_start', 2300000, ar => ARRAY[0.5, -0.3], d => 1,"
                            + " ma => ARRAY[0.4, 0.2], shuffle => true)");
            // A gap spans a boundary. The NULL values make the table, but not the series, split a chunk.
            statement.execute("DELETE FROM sequential_start WHERE ts BETWEEN 1048570 AND 1048577");
            statement.execute(
                    "INSERT INTO sequential_start SELECT ts, NULL FROM generate_series(1500000, 1500009) g(ts)");
            fitCoefficients(cluster, "");
            // The summaries of the unchanged chunks are cached by now. The next chunk's products include the replaced
            // row.
            statement.execute("DELETE FROM sequential_start WHERE ts = 1048560");
            statement.execute("INSERT INTO sequential_start VALUES (1048560, 0)");

            List<String> sequential = fitCoefficients(cluster, " --sequential");

            assertThat(sequential).hasSize(3);
            assertThat(fitCoefficients(cluster, "")).isEqualTo(sequential);
        }
    }

    @Test
    void sequentialFitUsesTheEstimatorOfTheClusterVersion() throws IOException, SQLException {
        LaunchSettings settings = new TestLaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return List.of("-Darimadb.maxClusterVersion=2");
            }
        };
        try (ProcessCluster cluster = ProcessCluster.start(new ClusterOptions(0, 1, 1, null, null), settings);
                Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            // The third estimator gives another likelihood where a time of the season has no reading.
            statement.execute("SELECT * FROM arima_generate('complete', 600, ar => ARRAY[0.5])");
            statement.execute("CREATE TABLE unobserved_phase AS SELECT * FROM complete WHERE ts % 12 <> 5");

            assertThat(fitLogLikelihood(cluster, " --sequential"))
                    .isCloseTo(fitLogLikelihood(cluster, ""), withinPercentage(1e-4));
        }
    }

    private static double fitLogLikelihood(ProcessCluster cluster, String options) throws IOException {
        String command =
                "fit --table unobserved_phase --value-column value --orders (1,0,0)(0,1,1)[12] --json" + options;
        return Arimadb.parseRows(Arimadb.runCommand(cluster.getClientEnvironment(), command))
                .getFirst()
                .get("log_likelihood")
                .getAsDouble();
    }

    private static List<String> fitCoefficients(ProcessCluster cluster, String options) throws IOException {
        return Arimadb.parseRows(Arimadb.runCommand(cluster.getClientEnvironment(), FIT + options)).stream()
                .map(row -> {
                    assertThat(row.get("iteration_count").getAsInt()).isZero();
                    return row.get("ar_params") + " " + row.get("ma_params");
                })
                .toList();
    }
}
