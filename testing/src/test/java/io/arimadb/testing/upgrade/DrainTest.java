package io.arimadb.testing.upgrade;

import static io.arimadb.testing.catalog.Queries.runSql;
import static io.arimadb.testing.catalog.Queries.waitForLeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class DrainTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @Test
    void terminatedLeaderFinishesOpenTransactionsAndHandsOver() throws SQLException, IOException {
        try (ProcessCluster cluster = ProcessCluster.start(new ClusterOptions(0, 3, 1, 1, 1), new LongDrain())) {
            runSql(cluster, 0, "CREATE TABLE readings (ts bigint)");
            int leaderId = waitForLeader(cluster);
            ProcessNode leader = cluster.getCoordinators().get(leaderId);
            try (Connection writer = cluster.connect(leaderId);
                    Statement transaction = writer.createStatement()) {
                transaction.execute("BEGIN; INSERT INTO readings VALUES (1)");

                ProcessHandle.of(leader.getPid()).orElseThrow().destroy();
                await().atMost(TIMEOUT)
                        .untilAsserted(() -> assertThatThrownBy(() -> runSql(cluster, leaderId, "SELECT 1"))
                                .hasFieldOrPropertyWithValue("SQLState", "57P03")
                                .hasMessageContaining("shutting down"));

                assertThat(leader.isHealthy()).isFalse();
                transaction.execute("INSERT INTO readings VALUES (10)");
                transaction.execute("COMMIT");
                assertThatThrownBy(() -> transaction.execute("INSERT INTO readings VALUES (100)"))
                        .isInstanceOf(SQLException.class);
            }
            await().atMost(TIMEOUT).until(() -> !leader.isRunning());

            assertThat(runSql(cluster, (leaderId + 1) % 3, "SELECT sum(ts) FROM readings"))
                    .containsExactly("11");
            assertThat(Files.readString(leader.getLogFile())).contains("Stopped");
        }
    }

    private static final class LongDrain extends TestLaunchSettings {
        @Override
        public List<String> getCommandOptions(NodeSpec node) {
            return List.of("--drain-timeout", Long.toString(TIMEOUT.toSeconds()));
        }
    }
}
