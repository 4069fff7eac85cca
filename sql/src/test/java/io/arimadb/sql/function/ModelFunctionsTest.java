package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.model.forecast.Forecaster;
import io.arimadb.sql.SqlTestBase;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGStatement;

/** Checks the functions on an AR(1) model against its closed forms, which the queries compute. */
class ModelFunctionsTest extends SqlTestBase {
    private String fitId;

    @BeforeEach
    void fitModel() throws SQLException {
        execute("SELECT arima_generate('t', 2000, ar => '{0.6}')");
        fitId = queryRows(
                        "SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)', include_mean => false, time_to => 1499)")
                .getFirst();
    }

    /** Runs {@code sql}, in which {@code :fit} is the fit id and {@code :phi} its coefficient. */
    private List<String> queryModel(String sql) throws SQLException {
        return queryRows(sql.replace(":phi", "(SELECT ar_params[1] FROM arima_fits WHERE fit_id = :fit)")
                .replace(":fit", fitId));
    }

    @Test
    void forecastsFromTheFittedOrTheNewestRows() throws SQLException {
        String sql = """
                SELECT time, abs(forecast - :phi ^ step * value) < 1e-12, round((upper_bound - lower_bound) / std_error / 2, 3)
                FROM arima_forecast(:fit, steps => 2, %s) JOIN t ON ts = time - step ORDER BY step""";
        assertThat(queryModel(sql.formatted("level => 0.8"))).containsExactly("1500|t|1.282", "1501|t|1.282");
        assertThat(queryModel(sql.formatted("from_newest_rows => true")))
                .containsExactly("2000|t|1.960", "2001|t|1.960");
        assertThatThrownBy(() -> queryModel("SELECT * FROM arima_forecast(:fit, 2000000000)"))
                .hasMessageContaining(Integer.toString(Forecaster.MAX_STEP_COUNT));
    }

