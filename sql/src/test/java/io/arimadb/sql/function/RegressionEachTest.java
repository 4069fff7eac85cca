package io.arimadb.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Regressions on each series of a table, on the workers' batches and on chunks, against tables that hold one series. */
class RegressionEachTest extends KeyedTableTestBase {
    private static final String OPTIONS = ", fourier => '24:1', transform => 'log', time_to => '2024-01-30'";
    private static final String WEATHER = ", regressors => ARRAY['x'], regressor_table => 'each_weather'";
    private static final String OWN_COLUMNS = ", regressors => ARRAY['x', 'flag']";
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

    @Test
    void eachSeriesUsesItsOwnColumns() throws SQLException {
        createTableWithRegressors();
        String options = OPTIONS + OWN_COLUMNS;
        execute("SELECT * FROM arima_fit_each('own', 'value', '%s', 'models'%s)".formatted(ORDERS, options));

        for (String meterId : List.of("complete", "gapped", "long")) {
            execute("DROP TABLE IF EXISTS u");
            execute("CREATE TABLE u AS SELECT ts, value, x, flag FROM own WHERE meter_id = '%s'".formatted(meterId));
            String expectedId = fitBestModel("u", options);
            String selectedId = fitBestModel("own", options + ", series_ids => ARRAY['%s']".formatted(meterId));
            String condition = " WHERE series_id = '" + meterId + "'";
            String fitQuery = "SELECT %s FROM arima_fits WHERE fit_id = ".formatted(COLUMNS);
            assertThat(queryRows(fitQuery + expectedId))
                    .isEqualTo(queryRows(fitQuery + selectedId))
                    .isEqualTo(queryRows("SELECT %s FROM models%s AND rank = 1".formatted(COLUMNS, condition)));
            for (String query : List.of(
                    "SELECT " + FORECAST_COLUMNS + " FROM arima_forecast%s, 5)",
                    "SELECT " + FORECAST_COLUMNS + " FROM arima_forecast%s, 5, from_newest_rows => true)",
                    "SELECT mape, coverage FROM arima_backtest%s, 24, 2)",
                    "SELECT time, value, std_error FROM arima_fill%s)",
                    "SELECT time, score FROM arima_anomalies%s, 0.8)")) {
                assertThat(queryRows(query.formatted("(" + expectedId)))
                        .as("%s of %s", query, meterId)
                        .isNotEmpty()
                        .noneMatch(row -> row.contains("null"))
                        .isEqualTo(queryRows(query.formatted("(" + selectedId)))
                        .isEqualTo(queryRows(query.formatted("_each('models'") + condition));
            }
        }
    }

    @Test
    void futureTableOfManySeriesGivesEachItsOwnRows() throws SQLException {
        createTableWithRegressors();
        execute("SELECT * FROM arima_fit_each('own', 'value', '(1,0,0)', 'models'%s)".formatted(OWN_COLUMNS));
        execute("DROP TABLE IF EXISTS own_future");
        execute("CREATE TABLE own_future (x float8, ts timestamp, flag boolean, id text, PRIMARY KEY (id, ts))");
        execute("INSERT INTO own_future SELECT x, ts, flag, meter_id FROM own WHERE meter_id = 'long'");
        execute("INSERT INTO own_future SELECT x + 1, ts, flag, meter_id FROM own WHERE meter_id = 'gapped'");

        assertThat(queryRows("""
        SELECT series_id, round(((changed.forecast - stored.forecast) / regressor_params[1])::numeric, 6), changed.error LIKE '%"x"%'
        FROM arima_forecast_each('models', 1, future_table => 'own_future') AS changed
        JOIN arima_forecast_each('models', 1) AS stored USING (series_id) JOIN models USING (series_id) ORDER BY 1""")).containsExactly("complete|null|t", "gapped|1.000000|null", "long|0.000000|null");
    }

