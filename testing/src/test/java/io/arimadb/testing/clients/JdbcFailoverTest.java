package io.arimadb.testing.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.testing.ProcessCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class JdbcFailoverTest {
    @Test
    void reconnectsThroughAMultiHostUrlAndKeepsOnlyCommittedRows() throws SQLException {
        try (ProcessCluster cluster = ProcessCluster.start(3, 1)) {
            try (Connection connection = cluster.connect();
                    var statement = connection.createStatement()) {
                statement.execute("CREATE TABLE readings (ts bigint); INSERT INTO readings VALUES (1)");
                statement.execute("BEGIN; INSERT INTO readings VALUES (10)");

                cluster.getCoordinators().getFirst().kill();

                assertThatThrownBy(() -> statement.execute("COMMIT"))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).startsWith("08"));
            }
            try (Connection connection = cluster.connect();
                    var statement = connection.createStatement()) {
                statement.execute("INSERT INTO readings VALUES (100)");
                ResultSet result = statement.executeQuery("SELECT sum(ts) FROM readings");

                assertThat(result.next()).isTrue();
                assertThat(result.getLong(1)).isEqualTo(101);
            }
        }
    }
}
