package io.arimadb.sql.function;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FitEachTest extends KeyedTableTestBase {
    private static final List<String> FITTED_IDS = List.of("complete", "gaps", "long", "long with gaps");
    private static final String TIME_TO = ", time_to => '2024-01-25'";

    private void insertMeters() throws SQLException {
        insertSeries("long with gaps", 2500, "i % 300 <> 17");
        insertSeries("gaps", 900, "i % 100 NOT IN (50, 51) AND i <> 897");
        insertSeries("complete", 800, "true");
        insertSeries("short", 2, "true");
        insertSeries("long", 2100, "true");
        insertSeries("deleted", 100, "true");
        execute("DELETE FROM t WHERE meter_id = 'deleted'");
    }

    private static String formatCall(String options) {
        return "SELECT * FROM arima_fit_each('t', 'value', '%s', output_table => 'models'%s)"
                .formatted(ORDERS, options);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                ", on_gap => 'draw', include_mean => true",
                ", method => 'ml', time_from => '2024-01-03 05:00'"
            })
    void givesEachSeriesTheFitsOfATableOfItsRows(String options) throws SQLException {
        insertMeters();

        assertThat(queryRows(formatCall(options))).containsExactly("models|15|5|1");
        for (String id : Iterables.concat(FITTED_IDS, List.of("short"))) {
            copySeries(id);
            assertThat(queryRows("SELECT %s FROM models WHERE series_id = '%s' ORDER BY order_number"
                            .formatted(MODEL_COLUMNS, id)))
                    .as(id)
                    .isEqualTo(queryModels("u", options));
        }
    }

    @Test
    void nightlyJobOfTheManualKeepsTheForecastsBesideAFailedSeries() throws IOException, SQLException {
        insertSeries("complete", 200, "true");
        insertSeries("short", 2, "true");
        execute(formatCall(""));
        String statement = Files.readAllLines(Path.of("../docs/manual.md")).stream()
                .filter(line -> line.startsWith("CREATE TEMPORARY TABLE tonight"))
                .collect(onlyElement())
                .replace("feeder_models", "models");

        execute(statement);

        assertThat(queryRows("SELECT series_id, count(forecast), count(error) FROM tonight GROUP BY 1 ORDER BY 1"))
                .containsExactly("complete|48|0", "short|0|1");
        execute("DROP TABLE tonight");
        assertSqlError("23502", () -> execute("CREATE TABLE u AS SELECT * FROM arima_forecast_each('models')"))
                .hasMessageContaining("WITH (time_column = '')");
    }

    @Test
    void warnsOfFailedSeriesAndGaps() throws SQLException {
        insertSeries("b", 300, "i <> 9");
        insertSeries("a", 300, "i <> 7");
        insertSeries("c", 300, "true");
        execute("UPDATE t SET value = 'NaN' WHERE meter_id = 'c' AND ts = '2024-01-02'");

        assertThat(queryWarnings(formatCall("")))
                .satisfiesExactly(
                        warning -> assertThat(warning)
                                .startsWith(
                                        "1 of 3 series has no model, such as series c: (0,1,1) failed: non-finite value"),
                        warning -> assertThat(warning)
                                .startsWith(
                                        "2 of 3 series have a warning, such as series a: gap after time 2024-01-01 06:00:00"));
    }

    @Test
    void forecastsAndBacktestsAsTheFitOfATableOfItsRowsDoes() throws SQLException {
        insertMeters();
        execute(formatCall(TIME_TO));

        for (String id : FITTED_IDS) {
            copySeries(id);
            String fitId = fitBestModel("u", TIME_TO);
            for (String options : List.of("", ", level => 0.8, from_newest_rows => true", ", variance => 'pooled'")) {
                assertThat(queryRows("SELECT %s FROM arima_forecast_each('models', 30%s) WHERE series_id = '%s'"
                                .formatted(FORECAST_COLUMNS, options, id)))
                        .as(id + options)
                        .hasSize(30)
                        .isEqualTo(queryRows("SELECT * FROM arima_forecast(%s, 30%s)".formatted(fitId, options)));
            }
            assertThat(queryRows(
                            "SELECT * FROM arima_backtest_each('models', 24, 5) WHERE series_id = '%s'".formatted(id)))
                    .containsExactly(id + "|"
                            + queryRows("SELECT * FROM arima_backtest(%s, 24, 5)".formatted(fitId))
                                    .getFirst() + "|null");
        }
        assertThat(queryRows(
                        "SELECT series_id, step, error FROM arima_forecast_each('models') WHERE error IS NOT NULL"))
                .singleElement()
                .asString()
                .startsWith("short|null|the series has no model: too few rows");
    }

    @Test
    void reportsASeriesThatCannotBeBacktestedAsARow() throws SQLException {
        insertSeries("a", 800, "true");
        insertSeries("b", 600, "true");
        insertSeries("c", 800, "true");
        execute(formatCall(TIME_TO));
        execute("DELETE FROM t WHERE meter_id = 'c'");

        assertThat(
                        queryRows(
                                "SELECT series_id, reading_count, left(error, 21) FROM arima_backtest_each('models', 24, 5) ORDER BY 1"))
                .containsExactly("a|120|null", "b|null|too few rows: origin_", "c|null|table \"t\" has no rows");
        assertThat(queryWarnings("SELECT count(*) FROM arima_forecast_each('models')"))
                .singleElement()
                .asString()
                .contains("has changed since the fits");
    }

    @Test
    void forecastsFromACopyOfTheBestRowsAfterTheSourceIsDropped() throws SQLException {
        insertSeries("a", 300, "true");
        execute(formatCall(""));
        List<String> expected = queryRows("SELECT * FROM arima_forecast_each('models', 3)");
        execute("CREATE TABLE u AS SELECT series_id, order_number, model_state FROM models WHERE rank = 1");
        execute("DROP TABLE t, models");

        assertThat(queryRows("SELECT * FROM arima_forecast_each('u', 3)"))
                .hasSize(3)
                .isEqualTo(expected);
        createTable();
        insertSeries("z", 10, "true");
        insertSeries("a", 300, "true");
        assertThat(queryRows("SELECT time FROM arima_forecast_each('u', 1, from_newest_rows => true)"))
                .containsExactly("2024-01-13 12:00:00");
        execute("DROP TABLE t; CREATE TABLE t (ts timestamp, value float8)");
        assertSqlError("55000", () -> execute("SELECT * FROM arima_forecast_each('u', from_newest_rows => true)"));
    }

    @Test
    void keepsTheTypeOfIntegerIds() throws SQLException {
        execute("SELECT arima_generate('u', 8000, series_count => 20, ar => ARRAY[0.5])");

        assertThat(
                        queryRows(
                                "SELECT * FROM arima_fit_each('u', 'value', '(0..1,0,0)', 'models', series_ids => ARRAY[10, 9, 20])"))
                .containsExactly("models|6|3|0");
        assertThat(queryRows("SELECT series_id + 1 FROM arima_forecast_each('models', 1) ORDER BY series_id"))
                .containsExactly("10", "11", "21");
        try (var statement =
                connection.prepareStatement("SELECT count(*) FROM arima_forecast_each(?, 2) WHERE series_id = '10'")) {
            statement.setString(1, "models");
            ResultSet rows = statement.executeQuery();
            assertThat(rows.next()).isTrue();
            assertThat(rows.getInt(1)).isEqualTo(2);
        }
    }

    @Test
    void listsTheGapsOfEachSeries() throws SQLException {
        insertMeters();

        List<String> expected = new ArrayList<>();
        for (String id : FITTED_IDS) {
            copySeries(id);
            queryRows("SELECT * FROM arima_gaps('u', 'value')").forEach(gap -> expected.add(gap + "|" + id));
        }
        assertThat(queryRows("SELECT * FROM arima_gaps('t', 'value')"))
                .hasSize(19)
                .isEqualTo(expected);
        assertThat(queryRows("SELECT series_id FROM arima_gaps('t', 'value', max_rows => 1)"))
                .containsExactly("gaps", "long with gaps");
        assertThat(queryRows("SELECT count(*) FROM arima_gaps('t', 'value', series_ids => ARRAY['gaps', 'complete'])"))
                .containsExactly("10");
    }

    @Test
    void createsTheTableInTheTransaction() throws SQLException {
        insertSeries("a", 300, "true");
        execute("BEGIN");
        execute(formatCall(""));
        assertThat(queryRows("SELECT count(*) FROM arima_forecast_each('models', 2)"))
                .containsExactly("2");
        execute("ROLLBACK");

        assertSqlError("42P01", () -> execute("SELECT * FROM models"));
    }

    @Test
    void resumedCallFitsOnlyTheSeriesThatTheTableLacks() throws SQLException {
        insertMeters();
        String selection = "SELECT series_id, %s FROM models ORDER BY series_id, order_number".formatted(MODEL_COLUMNS);
        execute(formatCall(""));
        List<String> expected = queryRows(selection);
        execute("DROP TABLE models");

        execute("BEGIN");
        assertThat(queryRows(formatCall(", resume => true, series_ids => ARRAY['gaps', 'short']")))
                .containsExactly("models|6|2|1");
        execute("ROLLBACK");

        assertThat(queryRows(formatCall(", resume => true"))).containsExactly("models|9|3|0");
        assertThat(queryRows(selection)).isEqualTo(expected);
        assertThat(queryRows(formatCall(", resume => true"))).containsExactly("models|0|0|0");
        execute("DELETE FROM models WHERE series_id = 'complete'");
        assertThat(queryRows(formatCall(", resume => true"))).containsExactly("models|3|1|0");
        assertThat(queryRows(selection)).isEqualTo(expected);
    }

    @Test
    void refusesToResumeTheTableOfAnotherCall() throws SQLException {
        insertSeries("a", 300, "true");
        execute(formatCall(""));
        assertSqlError("42P07", () -> execute(formatCall(", resume => true")))
                .hasMessageContaining("series a was fitted without resume");
        execute("DROP TABLE models");
        execute(formatCall(", resume => true"));

        assertSqlError("42P07", () -> execute(formatCall(", resume => true, method => 'ml'")));
        assertSqlError(
                "42P07", () -> execute("SELECT arima_fit_each('t', 'value', '(0,1,1)', 'models', resume => true)"));
        assertSqlError("42P07", () -> execute("SELECT arima_fit_each('t', 'value', '(0,1,1)', 't', resume => true)"))
                .hasMessageContaining("other columns");
    }

    @Test
    void fitsAnEmptyTable() throws SQLException {
        assertThat(queryRows(formatCall(""))).containsExactly("models|0|0|0");
        assertThat(queryRows("SELECT * FROM arima_forecast_each('models')")).isEmpty();
        assertThat(queryRows("SELECT * FROM arima_backtest_each('models', 1, 1)"))
                .isEmpty();
        assertThat(queryRows("SELECT * FROM arima_gaps('t', 'value')")).isEmpty();
    }

    @Test
    void refusesBadInput() throws SQLException {
        insertSeries("a", 300, "true");
        copySeries("a");

        assertSqlError("22023", () -> execute("SELECT arima_fit_each('u', 'value', '(1,0,0)', 'models')"))
                .hasMessageContaining("holds one series");
        assertSqlError("42P07", () -> execute("SELECT arima_fit_each('t', 'value', '(1,0,0)', 'u')"));
        assertSqlError("42804", () -> execute("SELECT arima_fit_each('t', 'meter_id', '(1,0,0)', 'models')"));
        assertSqlError("42704", () -> execute(formatCall(", series_ids => ARRAY['z']")));
        assertSqlError("22023", () -> execute("SELECT arima_forecast_each('t')"))
                .hasMessageContaining("not an output of arima_fit_each");
        assertSqlError("22023", () -> execute("SELECT arima_forecast_each(steps => 3)"))
                .hasMessageContaining("either model_table or fit_id");
        execute(formatCall(""));
        execute("UPDATE models SET model_state = left(model_state, 40) || 'AAAA' || substr(model_state, 45)");
        assertSqlError("22023", () -> execute("SELECT arima_forecast_each('models')"))
                .hasMessageContaining("model_state of series a");
    }

    @Test
    void modelsWithTextIdsFindSeriesWithIntegerIds() throws SQLException {
        execute("SELECT arima_generate('u', 400, series_count => 2, ar => ARRAY[0.6])");
        execute("SELECT arima_fit_each('u', 'value', '(1,0,0)', 'models')");
        execute("DROP TABLE t; CREATE TABLE t AS SELECT series_id::text, model_state FROM models");

        assertThat(queryRows("SELECT error FROM arima_forecast_each('t', 1, from_newest_rows => true)"))
                .containsExactly("null", "null");
    }
}
