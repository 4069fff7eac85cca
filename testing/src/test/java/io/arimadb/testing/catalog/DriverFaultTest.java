package io.arimadb.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills and pauses the driver of a running search, and its leader. The paused worker keeps the search running. */
@Tag("process")
class DriverFaultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final String DRIVEN_METRIC = "arimadb_searches_driven_total";

    private static ProcessCluster cluster;
    private static List<String> expectedModels;

    private int leaderId;
    private int driverId;
    private String table;
    private String searchId;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = ProcessCluster.start(3, 1);
        generateTable("reference");
        expectedModels = waitForModels(0, submitSearch(0, "reference"));
        Queries.runSql(cluster, 0, "DROP TABLE reference");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void startSearchOnAFollower() {
        cluster.startStoppedNodes();
        // The leader drives the search itself if its followers are behind or slow at that moment.
        await().atMost(TIMEOUT).pollInSameThread().until(() -> {
            startSearch();
            if (driverId == leaderId) {
                cluster.getWorkers().getFirst().resume();
                assertThat(waitForModels(leaderId, searchId)).isEqualTo(expectedModels);
            }
            return driverId != leaderId;
        });
    }

    private void startSearch() throws SQLException {
        table = "series" + System.nanoTime();
        generateTable(table);
        leaderId = await().atMost(TIMEOUT)
                .until(() -> Queries.waitForLeader(cluster), id -> fetchMetric(id, "arimadb_drivers") == 3);
        List<Double> earlierCounts = IntStream.range(0, 3)
                .mapToObj(id -> fetchMetric(id, DRIVEN_METRIC))
                .toList();
        cluster.getWorkers().getFirst().pause();
        searchId = submitSearch(leaderId, table);
        Queries.runSql(cluster, leaderId, "DROP TABLE " + table);
        driverId = await().atMost(TIMEOUT)
                .until(
                        () -> IntStream.range(0, 3)
                                .filter(id -> fetchMetric(id, DRIVEN_METRIC) > earlierCounts.get(id))
                                .findFirst(),
                        OptionalInt::isPresent)
                .orElseThrow();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void searchOfALostDriverIsReplayedToTheSameBits(boolean isKilled) throws SQLException {
        ProcessNode driver = cluster.getCoordinators().get(driverId);
        if (isKilled) {
            driver.kill();
        } else {
            driver.pause();
        }
        cluster.getWorkers().getFirst().resume();

        assertThat(waitForModels((driverId + 1) % 3, searchId)).isEqualTo(expectedModels);
        if (!isKilled) {
            driver.resume();
            assertThat(waitForModels(driverId, searchId)).isEqualTo(expectedModels);
        }
    }

    @Test
    void searchOutlivesTheLeaderThatAssignedIt() throws SQLException {
        int survivorId = (leaderId + 1) % 3;

        cluster.getCoordinators().get(leaderId).kill();
        cluster.getWorkers().getFirst().resume();

        assertThat(waitForModels(survivorId, searchId)).isEqualTo(expectedModels);
    }

    private static double fetchMetric(int coordinatorId, String name) {
        return cluster.getCoordinators().get(coordinatorId).waitForMetric(name);
    }

    private static void generateTable(String name) throws SQLException {
        Queries.runSql(
                cluster,
                0,
                "SELECT * FROM arima_generate('%s', row_count => 3000, ar => ARRAY[0.5], ma => ARRAY[0.4], seed => 1)"
                        .formatted(name));
    }

    private static String submitSearch(int coordinatorId, String tableName) throws SQLException {
        return Queries.runSql(
                        cluster,
                        coordinatorId,
                        "SELECT search_id FROM arima_submit('%s', 'value', '(1..2,0,1)')".formatted(tableName))
                .getFirst();
    }

    private static List<String> waitForModels(int coordinatorId, String id) throws SQLException {
        List<String> models = Queries.runSql(
                cluster,
                coordinatorId,
                "SELECT ar_params, ma_params, log_likelihood FROM arima_wait(%s) ORDER BY fit_id".formatted(id));
        assertThat(models).hasSize(6).doesNotContainNull();
        return models;
    }
}
