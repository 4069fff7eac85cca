package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class MadlibFunctionsTest extends SqlTestBase {
    @BeforeEach
    void generateSeries() throws SQLException {
        execute("SELECT arima_generate('t', 1000, ar => '{0.5}', d => 1, ma => '{0.4}')");
    }

    @AfterEach
    void dropOutputTables() throws SQLException {
        execute("DROP TABLE IF EXISTS u_summary, u_residual, u_forecast");
    }

    private List<String> listColumns(String tableName) throws SQLException {
        return queryRows("SELECT column_name FROM information_schema.columns WHERE table_name = '" + tableName
                + "' ORDER BY ordinal_position");
    }

    @Test
    void writesMadlibsTablesWithItsDefaults() throws SQLException {
        assertThat(queryRows("SELECT madlib.arima_train('public.T', 'u', 'ts', '\"value\"')"))
                .containsExactly("");
        String fitId = queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,1,1)', initial_values => 'zero')")
                .getFirst();

        assertThat(listColumns("u")).containsExactly("ar_params", "ar_std_errors", "ma_params", "ma_std_errors");
        assertThat(queryRows("TABLE u"))
                .isEqualTo(queryRows(
                        "SELECT ar_params, ar_std_errors, ma_params, ma_std_errors FROM arima_fits WHERE fit_id = "
                                + fitId));
        assertThat(listColumns("u_summary"))
                .containsExactly(
                        "input_table",
                        "timestamp_col",
                        "timeseries_col",
                        "non_seasonal_orders",
                        "include_mean",
                        "residual_variance",
                        "log_likelihood",
                        "iter_num",
                        "exec_time (s)");
        assertThat(queryRows("TABLE u_summary").getFirst()).startsWith("t|ts|value|{1,1,1}|f|");
        assertThat(
                        queryRows(
                                "SELECT count(*), max(ts) FILTER (WHERE residual = 0), round(sum(residual ^ 2) / 998, 9) FROM u_residual"))
                .isEqualTo(queryRows("SELECT 1000, 1, round(residual_variance, 9) FROM u_summary"));

        execute("INSERT INTO t VALUES (1000, 50)");
        execute("SELECT madlib.arima_forecast('u', 'u_forecast', 3)");
        assertThat(queryRows("SELECT steps_ahead, forecast_value FROM u_forecast ORDER BY 1"))
                .isEqualTo(queryRows(
                        "SELECT step, forecast FROM arima_forecast(" + fitId + ", 3, from_newest_rows => true)"));
    }

    @Test
    void restoredModelTableKeepsTheIdentityOfItsSearch() throws SQLException, IOException {
        execute("SELECT madlib.arima_train('t', 'u', 'ts', 'value', NULL, FALSE, ARRAY[0,1,0])");
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        copies.copyOut("BACKUP TABLE u TO STDOUT", backup);
        execute("DROP TABLE u");

        copies.copyIn("RESTORE TABLES FROM STDIN", new ByteArrayInputStream(backup.toByteArray()));

        execute("SELECT madlib.arima_forecast('u', 'u_forecast', 1)");
        CatalogState state =
                EmbeddedCluster.getShared().getCoordinator().getCatalog().read();
        assertThat(state.getSearches().stream().filter(state.getTable("u").identity()::canReferTo))
                .hasSize(1);
    }

    /** A table from a backup of an earlier release has no identity. */
    @ParameterizedTest
    @CsvSource({"'(0,1,0)', 2, {}", "'(1,1,0)', 0, {0.25}", "'(0,1,1)', 0, {}"})
    void modelTableOfAnotherClusterIsRefused(String order, long searchIdentity, String arParameters)
            throws SQLException {
        String fitId = queryRows("SELECT fit_id FROM arima_fit('t', 'value', '%s')".formatted(order))
                .getFirst();
        TableSchema schema = new TableSchema(
                List.of(
                        new Column("ar_params", ColumnType.TEXT),
                        new Column(TableColumns.HIDDEN_KEY, ColumnType.BIGINT)),
                1);
        RowBatch.Builder row = RowBatch.builder(schema.getColumnTypes());
        row.appendText(0, arParameters);
        row.appendLong(1, Long.parseLong(fitId));
        row.endRow();
        try (Transaction transaction =
                EmbeddedCluster.getShared().getCoordinator().getTables().begin(UserIdentity.FIRST_ADMINISTRATOR)) {
            transaction.createTable("u", schema, searchIdentity);
            transaction.append("u", row.build());
            transaction.commit();
        }

        assertSqlError("55000", () -> execute("SELECT madlib.arima_forecast('u', 'u_forecast', 1)"))
                .hasMessageContaining("restored from another cluster");
    }

    @Test
    @ExpectedToFail(
            value = "neither an identity nor a coefficient tells the fits apart",
            withExceptions = AssertionError.class)
    void modelTableWithoutIdentityAndCoefficientsIsRefused() throws SQLException {
        try {
            modelTableOfAnotherClusterIsRefused("(0,1,0)", 0, "{}");
        } finally {
            execute("DROP TABLE IF EXISTS u_forecast");
        }
    }

    @Test
    void fitsAMeanOnlyWithoutDifferencing() throws SQLException {
        execute(
                "SELECT madlib.arima_train('t', 'u', 'ts', 'value', NULL, TRUE, ARRAY[0,1,1], 'max_iter=100, tau=1e-3')");
        assertThat(listColumns("u")).containsExactly("ma_params", "ma_std_errors");
        execute(
                "DROP TABLE u, u_summary, u_residual; SELECT madlib.arima_train('t', 'u', 'ts', 'value', NULL, TRUE, '{1,0,0}')");
        assertThat(listColumns("u")).containsExactly("ar_params", "ar_std_errors", "mean", "mean_std_error");
    }

    @Test
    void fitsAndForecastsEachGroupAsATableOfItsRows() throws SQLException {
        execute("DROP TABLE t; SELECT arima_generate('meters', 3000, series_count => 3, ar => ARRAY[0.5], d => 1)");
        try {
            execute(
                    "INSERT INTO meters VALUES (9, 0, 1); CREATE TABLE t AS SELECT ts, value FROM meters WHERE series_id = 2");
            execute(
                    "SELECT madlib.arima_train('t', 'u', 'ts', 'value'); SELECT madlib.arima_forecast('u', 'u_forecast', 4)");
            execute(
                    "SELECT madlib.arima_train('meters', 'g', 'ts', 'value', 'series_id'); SELECT madlib.arima_forecast('g', 'g_forecast', 4)");

            assertThat(listColumns("g"))
                    .containsExactly(
                            "series_id", "ar_params", "ar_std_errors", "ma_params", "ma_std_errors", "model_state");
            assertThat(queryRows("SELECT series_id, ar_params IS NULL FROM g ORDER BY 1"))
                    .containsExactly("1|f", "2|f", "3|f", "9|t");
            for (String query : List.of(
                    "ar_params, ma_std_errors FROM %s%s",
                    "log_likelihood, iter_num FROM %s_summary%s",
                    "ts, round(residual::numeric, 9) FROM %s_residual%s ORDER BY 1",
                    "steps_ahead, forecast_value FROM %s_forecast%s ORDER BY 1")) {
                assertThat(queryRows("SELECT " + query.formatted("g", " WHERE series_id = 2")))
                        .isNotEmpty()
                        .isEqualTo(queryRows("SELECT " + query.formatted("u", "")));
            }
            assertThat(queryRows("SELECT count(*) FROM g_residual")).containsExactly("3000");
        } finally {
            execute("DROP TABLE IF EXISTS meters, g, g_summary, g_residual, g_forecast, u_forecast");
        }
    }

    @Test
    void createsNoTableIfTheCallFails() throws SQLException {
        assertSqlError("0A000", () -> execute("SELECT madlib.arima_train('t', 'u', 'ts', 'value', 'site')"))
                .hasMessageContaining("grouping_columns");
        assertSqlError("0A000", () -> execute("SELECT madlib.arima_train('t', 'u', 'value', 'value')"))
                .hasMessageContaining("timestamp_column");
        assertSqlError("22023", () -> execute("SELECT madlib.arima_train('t', 'u', 'ts', 'value + 1')"));
        assertSqlError(
                "22023", () -> execute("SELECT madlib.arima_train('t', 'u', 'ts', 'value', NULL, false, ARRAY[1,1])"));
        assertSqlError(
                "22023",
                () -> execute("SELECT madlib.arima_train('t', 'u', 'ts', 'value', optimizer_params => 'speed=1')"));
        assertSqlError("42P07", () -> execute("SELECT madlib.arima_train('t', 't', 'ts', 'value')"));
        assertSqlError("22023", () -> execute("SELECT madlib.arima_forecast('t', 'u', 3)"));
        execute("INSERT INTO t VALUES (5, 0)");
        assertSqlError("22000", () -> execute("SELECT madlib.arima_train('t', 'u', 'ts', 'value')"));
        assertThat(listColumns("u")).isEmpty();
    }
}
