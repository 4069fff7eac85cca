package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The transactions in which each function may run. */
class FunctionAccessTest extends SqlTestBase {
    private String fitId;
    private String searchId;

    @BeforeEach
    void trainModel() throws SQLException {
        execute("SELECT * FROM arima_generate('t', 500, ar => ARRAY[0.5])");
        execute("SELECT madlib.arima_train('t', 'access_model', 'ts', 'value')");
        fitId = queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)', time_to => 399)")
                .getFirst();
        searchId = queryRows("SELECT search_id FROM arima_fits WHERE fit_id = " + fitId)
                .getFirst();
    }

    @AfterEach
    void dropModelTables() throws SQLException {
        execute("ROLLBACK; DROP TABLE access_model, access_model_summary, access_model_residual");
    }

    @Test
    void readOnlyTransactionCallsOnlyFunctionsThatChangeNothing() throws SQLException {
        execute("BEGIN READ ONLY");
        assertRefused(
                "25006",
                "arima_delete(:search)",
                "arima_delete_searches(now())",
                "arimadb_set_search_retention('1 day')",
                "arima_cancel(:search)",
                "arima_fit('t', 'value', '(1,0,0)')",
                "arima_submit('t', 'value', '(1,0,0)')",
                "arima_residuals(:fit, 'u')",
                "arima_generate('u', 10)",
                "madlib.arima_train('t', 'u', 'ts', 'value')",
                "madlib.arima_forecast('access_model', 'u', 1)",
                "arimadb_decommission_worker(1000)",
                "arimadb_set_coordinators('127.0.0.1')",
                "arimadb_raise_cluster_version(2)");
        assertRows(
                "arima_wait(:search)", "arima_forecast(:fit, 1, from_newest_rows => true)", "arima_acf('t', 'value')");
    }

    @Test
    void functionThatReadsCommittedRowsRefusesATableWithUncommittedWrites() throws SQLException {
        execute("BEGIN; GRANT INSERT ON t TO PUBLIC");
        assertRows("arima_acf('t', 'value')");
        execute("INSERT INTO t VALUES (500, 1)");
        assertRefused(
                "25001",
                "arima_forecast(:fit, 1, from_newest_rows => true)",
                "arima_backtest(:fit, 1, 10)",
                "arima_acf('t', 'value')",
                "arima_residual_acf(:fit)",
                "arima_ljung_box(:fit)",
                "arima_residuals(:fit, 'u')",
                "arima_gaps('t', 'value')",
                "arima_fit('t', 'value', '(1,0,0)')",
                "madlib.arima_train('t', 'u', 'ts', 'value')",
                "madlib.arima_forecast('access_model', 'u', 1)");
        assertRows("arima_forecast(:fit, 1)", "arima_roots(:fit)");
    }

    @Test
    void backtestRefusesARegressorTableWithUncommittedWrites() throws SQLException {
        execute("CREATE TABLE u AS SELECT ts, sin(ts) AS x FROM t");
        fitId = queryRows(
                        "SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)', regressors => ARRAY['x'], regressor_table => 'u', time_to => 399)")
                .getFirst();

        execute("BEGIN; UPDATE u SET x = 1000 * x");

        assertRefused(
                "25001",
                "arima_backtest(:fit, 5, 5)",
                "arima_backtest(:fit, 5, 5, group_by => 'step')",
                "arima_forecast(:fit, 1, from_newest_rows => true)",
                "arima_ljung_box(:fit)",
                "arima_anomalies(:fit)",
                "arima_residuals(:fit, 'access_residuals')");
    }

    private void assertRefused(String expectedSqlState, String... calls) throws SQLException {
        execute("SAVEPOINT a");
        for (String call : calls) {
            assertSqlError(expectedSqlState, () -> callFunction(call));
            execute("ROLLBACK TO a");
        }
    }

    private void assertRows(String... calls) throws SQLException {
        for (String call : calls) {
            assertThat(callFunction(call)).as(call).isNotEmpty();
        }
    }

    private List<String> callFunction(String call) throws SQLException {
        return queryRows("SELECT * FROM " + call.replace(":fit", fitId).replace(":search", searchId));
    }
}
