package io.arimadb.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rows give a series its regressors. The readings are about {@code 100 + 3 x}, and the cluster's chunks have 1,024 rows. */
class RegressorTimesTest extends SqlTestBase {
    private static final String HOUR = "timestamp '2024-01-01' + i * interval '1 hour'";
    private static final String X = "5 * sin(i * i)";
    private static final String VALUE = "100 + 3 * " + X + " + sin(1.7 * i * i) / 10";
    private static final String OWN_COLUMN = ", regressors => ARRAY['x']";
    private static final String WEATHER = OWN_COLUMN + ", regressor_table => 'u'";

    @AfterEach
    void dropOtherTables() throws SQLException {
        execute("DROP TABLE IF EXISTS scenario, scenario_models");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
             500 | i % 7 - 3                 | 0                         | ""
            2500 | i % 7 - 3                 | 0                         | ""
            2500 | 0                         | i % 3                     | ""
             500 | 0                         | 2                         | ""
            2500 | i % 7 - 3                 | i % 5 - 2                 | ""
             500 | -1                        | 0                         | , time_origin => '2024-01-01'
             500 | i * i * 79 % 1601 - 800   | i * i * 79 % 1601 - 800   | , time_origin => '2024-01-01', time_interval => '1 hour'
            """)
    void earlyAndLateRowsGiveTheFitOfPunctualOnes(int rowCount, String delay, String tableDelay, String options)
            throws SQLException {
        String query = "SELECT regressor_params, residual_variance, error FROM arima_fit('t', 'value', '(1,0,0)'%s)"
                .formatted(WEATHER + options);
        createWeather(rowCount, "0", "0");
        List<String> expected = queryRows(query);

        createWeather(rowCount, delay, tableDelay);

        assertThat(queryRows(query)).isEqualTo(expected).allMatch(row -> row.endsWith("|null"));
    }

    @ParameterizedTest
    @ValueSource(strings = {WEATHER, OWN_COLUMN, WEATHER + ", on_gap => 'consecutive'"})
    void earlyAndLateRowsGiveTheAnalysesOfPunctualOnes(String options) throws SQLException {
        List<String> queries = List.of(
                "SELECT * FROM arima_forecast(%s, 24)",
                "SELECT * FROM arima_forecast(%s, 24, from_newest_rows => true)",
                "SELECT * FROM arima_fill(%s)",
                "SELECT mae, coverage FROM arima_backtest(%s, 24, 5)",
                "SELECT forecast, score FROM arima_anomalies(%s, 0.8)");
        String range = ", time_to => '2024-02-20 00:30'";
        createWeather(1500, "0", "0");
        String expectedId = fitModel(options + range);
        List<List<String>> expected = queryAll(queries, expectedId);

        createWeather(1500, "i % 7 - 3", "i % 3");

        assertThat(queryAll(queries, fitModel(options + range))).isEqualTo(expected);
        assertThat(expected.toString()).doesNotContain("null");
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 2500})
    void rowWithoutAValueGivesNoRegressorsToAReading(int rowCount) throws SQLException {
        createWeather(rowCount, "0", "0");
        List<String> queries = List.of(
                "SELECT regressor_params, residual_variance FROM arima_fits WHERE fit_id = %s",
                "SELECT * FROM arima_forecast(%s, 24)", "SELECT mae FROM arima_backtest(%s, 24, 2)");
        String options =
                OWN_COLUMN + ", time_to => timestamp '2024-01-01' + interval '%d hours'".formatted(rowCount - 60);
        List<List<String>> expected = queryAll(queries, fitModel(options));

        execute("INSERT INTO t SELECT ts, NULL, x + 7 FROM t WHERE value IS NOT NULL");
        assertThat(queryAll(queries, fitModel(options))).isEqualTo(expected);

        execute("UPDATE t SET x = NULL WHERE ts = '2024-01-02' AND value IS NOT NULL");
        assertThat(queryRows("SELECT error FROM arima_fit('t', 'value', '(1,0,0)'%s)".formatted(options)))
                .singleElement()
                .asString()
                .contains("no finite value at time 2024-01-02");
    }

    @Test
    void repeatedFutureRowsFollowOnDuplicate() throws SQLException {
        createWeather(500, "0", "0");
        String query = "SELECT forecast FROM arima_forecast(%s, 2) WHERE step = 2";
        String strictId = fitModel(OWN_COLUMN);
        String meanId = fitModel(OWN_COLUMN + ", on_duplicate => 'mean'");
        double forecast = queryNumber(query.formatted(meanId));

        execute("INSERT INTO t SELECT ts, NULL, x + 2 FROM t WHERE ts = timestamp '2024-01-01' + interval '501 hours'");

        assertThat(queryNumber(query.formatted(meanId))).isCloseTo(forecast + 3, within(0.01));
        assertThat(queryRows("SELECT * FROM arima_forecast(%s, 1)".formatted(strictId)))
                .hasSize(1);
        assertThatThrownBy(() -> queryRows(query.formatted(strictId)))
                .hasMessageContainingAll("several rows at time 2024-01-21 21:00:00", "on_duplicate");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 24})
    void sparseFutureRowsFailAtTheSameStepOfEveryForecast(int stepCount) throws SQLException {
        createWeather(500, "0", "0");
        execute("DELETE FROM t WHERE value IS NULL AND extract(hour FROM ts)::int % 3 <> 2");
        String fitId = fitModel(OWN_COLUMN);

        assertThatThrownBy(() -> queryRows("SELECT * FROM arima_forecast(%s, %d)".formatted(fitId, stepCount)))
                .hasMessageContaining("step 2 of the forecast");
    }

    @Test
    void fillsOfACoarseGridReadTheirOwnRowsAmongMany() throws SQLException {
        execute("""
        CREATE TABLE t AS SELECT timestamp '2024-01-01' + i * interval '1 minute' AS ts, CASE WHEN i %% 120 <> 60 THEN %s END AS value, %s AS x
        FROM generate_series(0, 48000::bigint) i WHERE i %% 120 = 0 OR i %% 120 = 60 OR i %% 120 BETWEEN 1 AND 29 OR i %% 120 > 90""".formatted(VALUE, X));
        String fitId = fitModel(OWN_COLUMN + ", time_interval => '1 hour', time_origin => '2024-01-01'");

        assertThat(queryRows(
                        "SELECT count(*), bool_and(abs(f.value - 100 - 3 * x) < 1) FROM arima_fill(%s) f JOIN t ON ts = time"
                                .formatted(fitId)))
                .containsExactly("400|t");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT ts, x FROM t", "SELECT ts::date AS day, avg(x) AS x FROM t"})
    void tableOfWeekdaysDoesNotCoverWeekends(String query) throws SQLException {
        createWeather(24 * 26, "0", "0");
        execute("DROP TABLE u");
        execute("CREATE TABLE u AS %s WHERE extract(isodow FROM ts) < 6 %s"
                .formatted(query, query.contains("avg") ? "GROUP BY 1" : ""));

        assertThat(queryRows("SELECT error FROM arima_fit('t', 'value', '(1,0,0)'%s)".formatted(WEATHER)))
                .singleElement()
                .asString()
                .contains("no finite value at time 2024-01-06 00:00:00");
    }

    @ParameterizedTest
    @ValueSource(strings = {WEATHER, OWN_COLUMN})
    void keyedFutureTableGivesEachSeriesItsRowsAtTheirInterval(String options) throws SQLException {
        execute("CREATE TABLE t (id text, ts timestamp, value float8, x float8, PRIMARY KEY (id, ts))");
        execute("INSERT INTO t SELECT id, %s, %s, %s FROM generate_series(0, 480) i, (VALUES ('a'), ('b'), ('c')) v(id)"
                .formatted(HOUR, VALUE, X));
        execute("CREATE TABLE u AS SELECT ts, x FROM t WHERE id = 'a'");
        execute("SELECT * FROM arima_fit_each('t', 'value', '(1,0,0)', 'scenario_models'%s)".formatted(options));
        execute("CREATE TABLE scenario (id text, ts timestamp, x float8, PRIMARY KEY (id, ts))");
        String query =
                "SELECT series_id, count(forecast), round(avg(forecast)) FROM arima_forecast_each('scenario_models', %d, future_table => 'scenario') GROUP BY 1 ORDER BY 1";

        execute("INSERT INTO scenario SELECT 'a', %s, 10 FROM generate_series(480, 510, 3) i".formatted(HOUR));
        assertThat(queryRows(query.formatted(1))).containsExactly("a|1|130", "b|0|null", "c|0|null");

        execute("INSERT INTO scenario SELECT 'b', %s, 20 FROM generate_series(481, 510) i".formatted(HOUR));
        assertThat(queryRows(query.formatted(24))).containsExactly("a|24|130", "b|24|160", "c|0|null");
    }

    @Test
    void singleFutureRowServesTheTimeThatItIsLateFor() throws SQLException {
        createWeather(500, "0", "0");
        execute("CREATE TABLE scenario AS SELECT timestamp '2024-01-21 20:00:02' AS ts, 10 AS x");
        String query =
                "SELECT forecast FROM arima_forecast(%s, %%d, future_table => 'scenario')".formatted(fitModel(WEATHER));

        assertThat(queryNumber(query.formatted(1))).isCloseTo(130, within(0.5));
        assertThatThrownBy(() -> queryRows(query.formatted(2))).hasMessageContaining("step 2 of the forecast");
    }

    /** Creates {@code t}, whose hour 100 and whose 24 hours after {@code rowCount} have no value, and {@code u} with its regressor. The delays are seconds. */
    private void createWeather(int rowCount, String delay, String tableDelay) throws SQLException {
        execute("DROP TABLE IF EXISTS t, u");
        execute(
                "CREATE TABLE t AS SELECT %s + (%s) * interval '1 second' AS ts, CASE WHEN i < %d AND i <> 100 THEN %s END AS value, %s AS x FROM generate_series(0, %3$d + 23) i"
                        .formatted(HOUR, delay, rowCount, VALUE, X));
        execute(
                "CREATE TABLE u AS SELECT %s + (%s) * interval '1 second' AS ts, %s AS x FROM generate_series(0, %d + 23) i"
                        .formatted(HOUR, tableDelay, X, rowCount));
    }

    private String fitModel(String options) throws SQLException {
        List<String> fits =
                queryRows("SELECT error, fit_id FROM arima_fit('t', 'value', '(1,0,0)'%s)".formatted(options));
        assertThat(fits.getFirst()).startsWith("null|");
        return fits.getFirst().substring("null|".length());
    }

    private List<List<String>> queryAll(List<String> queries, String fitId) throws SQLException {
        List<List<String>> results = new ArrayList<>();
        for (String query : queries) {
            results.add(queryRows(query.formatted(fitId)));
        }
        return results;
    }

    private double queryNumber(String query) throws SQLException {
        return Double.parseDouble(queryRows(query).getFirst());
    }
}
