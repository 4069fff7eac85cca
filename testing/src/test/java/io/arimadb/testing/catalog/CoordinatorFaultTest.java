package io.arimadb.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.Programs;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Injects coordinator faults into real processes, and checks through SQL that no commit or fit is lost or changed. */
@Tag("process")
class CoordinatorFaultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final String SEARCH_ARGUMENTS = "'value', '(1..2,0,1)'";

    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = ProcessCluster.start(3, 1);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "paused"})
    void searchOutlivesItsLeaderAndItsTable(String fault) throws SQLException {
        generateTable(0, fault);
        List<String> expectedModels = waitForModels(0, submitSearch(0, fault, "reference"));
        int leaderId = waitForLeader();
        int survivorId = (leaderId + 1) % 3;
        ProcessNode leader = cluster.getCoordinators().get(leaderId);
        ProcessNode worker = cluster.getWorkers().getFirst();
        worker.pause();
        String searchId = submitSearch(leaderId, fault, "interrupted");
        runSql(survivorId, "DROP TABLE " + fault);

        if (fault.equals("killed")) {
            leader.kill();
        } else {
            leader.pause();
        }
        worker.resume();

        assertThat(submitSearch(survivorId, fault, "interrupted")).isEqualTo(searchId);
        assertThat(waitForModels(survivorId, searchId)).isEqualTo(expectedModels);
        if (leader.isRunning()) {
            leader.resume();
        }
        cluster.startStoppedNodes();
        assertThat(waitForModels(leaderId, searchId)).isEqualTo(expectedModels);
        assertThat(runSql(
                        leaderId, "SELECT time FROM arima_forecast(%s, steps => 2)".formatted(getFirstFitId(searchId))))
                .containsExactly("5000", "5001");
    }

    @Test
    void modelsSurviveTheDeathOfAllCoordinatorsAndTheReplacementOfTheLeader() throws Exception {
        generateTable(0, "durable");
        String searchId = submitSearch(0, "durable", "only");
        List<String> expectedModels = waitForModels(0, searchId);
        int leaderId = waitForLeader();

        cluster.getCoordinators().forEach(ProcessNode::kill);
        MoreFiles.deleteRecursively(
                cluster.getCoordinators().get(leaderId).getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        cluster.startStoppedNodes();

        assertThat(waitForModels(leaderId, searchId)).isEqualTo(expectedModels);
        assertThat(runSql(leaderId, "SELECT count(value) FROM durable")).containsExactly("5000");
    }

    @Test
    void leaderRecoversFromFailedLogWrites() throws Exception {
        assumeTrue(Programs.isInstalled("/usr/bin/prlimit", "--version"));
        int leaderId = waitForLeader();

        limitFileSize(leaderId, "10");
        generateTable((leaderId + 1) % 3, "during_failure");
        limitFileSize(leaderId, "unlimited");

        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> runSql(leaderId, "SELECT count(*) FROM during_failure"), List.of("5000")::equals);
    }

    @Test
    void majorityElectsLeaderOnceItsDisksAreWritableAgain() throws Exception {
        assumeTrue(Programs.isInstalled("/usr/bin/prlimit", "--version"));
        cluster.startStoppedNodes();
        generateTable(0, "before_election");
        int leaderId = waitForLeader();
        int survivorId = (leaderId + 1) % 3;
        int otherSurvivorId = (leaderId + 2) % 3;
        String query = "SELECT count(*) FROM before_election";

        limitFileSize(survivorId, "10");
        limitFileSize(otherSurvivorId, "10");
        cluster.getCoordinators().get(leaderId).kill();
        Throwable failure = catchThrowable(() -> runSql(survivorId, query));
        limitFileSize(survivorId, "unlimited");
        limitFileSize(otherSurvivorId, "unlimited");

        await().atMost(TIMEOUT).ignoreExceptions().until(() -> runSql(survivorId, query), List.of("5000")::equals);
        cluster.startStoppedNodes();
        assertThat(failure).hasMessageContaining("coordinator %d cannot write its catalog", survivorId);
    }

    @Test
    void followerWritesResidualsInItsOwnTransaction() throws SQLException {
        generateTable(0, "analyzed");
        String searchId = submitSearch(0, "analyzed", "only");
        waitForModels(0, searchId);
        String fitId = getFirstFitId(searchId);
        int followerId = (waitForLeader() + 1) % 3;
        String call = "SELECT * FROM arima_residuals(%s, 'residuals')".formatted(fitId);

        runSql(followerId, "BEGIN; %s; ROLLBACK".formatted(call));
        runSql(followerId, call);

        String variance = runSql(0, "SELECT sum(residual * residual) / 4999 FROM residuals")
                .getFirst();
        String expectedVariance = runSql(0, "SELECT residual_variance FROM arima_fits WHERE fit_id = " + fitId)
                .getFirst();
        assertThat(Double.parseDouble(variance)).isCloseTo(Double.parseDouble(expectedVariance), within(1e-9));
    }

    private static void limitFileSize(int coordinatorId, String byteCount) throws Exception {
        long pid = cluster.getCoordinators().get(coordinatorId).getPid();
        assertThat(new ProcessBuilder("/usr/bin/prlimit", "--pid=" + pid, "--fsize=" + byteCount + ":")
                        .start()
                        .waitFor())
                .isZero();
    }

    private static void generateTable(int coordinatorId, String name) throws SQLException {
        runSql(
                coordinatorId,
                "SELECT * FROM arima_generate('%s', row_count => 5000, ar => ARRAY[0.5], ma => ARRAY[0.4], seed => 1)"
                        .formatted(name));
    }

    private static String submitSearch(int coordinatorId, String table, String label) throws SQLException {
        return runSql(
                        coordinatorId,
                        "SELECT search_id FROM arima_submit('%s', %s, request_id => '%s')"
                                .formatted(table, SEARCH_ARGUMENTS, table + label))
                .getFirst();
    }

    @CanIgnoreReturnValue
    private static List<String> waitForModels(int coordinatorId, String searchId) throws SQLException {
        List<String> models = runSql(
                coordinatorId,
                "SELECT ar_params, ma_params, log_likelihood FROM arima_wait(%s) ORDER BY fit_id".formatted(searchId));
        assertThat(models).hasSize(6).doesNotContainNull();
        return models;
    }

    private static String getFirstFitId(String searchId) throws SQLException {
        return runSql(0, "SELECT min(fit_id) FROM arima_fits WHERE search_id = " + searchId)
                .getFirst();
    }

    private static int waitForLeader() {
        return Queries.waitForLeader(cluster);
    }

    @CanIgnoreReturnValue
    private static List<String> runSql(int coordinatorId, String sql) throws SQLException {
        return Queries.runSql(cluster, coordinatorId, sql);
    }
}
