package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.testing.ProcessCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class FragmentFairnessTest {
    /** Each block is a task, so each of the three workers gets more tasks than its two compute threads. */
    private static final int BLOCK_COUNT = 18;

    /** It takes seconds for each row. */
    private static final String SLOW_QUERY =
            "SELECT count(*) FROM slow_rows WHERE repeat('a', 100000) || ts LIKE '%' || repeat('a', 50000) || 'b'";

    @Test
    void slowRowsDoNotBlockTheFragmentsOfAnotherSession() throws SQLException {
        try (Connection slowConnection = ProcessCluster.getShared().connect();
                Connection otherConnection = ProcessCluster.getShared().connect();
                Statement slowStatement = slowConnection.createStatement();
                Statement otherStatement = otherConnection.createStatement()) {
            otherStatement.execute("CREATE TEMP TABLE other_rows AS SELECT i AS ts FROM generate_series(1, 100) i");
            otherStatement.execute("SET min_fragment_rows = 0; SET statement_timeout = '1min'");
            // Uncommitted blocks are not compacted.
            slowStatement.execute("CREATE TEMP TABLE slow_rows (ts int); SET min_fragment_rows = 0");
            slowStatement.execute("BEGIN");
            for (int index = 0; index < BLOCK_COUNT; index++) {
                slowStatement.execute(
                        "INSERT INTO slow_rows SELECT i + %d FROM generate_series(1, 100) i; TABLE slow_rows"
                                .formatted(100 * index));
            }
            CompletableFuture<?> cancellation = CompletableFuture.runAsync(
                    () -> assertThatThrownBy(() -> slowStatement.execute(SLOW_QUERY))
                            .hasFieldOrPropertyWithValue("SQLState", "57014"),
                    Thread::startVirtualThread);
            try {
                await().atMost(Duration.ofMinutes(1)).until(() -> queryLong(otherStatement, """
                        SELECT count(*) FROM pg_stat_activity
                        WHERE state = 'active' AND query LIKE 'SELECT count(*) FROM slow_rows%'
                            AND query_start < now() - interval '1 second'""") == 1);

                for (int repetition = 0; repetition < 10; repetition++) {
                    assertThat(queryLong(otherStatement, "SELECT count(*) FROM other_rows WHERE ts % 2 = 0"))
                            .isEqualTo(50);
                }
                assertThat(cancellation).isNotDone();
            } finally {
                slowStatement.cancel();
            }
            cancellation.join();
        }
    }

    private static long queryLong(Statement statement, String sql) throws SQLException {
        try (ResultSet result = statement.executeQuery(sql)) {
            assertThat(result.next()).isTrue();
            return result.getLong(1);
        }
    }
}
