package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.testing.PostgresServer;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In READ COMMITTED, a write does not check again the rows that it has skipped or not seen, exactly as in PostgreSQL. */
@Tag("process")
class ConcurrentWriteTest {
    private ServerPair first;
    private ServerPair second;

    @BeforeEach
    void createTable() throws SQLException {
        assumeTrue(PostgresServer.isInstalled());
        first = new ServerPair();
        second = new ServerPair();
        first.executeOnBoth(
                "CREATE TABLE contended (ts bigint PRIMARY KEY, n int); INSERT INTO contended VALUES (1, 0), (5, 1)");
    }

    @AfterEach
    void dropTable() throws SQLException {
        if (first != null) {
            first.executeOnBoth("ROLLBACK; DROP TABLE contended");
            first.close();
            second.close();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE contended SET n = 7 WHERE n = 0                            | INSERT INTO contended VALUES (9, 0)
            UPDATE contended SET n = 7 WHERE n = 0                            | UPDATE contended SET n = 0 WHERE ts = 5
            DELETE FROM contended WHERE n = 0                                 | INSERT INTO contended VALUES (9, 0)
            DELETE FROM contended WHERE n = 0                                 | UPDATE contended SET n = 0 WHERE ts = 5
            INSERT INTO contended VALUES (5, 7), (6, 7) ON CONFLICT DO NOTHING | DELETE FROM contended WHERE ts = 5
            INSERT INTO contended VALUES (5, 7), (6, 7) ON CONFLICT DO NOTHING | UPDATE contended SET n = 2 WHERE ts = 5
            """)
    void writeIgnoresACommitAfterItsSnapshot(String write, String concurrentWrite) throws SQLException {
        first.executeOnBoth("BEGIN");
        assertIdentical(first.compareUpdate(write), "00000");
        assertIdentical(second.compareUpdate(concurrentWrite), "00000");
        assertIdentical(first.compareUpdate("COMMIT"), "00000");

        assertIdentical(first.compareQuery("SELECT * FROM contended ORDER BY ts"), "00000");
    }

    @Test
    void insertAfterDeleteMeetsAKeyThatWasCommittedInBetween() throws SQLException {
        first.executeOnBoth("BEGIN; DELETE FROM contended WHERE n = 0");
        second.executeOnBoth("INSERT INTO contended VALUES (2, 0)");

        assertIdentical(first.compareUpdate("INSERT INTO contended VALUES (1, 7), (2, 7)"), "23505");
    }

    private static void assertIdentical(ServerPair.Comparison comparison, String expectedSqlState) {
        assertThat(comparison.isIdentical()).withFailMessage("%s", comparison).isTrue();
        assertThat(comparison.actual().sqlState()).isEqualTo(expectedSqlState);
    }
}
