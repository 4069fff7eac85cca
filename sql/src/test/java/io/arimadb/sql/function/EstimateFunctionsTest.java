package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code arima_fill} and {@code arima_anomalies}, on series of several chunks. */
class EstimateFunctionsTest extends KeyedTableTestBase {
    @Test
    void fillOfARandomWalkIsItsLineWithNewerRowsToo() throws SQLException {
        execute(
                "CREATE TABLE u AS SELECT date '2000-01-01' + i AS ts, nullif(2 * i, 4000)::float8 + i % 2 AS value FROM generate_series(0, 3000) i WHERE i NOT IN (5, 6, 7)");
        String fitId = queryRows("SELECT fit_id FROM arima_fit('u', 'value', '(0,1,0)', time_to => '2001-01-01')")
                .getFirst();
        String query =
                "SELECT time - date '2000-01-01', round(value::numeric, 9)::float8, round((std_error ^ 2 / residual_variance)::numeric, 9)::float8, round(((upper_bound - value) / std_error)::numeric, 2)"
                        + " FROM arima_fill(%1$s%2$s), arima_fits WHERE fit_id = %1$s ORDER BY 1";

        assertThat(queryRows(query.formatted(fitId, "")))
                .containsExactly("5|10|0.75|1.96", "6|12|1|1.96", "7|14|0.75|1.96", "2000|4001|0.5|1.96");
        assertThat(queryRows(query.formatted(fitId, ", 0.5, time_from => '2000-01-07', time_to => '2000-01-07'")))
                .containsExactly("6|12|1|0.67");
        assertSqlError("22023", () -> execute("SELECT * FROM arima_fill(%s, level => 1)".formatted(fitId)));
        assertSqlError(
                "22023",
                () -> execute("SELECT * FROM arima_anomalies(%s, time_from => '2002-01-01', time_to => '2001-01-01')"
                        .formatted(fitId)));
    }

    @Test
    void anomaliesAreTheLargeResidualsAndThoseOfNewerRows() throws SQLException {
        execute("SELECT * FROM arima_generate('u', 5000, ar => ARRAY[0.6], ma => ARRAY[0.3])");
        execute("DELETE FROM u WHERE ts BETWEEN 1020 AND 1030");
        String fitId = queryRows("SELECT fit_id FROM arima_fit('u', 'value', '(1,0,1)')")
                .getFirst();
        execute("SELECT arima_residuals(%s, 'models')".formatted(fitId));
        execute("INSERT INTO u VALUES (5000, 50)");

        assertThat(queryRows(
                        "SELECT time, value, round(score::numeric, 8) FROM arima_anomalies(%s, 0.99, time_to => 4999) ORDER BY 1"
                                .formatted(fitId)))
                .hasSizeBetween(30, 70)
                .isEqualTo(queryRows(
                        "SELECT ts, value, round((residual / sqrt(residual_variance))::numeric, 8) FROM models JOIN u USING (ts), arima_fits WHERE fit_id = %s AND abs(residual) > 2.5758293 * sqrt(residual_variance) ORDER BY 1"
                                .formatted(fitId)));
        String columns = "SELECT time, round(forecast::numeric, 8), round(lower_bound::numeric, 8) FROM ";
        assertThat(queryRows(columns + "arima_anomalies(%s, time_from => 5000)".formatted(fitId)))
                .isEqualTo(queryRows(columns + "arima_forecast(%s, 1, 0.999, variance => 'pooled')".formatted(fitId)));
    }

    @Test
    void resultOfSeveralPagesIsComplete() throws SQLException {
        execute("SELECT * FROM arima_generate('u', 80000)");
        String fitId = queryRows(
                        "SELECT fit_id FROM arima_fit('u', 'value', '(0,0,0)', include_mean => false, time_to => 999)")
                .getFirst();

        assertThat(queryRows("SELECT count(*), sum(time) FROM arima_anomalies(%s, 1e-9)".formatted(fitId)))
                .isEqualTo(queryRows("SELECT count(*), sum(ts) FROM u"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", regressor_table => 'models'"})
    void regressorsAndTheLogarithmEnterTheEstimates(String tableOption) throws SQLException {
        execute(
                "CREATE TABLE models AS SELECT i AS ts, sin(i * i) AS x FROM generate_series(0, 2500) i WHERE i <> 1200");
        execute(
                "CREATE TABLE u AS SELECT ts, x, CASE WHEN ts % 400 <> 0 THEN exp(3 + x + sin(ts * pi() / 12) + 0.001 * sin(ts ^ 2 / 7) + (ts = 2222)::int) END AS value FROM models");
        String fitId = queryRows(
                        "SELECT fit_id FROM arima_fit('u', 'value', '(0,0,0)', regressors => ARRAY['x'], fourier => '24:1', transform => 'log', time_to => 2100%s)"
                                .formatted(tableOption))
                .getFirst();
        String relativeError = "abs(%s / exp(3 + sin(time * time) + sin(time * pi() / 12)) - 1) < 1e-3";

        assertThat(queryRows("SELECT time, %s FROM arima_fill(%s) ORDER BY 1"
                        .formatted(relativeError.formatted("value"), fitId)))
                .containsExactly("400|t", "800|t", "1200|null", "1600|t", "2000|t", "2400|t");
        assertThat(queryRows("SELECT time, %s, round(value / forecast * 10) FROM arima_anomalies(%s)"
                        .formatted(relativeError.formatted("forecast"), fitId)))
                .containsExactly("2222|t|27");
    }

    @ParameterizedTest
    @CsvSource({"arima_fill, value", "arima_anomalies, score"})
    void eachSeriesHasTheEstimatesOfItsOwnTable(String function, String column) throws SQLException {
        insertSeries("short", 700, "i % 37 <> 5");
        insertSeries("long", 1500, "i % 41 <> 7");
        // This one has more missing readings than a batch returns.
        insertSeries("sparse", 6000, "i < 300 OR i > 5700");
        insertSeries("unfitted", 2, "true");
        String options = ", fourier => '24:1', transform => 'log', time_to => '2024-01-12'";
        execute("SELECT * FROM arima_fit_each('t', 'value', '%s', 'models'%s)".formatted(ORDERS, options));
        String columns =
                "SELECT time, round(%s::numeric, 4), round(std_error::numeric, 4) FROM %s".formatted(column, function);

        for (String meterId : List.of("short", "long", "sparse")) {
            copySeries(meterId);
            assertThat(queryRows(columns + "_each('models', 0.5) WHERE series_id = '%s' ORDER BY 1".formatted(meterId)))
                    .isNotEmpty()
                    .isEqualTo(queryRows(columns + "(%s, 0.5) ORDER BY 1".formatted(fitBestModel("u", options))));
        }
        assertThat(queryRows("SELECT series_id FROM %s_each('models') WHERE error IS NOT NULL".formatted(function)))
                .containsExactly("unfitted");
    }

    @Test
    void gapThatIsTooLongGetsAWarning() throws SQLException {
        insertSeries("a", 9000, "i < 300 OR i > 8700");
        copySeries("a");

        assertThat(queryWarnings("SELECT * FROM arima_fill(%s)".formatted(fitBestModel("u", ""))))
                .singleElement()
                .asString()
                .startsWith("1 gap of more than 8192");
    }
}
