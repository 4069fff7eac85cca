package io.arimadb.testing.catalog;

import static io.arimadb.testing.catalog.Queries.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.cli.server.Health;
import io.arimadb.common.TaskGroup;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a single coordinator serves while its workers are down. */
@Tag("process")
class MissingWorkersTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @Test
    void restartedCoordinatorServesOnlyTheClusterViewsUntilItsLostWorkerIsDecommissioned() throws SQLException {
        try (ProcessCluster cluster =
                ProcessCluster.start(new ClusterOptions(0, 1, 2, 1, 1), new TestLaunchSettings())) {
            ProcessNode coordinator = cluster.getCoordinators().getFirst();
            runSql(cluster, 0, "CREATE TABLE readings (ts bigint)");
            runSql(cluster, 0, "CREATE USER analyst PASSWORD 'analyst password'");
            cluster.getWorkers().forEach(ProcessNode::kill);
            waitForHealth(coordinator, "no worker sends heartbeats");

            coordinator.restart();
            cluster.getWorkers().getFirst().restart();

            waitForHealth(coordinator, "needs answers from 2 workers to rule out an old disk, but has 1");
            assertThat(TaskGroup.mapConcurrently(
                            List.<ThrowingCallable>of(
                                    () -> runSql(cluster, 0, "SELECT count(*) FROM readings"),
                                    () -> runSql(cluster, 0, "SELECT * FROM arima_fits"),
                                    () -> runSql(cluster, 0, "SELECT * FROM arimadb_tables"),
                                    () -> cluster.connect("analyst", "analyst password")
                                            .close()),
                            call -> String.valueOf(catchThrowable(call))))
                    .allSatisfy(failure -> assertThat(failure).contains("start or decommission the missing workers"));
            assertThat(runSql(cluster, 0, "SELECT role FROM arimadb_coordinators"))
                    .containsExactly("leader");
            assertThat(runSql(cluster, 0, "SELECT count(*) FROM arimadb_segments WHERE live"))
                    .containsExactly("1");
            runSql(
                    cluster,
                    0,
                    "SELECT arimadb_decommission_worker((SELECT worker_id FROM arimadb_workers WHERE NOT live))");

            assertThat(runSql(cluster, 0, "SELECT count(*) FROM readings")).containsExactly("0");
            assertThat(coordinator.isHealthy()).isTrue();
        }
    }

    private static void waitForHealth(ProcessNode coordinator, String expectedText) {
        await().atMost(TIMEOUT)
                .until(
                        () -> Health.fetch(
                                        LocalCluster.HOST, coordinator.getSpec().httpPort())
                                .status(),
                        status -> status.contains(expectedText));
    }
}
