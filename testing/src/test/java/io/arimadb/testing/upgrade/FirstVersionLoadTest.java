package io.arimadb.testing.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.commands.Arimadb;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Until the cluster's version is raised, a worker may be unable to decode a frame or to pack keys. */
@Tag("process")
class FirstVersionLoadTest {
    @TempDir
    Path directory;

    @Test
    void rowsPassThroughTheCoordinator() throws Exception {
        LaunchSettings settings = new TestLaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return List.of("-Darimadb.maxClusterVersion=1");
            }
        };
        try (ProcessCluster cluster = ProcessCluster.start(new ClusterOptions(0, 1, 1, null, null), settings);
                Client client = new Client(cluster.connect())) {
            Path file = Files.writeString(
                    directory.resolve("data.csv"), "meter,ts,kwh\na,2024-01-31 13:30,1.5\nb,2024-01-31 14:00,\n");
            Arimadb.runCommand(cluster.getClientEnvironment(), "load --table readings --series-columns meter", file)
                    .checkSuccess();
            assertThatThrownBy(() -> client.getCopyManager().copyIn("COPY readings FROM STDIN (FORMAT columnar)"))
                    .hasMessageContaining("needs cluster version 2");

            client.executeUpdate("CREATE TABLE loads (id int, ts int, kw float8, x float8, PRIMARY KEY (id, ts))");
            for (String call :
                    List.of("arima_fit('loads', 'kw', '(1,0,0)'", "arima_fit_each('loads', 'kw', '(1,0,0)', 'fits'")) {
                assertThatThrownBy(() -> client.executeQuery("SELECT * FROM " + call + ", regressors => ARRAY['x'])"))
                        .hasMessageContaining("a regressor in a table of many series needs cluster version 2");
            }

            client.executeUpdate("SET min_fragment_rows = 1");
            String insert = "INSERT INTO readings SELECT upper(meter), ts, kwh FROM readings";
            assertThat(client.executeQuery("EXPLAIN " + insert).getColumn("QUERY PLAN", String.class))
                    .endsWith("Coordinator: write blocks of readings, commit");
            client.executeUpdate(insert);

            assertThat(client.executeQuery("SELECT concat_ws(' ', meter, ts, kwh) AS line FROM readings ORDER BY 1")
                            .getColumn("line", String.class))
                    .containsExactly(
                            "A 2024-01-31 13:30:00 1.5",
                            "B 2024-01-31 14:00:00",
                            "a 2024-01-31 13:30:00 1.5",
                            "b 2024-01-31 14:00:00");
        }
    }
}
