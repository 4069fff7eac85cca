package io.arimadb.sql.session;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class SessionErrorTest extends SqlTestBase {
    private static final String USER = "error_analyst";

    @Test
    void resourceErrorAfterACommittedChangeReportsThatChange() throws SQLException {
        EmbeddedCluster cluster = EmbeddedCluster.getShared();
        MemoryBudget budget = cluster.getCoordinator().getMemoryBudget();
        execute("SELECT arima_generate('t', 500)");
        try (Connection analyst = cluster.connectAnalyst(cluster.getPort(), USER)) {
            UserIdentity identity = cluster.getCoordinator()
                    .getCatalog()
                    .read()
                    .findUser(USER)
                    .orElseThrow()
                    .identity();
            String searchId = queryRows(analyst, "SELECT search_id FROM arima_fit('t', 'value', '(1,0,0)')")
                    .getFirst();

            // The scan of t starts after the call, and finds no memory.
            try (var _ = budget.chargeBytes(identity, "a test", budget.getMaxShareBytes())) {
                assertSqlError(
                                "40003",
                                () -> execute(analyst, "SELECT value FROM arima_delete(%s), t".formatted(searchId)))
                        .hasMessageContainingAll("search_id %s was deleted".formatted(searchId), "memory budget");
            }
            assertThat(queryRows("SELECT 1 FROM arima_fits WHERE search_id = " + searchId))
                    .isEmpty();
        }
    }
}
