package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.Method;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.diagnostics.Correlogram;
import io.arimadb.model.diagnostics.CorrelogramLag;
import io.arimadb.model.estimator.SequentialSeries;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.LocalTimedSeries;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.testing.ProcessCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cluster's answers on series with gaps and irregular times. The model's tests compare its own with R's. */
@Tag("process")
class MissingReadingsTest {
    private record Result(List<String> values, List<String> warnings) {
        double[] toDoubles() {
            return values.stream().mapToDouble(Double::parseDouble).toArray();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "8, LIKELIHOOD",
        "100000, LIKELIHOOD",
        "8, DRAW",
        "500, DRAW",
        "100000, DRAW",
        "8, BRIDGE",
        "500, BRIDGE"
    })
    void everyFunctionMatchesTheLocalComputationInAnyChunks(int chunkRows, OnGap onGap) throws Exception {
        Readings readings = generateIrregularReadings();
        long lastKey = readings.keys()[5000];
        PreparedSeries fitted = select(readings, lastKey, onGap);
        Order order = Order.of(1, 1, 1);
        FittedModel model =
                new SequentialSeries(fitted, SearchSession.findChunks(readings), FitOptions.DEFAULT).fitOrder(order);
        TimedSeries early = new LocalTimedSeries(select(readings, lastKey, OnGap.IGNORE), 1);
        TimedSeries all = LocalTimedSeries.of(readings, SeriesColumns.INTEGER_KEYS, 1);
        try (var cluster = ProcessCluster.start(1, 2, chunkRows);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);

            Result fit = query(
                    session,
                    "SELECT fit_id, row_count, log_likelihood FROM arima_fit('%s', 'value', '(1,1,1)', time_to => "
                            + lastKey + (onGap == OnGap.LIKELIHOOD ? ")" : ", on_gap => '" + onGap + "')"));
            String fitId = fit.values.getFirst();

            assertThat(fit.warnings).containsOnlyOnce(fitted.plan().warning());
            assertThat(fitted.plan().warning()).contains("gap after time", "is off the interval of 100");
            assertThat(fit.toDoubles()[1]).isEqualTo((double) early.getValues().getRowCount());
            assertThat(fit.toDoubles()[2]).isCloseTo(model.getLogLikelihood(), withinPercentage(1e-6));
            List<ForecastStep> steps = computeForecast(model, early);
            assertColumn(session, "upper_bound FROM arima_forecast(" + fitId + ", 9)", steps, ForecastStep::upperBound);
            assertColumn(
                    session,
                    "upper_bound FROM arima_forecast(" + fitId + ", 9, variance => 'pooled')",
                    Forecaster.forecastFromEnd(model, early, 9, 0.95).steps(),
                    ForecastStep::upperBound);
            assertColumn(
                    session,
                    "upper_bound FROM arima_forecast(" + fitId + ", 9, from_newest_rows => true)",
                    computeForecast(model, all),
                    ForecastStep::upperBound);
            assertColumn(
                    session,
                    "rmse FROM arima_backtest(" + fitId + ", 10, 80)",
                    List.of(new Backtest(10, 80, 0.95, 0)
                            .run(model, all, early.getValues().getRowCount(), VarianceMode.RECENT)),
                    (BacktestResult result) -> result.model().rmse());
            assertColumn(
                    session,
                    "acf FROM arima_acf('%s', 'value', 30, '(0,1,0)')",
                    Correlogram.ofSeries(all, order, 30),
                    CorrelogramLag::acf);
            assertColumn(
                    session,
                    "acf FROM arima_residual_acf(" + fitId + ", 30)",
                    Correlogram.ofResiduals(model, early, Method.CSS, 30),
                    CorrelogramLag::acf);
            session.execute("SELECT * FROM arima_residuals(" + fitId + ", '%s_residuals')");
            assertThat(query(session, "SELECT count(*), count(value) FROM %s_residuals LEFT JOIN %s USING (ts)").values)
                    .containsExactly(fit.values.get(1), fit.values.get(1));
        }
    }

    @Test
    void seasonalModelForecastsAndBacktestsOverMissingReadings() throws Exception {
        try (var session = openSession("missing_seasonal")) {
            session.execute("CREATE TABLE %s (ts bigint, value double precision)");
            session.execute("INSERT INTO %s SELECT i, 10 * (i % 6) + sin(i * i) FROM generate_series(0, 599) AS s(i)");
            String fitId = query(session, "SELECT fit_id FROM arima_fit('%s', 'value', '(0,0,0)(0,1,0)[6]')")
                    .values
                    .getFirst();
            session.execute("INSERT INTO %s VALUES (606, 1), (607, 11), (608, NULL), (609, 31), (610, 41), (611, 51)");

            Result forecast = query(
                    session,
                    "SELECT time, round(forecast / 10) FROM arima_forecast(" + fitId
                            + ", 3, from_newest_rows => true, variance => 'pooled')");

            assertThat(forecast.toDoubles()).containsExactly(new double[] {612, 0, 613, 1, 614, 2}, within(0.0));
            assertThat(forecast.warnings)
                    .singleElement()
                    .asString()
                    .contains("gap after time 599", "7 missing readings");
            assertThat(query(session, "SELECT reading_count FROM arima_backtest(" + fitId + ", 6, 2)").values)
                    .containsExactly("5");
            assertThatThrownBy(() -> query(session, "SELECT * FROM arima_backtest(" + fitId + ", 6, 1)"))
                    .hasMessageContaining("nothing to score");
            session.execute("INSERT INTO %s VALUES (611, 52)");
            assertThatThrownBy(() -> query(session, "SELECT * FROM arima_backtest(" + fitId + ", 6, 2)"))
                    .hasMessageContainingAll("duplicate time 611", "a new arima_fit");
        }
    }

    @Test
    void aFailedSearchWarnsOnceEvenIfNoRowIsSelected() throws Exception {
        try (var session = openSession("missing_zones")) {
            session.execute("CREATE TABLE %s (ts bigint, zone double precision, value double precision)");
            session.execute("INSERT INTO %s SELECT i / 2, i % 2, sin(i) FROM generate_series(0, 99) AS s(i)");

            Result result =
                    query(session, "SELECT model FROM arima_fit('%s', 'value', '(0..3,1,0..2)') WHERE rank = 1");

            assertThat(result.values).isEmpty();
            assertThat(result.warnings)
                    .singleElement()
                    .asString()
                    .contains("all 12 orders failed", "column \"zone\"")
                    .doesNotContain("on_duplicate");
        }
    }

    @Test
    void computesTheAutocorrelationsOfAPoolOfManyShortSeries() throws Exception {
        // The shared cluster's chunks are too small for 512 series.
        try (ProcessCluster cluster = ProcessCluster.start(1, 1, ChunkBoundaries.DEFAULT_CHUNK_ROWS);
                Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("SELECT arima_generate('pool', 100000, series_count => 1000, ar => ARRAY[0.5])");

            try (ResultSet result =
                    statement.executeQuery("SELECT * FROM arima_acf('pool', 'value', series_mode => 'pool')")) {
                assertThat(result.next()).isTrue();
            }
        }
    }

    /** Returns rows 100 apart, with gaps, late rows and extra rows throughout, and a gap just before row 5000. */
    private static Readings generateIrregularReadings() {
        Readings readings = SearchSession.generateReadings(6000);
        Random random = new Random(3);
        long gridKey = 0;
        for (int i = 1; i < readings.count(); i++) {
            int defect = i == 5000 ? 0 : random.nextInt(60);
            boolean extra = defect == 1 && readings.keys()[i - 1] == gridKey;
            gridKey += extra ? 0 : 100L * (defect == 0 ? 2 + random.nextInt(30) : 1);
            readings.keys()[i] = gridKey + (extra || defect == 2 ? 7 : 0);
        }
        return readings;
    }

    private static List<ForecastStep> computeForecast(FittedModel model, TimedSeries series) {
        Forecaster.PooledForecast forecast = Forecaster.forecastFromEnd(model, series, 9, 0.95);
        return forecast.recentVariance().scaleIntervals(forecast.steps(), 0.95);
    }

    private static PreparedSeries select(Readings readings, long lastKey, OnGap onGap) {
        return PreparedSeries.create(
                readings, new RowOptions(0, lastKey, OnDuplicate.ERROR, onGap), SeriesColumns.INTEGER_KEYS);
    }

    private static <T> void assertColumn(
            SearchSession session, String select, List<T> expected, ToDoubleFunction<T> column) throws SQLException {
        assertThat(query(session, "SELECT " + select).toDoubles())
                .as(select)
                .containsExactly(expected.stream().mapToDouble(column).toArray(), within(1e-5));
    }

    /** Returns the values of all rows, row by row. */
    private static Result query(SearchSession session, String sql) throws SQLException {
        Result result = new Result(new ArrayList<>(), new ArrayList<>());
        try (var statement = session.connection().createStatement()) {
            ResultSet rows = statement.executeQuery(sql.replace("%s", session.table()));
            while (rows.next()) {
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    result.values.add(rows.getString(column));
                }
            }
            for (SQLWarning warning = statement.getWarnings(); warning != null; warning = warning.getNextWarning()) {
                if ("01000".equals(warning.getSQLState())) {
                    result.warnings.add(warning.getMessage());
                }
            }
        }
        return result;
    }

    private static SearchSession openSession(String table) throws SQLException {
        return new SearchSession(ProcessCluster.getShared().connect(), table);
    }
}
