package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** A user or table that takes the name of a dropped one inherits nothing. */
class IdentityTest extends SqlTestBase {
    private static final String GENERATE = "SELECT * FROM arima_generate('t', 500, ar => ARRAY[0.5], seed => 1)";
    private static final String FIT =
            "SELECT search_id FROM arima_fit('t', 'value', '(1,0,0)', request_id => 'nightly')";

    private Connection former;

    @BeforeEach
    void createTableAndUser() throws SQLException {
        execute(GENERATE);
        execute("CREATE USER reused PASSWORD 'password'");
        former = connectUser();
    }

    @AfterEach
    void dropUser() throws SQLException {
        former.close();
        execute("DROP USER reused");
    }

    @Test
    void idleSessionEndsInsteadOfGettingTheNewUsersPrivileges() throws SQLException {
        replaceUser();
        execute("ALTER USER reused SUPERUSER");
        assertThatThrownBy(() -> execute(former, "DROP TABLE t")).hasMessageContaining("was dropped");
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("500");
    }

    @Test
    void copyInProgressDoesNotCommitWithTheNewUsersPrivileges() throws SQLException {
        execute("GRANT INSERT ON t TO reused");
        CopyIn copy = former.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN");
        replaceUser();
        execute("GRANT INSERT ON t TO reused");
        byte[] row = "1000\t1\n".getBytes(StandardCharsets.UTF_8);
        copy.writeToCopy(row, 0, row.length);
        assertThatThrownBy(copy::endCopy).hasMessageContaining("was dropped");
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("500");
    }

    @Test
    void newUserOwnsNoSearchRequestIdOrSessionOfTheFormer() throws SQLException {
        String searchId = queryRows(former, FIT).getFirst();
        String processId = queryRows(former, "SELECT pg_backend_pid()").getFirst();
        replaceUser();
        try (Connection current = connectUser()) {
            for (String function : List.of("arima_cancel", "arima_delete")) {
                assertSqlError("42501", () -> execute(current, "SELECT * FROM %s(%s)".formatted(function, searchId)));
            }
            assertSqlError("42501", () -> execute(current, "SELECT pg_terminate_backend(%s)".formatted(processId)));
            List<String> ownIds = queryRows(current, FIT);
            assertThat(ownIds).doesNotContain(searchId);
            assertThat(queryRows(current, "SELECT search_id FROM arima_fits WHERE owner = current_user"))
                    .isEqualTo(ownIds);
        }
        execute("SELECT * FROM arima_delete(%s)".formatted(searchId));
    }

    @Test
    void uncommittedGrantDoesNotReachTheNewUser() throws SQLException {
        try (Connection owner = EmbeddedCluster.getShared().connect()) {
            execute(owner, "BEGIN; GRANT INSERT ON t TO reused");
            replaceUser();
            assertSqlError("42704", () -> execute(owner, "COMMIT"));
        }
        assertThat(queryRows("SELECT has_table_privilege('reused', 't', 'INSERT')"))
                .containsExactly("f");
    }

    @Test
    void modelIsAppliedToItsTruncatedTableButNotToAnotherOfThatName() throws SQLException {
        String fitId = queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)', time_to => '399')")
                .getFirst();
        List<String> analyses = List.of(
                "SELECT * FROM arima_forecast(%s, 3, from_newest_rows => true)".formatted(fitId),
                "SELECT * FROM arima_backtest(%s, 3, 5)".formatted(fitId),
                "SELECT * FROM arima_ljung_box(%s)".formatted(fitId),
                "SELECT * FROM arima_residuals(%s, 'u')".formatted(fitId));
        String storedForecast = "SELECT * FROM arima_forecast(%s, 3)".formatted(fitId);
        String isDropped = "SELECT source_table_dropped FROM arima_fits WHERE fit_id = " + fitId;
        List<String> expectedForecast = queryRows(storedForecast);

        execute("CREATE TABLE u AS TABLE t; TRUNCATE t; INSERT INTO t SELECT * FROM u; DROP TABLE u");
        for (String analysis : analyses) {
            assertThat(queryRows(analysis)).isNotEmpty();
        }
        assertThat(queryRows(isDropped)).containsExactly("f");

        execute("DROP TABLE t, u");
        execute(GENERATE);
        analyses.forEach(
                analysis -> assertSqlError("55000", () -> execute(analysis)).hasMessageContaining("another table"));
        assertThat(queryRows(isDropped)).containsExactly("t");
        assertThat(queryRows(storedForecast)).isEqualTo(expectedForecast);
    }

    private void replaceUser() throws SQLException {
        execute("DROP USER reused");
        execute("CREATE USER reused PASSWORD 'password'");
    }

    private static Connection connectUser() throws SQLException {
        return EmbeddedCluster.connect(
                EmbeddedCluster.getShared().getPort(), Map.of("user", "reused", "password", "password"));
    }
}
