package io.arimadb.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.Coordinator;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.fit.Forecast;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ForecastWithoutRowsTest extends SqlTestBase {
    @Test
    void unavailableRowsOnlyChangeTheWarningAboutNulls() throws SQLException {
        execute("SELECT arima_generate('t', 2000, ar => '{0.5}')");
        execute("INSERT INTO t VALUES (2000, NULL)");
        long fitId = Long.parseLong(queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)')")
                .getFirst());
        Coordinator coordinator = EmbeddedCluster.getShared().getCoordinator();
        Forecast forecast =
                coordinator.getFits().forecast(UserIdentity.FIRST_ADMINISTRATOR, fitId, 1, 0.95, false, null, _ -> {});
        ReadView withoutWorkers = Reflection.newProxy(ReadView.class, (_, method, arguments) -> {
            if (method.getName().equals("findUnconfirmedTable")) {
                return coordinator.getCatalog().read().findTable((String) arguments[0]);
            }
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "cannot read rows of table");
        });

        assertThat(ForecastWarnings.findWarning(
                        withoutWorkers, coordinator.getFits().getCompleteFit(fitId), forecast, false))
                .get()
                .asString()
                .contains("may end in missing readings", "time 2000");
    }
}
