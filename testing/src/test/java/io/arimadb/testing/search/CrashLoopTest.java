package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class CrashLoopTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Without its worker the search keeps running, so each fault of the coordinator meets it. */
    @Test
    void searchFailsAfterRepeatedCrashesButSurvivesKills() throws Exception {
        try (var cluster = ProcessCluster.start(1, 1)) {
            ProcessNode coordinator = cluster.getCoordinators().getFirst();
            try (var session = new SearchSession(cluster.connect(), "series")) {
                session.loadShuffled(SearchSession.generateReadings(1000), 1);
                cluster.getWorkers().getFirst().kill();
                session.execute("SELECT * FROM arima_submit('%s', 'value', '(1,1,1)')");
            }
            for (Runnable fault :
                    new Runnable[] {coordinator::kill, coordinator::crash, coordinator::kill, coordinator::crash}) {
                await().atMost(TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> readState(cluster).startsWith("waiting for workers"));
                fault.run();
                await().atMost(TIMEOUT).until(() -> !coordinator.isRunning());
                coordinator.restart();
            }

            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> readState(cluster).contains("crashed repeatedly"));
            assertThat(coordinator.getDataDirectory().resolve("last-crash-report.log"))
                    .isNotEmptyFile();
            cluster.startStoppedNodes();
            try (var session = new SearchSession(cluster.connect(), "series")) {
                assertThat(session.runSearch("(1,1,1)").getFirst().error()).isNull();
            }
        }
    }

    private static String readState(ProcessCluster cluster) throws SQLException {
        try (Connection connection = cluster.connect();
                var statement = connection.createStatement()) {
            ResultSet rows = statement.executeQuery("SELECT coalesce(error, phase) FROM arima_fits");
            rows.next();
            return rows.getString(1);
        }
    }
}
