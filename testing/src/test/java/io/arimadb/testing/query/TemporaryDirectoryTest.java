package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.cli.cluster.Role;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator's temporary directory is a link, which the test points at new targets while the coordinator runs. */
@Tag("process")
class TemporaryDirectoryTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    private Path directory;

    @Test
    void queriesSurviveACleanupAndHealthReportsAnUnusableDirectory() throws IOException, SQLException {
        replaceTemporaryDirectory(Files.createDirectory(directory.resolve("first")));
        try (ProcessCluster cluster = startCluster();
                Connection reader = cluster.connect();
                Connection connection = cluster.connect();
                var statement = reader.createStatement()) {
            ProcessNode coordinator = cluster.getCoordinators().getFirst();
            statement.execute("BEGIN; DECLARE c CURSOR FOR SELECT g + 1 FROM generate_series(1, 100000) g");

            replaceTemporaryDirectory(Files.createDirectory(directory.resolve("empty")));
            assertThat(queryNumber(connection, "SELECT 1 + 1")).isEqualTo(2);
            assertThat(queryNumber(reader, "FETCH 1 FROM c")).isEqualTo(2);

            replaceTemporaryDirectory(Files.createFile(directory.resolve("file")));
            await().atMost(TIMEOUT).until(() -> !coordinator.isHealthy());
            assertThatThrownBy(() -> queryNumber(connection, "SELECT 1 + 2"))
                    .hasMessageContainingAll("query processes cannot start", "java.io.tmpdir " + getLink());

            replaceTemporaryDirectory(Files.createDirectory(directory.resolve("repaired")));
            await().atMost(TIMEOUT).until(coordinator::isHealthy);
            assertThat(queryNumber(connection, "SELECT 1 + 3")).isEqualTo(4);
            assertThat(queryNumber(reader, "FETCH 1 FROM c")).isEqualTo(3);
        }
    }

    private ProcessCluster startCluster() {
        return ProcessCluster.start(new ClusterOptions(0, 1, 1, 1, null), new TestLaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return node.role() == Role.COORDINATOR ? List.of("-Djava.io.tmpdir=" + getLink()) : List.of();
            }
        });
    }

    private Path getLink() {
        return directory.resolve("tmp");
    }

    private void replaceTemporaryDirectory(Path target) throws IOException {
        Files.move(
                Files.createSymbolicLink(directory.resolve("link"), target), getLink(), StandardCopyOption.ATOMIC_MOVE);
    }

    private static long queryNumber(Connection connection, String sql) throws SQLException {
        try (var statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            assertThat(result.next()).isTrue();
            return result.getLong(1);
        }
    }
}
