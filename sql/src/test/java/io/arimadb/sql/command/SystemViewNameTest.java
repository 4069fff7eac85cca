package io.arimadb.sql.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An earlier release could give a table the name of a system view that it did not have. */
class SystemViewNameTest extends SqlTestBase {
    @Test
    void meansTheTableUntilThatIsRenamed() throws SQLException {
        String query = "SELECT * FROM arima_models";
        List<String> models = queryRows(query);
        try (Transaction transaction =
                EmbeddedCluster.getShared().getCoordinator().getTables().begin(UserIdentity.FIRST_ADMINISTRATOR)) {
            transaction.createTable(
                    "arima_models", TableSchema.of(List.of(new Column("fit_id", ColumnType.BIGINT)), null));
            transaction.commit();
        }
        try {
            execute("INSERT INTO arima_models VALUES (7); ALTER TABLE arima_models ADD note text");

            assertThat(queryRows(query)).containsExactly("7|null");
            assertThat(queryRows("TABLE public.arima_models")).containsExactly("7|null");
            assertThat(queryRows("SELECT relkind FROM pg_class WHERE relname = 'arima_models'"))
                    .containsExactly("r");
        } finally {
            execute("ALTER TABLE arima_models RENAME TO t");
        }

        assertThat(queryRows(query)).isEqualTo(models);
    }
}
