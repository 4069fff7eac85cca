package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored model keeps its own regression, interval, range and series, whatever the other models and the table's later rows are. */
class StoredModelTest extends KeyedTableTestBase {
    private static final String FIT_EACH = "SELECT * FROM arima_fit_each('t', 'value', '(1,0,0)', %s)";

    @Test
    void eachModelOfATableKeepsItsOwnRegression() throws SQLException {
        List<String> allOptions = List.of(
                ", transform => 'log', regressors => '{x}'",
                "",
                ", transform => 'log'",
                ", fourier => '24:1', regressors => '{y}', regressor_table => 'stored_weather'",
                ", regressors => '{x}'");
        execute("DROP TABLE IF EXISTS stored_weather");
        execute(
                "CREATE TABLE stored_weather AS SELECT timestamp '2024-01-01' + i * interval '1 hour' AS ts, sin(i / 7.0) AS y FROM generate_series(0, 1200) i");
        for (int index = 0; index < allOptions.size(); index++) {
            // The fourth series exceeds a chunk.
            insertSeries("m" + index, index == 3 ? 1100 : 300, "i <> 100");
        }
        execute("ALTER TABLE t ADD COLUMN x float8");
        execute("INSERT INTO t SELECT DISTINCT meter_id, timestamp '2024-01-05 04:00' FROM t");
        execute("UPDATE t SET x = extract(hour FROM ts)::float8 WHERE meter_id IN ('m0', 'm4')");
        List<String> calls =
                List.of("arima_fill_each('%s')", "arima_anomalies_each('%s', 0.8)", "arima_backtest_each('%s', 6, 2)");
        List<String> expectedRows = new ArrayList<>();
        for (int index = 0; index < allOptions.size(); index++) {
            execute("DROP TABLE IF EXISTS u");
            execute(FIT_EACH.formatted(
                    "'u', time_to => '2024-01-10', series_ids => '{m%d}'%s".formatted(index, allOptions.get(index))));
            execute((index == 0 ? "CREATE TABLE models AS" : "INSERT INTO models") + " SELECT * FROM u");
            for (String call : calls) {
                expectedRows.addAll(queryRows("SELECT * FROM %s WHERE error IS NULL".formatted(call.formatted("u"))));
            }
        }

        List<String> rows = new ArrayList<>();
        for (String call : calls) {
            rows.addAll(queryRows("SELECT * FROM " + call.formatted("models")));
        }

        assertThat(rows).containsExactlyInAnyOrderElementsOf(expectedRows);
        assertThat(queryRows("SELECT count(value) FROM arima_fill_each('models')"))
                .containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void forecastsWarnWhileAnyModelPrecedesAChange(String refittedId) throws SQLException {
        insertSeries("a", 100, "true");
        insertSeries("b", 100, "true");
        String fit = FIT_EACH.formatted("'models', resume => true");
        String forecast = "SELECT * FROM arima_forecast_each('models', 1)";
        execute(fit.replace("resume", "series_ids => '{a}', resume"));
        execute(fit);
        appendReadings();

        execute("DELETE FROM models WHERE series_id = '%s'".formatted(refittedId));
        execute(fit);
        assertThat(queryWarnings(forecast)).singleElement().asString().contains("has changed since");

        execute("DELETE FROM models WHERE series_id <> '%s'".formatted(refittedId));
        execute(fit);
        assertThat(queryWarnings(forecast)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"concatenate", "pool"})
    void mergedModelKeepsItsIntervalAndTakesEachSeriesPhase(String mode) throws SQLException {
        insertSeries("a", 100, "true");
        insertSeries("b", 100, "true");
        String fitId = fitModel(", series_mode => '%s'".formatted(mode));
        // The series "chunked" exceeds a chunk.
        execute("""
        INSERT INTO t SELECT id, timestamp '2024-06-01' + phase + i * spacing, sin(i * i)
        FROM (VALUES ('chunked', 1201, interval '30 minutes', interval '0'), ('dense', 101, interval '30 minutes', interval '0'),
            ('late', 51, interval '1 hour', interval '20 minutes 3 seconds'),
            ('sparse', 2, interval '2 hours', interval '10 minutes')) AS meters(id, row_count, spacing, phase), generate_series(0, 1200) i
        WHERE i < row_count""");

        assertThat(queryRows("""
        SELECT series_id, to_char(min(time), 'MM-DD HH24:MI:SS'), max(time) - min(time) = interval '1 hour', max(error)
        FROM arima_forecast_each(fit_id => %s, steps => 2, from_newest_rows => true) WHERE series_id > 'b' GROUP BY 1 ORDER BY 1""".formatted(fitId)))
                .containsExactly(
                        "chunked|06-26 01:00:00|t|null",
                        "dense|06-03 03:00:00|t|null",
                        "late|06-03 03:20:03|t|null",
                        "sparse|06-01 03:10:00|t|null");
    }

    @ParameterizedTest
    @ValueSource(strings = {"concatenate", "pool"})
    void mergedModelKeepsItsRangeAndItsSeries(String mode) throws SQLException {
        insertSeries("b", 200, "true");
        insertSeries("c", 200, "true");
        String fitId = fitModel(", series_mode => '%s'".formatted(mode));
        String diagnostic = "SELECT * FROM arima_ljung_box(%s, 5)".formatted(fitId);
        String forecast = "SELECT * FROM arima_forecast_each(fit_id => %s, steps => 2)".formatted(fitId);
        List<String> expectedStatistics = queryRows(diagnostic);
        List<String> expectedForecasts = queryRows(forecast);
        assertThat(queryWarnings(forecast)).isEmpty();

        appendReadings();
        assertThat(queryRows(diagnostic)).isEqualTo(expectedStatistics);
        assertThat(queryWarnings(diagnostic)).isEmpty();
        assertThat(queryRows(forecast)).isEqualTo(expectedForecasts);
        assertThat(queryWarnings(forecast)).singleElement().asString().contains("from_newest_rows");
        assertThat(queryRows(
                        "SELECT reading_count FROM arima_backtest_each(fit_id => %s, steps => 5, origin_count => 2)"
                                .formatted(fitId)))
                .containsExactly("10", "10");

        insertSeries("a", 150, "true");
        assertThat(queryRows(diagnostic)).isEqualTo(expectedStatistics);
    }

    /** The fit stores only the last time of all series, so the appended readings of the shorter one lie in its range. */
    @Test
    void diagnosticsOfAMergedModelWarnOfChangesInItsRange() throws SQLException {
        insertSeries("a", 100, "true");
        insertSeries("b", 200, "true");
        String fitId = fitModel(", series_mode => 'pool'");

        appendReadings();

        assertThat(queryWarnings("SELECT * FROM arima_residual_acf(%s, 5)".formatted(fitId)))
                .singleElement()
                .asString()
                .contains("has changed");
    }

    @Test
    void modelOfTheOnlySeriesIgnoresLaterSeries() throws SQLException {
        insertSeries("b", 300, "i <> 100");
        execute("ALTER TABLE t ADD COLUMN x float8");
        execute("INSERT INTO t VALUES ('b', '2024-01-05 04:00'), ('b', '2024-01-13 12:00')");
        execute("UPDATE t SET x = extract(hour FROM ts)::float8");
        String fitId = fitModel(", time_to => '2024-01-10', regressors => '{x}'");
        String query = """
        SELECT forecast FROM arima_forecast(%1$s, 1) UNION ALL SELECT forecast FROM arima_forecast(%1$s, 1, from_newest_rows => true)
        UNION ALL SELECT mae FROM arima_backtest(%1$s, 6, 2) UNION ALL SELECT statistic FROM arima_ljung_box(%1$s, 3)
        UNION ALL SELECT value FROM arima_fill(%1$s) ORDER BY 1""".formatted(fitId);
        List<String> expectedRows = queryRows(query);

        insertSeries("a", 300, "true");

        assertThat(queryRows(query)).hasSize(7).isEqualTo(expectedRows);
        assertThat(queryWarnings("SELECT * FROM arima_forecast(%s, 1, variance => 'pooled')".formatted(fitId)))
                .isEmpty();
    }

    @Test
    void idsWithoutRowsDoNotCountAsSeries() throws SQLException {
        insertSeries("a", 100, "true");
        insertSeries("b", 100, "true");
        execute("BEGIN");
        insertSeries("c", 100, "true");
        execute("ROLLBACK");
        assertSqlError("22023", () -> fitModel(""));
        execute("DELETE FROM t WHERE meter_id = 'a'");
        copySeries("b");

        assertThat(queryModels("t", "")).isEqualTo(queryModels("u", ""));
        assertThat(queryRows("SELECT * FROM arima_acf('t', 'value')"))
                .isEqualTo(queryRows("SELECT * FROM arima_acf('u', 'value')"));
        String forecast = "SELECT * FROM arima_forecast(%s, from_newest_rows => true)";
        String fitId = fitBestModel("t", "");
        insertSeries("a", 50, "true");
        assertThat(queryRows(forecast.formatted(fitId)))
                .isEqualTo(queryRows(forecast.formatted(fitBestModel("u", ""))));
    }

    @Test
    void consecutiveRowsReportTheIntervalThatTheirSeriesShare() throws SQLException {
        insertSeries("a", 100, "true");
        insertSeries("b", 100, "true");
        insertSeries("c", 1, "true");
        String query =
                "SELECT status, time_interval FROM arima_fit('t', 'value', '(1,0,0)', series_mode => 'concatenate', on_gap => 'consecutive')";
        assertThat(queryRows(query)).containsExactly("complete|1 hour");

        insertSeries("d", 100, "i % 2 = 0");
        assertThat(queryRows(query)).containsExactly("complete|null");
    }

    /** Appends ten hours to each series. */
    private void appendReadings() throws SQLException {
        execute("""
        INSERT INTO t SELECT meter_id, last_time + i * interval '1 hour', 30 + i
        FROM (SELECT meter_id, max(ts) AS last_time FROM t GROUP BY 1) AS meters, generate_series(1, 10) i""");
    }

    private String fitModel(String options) throws SQLException {
        return queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)'%s)".formatted(options))
                .getFirst();
    }
}
