package io.arimadb.testing.upgrade;

import static io.arimadb.testing.catalog.Queries.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.rpc.VersionRange;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.commands.Arimadb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Processes with injected version ranges stand in for a later release. */
@Tag("process")
class RollingUpgradeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int CURRENT = VersionRange.SUPPORTED.maxVersion();
    private static final int NEXT = CURRENT + 1;
    private static final VersionRange NEXT_RELEASE = new VersionRange(CURRENT, NEXT);
    private static final String RAISE_SQL = "SELECT * FROM arimadb_raise_cluster_version(%d)".formatted(NEXT);

    private final Map<String, VersionRange> rangesByNodeName = new ConcurrentHashMap<>();
    private volatile VersionRange defaultRange = VersionRange.SUPPORTED;

    @Test
    void nodeCanReturnToItsEarlierReleaseUntilTheVersionIsRaised() throws SQLException {
        try (ProcessCluster cluster = startCluster(3)) {
            List<ProcessNode> coordinators = cluster.getCoordinators();
            ProcessNode worker = cluster.getWorkers().getFirst();
            runSql(cluster, 0, "CREATE TABLE readings (ts bigint); INSERT INTO readings VALUES (1)");
            restartNode(coordinators.get(0), NEXT_RELEASE);
            restartNode(coordinators.get(1), NEXT_RELEASE);
            runSql(cluster, 0, "INSERT INTO readings VALUES (2)");
            assertThat(runSql(cluster, 2, "SELECT sum(ts) FROM readings")).containsExactly("3");
            restartNode(coordinators.get(1), VersionRange.SUPPORTED);
            restartNode(coordinators.get(2), NEXT_RELEASE);
            restartNode(worker, NEXT_RELEASE);
            assertThatThrownBy(() -> runSql(cluster, 0, RAISE_SQL))
                    .hasFieldOrPropertyWithValue("SQLState", "55000")
                    .hasMessageContaining(": coordinator 1 supports versions %s;", VersionRange.SUPPORTED);

            restartNode(coordinators.get(1), NEXT_RELEASE);
            coordinators.get(1).kill();
            assertThat(runSql(cluster, 0, RAISE_SQL)).containsExactly(Integer.toString(NEXT));
            runSql(cluster, 0, "INSERT INTO readings VALUES (3)");
            assertThat(runSql(
                            cluster,
                            2,
                            "SELECT concat_ws(' ', node_type, node_id) FROM arimadb_versions WHERE max_version = %1$d AND cluster_version = %1$d"
                                    .formatted(NEXT)))
                    .containsExactly("coordinator 0", "coordinator 1", "coordinator 2", "worker 1");
            waitForLogMessage(worker, "The cluster has version " + NEXT);

            // Coordinator 1 first learns of the raise from its peers, and then from its own files.
            assertRefusesEarlierRelease(coordinators.get(1));
            coordinators.get(1).restart();
            await().atMost(TIMEOUT).until(() -> !coordinators.get(1).isRunning());
            assertRefusesEarlierRelease(worker);
            restartNode(worker, NEXT_RELEASE);
            restartNode(coordinators.get(1), NEXT_RELEASE);
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(runSql(cluster, 1, "SELECT sum(ts) FROM readings"))
                            .containsExactly("6"));
        }
    }

    @Test
    void coordinatorThatNeedsALaterVersionIsRefused() {
        try (ProcessCluster cluster = startCluster(1)) {
            ProcessNode coordinator = cluster.getCoordinators().getFirst();
            ProcessNode worker = cluster.getWorkers().getFirst();
            restartNode(worker, NEXT_RELEASE);
            rangesByNodeName.put(coordinator.getSpec().getName(), new VersionRange(NEXT, NEXT));
            coordinator.restart();

            waitForLogMessage(coordinator, "but the cluster has version %d; run an earlier release".formatted(CURRENT));
            assertThat(coordinator.isHealthy()).isFalse();
            restartNode(coordinator, VersionRange.SUPPORTED);
        }
    }

    @Test
    void recoveryFromACatalogBeforeTheRaiseKeepsTheVersion() throws IOException, SQLException {
        defaultRange = new VersionRange(CURRENT - 1, CURRENT - 1);
        try (ProcessCluster cluster = startCluster(1)) {
            ProcessNode coordinator = cluster.getCoordinators().getFirst();
            ProcessNode worker = cluster.getWorkers().getFirst();
            Path catalog = coordinator.getDataDirectory().resolve("catalog");
            Path oldCatalog = cluster.getDirectory().resolve("old-catalog");
            coordinator.kill();
            worker.kill();
            for (Path file : MoreFiles.fileTraverser().depthFirstPreOrder(catalog)) {
                Files.copy(file, oldCatalog.resolve(catalog.relativize(file)));
            }
            defaultRange = VersionRange.SUPPORTED;
            cluster.startStoppedNodes();
            runSql(cluster, 0, "SELECT * FROM arimadb_raise_cluster_version(%d)".formatted(CURRENT));
            waitForLogMessage(worker, "The cluster has version " + CURRENT);
            coordinator.kill();
            MoreFiles.deleteRecursively(catalog, RecursiveDeleteOption.ALLOW_INSECURE);
            Files.move(oldCatalog, catalog);

            Arimadb.runCommand(Map.of(), "recover --accept-loss --data-dir", coordinator.getDataDirectory())
                    .checkSuccess();
            cluster.startStoppedNodes();

            assertThat(runSql(cluster, 0, "SELECT DISTINCT cluster_version FROM arimadb_versions"))
                    .containsExactly(Integer.toString(CURRENT));
        }
    }

    private ProcessCluster startCluster(int coordinatorCount) {
        return ProcessCluster.start(new ClusterOptions(0, coordinatorCount, 1, 1, 1), new InjectedRanges());
    }

    private void restartNode(ProcessNode node, VersionRange range) {
        rangesByNodeName.put(node.getSpec().getName(), range);
        node.restart();
        await().atMost(TIMEOUT).until(node::isHealthy);
    }

    private void assertRefusesEarlierRelease(ProcessNode node) {
        rangesByNodeName.remove(node.getSpec().getName());
        node.restart();
        waitForLogMessage(
                node,
                "supports cluster versions %s, but the cluster has version %d; upgrade it"
                        .formatted(VersionRange.SUPPORTED, NEXT));
        assertThat(node.isHealthy()).isFalse();
    }

    private static void waitForLogMessage(ProcessNode node, String message) {
        await().atMost(TIMEOUT).until(() -> Files.readString(node.getLogFile()).contains(message));
    }

    private final class InjectedRanges extends TestLaunchSettings {
        @Override
        public List<String> getJavaOptions(NodeSpec node) {
            VersionRange range = rangesByNodeName.getOrDefault(node.getName(), defaultRange);
            return List.of(
                    "-Darimadb.minClusterVersion=" + range.minVersion(),
                    "-Darimadb.maxClusterVersion=" + range.maxVersion());
        }
    }
}
