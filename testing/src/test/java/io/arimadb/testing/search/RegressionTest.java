package io.arimadb.testing.search;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.arimadb.cli.client.Client;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.commands.Arimadb;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Regressions on hourly load in chunks of 256 rows. The readings end at hour 2999, and the regressors at hour 3047. */
@Tag("process")
class RegressionTest {
    private static final String START = "timestamptz '2024-02-01 00:00 Europe/Berlin'";
    private static final String OPTIONS = "time_zone => 'Europe/Berlin', transform => 'log'";
    private static final String REGRESSORS = OPTIONS + ", regressors => ARRAY['temperature', 'holiday']";
    private static final String FIT_END = ", time_to => '2024-05-30 00:00'";

    private static Client client;

    @BeforeAll
    static void loadTables() throws SQLException {
        client = new Client(ProcessCluster.getShared().connect());
        createTables(client);
    }

    @AfterAll
    static void closeClient() throws SQLException {
        client.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--value-column complete", "--value-column gapped --regressor-table regression_weather"})
    void fitMatchesSequentialFit(String arguments) throws IOException {
        String command =
                "fit --table regression_load --orders (1,0..1,1);(1,0,0)(1,0,0)[24] --regressors temperature,holiday"
                        + " --fourier 24:2;8765.8:1 --transform log --time-zone Europe/Berlin --json " + arguments;
        JsonObject[] chunked = runCommand(command);
        JsonObject[] sequential = runCommand(command + " --sequential");

        assertThat(chunked).hasSize(3).zipSatisfy(sequential, (actual, expected) -> {
            assertThat(actual.get("rank")).isEqualTo(expected.get("rank"));
            assertThat(actual.get("regressor_names")).isEqualTo(expected.get("regressor_names"));
            assertThat(actual.get("chunk_count").getAsInt()).isGreaterThan(10);
            assertThat(listEstimates(actual))
                    .hasSize(10)
                    .zipSatisfy(
                            listEstimates(expected),
                            (value, reference) -> assertThat(value).isCloseTo(reference, withinPercentage(1e-4)));
            assertThat(listEstimates(actual).get(0)).isCloseTo(0.02, within(0.002));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"complete", "gapped"})
    void forecastsAndDiagnosticsFollowTheModelEquation(String column) throws SQLException {
        long fitId = fitModel(column, "(1,0,0)", REGRESSORS + FIT_END);
        String effects = """
                effects AS (SELECT ts, %s AS reading, ar_params[1] AS ar, residual_variance,
                                   mean + regressor_params[1] * temperature + regressor_params[2] * holiday::int AS effect
                            FROM regression_load, arima_fits WHERE fit_id = %d),
                errors AS (SELECT *, ln(reading) - effect AS error FROM effects)""".formatted(column, fitId);
        client.executeQuery("SELECT * FROM arima_residuals(%d, 'regression_residuals_%s')".formatted(fitId, column));

        assertThat(queryNumber("""
                WITH %s SELECT max(abs(forecast / exp(future.effect + power(origin.ar, step) * origin.error) - 1)
                                   + abs(ln(upper_bound / forecast) - ln(forecast / lower_bound)))
                FROM arima_forecast(%d, 24, variance => 'pooled') JOIN errors future ON future.ts = time,
                     errors origin WHERE origin.ts = timestamptz '2024-05-30 00:00 Europe/Berlin'""".formatted(effects, fitId))).isLessThan(1e-12);
        assertThat(queryNumber("""
                WITH %s SELECT max(abs(residual - (later.error - later.ar * earlier.error)))
                FROM regression_residuals_%s JOIN errors later USING (ts) JOIN errors earlier ON earlier.ts = later.ts - interval '1 hour'""".formatted(effects, column))).isLessThan(1e-12);
        assertThat(queryNumber("SELECT mae FROM arima_backtest(%d, 24, 1)".formatted(fitId)))
                .isCloseTo(
                        queryNumber(
                                "SELECT avg(abs(forecast - %s)) FROM arima_forecast(%d, 24) JOIN regression_load ON ts = time"
                                        .formatted(column, fitId)),
                        withinPercentage(1e-8));
        assertThat(queryNumber("SELECT naive_mae FROM arima_backtest(%d, 24, 3)".formatted(fitId)))
                .isEqualTo(queryNumber("SELECT naive_mae FROM arima_backtest(%d, 24, 3)"
                        .formatted(fitModel(column, "(1,0,0)", "time_zone => 'Europe/Berlin'" + FIT_END))));
        assertThat(queryNumber("SELECT acf FROM arima_residual_acf(%d, 24) WHERE lag = 24".formatted(fitId)))
                .isCloseTo(
                        queryNumber(
                                "SELECT acf FROM arima_acf('regression_residuals_%s', 'residual', 24) WHERE lag = 24"
                                        .formatted(column)),
                        within(0.002));
    }

    @Test
    void longCompleteSeriesTakesOnePass() throws SQLException {
        client.executeQuery(
                "SELECT * FROM arima_generate('regression_noise', 20000, ar => ARRAY[0.5], d => 1, ma => ARRAY[0.3])");
        client.executeUpdate(
                "CREATE TABLE regression_steps AS SELECT 10 * i AS ts, sin(i::float8 * i) AS x FROM generate_series(0, 1999) AS s(i)");
        client.executeUpdate(
                "CREATE TABLE regression_long AS SELECT n.ts, value + 2 * x AS value, x FROM regression_noise n JOIN regression_steps s ON s.ts = n.ts / 10 * 10");
        String query = """
                SELECT sum(regressor_params[1]) FROM arima_fit('regression_long', 'value', '(1..2,1,0); (1,1,1)', regressors => ARRAY['x'], fourier => '7:1'%s)
                WHERE pass_count = 1""";

        assertThat(queryNumber(query.formatted("")))
                .isCloseTo(3 * 2, within(0.2))
                .isCloseTo(queryNumber(query.formatted(", regressor_table => 'regression_steps'")), within(1e-8));
    }

    @Test
    void rowsOfATableApplyForOneOfItsIntervals() throws SQLException {
        String options = OPTIONS + ", fourier => '24:1', regressors => ARRAY['holiday']";
        String query = "SELECT sum(forecast) FROM arima_forecast(%d, 48, from_newest_rows => true)";

        assertThat(queryNumber(query.formatted(
                        fitModel("gapped", "(1,0,1)", options + ", regressor_table => 'regression_days'"))))
                .isCloseTo(
                        queryNumber(query.formatted(fitModel("gapped", "(1,0,1)", options))), withinPercentage(1e-8));
    }

    @Test
    void futureTableSuppliesTheRegressors() throws SQLException {
        long fitId = fitModel("complete", "(1,0,0)", REGRESSORS + ", regressor_table => 'regression_weather'");
        client.executeUpdate(
                "CREATE TABLE regression_warmer AS SELECT ts, temperature + 1 AS temperature, holiday FROM regression_weather");

        assertThat(queryNumber(
                        "SELECT ln(forecast) FROM arima_forecast(%d, 48, future_table => 'regression_warmer') WHERE step = 48"
                                .formatted(fitId)))
                .isCloseTo(
                        queryNumber(
                                "SELECT ln(forecast) + regressor_params[1] FROM arima_forecast(%d, 48), arima_fits WHERE step = 48 AND fit_id = %1$d"
                                        .formatted(fitId)),
                        within(1e-12));
        assertThatThrownBy(() -> client.executeQuery("SELECT * FROM arima_forecast(%d, 49)".formatted(fitId)))
                .hasMessageContainingAll(
                        "regressor \"temperature\" of table \"regression_weather\"", "2024-06-06 23:00", "step 49");
        assertThatThrownBy(() -> client.executeQuery(
                        "SELECT * FROM arima_forecast(%d, future_table => 'regression_days')".formatted(fitId)))
                .hasMessageContaining("regressor \"temperature\" is not a column of table \"regression_days\"");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "regressors => ARRAY['wind']                       | is not a column of table",
                "regressors => ARRAY['holiday', 'holiday']         | \"holiday\" twice",
                "regressors => ARRAY['complete']                   | must not include the value column",
                "regressor_table => 'regression_days'              | regressor_table needs regressors",
                "regressors => ARRAY['x'], regressor_table => 'no' | does not exist",
                "fourier => '1000:128; 7:1'                        | is 258, but must be from 0 to 256",
                "transform => 'log', on_gap => 'draw'              | cannot be combined"
            })
    void invalidArgumentsAreRefusedAtSubmission(String arguments, String message) {
        assertThatThrownBy(() -> fitModel("complete", "(1,0,0)", arguments)).hasMessageContaining(message);
    }

    @Test
    void missingRegressorFailsTheFitByName() throws SQLException {
        assertThat(client.executeQuery(
                                "SELECT error FROM arima_fit('regression_load', 'complete', '(1,0,0)', regressors => ARRAY['gapped'])")
                        .getColumn("error", String.class))
                .singleElement()
                .asString()
                .contains("regressor \"gapped\" has no finite value at time 2024-02-01 06:00");
    }

    /** No worker runs from before the submission until the table is gone and the coordinators have restarted. */
    @Test
    void searchKeepsItsRegressorTableThroughFaults() throws Exception {
        String search = "('regression_load', 'gapped', '(1,0,1)', %s, regressor_table => 'regression_weather')"
                .formatted(REGRESSORS);
        try (var cluster = ProcessCluster.start(3, 3)) {
            Object expected;
            try (var session = new Client(cluster.connect())) {
                createTables(session);
                expected = session.executeQuery("SELECT regressor_params::text FROM arima_fit" + search)
                        .rows();
                cluster.getWorkers().forEach(ProcessNode::kill);
                session.executeQuery("SELECT * FROM arima_submit" + search);
                session.executeUpdate("DROP TABLE regression_weather");
            }
            cluster.getCoordinators().forEach(ProcessNode::kill);
            cluster.startStoppedNodes();

            await().atMost(Duration.ofMinutes(2)).ignoreExceptions().untilAsserted(() -> {
                try (var session = new Client(cluster.connect())) {
                    assertThat(session.executeQuery("SELECT regressor_params::text FROM arima_wait(2)")
                                    .rows())
                            .isEqualTo(expected);
                }
            });
        }
    }

    private static void createTables(Client session) throws SQLException {
        double[] errors = new double[3048];
        Random random = new Random(1);
        Arrays.setAll(errors, hour -> (hour == 0 ? 0 : 0.7 * errors[hour - 1]) + 0.03 * random.nextGaussian());
        session.executeUpdate("CREATE TABLE regression_errors (hour bigint, error double precision)");
        session.executeUpdate(IntStream.range(0, errors.length)
                .mapToObj(hour -> "(%d, %s)".formatted(hour, errors[hour]))
                .collect(Collectors.joining(", ", "INSERT INTO regression_errors VALUES ", "")));
        session.executeUpdate(
                "CREATE TABLE regression_days AS SELECT date '2024-02-01' + i AS day, i % 9 = 4 AS holiday FROM generate_series(0, 130) AS s(i)");
        session.executeUpdate("""
                CREATE TABLE regression_load AS
                SELECT ts, temperature, holiday, CASE WHEN hour < 3000 THEN reading END AS complete,
                       CASE WHEN hour < 3000 AND hour %% 53 <> 7 AND hour / 300 <> 4 THEN reading END AS gapped
                FROM (SELECT *, exp(5 + 0.02 * temperature - 0.2 * holiday::int + 0.1 * sin(2 * pi() * extract(hour FROM ts AT TIME ZONE 'Europe/Berlin')::float8 / 24) + error) AS reading
                      FROM (SELECT *, %s + hour * interval '1 hour' AS ts, 10 + 5 * sin(hour / 7.0::float8) + sin(hour::float8 * hour) AS temperature FROM regression_errors) AS hours
                      JOIN regression_days ON day = (ts AT TIME ZONE 'Europe/Berlin')::date) AS readings""".formatted(START));
        session.executeUpdate(
                "CREATE TABLE regression_weather AS SELECT ts, temperature, holiday FROM regression_load");
    }

    private static long fitModel(String column, String order, String options) throws SQLException {
        return (long) queryNumber(
                "SELECT fit_id FROM arima_fit('regression_load', '%s', '%s', %s)".formatted(column, order, options));
    }

    private static double queryNumber(String sql) throws SQLException {
        return ((Number) requireNonNull(client.executeQuery(sql)
                        .rows()
                        .getFirst()
                        .values()
                        .iterator()
                        .next()))
                .doubleValue();
    }

    private static JsonObject[] runCommand(String command) throws IOException {
        return new Gson()
                .fromJson(
                        Arimadb.runCommand(ProcessCluster.getShared().getClientEnvironment(), command)
                                .checkSuccess(),
                        JsonObject[].class);
    }

    private static List<Double> listEstimates(JsonObject fit) {
        return Streams.concat(
                        Streams.stream(fit.getAsJsonArray("regressor_params")),
                        Streams.stream(fit.getAsJsonArray("ar_params")),
                        Stream.of(fit.get("log_likelihood")))
                .map(JsonElement::getAsDouble)
                .toList();
    }
}
