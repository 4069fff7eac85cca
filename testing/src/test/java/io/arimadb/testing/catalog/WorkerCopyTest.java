package io.arimadb.testing.catalog;

import static io.arimadb.testing.catalog.Queries.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.Programs;
import io.arimadb.testing.TestLaunchSettings;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A copy of an unreachable worker's directory cannot be told from a move, so it takes that worker's id. */
@Tag("process")
class WorkerCopyTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final String SUM_QUERY = "SELECT sum(value) FROM readings";

    @Test
    void rowsThatTheCopyLacksReturnWithTheOriginal() throws SQLException {
        try (ProcessCluster cluster =
                ProcessCluster.configure(new ClusterOptions(0, 1, 2, 1, 1), new TestLaunchSettings(), _ -> {})) {
            ProcessNode coordinator = cluster.getCoordinators().getFirst();
            ProcessNode original = cluster.getWorkers().getFirst();
            ProcessNode copy = cluster.getWorkers().getLast();
            coordinator.restart();
            startNode(original);
            await().atMost(TIMEOUT).until(coordinator::isHealthy);
            runSql(cluster, 0, "CREATE TABLE readings (ts bigint, value float8); INSERT INTO readings VALUES (1, 1)");
            original.stop();
            Programs.run(
                            Map.of(),
                            List.of(
                                    "cp",
                                    "-aT",
                                    original.getDataDirectory().toString(),
                                    copy.getDataDirectory().toString()))
                    .checkSuccess();
            startNode(original);
            runSql(cluster, 0, "INSERT INTO readings VALUES (2, 10)");
            original.kill();

            startNode(copy);

            assertThat(runSql(cluster, 0, "SELECT worker_id FROM arimadb_workers"))
                    .containsExactly("1");
            assertThatThrownBy(() -> runSql(cluster, 0, SUM_QUERY)).hasFieldOrPropertyWithValue("SQLState", "57P03");
            startNode(original);
            await().atMost(TIMEOUT)
                    .ignoreExceptionsInstanceOf(SQLException.class)
                    .until(() -> !runSql(cluster, 0, SUM_QUERY).isEmpty());
            assertThat(runSql(cluster, 0, SUM_QUERY)).containsExactly("11");
            assertThat(runSql(cluster, 0, "SELECT worker_id FROM arimadb_workers WHERE live ORDER BY 1"))
                    .containsExactly("1", "2");
        }
    }

    private static void startNode(ProcessNode node) {
        node.restart();
        await().atMost(TIMEOUT).until(node::isHealthy);
    }
}
