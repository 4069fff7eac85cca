package io.arimadb.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a forecast says about its origin, its times and its intervals. */
class ForecastWarningsTest extends SqlTestBase {
    @BeforeEach
    void generateSeries() throws SQLException {
        execute("SELECT arima_generate('t', 6000, ar => '{0.6}')");
    }

    @Test
    void saysThatTheFittedRangeHasChanged() throws SQLException {
        String wholeFit = fitModel("t", "");
        String earlyFit = fitModel("t", ", time_to => 4999");
        assertThat(getWarnings("arima_forecast(%s)", wholeFit)).isEmpty();

        execute("INSERT INTO t VALUES (6000, 1)");

        assertThat(getWarnings("arima_forecast(%s)", wholeFit))
                .singleElement()
                .asString()
                .contains("has changed");
        assertThat(getWarnings("arima_forecast(%s, from_newest_rows => true)", wholeFit))
                .isEmpty();
        assertThat(getWarnings("arima_forecast(%s)", earlyFit)).isEmpty();

        execute("DELETE FROM t WHERE ts = 4990");
        assertThat(getWarnings("arima_forecast(%s)", earlyFit))
                .singleElement()
                .asString()
                .contains("has changed");

        execute("DROP TABLE t");
        assertThat(getWarnings("arima_forecast(%s)", wholeFit)).isEmpty();

        generateSeries();
        assertThat(getWarnings("arima_forecast(%s)", wholeFit))
                .singleElement()
                .asString()
                .contains("has been replaced");
    }

    @Test
    void saysThatTheSeriesEndsInNulls() throws SQLException {
        execute("CREATE TABLE u AS SELECT ts, CASE WHEN ts < 5904 THEN value END AS value FROM t");
        String fitId = fitModel("u", "");

        for (String call : List.of("arima_forecast(%s)", "arima_forecast(%s, from_newest_rows => true)")) {
            assertThat(getWarnings(call, fitId))
                    .singleElement()
                    .asString()
                    .contains("96 missing readings", "time 5904");
        }
        assertThat(getWarnings("arima_forecast(%s)", fitModel("u", ", time_to => 5903")))
                .isEmpty();
    }

    @Test
    void intervalsFollowTheRecentErrorsUnlessPooled() throws SQLException {
        execute("CREATE TABLE u AS SELECT ts, CASE WHEN ts < 2000 THEN 100 ELSE 1 END * value AS value FROM t");
        String fitId = fitModel("u", ", include_mean => false, time_to => 4999");

        for (String fromNewestRows : List.of("false", "true")) {
            String call = "arima_forecast(%s, 1, from_newest_rows => " + fromNewestRows;
            assertThat(queryNumber("std_error", call + ")", fitId)).isBetween(0.93, 1.07);
            assertThat(getWarnings(call + ")", fitId))
                    .singleElement()
                    .asString()
                    .contains("last 2048 readings");
            assertThat(queryNumber("std_error", call + ", variance => 'pooled')", fitId))
                    .isEqualTo(queryNumber("sqrt(residual_variance)", "arima_fits WHERE fit_id = %s", fitId));
            assertThat(getWarnings(call + ", variance => 'pooled')", fitId)).isEmpty();
        }
        assertThat(queryNumber("coverage", "arima_backtest(%s, 2, 500)", fitId)).isBetween(0.92, 0.98);
        assertThat(getWarnings("arima_backtest(%s, 2, 500)", fitId))
                .singleElement()
                .asString()
                .contains("500 of 500");
        assertThat(queryNumber("coverage", "arima_backtest(%s, 2, 500, variance => 'pooled')", fitId))
                .isEqualTo(1);
        assertThatThrownBy(() -> getWarnings("arima_forecast(%s, variance => 'last')", fitId))
                .hasMessageContainingAll("variance", "recent", "pooled");
    }

    @Test
    void consecutiveRowsKeepTheirOfficeHours() throws SQLException {
        execute("""
                CREATE TABLE u AS SELECT timestamp '2020-01-06' + ts * interval '1 hour' AS ts, value FROM t
                WHERE ts < 4 * 168 AND ts % 168 < 120 AND ts % 24 BETWEEN 9 AND 16""");
        String fitId = fitModel("u", ", on_gap => 'consecutive'");

        for (String fromNewestRows : List.of("false", "true")) {
            assertThat(queryRows(
                            "SELECT time FROM arima_forecast(%s, 9, from_newest_rows => %s) WHERE step IN (1, 8, 9)"
                                    .formatted(fitId, fromNewestRows)))
                    .containsExactly("2020-02-03 09:00:00", "2020-02-03 16:00:00", "2020-02-04 09:00:00");
        }
    }

    private String fitModel(String table, String options) throws SQLException {
        return queryRows("SELECT fit_id FROM arima_fit('%s', 'value', '(1,0,0)'%s)".formatted(table, options))
                .getFirst();
    }

    private double queryNumber(String column, String source, String fitId) throws SQLException {
        return Double.parseDouble(queryRows("SELECT " + column + " FROM " + source.formatted(fitId))
                .getFirst());
    }

    private List<String> getWarnings(String call, String fitId) throws SQLException {
        List<String> warnings = new ArrayList<>();
        try (var statement = connection.createStatement()) {
            statement.execute("SELECT * FROM " + call.formatted(fitId));
            for (SQLWarning warning = statement.getWarnings(); warning != null; warning = warning.getNextWarning()) {
                warnings.add(warning.getMessage());
            }
        }
        return warnings;
    }
}
