package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code orders => 'auto'} as a worker's task, on chunks, and on each series. */
class AutomaticOrdersTest extends KeyedTableTestBase {
    private static final String COLUMNS =
            "model, status, error, include_mean, ar_params, ma_params, seasonal_ma_params, mean, log_likelihood, rank";
    private static final String FIT_SQL = "SELECT " + COLUMNS + " FROM arima_fit('u', 'value', %s) ORDER BY fit_id";

    @ParameterizedTest
    @ValueSource(ints = {500, 3000})
    void searchEqualsAnOrdinarySearchOfItsOrders(int rowCount) throws SQLException {
        execute("SELECT * FROM arima_generate('u', %d, ar => ARRAY[0.6], d => 1, mean => 1, seed => 2)"
                .formatted(rowCount));
        String request = "'AUTO', request_id => 'auto_%d'".formatted(rowCount);

        List<String> fits = queryRows(FIT_SQL.formatted(request));

        assertThat(fits).hasSize(12).first().asString().startsWith("(1,1,0)|complete|null|t|");
        String orders =
                fits.stream().map(fit -> fit.substring(0, fit.indexOf('|'))).collect(Collectors.joining("; "));
        assertThat(queryRows(FIT_SQL.formatted("'" + orders + "', include_mean => true")))
                .isEqualTo(fits);
        assertThat(queryRows(FIT_SQL.formatted(request))).isEqualTo(fits);
        assertSqlError("42710", () -> execute(FIT_SQL.formatted(request.replace("AUTO", orders))));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 3000})
    void refusedRowsGiveOneFailedFit(int rowCount) throws SQLException {
        execute("SELECT * FROM arima_generate('u', %d)".formatted(rowCount));
        execute("INSERT INTO u VALUES (7, 0)");

        assertThat(queryRows("SELECT model, p, status, error FROM arima_fit('u', 'value', 'auto')"))
                .singleElement()
                .asString()
                .startsWith("auto|null|failed|")
                .contains("duplicate time 7");
    }

    @Test
    void eachSeriesGetsTheOrdersOfItsOwnTable() throws SQLException {
        insertSeries("gapped", 300, "i % 37 <> 5");
        // This one exceeds a chunk.
        insertSeries("long", 1100, "true");
        insertSeries("single", 1, "true");

        execute("SELECT * FROM arima_fit_each('t', 'value', 'auto', 'models')");

        for (String meterId : List.of("gapped", "long")) {
            copySeries(meterId);
            assertThat(queryRows("SELECT model, status, rank FROM models WHERE series_id = '%s' ORDER BY order_number"
                            .formatted(meterId)))
                    .isEqualTo(queryRows(
                            "SELECT model, status, rank FROM arima_fit('u', 'value', 'auto') ORDER BY fit_id"))
                    .anyMatch(fit -> fit.endsWith("|complete|1"));
        }
        assertThat(
                        queryRows(
                                "SELECT series_id, count(forecast), count(error) FROM arima_forecast_each('models', 3) GROUP BY 1 ORDER BY 1"))
                .containsExactly("gapped|3|0", "long|3|0", "single|0|1");
    }

    @Test
    void ordersOfARegressionAreThoseOfItsErrors() throws SQLException {
        execute("SELECT * FROM arima_generate('models', 1500, ar => ARRAY[0.6])");
        execute(
                "CREATE TABLE u AS SELECT ts, exp(0.1 * value + sin(ts * pi() / 12) + 0.001 * (ts / 100) ^ 2) AS value, (ts / 100) ^ 2 AS x FROM models");

        assertThat(queryRows(
                        FIT_SQL.formatted("'auto', regressors => ARRAY['x'], fourier => '24:1', transform => 'log'")))
                .first()
                .asString()
                .startsWith("(1,0,0)|complete|");
        assertThat(queryRows(FIT_SQL.formatted("'auto', fourier => '24:3', time_to => 4")))
                .singleElement()
                .asString()
                .contains("|failed|too few rows");
    }
}
