package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.testing.ProcessCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class AnalysisTimeoutTest {
    @Test
    void diagnosticWithoutWorkersFailsBeforeTheTimeoutOfFits() throws SQLException {
        try (var cluster = ProcessCluster.start(1, 1);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.execute("SELECT * FROM arima_generate('%s', 5000)");
            cluster.getWorkers().getFirst().kill();
            session.execute("SET statement_timeout = '2min'");

            assertThatThrownBy(() -> session.execute("SELECT * FROM arima_acf('%s', 'value')"))
                    .hasMessageContaining("after waiting 30 s for workers");
        }
    }
}
