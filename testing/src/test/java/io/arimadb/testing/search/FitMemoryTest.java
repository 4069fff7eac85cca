package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.common.TaskGroup;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.search.SearchSession.Fit;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One worker and a coordinator with heaps of 256 MiB run searches whose states, chunk by chunk, would not fit. */
class FitMemoryTest {
    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = ProcessCluster.start(new ClusterOptions(0, 1, 1, 2, null), new TestLaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return List.of("-Xmx256m");
            }
        });
        try (SearchSession session = openSession()) {
            session.execute("SELECT * FROM arima_generate('%s', 100000, ar => ARRAY[0.5], shuffle => true)");
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void checkProcesses() {
        assertThat(cluster.getCoordinators()).allMatch(ProcessNode::isRunning);
        assertThat(cluster.getWorkers()).allMatch(ProcessNode::isRunning);
    }

    @Test
    void concurrentDoubleSeasonalSearchesFinish() {
        List<List<Fit>> searches = TaskGroup.mapConcurrently(
                Collections.nCopies(3, "(1,0,0..1)(0,0,1)[48](0,1,1)[336]"), orders -> runSearch(orders, 32));

        assertThat(searches.getFirst()).hasSize(2).allMatch(fit -> fit.error() == null);
        for (List<Fit> fits : searches) {
            assertThat(fits.stream().map(Fit::estimates))
                    .containsExactlyElementsOf(
                            searches.getFirst().stream().map(Fit::estimates).toList());
        }
    }

    @Test
    void chunksShorterThanTheStateFinish() {
        Fit fit = runSearch("(1,0,1)(0,1,1)[336]", 8).getFirst();

        assertThat(fit.error()).isNull();
        assertThat(fit.chunkCount()).isEqualTo(12_500);
    }

    @Test
    void layoutBeyondTheBudgetIsRefused() {
        assertThat(runSearch("(1,0,1)", 1).getFirst().error()).contains("needs 98 MiB", "memory budget of 12");
    }

    private static List<Fit> runSearch(String orders, int chunkRows) {
        try (SearchSession session = openSession()) {
            return session.runSearch(orders, "chunk_rows => " + chunkRows);
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    private static SearchSession openSession() throws SQLException {
        return new SearchSession(cluster.connect(), "readings");
    }
}
