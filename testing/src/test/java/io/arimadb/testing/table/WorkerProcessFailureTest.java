package io.arimadb.testing.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class WorkerProcessFailureTest {
    @Test
    void acknowledgedRowsSurvivePausedAndKilledWorkers() throws SQLException {
        try (ProcessCluster cluster = ProcessCluster.start(1, 4);
                Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            List<ProcessNode> workers = cluster.getWorkers();
            workers.get(0).pause();
            statement.execute("SELECT * FROM arima_generate('readings', row_count => 4000000, shuffle => true)");
            workers.get(0).resume();
            workers.get(1).kill();
            for (int key = 4_000_000; key < 4_000_008; key++) {
                statement.execute("INSERT INTO readings VALUES (" + key + ", 1)");
            }
            workers.get(2).kill();
            try (ResultSet result = statement.executeQuery("SELECT count(*), sum(ts) FROM readings")) {
                assertThat(result.next()).isTrue();
                assertThat(result.getLong(1)).isEqualTo(4_000_008);
                assertThat(result.getLong(2)).isEqualTo(4_000_008L * 4_000_007 / 2);
            }
        }
    }
}
