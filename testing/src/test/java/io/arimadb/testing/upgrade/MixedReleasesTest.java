package io.arimadb.testing.upgrade;

import static io.arimadb.testing.catalog.Queries.runSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import io.arimadb.cli.Main;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.JavaCommand;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.common.Blocking;
import io.arimadb.rpc.VersionRange;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.Programs;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.history.HistoryChecker;
import io.arimadb.testing.history.Verdict;
import io.arimadb.testing.history.Workload;
import io.arimadb.testing.history.WorkloadOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Upgrades a cluster of the previous release, built from the git history, to this code one zone at a time under the checked workload. Each
 * zone has the coordinator and the worker of its index.
 */
@Tag("process")
class MixedReleasesTest {
    /** The last commit whose latest cluster version is the one before this code's. */
    private static final String PREVIOUS_COMMIT = "fd542058";

    private static final int ZONE_COUNT = 3;
    private static final int CHUNK_ROWS = 512;
    private static final int LATEST_VERSION = VersionRange.SUPPORTED.maxVersion();
    private static final String MODEL_COLUMNS = """
            model, status, error, rank, row_count, gap_count, ar_params, ma_params, seasonal_ar_params, seasonal_ma_params, mean, \
            regressor_params, ar_std_errors, ma_std_errors, seasonal_ma_std_errors, regressor_std_errors, residual_variance, log_likelihood""";
    private static final String SEARCH_ARGUMENTS =
            "('seasonal', 'value', '(2,0,1); (1,0,1)(0,1,1)[48]', method => 'ml')";

    private static String previousClassPath;

    private final Set<Integer> upgradedZones = ConcurrentHashMap.newKeySet();
    private ProcessCluster cluster;
    private Map<String, List<String>> expectedResults;

    @BeforeAll
    static void buildPreviousRelease() {
        assumeTrue(
                Programs.run(Map.of(), List.of("sh", "-c", "git cat-file -e " + PREVIOUS_COMMIT))
                                .exitCode()
                        == 0,
                "the git history lacks commit " + PREVIOUS_COMMIT);
        previousClassPath = Programs.run(Map.of(), List.of("../bin/build-commit", PREVIOUS_COMMIT))
                        .checkSuccess()
                        .strip()
                + "/*";
    }

    @Test
    void upgradeAndDowngradeFailNoSearchAndKeepAllBits() throws IOException, SQLException {
        try (ProcessCluster started = ProcessCluster.start(
                new ClusterOptions(0, ZONE_COUNT, ZONE_COUNT, 2, 2, CHUNK_ROWS, ZONE_COUNT), new ReleaseByZone())) {
            cluster = started;
            runScript("mixed_tables.sql", 0);
            expectedResults = runScript("mixed_queries.sql", 0);

            try (Workload workload =
                    new Workload(cluster.getEndpoint(), new WorkloadOptions(47, Duration.ofSeconds(1), 4000, 1))) {
                workload.addKeyedTable();
                AtomicBoolean isUpgrading = new AtomicBoolean(true);
                Future<?> clients = CompletableFuture.runAsync(
                        () -> workload.runClientsWhile(isUpgrading::get), Thread::startVirtualThread);
                try {
                    upgradeAllZones();
                } finally {
                    isUpgrading.set(false);
                    Blocking.await(clients);
                }
                // A fit that failed during the upgrade differs from its repetition.
                Verdict verdict = HistoryChecker.checkHistory(workload.finishHistory(), cluster.getEndpoint(), false);
                assertThat(verdict.violations()).as(verdict.operations()).isEmpty();
                assertThat(verdict.modelCount()).isPositive();
            }

            raiseVersionDuringASearch();
            assertThat(runScript("mixed_queries.sql", 0)).hasSameSizeAs(expectedResults);
            assertNoFitFailed();
            assertPreviousReleaseIsRefused(cluster.getWorkers().getFirst());
        }
    }

    /** A leader hands over when it stops, so the first mixture has a leader of the previous release, and the last one of this code. The sessions are of the other. */
    private void upgradeAllZones() throws IOException, SQLException {
        restartZone(0, true);
        assertSameResults(0);
        assertBackupsAreExchanged(1, 0);
        restartZone(1, true);
        restartZone(2, true);
        assertSameResults(2);
        restartZone(0, false);
        assertSameResults(0);
        assertBackupsAreExchanged(0, 1);
        restartZone(0, true);
    }

    private void restartZone(int zoneIndex, boolean isUpgraded) throws SQLException {
        cluster.getCoordinators().get(zoneIndex).stop();
        cluster.getWorkers().get(zoneIndex).stop();
        if (isUpgraded) {
            upgradedZones.add(zoneIndex);
        } else {
            upgradedZones.remove(zoneIndex);
        }
        cluster.startStoppedNodes();
        assertThat(
                        runSql(
                                cluster,
                                zoneIndex,
                                "SELECT count(*) FILTER (WHERE max_version > cluster_version), max(cluster_version) FROM arimadb_versions"))
                .containsExactly(Integer.toString(2 * upgradedZones.size()), Integer.toString(LATEST_VERSION - 1));
    }

