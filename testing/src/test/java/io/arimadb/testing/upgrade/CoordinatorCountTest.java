package io.arimadb.testing.upgrade;

import static io.arimadb.testing.catalog.Queries.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.history.HistoryChecker;
import io.arimadb.testing.history.Verdict;
import io.arimadb.testing.history.Workload;
import io.arimadb.testing.history.WorkloadOptions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class CoordinatorCountTest {
    private static final String FIT_QUERY =
            "SELECT ar_params, ma_params, log_likelihood FROM arima_fit('series', 'value', '(1,0,1)')";

    @Test
    void changesUnderLoadWithoutRestartingAWorker() throws IOException, SQLException {
        try (ProcessCluster cluster = ProcessCluster.start(1, 2);
                Connection session = cluster.connect(0);
                Workload workload =
                        new Workload(cluster.getEndpoint(), new WorkloadOptions(6, Duration.ofSeconds(1), 4000, 2))) {
            List<Long> workerPids = List.copyOf(Lists.transform(cluster.getWorkers(), ProcessNode::getPid));
            runSql(session, "SELECT * FROM arima_generate('series', 5000, ar => ARRAY[0.5])");
            runSql(session, "CREATE TABLE readings (ts bigint)");
            runSql(session, "BEGIN; INSERT INTO readings VALUES (1)");
            List<String> expectedFit = runSql(cluster, 0, FIT_QUERY);
            assertThatThrownBy(() -> runSql(cluster, 0, "SELECT arimadb_set_coordinators('127.0.0.1,127.0.0.1:1')"))
                    .hasFieldOrPropertyWithValue("SQLState", "22023");

            AtomicBoolean isChanging = new AtomicBoolean(true);
            Future<?> clients = CompletableFuture.runAsync(
                    () -> workload.runClientsWhile(isChanging::get), Thread::startVirtualThread);
            try {
                for (int count : List.of(3, 5, 1, 3)) {
                    cluster.setCoordinatorCount(count);
                    assertThat(cluster.getCoordinators()).hasSize(count);
                    assertThat(runSql(cluster, count - 1, "SELECT count(*) FROM arimadb_coordinators"))
                            .containsExactly(Integer.toString(count));
                    assertThat(runSql(cluster, count - 1, FIT_QUERY)).isEqualTo(expectedFit);
                }
            } finally {
                isChanging.set(false);
                Blocking.await(clients);
            }
            runSql(session, "COMMIT");
            assertThat(cluster.getWorkers()).map(ProcessNode::getPid).isEqualTo(workerPids);

            // The workers' command lines name only this coordinator.
            cluster.getCoordinators().getFirst().kill();
            runSql(cluster, 1, "INSERT INTO readings VALUES (10)");
            assertThat(runSql(cluster, 2, "SELECT sum(ts) FROM readings")).containsExactly("11");

            cluster.startStoppedNodes();
            Verdict verdict = HistoryChecker.checkHistory(workload.finishHistory(), cluster.getEndpoint(), true);
            assertThat(verdict.violations()).as(verdict.operations()).isEmpty();
            assertThat(verdict.modelCount()).isPositive();
        }
    }
}
