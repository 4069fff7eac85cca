package io.arimadb.testing.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.gson.JsonObject;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.awt.Color;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class FitCommandTest {
    private static final String FIT = "fit --table fit_command --value-column demand_mw ";
    private static final Instant START = Instant.parse("2024-01-01T00:00:00Z");

    @TempDir
    static Path directory;

    /** Loads 100 days of an hourly AR(1) series in random order, with one duplicate and one missing reading. */
    @BeforeAll
    static void loadSeries() throws IOException {
        Random random = new Random(1);
        List<String> lines = new ArrayList<>(List.of(START.plus(Duration.ofDays(9)) + ",100"));
        double deviation = 0;
        for (int hour = 0; hour < 2400; hour++) {
            deviation = 0.7 * deviation + random.nextGaussian();
            lines.add(START.plus(Duration.ofHours(hour)) + "," + (hour == 500 ? "" : 100 + deviation));
        }
        Collections.shuffle(lines, random);
        lines.addFirst("Time,Demand MW");
        runCommand("load --table fit_command", Files.write(directory.resolve("series.csv"), lines))
                .checkSuccess();
    }

    @Test
    void removedOptionGivesTheUpgradeStep() throws IOException {
        assertThat(runCommand(FIT + "--orders (1,0,0) --chunk-rows 200").stderr())
                .contains("removed", "--chunk-rows when the cluster is created");
    }

    @Test
    void sequentialFitMatchesDistributedFit() throws IOException {
        String command = FIT
                + "--orders (1,0..1,0..1) --on-duplicate mean --on-gap interpolate --time-from 2024-01-02 --time-to 2024-03-01T12:00+02 --include-mean --json";
        List<JsonObject> distributed = Arimadb.parseRows(runCommand(command));
        List<JsonObject> sequential = Arimadb.parseRows(runCommand(command + " --sequential"));

        assertThat(distributed.getFirst().get("ar_params").getAsDouble()).isCloseTo(0.7, within(0.06));
        assertThat(sequential).hasSize(4).zipSatisfy(distributed, (actual, expected) -> {
            assertThat(actual.keySet()).containsExactlyElementsOf(expected.keySet());
            for (String column : List.of("model", "status", "rank", "row_count", "gap_count")) {
                assertThat(actual.get(column)).as(column).isEqualTo(expected.get(column));
            }
            for (String column : List.of("ar_params", "mean", "log_likelihood")) {
                assertThat(actual.get(column).getAsDouble())
                        .as(column)
                        .isCloseTo(expected.get(column).getAsDouble(), withinPercentage(1e-4));
            }
        });
    }

    @Test
    void sequentialFitChoosesTheOrdersOfTheCluster() throws IOException {
        String command = FIT + "--orders auto --on-duplicate mean --json";

        List<JsonObject> distributed = Arimadb.parseRows(runCommand(command));

        assertThat(Arimadb.parseRows(runCommand(command + " --sequential")))
                .hasSize(12)
                .zipSatisfy(
                        distributed,
                        (actual, expected) -> assertThat(actual.get("model")).isEqualTo(expected.get("model")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"--json", "--sequential"})
    void failedSearchNamesCauseAndExitsWithError(String option) throws IOException {
        Programs.Result result = runCommand(FIT + "--orders (0..1,0,0..1) " + option);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr())
                .containsOnlyOnce("duplicate time 2024-01-10 00:00:00")
                .contains("--on-duplicate mean, min or max")
                .doesNotContain("on_duplicate");
    }

    @Test
    void namesForecastsAndBacktestsAModel() throws IOException {
        List<JsonObject> fits = Arimadb.parseRows(runCommand(
                FIT + "--orders (0..1,0,0) --time-from 2024-01-11 --time-to 2024-02-01 --model-name command --json"));
        String backtest = "backtest --steps 3 --origin-count 4 --json ";

        assertThat(Arimadb.parseRows(runCommand("forecast --model-name command --json")))
                .isEqualTo(Arimadb.parseRows(runCommand("forecast --from-newest-rows --json --fit-id "
                        + fits.getLast().get("fit_id"))));
        assertThat(Arimadb.parseRows(runCommand(backtest + "--group-by step --search-id "
                        + fits.getFirst().get("search_id"))))
                .extracting(row -> row.get("rank") + " " + row.get("step"))
                .containsExactly("1 1", "1 2", "1 3", "2 1", "2 2", "2 3");
        assertThat(Arimadb.parseRows(runCommand(backtest + "--model-name command")))
                .hasSize(1);
        assertThat(runCommand("anomalies --model-name command --level 0.5 --time-from 2024-03-01")
                        .checkSuccess())
                .startsWith("time,value,forecast,std_error,lower_bound,upper_bound,score\n2024-03-0");
        assertThat(runCommand("fill --model-name command").checkSuccess())
                .startsWith("time,value,std_error,lower_bound,upper_bound\n");
        assertThat(runCommand("forecast --model-name absent").stderr()).contains("model \"absent\" does not exist");
    }

    @Test
    void fitsAndForecastsATableOfManySeries() throws IOException, SQLException {
        try (Connection connection = ProcessCluster.getShared().connect();
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "SELECT * FROM arima_generate('command_meters', 450, series_count => 3, ar => ARRAY[0.5])");
        }
        String fit = "fit --table command_meters --value-column value --orders (0..1,0,0) ";

        assertThat(runCommand(fit.strip()).stderr())
                .contains("--series-ids", "--series-mode concatenate", "arimadb fit --output-table");
        assertThat(Arimadb.parseRows(runCommand(fit + "--json --output-table command_models"))
                        .getFirst()
                        .get("row_count")
                        .getAsInt())
                .isEqualTo(6);
        assertThat(runCommand("forecast --model-table command_models --steps 2")
                        .checkSuccess()
                        .lines())
                .hasSize(7)
                .startsWith("series_id,step,time,forecast,std_error,lower_bound,upper_bound,error");
        JsonObject pooledFit = Arimadb.parseRows(runCommand(fit + "--series-ids 1,3 --series-mode pool --json"))
                .getFirst();
        assertThat(runCommand("anomalies --level 0.5 --fit-id " + pooledFit.get("fit_id"))
                        .checkSuccess())
                .startsWith("series_id,time,value,")
                .contains("\n1,", "\n3,");
        assertThat(runCommand("forecast --table command_meters --steps 1")
                        .checkSuccess()
                        .lines()
                        .skip(1)
                        .map(line -> line.substring(0, 2)))
                .containsExactly("1,", "3,");
    }

    @Test
    void resumesTheFitsOfManySeriesAndForecastsWithAFutureTable() throws IOException, SQLException {
        try (Connection connection = ProcessCluster.getShared().connect();
                Statement statement = connection.createStatement()) {
            statement.execute("""
        CREATE TABLE resumed_weather AS SELECT i AS ts, sin(i) AS x FROM generate_series(0, 99) i;
        CREATE TABLE resumed_future AS SELECT 100 AS ts, 1000.0 AS x;
        CREATE TABLE resumed_meters (id int, ts int, kwh float8, PRIMARY KEY (id, ts));
        INSERT INTO resumed_meters
        SELECT id, ts, id * x + 0.001 * sin(ts * ts) FROM resumed_weather, generate_series(1, 2) id""");
        }
        String fit = "fit --table resumed_meters --value-column kwh --orders (0,0,0) --regressors x"
                + " --regressor-table resumed_weather --output-table resumed_models --resume --json";

        for (int expectedCount : new int[] {2, 0}) {
            assertThat(Arimadb.parseRows(runCommand(fit))
                            .getFirst()
                            .get("series_count")
                            .getAsInt())
                    .isEqualTo(expectedCount);
        }
        assertThat(runCommand("forecast --model-table resumed_models --steps 1 --future-table resumed_future")
                        .checkSuccess()
                        .lines()
                        .skip(1)
                        .map(line -> Math.round(Double.parseDouble(line.split(",", -1)[3]) / 10)))
                .containsExactlyInAnyOrder(100L, 200L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--series-ids M10",
                "--series-ids M10 --regressors x",
                "--series-mode concatenate",
                "--series-mode pool --series-ids M9,M10"
            })
    void sequentialFitOfSelectedSeriesMatchesDistributedFit(String selection) throws IOException, SQLException {
        try (Connection connection = ProcessCluster.getShared().connect();
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "CREATE TABLE IF NOT EXISTS sequential_meters (id text, ts date, kwh real, x real, PRIMARY KEY (id, ts))");
            statement.execute("""
        INSERT INTO sequential_meters SELECT 'M' || s, date '2020-01-01' + i, s + sin(i / 5.0) + sin(s * i * i), cos(s * i)
        FROM generate_series(9, 11) s, generate_series(0, 400) i WHERE i <> 10 * s ON CONFLICT DO NOTHING""");
        }
        String command = "fit --table sequential_meters --value-column kwh --orders (1,1,1) --json " + selection;

        JsonObject expected = Arimadb.parseRows(runCommand(command)).getFirst();
        JsonObject actual =
                Arimadb.parseRows(runCommand(command + " --sequential")).getFirst();

        for (String column : List.of("status", "row_count", "gap_count", "time_interval", "warning")) {
            assertThat(actual.get(column)).as(column).isEqualTo(expected.get(column));
        }
        for (String column : List.of("ar_params", "ma_params", "log_likelihood")) {
            assertThat(actual.get(column).getAsDouble())
                    .as(column)
                    .isCloseTo(expected.get(column).getAsDouble(), withinPercentage(1e-4));
        }
    }

    @Test
    void forecastIgnoresTheModelOfAFormerTableOfThatName() throws IOException, SQLException {
        try (Connection connection = ProcessCluster.getShared().connect();
                Statement statement = connection.createStatement()) {
            String generate = "SELECT * FROM arima_generate('replaced_source', 500, seed => 1)";
            statement.execute(generate);
            runCommand("fit --table replaced_source --value-column value --orders (1,0,0)")
                    .checkSuccess();
            statement.execute("DROP TABLE replaced_source");
            runCommand("forecast --table replaced_source").checkSuccess();

            statement.execute(generate);
            assertThat(runCommand("forecast --table replaced_source").stderr()).contains("has no complete fit");
            statement.execute("DROP TABLE replaced_source");
        }
    }

    @Test
    void forecastContinuesSeriesAndDrawsChart() throws IOException {
        runCommand(FIT + "--orders (1,0,0) --on-duplicate max --time-to 2024-03-01")
                .checkSuccess();
        String command = "forecast --table fit_command --steps 24 --json";
        assertThat(Arimadb.parseRows(runCommand(command)).getFirst().get("time").getAsString())
                .isEqualTo("2024-03-01 01:00:00+00");
        List<JsonObject> steps = Arimadb.parseRows(runCommand(command + " --from-newest-rows"));
        assertThat(steps.getLast().get("time").getAsString()).isEqualTo("2024-04-10 23:00:00+00");
        assertThat(steps.getLast().get("forecast").getAsDouble()).isCloseTo(100, within(0.5));

        assumeTrue(Programs.isInstalled("fc-match"), "the chart needs fonts");
        Path chart = directory.resolve("chart.png");
        runCommand(command + " --plot", chart).checkSuccess();
        BufferedImage image = ImageIO.read(chart.toFile());
        long bluePixelCount = IntStream.range(0, image.getHeight())
                .mapToObj(y -> new Color(image.getRGB(image.getWidth() * 9 / 10, y)))
                .filter(color -> color.getBlue() > color.getRed())
                .count();
        assertThat(bluePixelCount).as("height of the interval").isGreaterThan(image.getHeight() / 4);
    }

    @Test
    void localDaysFitInTheZoneOfTheOptionOrOfPgtz() throws IOException, SQLException {
        try (Connection connection = ProcessCluster.getShared().connect();
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "CREATE TABLE fit_days AS SELECT (timestamp '2024-04-01' + i * interval '1 day') AT TIME ZONE 'Europe/Berlin' AS ts, sin(i * i) AS mwh FROM generate_series(0, 208) s(i)");
        }
        String command = "fit --table fit_days --value-column mwh --orders (1,0,0) --json";
        Map<String, String> environment =
                new HashMap<>(ProcessCluster.getShared().getClientEnvironment());
        environment.put("PGTZ", "Europe/Berlin");

        assertThat(runCommand(command + " --sequential").stderr()).contains("set --time-zone to", "--time-zone UTC");
        for (Programs.Result result : List.of(
                runCommand(command + " --sequential --time-zone Europe/Berlin"),
                Arimadb.runCommand(environment, command))) {
            assertThat(Arimadb.parseRows(result).getFirst().get("time_zone").getAsString())
                    .isEqualTo("Europe/Berlin");
        }
        assertThat(Arimadb.parseRows(runCommand("forecast --table fit_days --steps 2 --json")))
                .map(step -> step.get("time").getAsString())
                .containsExactly("2024-10-26 22:00:00+00", "2024-10-27 23:00:00+00");
    }

    @Test
    void forecastUsesTheCallersOwnSearchAndContinuesTheCalendar() throws IOException, SQLException {
        try (Connection connection = ProcessCluster.getShared().connect();
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE fit_monthly (month date, energy float8, celsius float8)");
            for (int month = 0; month < 24; month++) {
                statement.execute("INSERT INTO fit_monthly VALUES ('%s', %d, %d)"
                        .formatted(
                                YearMonth.of(2030, 1).plusMonths(month).atEndOfMonth(),
                                4000 + month * month % 7,
                                month % 5));
            }
            statement.execute("CREATE USER fit_colleague PASSWORD 'a long initial password'");
        }
        runCommand("fit --table fit_monthly --value-column energy --orders (1,0,0)")
                .checkSuccess();
        try (Connection connection = ProcessCluster.getShared().connect("fit_colleague", "a long initial password");
                Statement statement = connection.createStatement()) {
            statement.execute("SELECT * FROM arima_fit('fit_monthly', 'celsius', '(0,0,1)')");
        }

        Programs.Result result = runCommand("forecast --table fit_monthly --steps 3 --json");

        assertThat(result.stderr()).contains("column \"energy\"", "ARIMA(1,0,0)");
        assertThat(Arimadb.parseRows(result))
                .extracting(step -> step.get("time").getAsString())
                .containsExactly("2032-01-31", "2032-02-29", "2032-03-31");
        assertThat(runCommand("forecast --table fit_monthly --value-column celsius")
                        .stderr())
                .contains("no complete fit", "by user \"fit_colleague\" with --fit-id");
    }

    private static Programs.Result runCommand(String command, Object... arguments) throws IOException {
        return Arimadb.runCommand(ProcessCluster.getShared().getClientEnvironment(), command, arguments);
    }
}