    @Test
    void typesTheForecastTimeIfTheFitIsKnownWhenPreparing() throws SQLException {
        execute(
                "CREATE TABLE u AS SELECT timestamp '2020-01-01' + ts * interval '30 minutes' AS ts, value FROM t WHERE ts < 96");
        long timedFitId = Long.parseLong(
                queryRows("SELECT fit_id FROM arima_fit('u', 'value', '(1,0,0)', time_to => date '2020-01-02')")
                        .getFirst());
        for (String argument : List.of(Long.toString(timedFitId), "(SELECT max(fit_id) FROM arima_fits)", "?")) {
            try (var statement = connection.prepareStatement(
                    "SELECT time FROM arima_forecast(steps => ?, fit_id => " + argument + ")")) {
                statement.setInt(1, 1);
                if (argument.equals("?")) {
                    statement.setLong(2, timedFitId);
                }
                ResultSet result = statement.executeQuery();
                assertThat(result.next()).isTrue();
                assertThat(result.getString(1)).isEqualTo("2020-01-02 00:30:00");
                assertThat(result.getMetaData().getColumnTypeName(1))
                        .isEqualTo(argument.equals("?") ? "text" : "timestamp");
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ts | 99 | 98 | 101
            date '2020-01-01' + ts::int | 2020-4-9 | 2020-04-08 | 2020-04-11
            timestamp '2020-01-01' + ts * interval '1 hour' | 2020-01-05 3:00 | 2020-01-05 02:00:00 | 2020-01-05 05:00:00
            timestamptz '2020-01-01' + ts * interval '1 hour' | 2020-01-05 4:00+01 | 2020-01-05 02:00:00+00 | 2020-01-05 05:00:00+00
            """)
    void comparesTheForecastTimeInItsTypeIfTheFitIsAParameter(
            String time, String bound, String firstTime, String lastTime) throws SQLException {
        execute("CREATE TABLE u AS SELECT %s AS ts, value FROM t WHERE ts < 98".formatted(time));
        String timedFitId = queryRows("SELECT fit_id FROM arima_fit('u', 'value', '(1,0,0)')")
                .getFirst();
        try (var statement = connection.prepareStatement("""
                SELECT count(*) FILTER (WHERE time > '%s'), count(*) FILTER (WHERE time > ?), min(time), max(time)
                FROM arima_forecast(?, 4)""".formatted(bound))) {
            statement.setString(1, bound);
            statement.setLong(2, Long.parseLong(timedFitId));
            ResultSet result = statement.executeQuery();

            assertThat(result.next()).isTrue();
            assertThat(List.of(result.getInt(1), result.getInt(2))).containsOnly(2);
            assertThat(List.of(result.getString(3), result.getString(4))).containsExactly(firstTime, lastTime);
            assertThat(result.getMetaData().getColumnTypeName(3)).isEqualTo("text");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            count(*) FILTER (WHERE time > coalesce(?, '0'))        | 999    | 2
            count(*) FILTER (WHERE time BETWEEN nullif(?, '') AND '1500') | 999 | 1
            count(*) FILTER (WHERE time = ANY (?::text[]))         | {01500} | 1
            count(*) FILTER (WHERE time IN (trim(?), '7'))         | 01501  | 1
            count(*) FILTER (WHERE time > coalesce(?, time))       | 999    | 2
            count(*) FILTER (WHERE (time, step) > (?, 0))          | 999    | 2
            count(*) FILTER (WHERE time > (SELECT ?))              | 999    | 2
            count(?) FILTER (WHERE time <> ''::text)               | none   | 2
            count(*) FILTER (WHERE time > coalesce(nullif(?, ''), time)) | 999 | 2
            min(greatest(time, ?))                                 | 999    | 1500
            min(coalesce(nullif(time, time), ?))                   | none   | none
            """)
    void textThatIsComparedWithTheForecastTimeIsReadAsATime(String expression, String parameter, String expected)
            throws SQLException {
        try (var statement = connection.prepareStatement("SELECT %s FROM arima_forecast(?, 2)".formatted(expression))) {
            statement.setString(1, parameter);
            statement.setLong(2, Long.parseLong(fitId));
            ResultSet result = statement.executeQuery();

            assertThat(result.next()).isTrue();
            assertThat(result.getString(1)).isEqualTo(expected);
        }
    }

    @Test
    void comparesTheForecastTimeInItsTypeBesideAnArrayOfAParameter() throws SQLException {
        textThatIsComparedWithTheForecastTimeIsReadAsATime(
                "count(*) FILTER (WHERE time > '999' AND step > (string_to_array(?, ','))[1]::int)", "0,1", "2");
    }

    /** The times of f are 998 to 1001, and those of g are the 9th to the 12th of April. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT count(left(time, 2)) FROM f WHERE time > '999'                               | 2
            SELECT string_agg(time, ' ' ORDER BY time DESC) FROM f                              | 1001 1000 999 998
            SELECT max(coalesce(time, concat(step))) FROM f                                     | 1001
            SELECT count(*) FROM f JOIN (VALUES ('999')) bounds(bound) ON time > bound          | 2
            SELECT count(*) FROM f WHERE time <> 'none' AND time > ALL (VALUES ('99'), ('998')) | 3
            SELECT time FROM f UNION SELECT 'total' ORDER BY 1 LIMIT 1                          | 998
            SELECT (array_agg(time ORDER BY time))[1:2] FROM f WHERE time LIKE '%'              | {998,999}
            SELECT string_agg(DISTINCT time, ' ' ORDER BY time) FROM f                          | 998 999 1000 1001
            SELECT count(*) FROM g WHERE time = '20200409' AND time < '2021'                    | 1
            SELECT min(time::text) FROM f                                                       | 1000
            SELECT concat(max(f.time), ' ', min(g.time)) FROM f, g WHERE g.time > '2020-4-9'    | 1001 2020-04-10
            SELECT count(*) FROM g WHERE time > '2020-04' AND time < '2020-05' AND time > ''    | 4
            """)
    void forecastTimeKeepsItsOrderBesideAnyOtherUse(String query, String expected) throws SQLException {
        execute("CREATE TABLE u AS SELECT date '2020-01-01' + ts::int AS day, value FROM t WHERE ts < 99");

        assertThat(queryRows("""
                WITH f AS (SELECT * FROM arima_forecast((SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)', time_to => 997)), 4)),
                g AS (SELECT * FROM arima_forecast((SELECT fit_id FROM arima_fit('u', 'value', '(1,0,0)')), 4))
                """ + query)).containsExactly(expected);
    }

    /** The local times start at 02:00, which the session's zone skips on that day. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            array_agg(step ORDER BY a.time)                    | {1,2,3,4}
            count(*) FILTER (WHERE a.time = '2020-03-29 3:00') | 1
            count(*) FILTER (WHERE a.time::time >= '03:00')    | 2
            """)
    void eachForecastKeepsItsOwnTimeType(String expression, String expected) throws SQLException {
        execute("""
                SET TIME ZONE 'Europe/Berlin';
                DROP TABLE IF EXISTS zoned_readings;
                CREATE TABLE u AS SELECT timestamp '2020-03-29 02:00' + (ts - 100) * interval '30 minutes' AS ts, value FROM t WHERE ts < 100;
                CREATE TABLE zoned_readings AS SELECT ts::timestamptz, value FROM u""");

        assertThat(queryRows("""
                SELECT %s FROM arima_forecast((SELECT fit_id FROM arima_fit('u', 'value', '(1,0,0)')), 4) a
                JOIN arima_forecast((SELECT fit_id FROM arima_fit('zoned_readings', 'value', '(1,0,0)')), 4) b USING (step)""".formatted(expression))).containsExactly(expected);
    }

    @Test
    void groupsByTheTimeOnWhichTwoForecastsAreJoined() throws SQLException {
        forecastTimeKeepsItsOrderBesideAnyOtherUse("""
                SELECT f.time
                FROM f JOIN arima_forecast((SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)', time_to => 998))) USING (time)
                GROUP BY time ORDER BY 1 LIMIT 1""", "999");
    }

    @ParameterizedTest
    @ValueSource(strings = {"timestamp", "timestamptz"})
    void mergesForecastTimesInTheirCommonType(String timeType) throws SQLException {
        execute("""
                SET timezone = 'America/New_York';
                CREATE TABLE daily AS SELECT date '2024-03-01' - i AS ts, sin(i * i) AS value FROM generate_series(0, 300) i;
                CREATE TABLE hourly AS SELECT %s '2024-03-01 23:00' - i * interval '1 hour' AS ts, sin(i * i) AS value
                    FROM generate_series(0, 300) i""".formatted(timeType));

        assertThat(queryRows("""
                WITH d AS (SELECT time FROM arima_forecast((SELECT fit_id FROM arima_fit('daily', 'value', '(1,0,0)')), 2)),
                    h AS (SELECT time FROM arima_forecast((SELECT fit_id FROM arima_fit('hourly', 'value', '(1,0,0)')), 48))
                SELECT (SELECT count(*) FROM d JOIN h USING (time) WHERE time >= '2024-03-02 12:00'),
                    (SELECT count(*) FROM d JOIN h USING (time) WHERE time = d.time AND array_position(ARRAY[d.time], time) = 1),
                    (SELECT count(*) FROM (TABLE d INTERSECT TABLE h) times),
                    (SELECT count(*) FROM (SELECT time FROM d JOIN h USING (time) EXCEPT TABLE h) times),
                    (SELECT count(DISTINCT CASE WHEN h.time < '2024-03-03' THEN h.time ELSE d.time END) FROM d, h)""")).containsExactly("1|2|2|0|25");
        execute("DROP TABLE daily, hourly");
    }

    @Test
    void refusesToStoreAForecastTimeThatIsMergedWithText() {
        assertSqlError("0A000", () -> execute("""
                CREATE TABLE u AS SELECT step, coalesce(time, '5')
                FROM arima_forecast((SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)')))"""));
    }

    @Test
    void refusesABoundOfTheForecastTimeThatIsNoTime() {
        assertSqlError(
                "22P02",
                () -> textThatIsComparedWithTheForecastTimeIsReadAsATime(
                        "count(?) FILTER (WHERE time > '1,500')", "", "1"));
    }

    @Test
    void refusesABoundThatFitsBothTimeTypesOfAStatement() {
        assertSqlError(
                "0A000",
                () -> forecastTimeKeepsItsOrderBesideAnyOtherUse(
                        "SELECT count(*) FROM (TABLE f UNION ALL TABLE g) merged WHERE time < '2021'", "4"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ts::integer
            date '2020-01-01' + ts::int
            timestamp '2020-01-01' + ts * interval '1 hour'
            timestamptz '2020-01-01' + ts * interval '1 hour'
            """)
    void createTableAsStoresTheForecastTimeInItsTypeIfTheFitIsAParameter(String time) throws SQLException {
        execute("CREATE TABLE u AS SELECT %s AS ts, value FROM t WHERE ts < 98".formatted(time));
        fitId = queryRows("SELECT fit_id FROM arima_fit('u', 'value', '(1,0,0)')")
                .getFirst();
        for (String query : List.of(
                "SELECT * FROM arima_forecast(%s, 4)",
                "SELECT time, time::text AS label FROM arima_forecast(%s, 4) WHERE step > 1")) {
            execute("DROP TABLE IF EXISTS expected, actual; CREATE TABLE expected AS " + query.formatted(fitId));
            try (var statement = connection.prepareStatement("CREATE TABLE actual AS " + query.formatted("?"))) {
                statement.setLong(1, Long.parseLong(fitId));
                statement.execute();
            }

            String sql = "SELECT pg_typeof(time), * FROM %s ORDER BY time";
            assertThat(queryRows(sql.formatted("actual"))).isEqualTo(queryRows(sql.formatted("expected")));
        }
    }

    @Test
    void refusesToCreateATableWithoutDataIfItsTimeTypeIsUnknown() {
        assertSqlError("0A000", () -> execute("""
                CREATE TABLE u AS SELECT * FROM arima_forecast((SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)')))
                WITH NO DATA"""));
    }

    @Test
    void forecastTimeOfANestedCallServesAsATimeAndAsText() throws SQLException {
        String forecast = "arima_forecast((SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)', time_to => 998)), 2)";

        assertThat(queryRows("SELECT time FROM %s ORDER BY time DESC".formatted(forecast)))
                .containsExactly("1000", "999");
        assertThat(queryRows("SELECT left(time, 2), time::integer + 1 FROM %s ORDER BY step".formatted(forecast)))
                .containsExactly("99|1000", "10|1001");
        assertSqlError("0A000", () -> queryRows("SELECT 1 FROM %s WHERE time > (SELECT 1)".formatted(forecast)));
        assertSqlError("42883", () -> queryRows("SELECT 1 FROM %s WHERE time > true".formatted(forecast)));
    }

    @Test
    void driverPreparesAForecastAgainWhenItsTimeTypeChanges() throws SQLException {
        execute("CREATE TABLE u AS SELECT date '2020-01-01' + ts::int AS day, value FROM t WHERE ts < 100");
        try (var statement = connection.prepareStatement(
                "SELECT time FROM arima_forecast((SELECT max(fit_id) FROM arima_fits), 1)")) {
            statement.unwrap(PGStatement.class).setPrepareThreshold(1);
            statement.executeQuery().close();
            execute("SELECT arima_fit('u', 'value', '(1,0,0)')");
            ResultSet result = statement.executeQuery();

            assertThat(result.next()).isTrue();
            assertThat(result.getString(1)).isEqualTo("2020-04-10");
        }
    }

    @Test
    void backtestsOnTheRowsAfterTheFit() throws SQLException {
        assertThat(queryModel("SELECT round(mae, 9), round(naive_mae, 9) FROM arima_backtest(:fit, 1, 500)"))
                .isEqualTo(queryModel("""
                SELECT round(avg(abs(a.value - :phi * b.value)), 9), round(avg(abs(a.value - b.value)), 9)
                FROM t a JOIN t b ON b.ts = a.ts - 1 WHERE a.ts >= 1500"""));
    }

    @Test
    void writesResidualsToATable() throws SQLException {
        assertThat(queryModel("SELECT * FROM arima_residuals(:fit, 'u')")).containsExactly("u|1500");
        assertThat(queryModel("""
                SELECT count(*) FROM u JOIN t a USING (ts) JOIN t b ON b.ts = a.ts - 1
                WHERE abs(residual - (a.value - :phi * b.value)) < 1e-12""")).containsExactly("1499");
        assertSqlError("42P07", () -> queryModel("SELECT arima_residuals(:fit, 'u')"));
    }

    @Test
    void computesCorrelogramsAndRoots() throws SQLException {
        assertThat(queryRows("SELECT round(acf, 9), round(pacf, 9) FROM arima_acf('t', 'value', 3) WHERE lag = 1"))
                .isEqualTo(queryRows("""
                WITH centered AS (SELECT ts, value - avg(value) OVER () AS x FROM t),
                    estimate AS (SELECT round(sum(a.x * b.x) / sum(a.x * a.x), 9) r FROM centered a LEFT JOIN centered b ON b.ts = a.ts - 1)
                SELECT r, r FROM estimate"""));
        assertThat(queryModel("SELECT count(*), max(abs(acf)) < 0.15 FROM arima_residual_acf(:fit, 10)"))
                .containsExactly("10|t");
        assertThat(queryModel("SELECT lag, degrees_of_freedom, p_value > 1e-4 FROM arima_ljung_box(:fit, 2)"))
                .containsExactly("1|0|null", "2|1|t");
        assertThat(queryModel("SELECT polynomial, period, round(real_part * :phi, 9) FROM arima_roots(:fit)"))
                .containsExactly("ar|1|1.000000000");
    }

    @Test
    void forecastsFromTheNewestRowsOfAShortSeries() throws SQLException {
        execute(
                "CREATE TABLE u AS SELECT i AS ts, 100 + 10 * sin(i * pi() / 6) + sin(i * i) AS value FROM generate_series(0, 35) i");
        String forecast = "SELECT round(forecast::numeric, 3) FROM arima_forecast(%s, 1, from_newest_rows => %s)";
        String shortFitId = queryRows(
                        "SELECT fit_id FROM arima_fit('u', 'value', '(1,0,0)(1,1,1)[12]', method => 'ml')")
                .getFirst();
        List<String> expected = queryRows(forecast.formatted(shortFitId, false));

        assertThat(queryRows(forecast.formatted(shortFitId, true))).isEqualTo(expected);
    }

    @Test
    void fitsAnnualFourierTermsToAHundredDays() throws SQLException {
        execute(
                "CREATE TABLE u AS SELECT i AS ts, round((300 + 20 * sin(i / 9.0) + 10 * sin(i * i))::numeric, 1) AS value FROM generate_series(0, 99) i");

        assertThat(queryRows("SELECT status, error FROM arima_fit('u', 'value', '(1,0,0)', fourier => '365.25:4')"))
                .containsExactly("complete|null");
    }
}
