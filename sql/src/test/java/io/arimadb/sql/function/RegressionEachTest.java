package io.arimadb.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Regressions on each series of a table, on the workers' batches and on chunks, against tables that hold one series. */
class RegressionEachTest extends KeyedTableTestBase {
    private static final String OPTIONS = ", fourier => '24:1', transform => 'log', time_to => '2024-01-30'";
    private static final String WEATHER = ", regressors => ARRAY['x'], regressor_table => 'each_weather'";
    private static final String COLUMNS = MODEL_COLUMNS + ", regressor_names, regressor_params, regressor_std_errors";

    @BeforeEach
    void insertRows() throws SQLException {
        insertSeries("complete", 800, "true");
        insertSeries("gapped", 800, "i % 37 <> 5");
        // This one exceeds a chunk.
        insertSeries("long", 1500, "true");
        execute("DROP TABLE IF EXISTS each_weather");
        execute(
                "CREATE TABLE each_weather AS SELECT timestamp '2024-01-01' + i * interval '1 hour' AS ts, sin(i / 7.0) AS x FROM generate_series(0, 1529) i");
    }

    @Test
    void eachSeriesHasTheResultsOfItsOwnTable() throws SQLException {
        execute("SELECT * FROM arima_fit_each('t', 'value', '%s', 'models'%s)".formatted(ORDERS, OPTIONS + WEATHER));

        for (String meterId : List.of("complete", "gapped")) {
            copySeries(meterId);
            String fitId = fitBestModel("u", OPTIONS + WEATHER);
            String condition = " WHERE series_id = '" + meterId + "'";
            assertThat(queryRows("SELECT %s FROM models%s AND rank = 1".formatted(COLUMNS, condition)))
                    .isEqualTo(queryRows("SELECT %s FROM arima_fits WHERE fit_id = %s".formatted(COLUMNS, fitId)));
            for (String arguments : List.of("", ", from_newest_rows => true")) {
                assertThat(queryRows("SELECT %s FROM arima_forecast_each('models', 5%s)%s"
                                .formatted(FORECAST_COLUMNS, arguments, condition)))
                        .hasSize(5)
                        .isEqualTo(queryRows("SELECT * FROM arima_forecast(%s, 5%s)".formatted(fitId, arguments)));
            }
            assertThat(queryRows(
                            "SELECT mape, naive_mape, coverage FROM arima_backtest_each('models', 24, 2)" + condition))
                    .isEqualTo(queryRows(
                            "SELECT mape, naive_mape, coverage FROM arima_backtest(%s, 24, 2)".formatted(fitId)));
        }
    }

    @Test
    void seriesWithoutFutureValuesGetsAnError() throws SQLException {
        execute("SELECT * FROM arima_fit_each('t', 'value', '(1,0,0)', 'models'%s)".formatted(WEATHER));

        assertThat(queryRows("SELECT count(*) FROM models WHERE abs(regressor_params[1] - 1) < 0.3"))
                .containsExactly("3");
        assertThat(
                        queryRows(
                                "SELECT series_id, count(forecast), max(error) LIKE '%\"x\"%step 31%' FROM arima_forecast_each('models', 48, from_newest_rows => true) GROUP BY 1 ORDER BY 1"))
                .containsExactly("complete|48|null", "gapped|48|null", "long|0|t");
    }

    /** The first search is one task on a worker, and the second runs on a chunk. */
    @Test
    void shortSearchHasTheBitsOfAChunkedOne() throws SQLException {
        execute("DROP TABLE IF EXISTS u");
        execute("CREATE TABLE u AS SELECT ts, value, x FROM t JOIN each_weather USING (ts) WHERE meter_id = 'gapped'");
        String query = "SELECT %s FROM arima_fit('u', 'value', '%s'%s%%s)".formatted(COLUMNS, ORDERS, OPTIONS);

        assertThat(queryRows(query.formatted(", regressors => ARRAY['x']")))
                .allMatch(row -> row.contains("|complete|"))
                .isEqualTo(queryRows(query.formatted(WEATHER)));
    }
}