    private void assertBackupsAreExchanged(int previousCoordinatorId, int upgradedCoordinatorId)
            throws IOException, SQLException {
        assertTableIsRestored(previousCoordinatorId, upgradedCoordinatorId);
        assertTableIsRestored(upgradedCoordinatorId, previousCoordinatorId);

        Path file = Files.write(
                cluster.getDirectory().resolve("cluster.backup"),
                takeBackup(upgradedCoordinatorId, "BACKUP TO STDOUT"));
        List<String> command = JavaCommand.create();
        command.addAll(List.of("-cp", previousClassPath, Main.class.getName(), "restore", "--check", file.toString()));
        Programs.run(Map.of(), command).checkSuccess();
    }

    private void assertSameResults(int coordinatorId) throws IOException, SQLException {
        Map<String, List<String>> results = runScript("mixed_queries.sql", coordinatorId);
        SoftAssertions.assertSoftly(
                softly -> expectedResults.forEach((sql, expected) -> softly.assertThat(results.get(sql))
                        .as("%s on coordinator %d, with the upgraded zones %s", sql, coordinatorId, upgradedZones)
                        .isEqualTo(expected)));
    }

    private void assertTableIsRestored(int sourceCoordinatorId, int targetCoordinatorId)
            throws IOException, SQLException {
        String query = "SELECT * FROM meters ORDER BY series_id, ts";
        List<String> expectedRows = runSql(cluster, sourceCoordinatorId, query);
        byte[] backup = takeBackup(sourceCoordinatorId, "BACKUP TABLE meters TO STDOUT");
        try (Client client = new Client(cluster.connect(targetCoordinatorId))) {
            client.executeUpdate("DROP TABLE meters");
            client.getCopyManager().copyIn("RESTORE TABLES FROM STDIN", new ByteArrayInputStream(backup));
        }
        assertThat(runSql(cluster, sourceCoordinatorId, query)).isEqualTo(expectedRows);
    }

    private byte[] takeBackup(int coordinatorId, String sql) throws IOException, SQLException {
        try (Client client = new Client(cluster.connect(coordinatorId))) {
            ByteArrayOutputStream backup = new ByteArrayOutputStream();
            client.getCopyManager().copyOut(sql, backup);
            return backup.toByteArray();
        }
    }

    /** A search keeps the estimator of its submission. */
    private void raiseVersionDuringASearch() throws SQLException {
        String query = "SELECT " + MODEL_COLUMNS + " FROM %s ORDER BY fit_id";
        List<String> expected = runSql(cluster, 0, query.formatted("arima_fit" + SEARCH_ARGUMENTS));
        String searchId = runSql(cluster, 0, "SELECT search_id FROM arima_submit" + SEARCH_ARGUMENTS)
                .getFirst();
        runSql(cluster, 0, "SELECT arimadb_raise_cluster_version(%d)".formatted(LATEST_VERSION));
        assertThat(runSql(cluster, 0, query.formatted("arima_wait(" + searchId + ")")))
                .isEqualTo(expected);
    }

    private void assertNoFitFailed() throws SQLException {
        assertThat(
                        runSql(
                                cluster,
                                0,
                                "SELECT source_table, model, error FROM arima_fits WHERE status = 'failed' AND source_table NOT LIKE 'check%'"))
                .isEmpty();
    }

    private void assertPreviousReleaseIsRefused(ProcessNode worker) {
        upgradedZones.remove(worker.getSpec().index());
        worker.restart();
        await().atMost(Duration.ofMinutes(3))
                .until(() -> Files.readString(worker.getLogFile())
                                .contains("but the cluster has version %d; upgrade it".formatted(LATEST_VERSION))
                        || !worker.isRunning());
        assertThat(worker.isHealthy()).isFalse();
    }

    /** Returns the cells of each statement's result. Their text has all bits of a number. */
    private Map<String, List<String>> runScript(String resourceName, int coordinatorId)
            throws IOException, SQLException {
        Map<String, List<String>> results = new LinkedHashMap<>();
        try (Connection connection = cluster.connect(coordinatorId)) {
            for (String line : Resources.readLines(Resources.getResource(getClass(), resourceName), UTF_8)) {
                if (!line.startsWith("--")) {
                    results.put(line, runSql(connection, line.replace(":model", MODEL_COLUMNS)));
                }
            }
        }
        return results;
    }

    private final class ReleaseByZone extends TestLaunchSettings {
        @Override
        public String getClassPath(NodeSpec node) {
            return upgradedZones.contains(node.index()) ? super.getClassPath(node) : previousClassPath;
        }
    }
}
