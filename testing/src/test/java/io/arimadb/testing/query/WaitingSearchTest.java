package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.arimadb.testing.ProcessCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Observes a search that cannot finish while its only worker is paused. A single coordinator would lack a witness of its submission. */
@Tag("process")
class WaitingSearchTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @Test
    void sendsProgressNoticesAndOutlivesACancelledWait() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(3, 1);
                Connection connection = cluster.connect();
                var statement = connection.createStatement()) {
            statement.execute("SELECT arima_generate('t', 1000, ar => '{0.5}')");
            cluster.getWorkers().getFirst().pause();
            CompletableFuture<SQLException> failure = CompletableFuture.supplyAsync(() -> catchThrowableOfType(
                    SQLException.class, () -> statement.execute("SELECT * FROM arima_fit('t', 'value', '(1,0,0)')")));

            await().atMost(TIMEOUT).until(() -> statement.getWarnings() != null);
            assertThat(statement.getWarnings().getMessage()).contains("0 of 1 fits finished");
            statement.cancel();
            assertThat(failure.get().getSQLState()).isEqualTo("57014");
            SQLException lastNotice = statement.getWarnings();
            while (lastNotice.getNextException() != null) {
                lastNotice = lastNotice.getNextException();
            }
            assertThat(lastNotice.getMessage()).contains("continues; see arima_wait(");

            cluster.getWorkers().getFirst().resume();
            ResultSet fits =
                    statement.executeQuery("SELECT status FROM arima_wait((SELECT search_id FROM arima_fits))");
            assertThat(fits.next()).isTrue();
            assertThat(fits.getString(1)).isEqualTo("complete");
        }
    }
}
