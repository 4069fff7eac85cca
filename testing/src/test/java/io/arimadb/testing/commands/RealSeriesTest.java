package io.arimadb.testing.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Takes real electricity load from its file to a backtest, through psql and the command line. */
@Tag("process")
class RealSeriesTest {
    private static final Path DATA_DIRECTORY = Path.of("../../shared/data");

    @BeforeAll
    static void requirePsql() {
        assumeTrue(Programs.isInstalled("psql", "--version"), "psql is not installed");
    }

    @Test
    void twelveOrdersMatchTheSequentialFit() throws IOException {
        Path file = getFile("vic_elec");
        queryText("CREATE TABLE victoria (time timestamptz, demand float8, celsius real, day date, holiday boolean)");
        assertThat(queryText("\\copy victoria FROM '" + file + "' csv header")).isEqualTo("COPY 52608");
        String command = "fit --table victoria --value-column demand --orders (0..3,1,0..2) --json";

        List<JsonObject> distributed = Arimadb.parseRows(runCommand(command));
        List<JsonObject> sequential = Arimadb.parseRows(runCommand(command + " --sequential"));

        assertThat(distributed).hasSize(12).zipSatisfy(sequential, (fit, reference) -> {
            assertThat(fit.get("status").getAsString()).as("%s", fit).isEqualTo("complete");
            assertThat(getEstimates(fit))
                    .as("%s", fit.get("model"))
                    .zipSatisfy(
                            getEstimates(reference),
                            (actual, expected) -> assertThat(actual).isCloseTo(expected, withinPercentage(1e-4)));
        });
    }

    /** The first order conditions on a heat wave, and so has the lower variance. The last has too few rows. */
    @Test
    void fitsAreRankedOnCommonRows() throws IOException {
        runCommand("load --table summer", getFile("vic_elec")).checkSuccess();
        String command = "fit --table summer --value-column Demand --json"
                + " --time-from 2014-01-06T00:00+11 --time-to 2014-03-30T23:30+11"
                + " --orders (1,1,0)(0,1,1)[48](4,1,0)[336];(2,0,1)(1,0,1)[48](0,1,1)[336];(0,0,0)(11,1,0)[336]";

        for (String option : List.of("", " --sequential")) {
            List<JsonObject> fits = Arimadb.parseRows(runCommand(command + option));

            assertThat(fits).map(fit -> fit.get("rank").toString()).containsExactly("2", "1", "null");
            assertThat(fits.get(0).get("residual_variance").getAsDouble())
                    .isLessThan(fits.get(1).get("residual_variance").getAsDouble());
        }
    }

    @ParameterizedTest
    @CsvSource({"vic_elec, Time, Demand, 365, 4.6, 7.06", "taylor, time, demand_mw, 14, 1.2, 1.73"})
    void doubleSeasonalModelMeetsItsDayAheadError(
            String table, String timeColumn, String column, int dayCount, double maxMape, String naiveMape)
            throws IOException {
        runCommand("load --table " + table, getFile(table)).checkSuccess();

        String fitId = queryText("""
                SELECT fit_id FROM arima_fit('%1$s', '%2$s', '(2,0,1)(1,0,1)[48](0,1,1)[336]',
                    time_to => (SELECT "%4$s" FROM %1$s ORDER BY 1 DESC OFFSET %3$s LIMIT 1))""".formatted(table, column, 48 * dayCount, timeColumn));

        String backtest = " FROM arima_backtest(%s, 48, %s)".formatted(fitId, dayCount);
        assertThat(Double.parseDouble(queryText("SELECT mape" + backtest))).isBetween(0.9 * maxMape, maxMape);
        assertThat(queryText("SELECT round(naive_mape, 2)" + backtest)).isEqualTo(naiveMape);
    }

