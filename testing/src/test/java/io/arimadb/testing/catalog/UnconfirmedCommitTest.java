package io.arimadb.testing.catalog;

import static io.arimadb.testing.catalog.Queries.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.common.TaskGroup;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One of three coordinators and two of three workers are down, so that no commit can be confirmed. */
@Tag("process")
class UnconfirmedCommitTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @Test
    void commitWithUnknownOutcomeBlocksOnlyTheReadsThatItChanges() throws SQLException {
        try (ProcessCluster cluster = ProcessCluster.start(
                new ClusterOptions(0, 3, 3, 1, 2, ProcessCluster.CHUNK_ROWS), new TestLaunchSettings())) {
            runSql(cluster, 0, "SELECT * FROM arima_generate('fitted', row_count => 2000, ar => ARRAY[0.5])");
            runSql(cluster, 0, "CREATE TABLE unchanged (ts bigint)");
            String fitId = runSql(cluster, 0, "SELECT fit_id FROM arima_fit('fitted', 'value', '(1,0,0)')")
                    .getFirst();
            List<String> queries = List.of(
                    "SELECT fit_id, status, ar_params FROM arima_fits",
                    "SELECT * FROM arima_forecast(%s, steps => 2)".formatted(fitId),
                    "SELECT count(*) FROM unchanged",
                    "SELECT replication_factor FROM arimadb_cluster");
            List<String> expectedCells = runQueries(cluster, 0, queries);
            cluster.getCoordinators().get(2).kill();
            cluster.getWorkers().subList(1, 3).forEach(ProcessNode::kill);

            assertThatThrownBy(() -> runSql(cluster, 0, "GRANT INSERT ON fitted TO PUBLIC"))
                    .hasFieldOrPropertyWithValue("SQLState", "40003");

            assertThat(runQueries(cluster, 0, queries)).isEqualTo(expectedCells);
            assertThat(runQueries(cluster, 1, queries)).isEqualTo(expectedCells);
            assertThat(cluster.getCoordinators().subList(0, 2)).allMatch(ProcessNode::isHealthy);
            assertThat(TaskGroup.mapConcurrently(
                            List.of(
                                    "SELECT * FROM fitted LIMIT 0",
                                    "SELECT * FROM arima_acf('fitted', 'value')",
                                    "SELECT * FROM arima_residual_acf(%s)".formatted(fitId),
                                    "SELECT * FROM arima_forecast(%s, 2, from_newest_rows => true)".formatted(fitId)),
                            query -> String.valueOf(catchThrowable(() -> runSql(cluster, 1, query)))))
                    .allSatisfy(failure -> assertThat(failure).contains("cannot be read yet"));
            String downWorkerQuery = "SELECT DISTINCT worker_id FROM arimadb_segments WHERE NOT live ORDER BY 1";
            List<String> downWorkerIds = runSql(cluster, 1, downWorkerQuery);
            assertThat(downWorkerIds).hasSize(2);
            assertThat(runSql(
                            cluster,
                            1,
                            "SELECT * FROM arimadb_decommission_worker(%s)".formatted(downWorkerIds.getFirst())))
                    .containsExactly(downWorkerIds.getFirst());

            cluster.getCoordinators().get(2).restart();
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() ->
                            runSql(cluster, 1, "SELECT * FROM fitted LIMIT 0").isEmpty());
        }
    }

    private static List<String> runQueries(ProcessCluster cluster, int coordinatorId, List<String> queries)
            throws SQLException {
        List<String> cells = new ArrayList<>();
        for (String query : queries) {
            cells.addAll(runSql(cluster, coordinatorId, query));
        }
        return cells;
    }
}
