package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ModelNameFunctionsTest extends SqlTestBase {
    private static final String DELETE_SQL =
            "SELECT search_count FROM arima_delete_searches(now() + interval '1 day', 'named_source')";

    private String firstId;
    private String secondId;

    @BeforeEach
    void nameModel() throws SQLException {
        execute("SELECT * FROM arima_generate('named_source', 500, ar => ARRAY[0.5])");
        firstId = fitModel("(1,0,0)");
        secondId = fitModel("(2,0,0)");
        assertThat(queryRows("SELECT * FROM arima_name_model('daily', %s, expected_fit_id => 0)".formatted(firstId)))
                .containsExactly("daily|%s|null".formatted(firstId));
    }

    @AfterEach
    void dropModel() throws SQLException {
        execute("SELECT arima_drop_model_name('daily')");
        execute(DELETE_SQL);
        execute("DROP TABLE named_source");
    }

    @Test
    void forecastByNameUsesTheCurrentModelAndTheNewestRows() throws SQLException {
        try (PreparedStatement forecast =
                connection.prepareStatement("SELECT time, forecast FROM arima_forecast(model_name => ?, steps => 1)")) {
            forecast.setString(1, "daily");
            for (String fitId : List.of(firstId, secondId)) {
                execute("SELECT arima_name_model('daily', %s)".formatted(fitId));
                try (ResultSet result = forecast.executeQuery()) {
                    result.next();
                    assertThat(queryRows("SELECT time, forecast FROM arima_forecast(%s, 1, from_newest_rows => true)"
                                    .formatted(fitId)))
                            .containsExactly("500|" + result.getString(2));
                }
            }
        }
        assertThat(
                        queryRows(
                                "SELECT time + 0 FROM arima_forecast(model_name => 'daily', steps => 1, from_newest_rows => false)"))
                .containsExactly("400");
        assertThat(
                        queryRows(
                                "SELECT * FROM arima_backtest(model_name => 'daily', steps => 2, origin_count => 9, group_by => 'step')"))
                .isEqualTo(queryRows("SELECT * FROM arima_backtest(%s, 2, 9, group_by => 'step')".formatted(secondId)));
        assertThat(queryRows("SELECT count(*) FROM arima_roots(model_name => 'daily')"))
                .containsExactly("2");
        assertSqlError("42704", () -> execute("SELECT * FROM arima_forecast(model_name => 'Daily')"));
    }

    @Test
    void nameMovesOnlyToACompleteFitAndFromTheExpectedOne() throws SQLException {
        String move = "SELECT * FROM arima_name_model('daily', %s, expected_fit_id => %s)";
        assertSqlError("55000", () -> execute(move.formatted(secondId, secondId)));
        assertSqlError("55000", () -> execute(move.formatted(secondId, 0)));
        assertSqlError("55000", () -> execute(move.formatted(fitModel("(0,1,0)[600]"), firstId)));
        assertSqlError("42704", () -> execute("SELECT arima_name_model('other', 0)"));
        assertSqlError("22023", () -> execute("SELECT arima_name_model('', %s)".formatted(firstId)));

        assertThat(queryRows(move.formatted(secondId, firstId)))
                .containsExactly("daily|%s|%s".formatted(secondId, firstId));
        execute(move.formatted(secondId, "NULL"));

        assertThat(
                        queryRows(
                                "SELECT fit_id, previous_fit_id, owner, source_table, model FROM arima_models WHERE model_name = 'daily'"))
                .containsExactly("%s|%s|arimadb|named_source|(2,0,0)".formatted(secondId, firstId));
    }

    @Test
    void nameKeepsItsSearch() throws SQLException {
        assertThatThrownBy(() ->
                        execute("SELECT arima_delete((SELECT search_id FROM arima_models WHERE model_name = 'daily'))"))
                .hasMessageContaining("which is model \"daily\"");
        assertThat(queryRows(DELETE_SQL)).containsExactly("1");

        assertThat(queryRows("SELECT fit_id FROM arima_fits WHERE source_table = 'named_source'"))
                .containsExactly(firstId);
    }

    @Test
    void onlyItsOwnerOrAnAdministratorChangesAName() throws SQLException {
        try (Connection analyst = EmbeddedCluster.getShared()
                .connectAnalyst(EmbeddedCluster.getShared().getPort(), "naming_user")) {
            assertSqlError("42501", () -> execute(analyst, "SELECT arima_name_model('daily', %s)".formatted(secondId)));
            assertSqlError("42501", () -> execute(analyst, "SELECT arima_drop_model_name('daily')"));
            execute(analyst, "SELECT arima_name_model('own', %s)".formatted(secondId));
            assertThat(queryRows(analyst, "SELECT count(*) FROM arima_forecast(model_name => 'daily')"))
                    .containsExactly("48");
        } finally {
            execute("DROP USER naming_user");
        }
        assertThat(queryRows("SELECT owner FROM arima_models WHERE model_name = 'own'"))
                .containsExactly("null");
        assertThat(queryRows("SELECT * FROM arima_drop_model_name('own')")).containsExactly("own|null|" + secondId);
    }

    private String fitModel(String order) throws SQLException {
        return queryRows("SELECT fit_id FROM arima_fit('named_source', 'value', '%s', time_to => 399)".formatted(order))
                .getFirst();
    }
}