    @Test
    void refusedTimesOfAFutureTableFailOnlyTheirSeries() throws SQLException {
        execute("DROP TABLE IF EXISTS own, own_future");
        execute("CREATE TABLE own (id int, ts timestamptz, value float8, x float8, PRIMARY KEY (id, ts))");
        execute("CREATE TABLE own_future (id int, ts timestamptz, x float8, PRIMARY KEY (id, ts))");
        execute("""
        INSERT INTO own SELECT id, timestamptz '2024-03-06 00:00+01' - i * interval '6 hours', sin(i / 5.0) + sin(i * i + id), sin(i / 5.0)
        FROM generate_series(1, 2) id, generate_series(0, 199) i;
        INSERT INTO own_future
        SELECT id, (timestamp '2024-03-06' + i * interval '6 hours') AT TIME ZONE CASE id WHEN 1 THEN 'Europe/Berlin' ELSE 'America/New_York' END, 0.5
        FROM generate_series(1, 2) id, generate_series(0, 55) i""");
        execute(
                "SELECT * FROM arima_fit_each('own', 'value', '(1,0,0)', 'models', regressors => ARRAY['x'], time_zone => 'Europe/Berlin')");

        assertThat(queryRows("""
        SELECT series_id, count(forecast), bool_or(error LIKE '%"own_future"%time zone%')
        FROM arima_forecast_each('models', 7, future_table => 'own_future') GROUP BY 1 ORDER BY 1""")).containsExactly("1|7|null", "2|0|t");
    }

    /** Each series has another regressor, a NULL value at hour 100, and six future rows. */
    private void createTableWithRegressors() throws SQLException {
        execute("DROP TABLE IF EXISTS own");
        execute(
                "CREATE TABLE own (meter_id text, ts timestamp, value float8, x float8, flag boolean, PRIMARY KEY (meter_id, ts))");
        execute("""
        INSERT INTO own
        SELECT meter_id, ts, CASE WHEN i <> 100 THEN value + x END, x, i % 5 = 0
        FROM (SELECT meter_id, i, timestamp '2024-01-01' + i * interval '1 hour' AS ts, cos(i / (1.0 + length(meter_id))) AS x
              FROM (VALUES ('complete', 805), ('gapped', 805), ('long', 1505)) AS meters(meter_id, last_hour), generate_series(0, 1505) i
              WHERE i <= last_hour) AS hours
        LEFT JOIN t USING (meter_id, ts)""");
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

    @Test
    void seriesThatStartsAfterTheOnlyHolidayGetsAModel() throws SQLException {
        insertSeries("new", 800, "i >= 400");
        execute("CREATE TABLE u AS SELECT ts, (ts < '2024-01-02')::int AS holiday FROM each_weather");

        execute(
                "SELECT arima_fit_each('t', 'value', '(1,0,0)', 'models', regressors => ARRAY['holiday'], regressor_table => 'u')");

        assertThat(queryRows("SELECT status, error FROM models WHERE series_id = 'new'"))
                .containsExactly("complete|null");
    }

    /** The columns are 0, constant, and a multiple of {@code x}. */
    @ParameterizedTest
    @CsvSource({"'(1,0,1)', joint", "'(0,1,1)', joint", "'(1,0,0)', least_squares", "auto, least_squares"})
    void regressorsThatASeriesDoesNotDetermineAreOmitted(String orders, String method) throws SQLException {
        execute("CREATE TABLE u AS SELECT ts, 0 AS zero, x, 7 AS constant, 2 * x AS multiple FROM each_weather");
        String call =
                "SELECT arima_fit_each('t', 'value', '%s', 'models', regression => '%s', regressor_table => 'u', regressors => ARRAY[%%s])"
                        .formatted(orders, method);
        String query =
                "SELECT series_id, model, round(aic::numeric, 4), round(regressor_params[%d]::numeric, 5), round(forecast::numeric, 4) FROM models JOIN arima_forecast_each('models', 1) USING (series_id) WHERE rank = 1 ORDER BY 1";
        execute(call.formatted("'x'"));
        List<String> expected = queryRows(query.formatted(1));
        execute("DROP TABLE models");

        assertThat(queryWarnings(call.formatted("'zero', 'x', 'constant', 'multiple'")))
                .anyMatch(warning -> warning.contains("the effect of \"zero\", \"constant\", \"multiple\""));

        assertThat(queryRows(query.formatted(2))).hasSize(3).isEqualTo(expected);
        assertThat(queryRows("SELECT DISTINCT regressor_params[1], regressor_std_errors[1] FROM models WHERE rank = 1"))
                .containsExactly("0|NaN");
    }
}