    @Test
    void clockChangesFailByDefaultAndFitWithRowOptions() throws IOException {
        runCommand("load --table AEP_hourly", getFile("AEP_hourly")).checkSuccess();
        String fit = " FROM arima_fit('AEP_hourly', 'AEP_MW', '(2,0,0)(0,1,1)[24]'";

        assertThat(runPsql("SELECT count(*) FROM AEP_hourly").stderr()).contains("did you mean \"AEP_hourly\"?");
        assertThat(queryText("SELECT error" + fit + ")"))
                .contains("2014-11-02 02:00:00", "4 duplicated", "on_duplicate");
        assertThat(queryText("SELECT status, row_count, on_gap" + fit + ", on_duplicate => 'mean')"))
                .isEqualTo("complete|121269|likelihood");
        assertThat(queryText("SELECT error" + fit + ", on_duplicate => 'mean', on_gap => 'error')"))
                .contains("2004-10-31 01:00:00", "27 gaps", "on_gap");
        String fitId = queryText("SELECT fit_id" + fit + ", on_duplicate => 'mean', on_gap => 'interpolate')");

        String storedFit = " FROM arima_fits WHERE fit_id = " + fitId;
        assertThat(queryText("SELECT status, row_count, gap_count" + storedFit)).isEqualTo("complete|121296|27");
        assertThat(queryText("SELECT row_count FROM arima_residuals(" + fitId + ", 'aep_residuals')"))
                .isEqualTo("121269");
        DailyModel model = new DailyModel(
                queryNumber("SELECT ar_params[1]" + storedFit),
                queryNumber("SELECT ar_params[2]" + storedFit),
                queryNumber("SELECT seasonal_ma_params[1]" + storedFit));
        double[] readings = readHourlyMeans(121_296);
        assertThat(queryNumber("SELECT residual_variance" + storedFit))
                .isCloseTo(model.computeInterpolatedVariance(readings), withinPercentage(1e-6));
        assertThat(queryNumber("SELECT sum(residual * residual) FROM aep_residuals"))
                .isCloseTo(model.computeFilteredSumOfSquares(readings), withinPercentage(1e-6));
    }

    @Test
    void gapsAreNotSteps() {
        queryText(
                "CREATE TABLE gap_victoria (time timestamptz, demand float8, celsius real, day date, holiday boolean)");
        queryText("\\copy gap_victoria FROM '" + getFile("vic_elec") + "' csv header");
        queryText("CREATE TABLE gap_twentieth AS SELECT time, CASE WHEN row_number() OVER (ORDER BY time) % 20 <> 0"
                + " THEN demand END AS demand FROM gap_victoria");
        queryText("CREATE TABLE gap_taylor (time timestamp, demand float8)");
        queryText("\\copy gap_taylor FROM '" + getFile("taylor") + "' csv header");
        queryText("CREATE TABLE gap_morning AS SELECT * FROM gap_taylor"
                + " WHERE time < '2000-08-22 06:00' OR time = '2000-08-22 08:00'");
        String fitId =
                queryText("SELECT fit_id FROM arima_fit('gap_morning', 'demand', '(0..3,1,0..2)') WHERE rank = 1");

        assertThat(Double.parseDouble(
                        queryText("SELECT acf FROM arima_acf('gap_twentieth', 'demand', 336) WHERE lag = 336")))
                .isBetween(0.77, 0.79);
        assertThat(Double.parseDouble(queryText("SELECT max(forecast) FROM arima_forecast(" + fitId + ", 6)")))
                .isBetween(35_000.0, 42_000.0);
    }

    /** Returns the mean of each hour's rows, and NaN for an hour without any. */
    private static double[] readHourlyMeans(int hourCount) {
        List<List<String>> rows =
                queryText("""
                        SELECT extract(epoch FROM "Datetime")::bigint / 3600, avg("AEP_MW")
                        FROM "AEP_hourly" GROUP BY 1 ORDER BY 1""").lines().map(Splitter.on('|')::splitToList).toList();
        int firstHour = Integer.parseInt(rows.getFirst().getFirst());
        double[] means = new double[hourCount];
        Arrays.fill(means, Double.NaN);
        rows.forEach(row -> means[Integer.parseInt(row.getFirst()) - firstHour] = Double.parseDouble(row.getLast()));
        return means;
    }

    private static List<Double> getEstimates(JsonObject fit) {
        List<JsonElement> estimates =
                new ArrayList<>(fit.getAsJsonArray("ar_params").asList());
        estimates.addAll(fit.getAsJsonArray("ma_params").asList());
        estimates.add(fit.get("log_likelihood"));
        return estimates.stream().map(JsonElement::getAsDouble).toList();
    }

    /** Skips the calling test if the file is absent. */
    private static Path getFile(String name) {
        Path file = DATA_DIRECTORY.resolve(name + ".csv");
        assumeTrue(Files.exists(file), file + " is absent");
        return file;
    }

    private static double queryNumber(String sql) {
        return Double.parseDouble(queryText(sql));
    }

    private static String queryText(String sql) {
        return runPsql(sql).checkSuccess().strip();
    }

    private static Programs.Result runPsql(String sql) {
        return Programs.run(ProcessCluster.getShared().getClientEnvironment(), List.of("psql", "-XAt", "-c", sql));
    }

    private static Programs.Result runCommand(String command, Object... arguments) throws IOException {
        return Arimadb.runCommand(ProcessCluster.getShared().getClientEnvironment(), command, arguments);
    }
}
