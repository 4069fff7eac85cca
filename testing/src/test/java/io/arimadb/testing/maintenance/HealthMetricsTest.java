package io.arimadb.testing.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class HealthMetricsTest {
    private static final Pattern METRIC_IN_RULE = Pattern.compile("arimadb_\\w+");

    @Test
    void metricsOfTheAlertRulesShowALostZone() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(
                        new ClusterOptions(0, 1, 2, 1, 2).withZoneCount(2), new TestLaunchSettings());
                Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            ProcessNode coordinator = cluster.getCoordinators().getFirst();
            statement.execute("CREATE TABLE load (ts bigint); INSERT INTO load VALUES (1)");
            waitForLines(coordinator, "arimadb_leader 1.0", "arimadb_workers{state=\"live\",zone=\"zone-1\"} 1.0");
            ProcessNode worker = cluster.getWorkers().getFirst();
            assertThat(worker.waitForMetric("arimadb_disk_used_bytes")).isPositive();
            assertThat(fetchPage(coordinator) + fetchPage(worker)).contains(listMetricsOfRules());

            cluster.getWorkers().getLast().kill();
            waitForLines(
                    coordinator,
                    "arimadb_workers{state=\"live\",zone=\"zone-1\"} 0.0",
                    "arimadb_workers{state=\"down\",zone=\"zone-1\"} 1.0",
                    "arimadb_blocks_under_replicated 1.0",
                    "arimadb_blocks_unavailable 0.0");
            worker.kill();
            waitForLines(coordinator, "arimadb_blocks_unavailable 1.0");
        }
    }

    @Test
    void aRuleFiresWithoutAnyMetricOfACoordinator() throws IOException {
        assertThat(Files.readString(Path.of("../deploy/alerts.yml"))).containsPattern("absent\\(|\\bup\\b.* == 0");
    }

    private static List<String> listMetricsOfRules() throws IOException {
        return Files.readAllLines(Path.of("../deploy/alerts.yml")).stream()
                .filter(line -> !line.contains("summary:"))
                .flatMap(line -> METRIC_IN_RULE.matcher(line).results())
                .map(match -> "# TYPE " + match.group() + " gauge")
                .toList();
    }

    private static void waitForLines(ProcessNode node, String... lines) {
        Awaitility.await()
                .atMost(Duration.ofMinutes(2))
                .untilAsserted(() -> assertThat(fetchPage(node).lines()).contains(lines));
    }

    private static String fetchPage(ProcessNode node) {
        return node.waitForMetricsPage();
    }
}
