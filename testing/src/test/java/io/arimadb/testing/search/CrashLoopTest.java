package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class CrashLoopTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String HIDDEN_SUFFIX = "-hidden";

    /** Without its blocks the search keeps running, so each fault of the coordinator meets it. */
    @Test
    void searchFailsAfterRepeatedCrashesButSurvivesKills() throws Exception {
        try (var cluster = ProcessCluster.start(1, 1)) {
            ProcessNode coordinator = cluster.getCoordinators().getFirst();
            ProcessNode worker = cluster.getWorkers().getFirst();
            try (var session = new SearchSession(cluster.connect(), "series")) {
                session.loadShuffled(SearchSession.generateReadings(1000), 1);
                moveBlockDirectories(worker, "", HIDDEN_SUFFIX);
                cluster.startStoppedNodes();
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
            moveBlockDirectories(worker, HIDDEN_SUFFIX, "");
            cluster.startStoppedNodes();
            try (var session = new SearchSession(cluster.connect(), "series")) {
                assertThat(session.runSearch("(1,1,1)").getFirst().error()).isNull();
            }
        }
    }

    /** Stops {@code worker}, and moves each segment's block files between the directories with these suffixes. */
    private static void moveBlockDirectories(ProcessNode worker, String oldSuffix, String newSuffix)
            throws IOException {
        worker.kill();
        try (DirectoryStream<Path> segments = Files.newDirectoryStream(worker.getDataDirectory(), "segment-*")) {
            for (Path segment : segments) {
                Path target = Files.createDirectories(segment.resolve("blocks" + newSuffix));
                for (Path file : MoreFiles.listFiles(segment.resolve("blocks" + oldSuffix))) {
                    Files.move(file, target.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
                }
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
