package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BacktestFunctionsTest extends KeyedTableTestBase {
    private static final String TIME_TO = ", time_to => '2024-01-20 23:00'";

    private String searchId;
    private String fitId;

    /** The second tested day has no reading, and the third lacks one. */
    @BeforeEach
    void fitModels() throws SQLException {
        insertSeries("a", 700, "i NOT BETWEEN 504 AND 527 AND i <> 530");
        copySeries("a");
        searchId = queryRows("SELECT search_id FROM arima_fit('u', 'value', '%s; (0,1,0)[600]'%s)"
                        .formatted(ORDERS, TIME_TO))
                .getFirst();
        fitId = queryRows("SELECT fit_id FROM arima_fits WHERE rank = 1 AND search_id = " + searchId)
                .getFirst();
    }

    @Test
    void searchHasTheScoresOfItsFitsByRank() throws SQLException {
        String call =
                "arima_backtest(search_id => %s, steps => 24, origin_count => 5, level => 0.8)".formatted(searchId);

        assertThat(queryRows("SELECT rank, error IS NULL FROM " + call)).containsExactly("1|t", "2|t", "3|t", "null|f");
        for (String id : queryRows("SELECT fit_id FROM arima_fits WHERE rank > 0 AND search_id = " + searchId)) {
            assertThat(queryRows(
                            "SELECT steps, origin_count, mape, mae, rmse, coverage, naive_period, naive_mape, naive_mae, naive_rmse, reading_count FROM %s WHERE fit_id = %s"
                                    .formatted(call, id)))
                    .isEqualTo(queryRows("SELECT * FROM arima_backtest(%s, 24, 5, 0.8)".formatted(id)));
        }
        assertThatThrownBy(() -> execute("SELECT * FROM " + call.replace("origin_count => 5", "origin_count => 50")))
                .hasMessageContaining("too few rows");
    }

    @ParameterizedTest
    @CsvSource({"step, 24", "origin, 4", "time, 95"})
    void groupsAddUpToTheTotal(String grouping, int expectedCount) throws SQLException {
        String sums =
                "sum(reading_count), round(sum(mae * reading_count)::numeric, 8), round(sum(coverage * reading_count)), round(sum(naive_rmse ^ 2 * reading_count)::numeric, 8)";

        assertThat(queryRows("SELECT count(*), %s FROM arima_backtest(%s, 24, 5, group_by => '%s')"
                        .formatted(sums, fitId, grouping)))
                .isEqualTo(queryRows(
                        "SELECT %d, %s FROM arima_backtest(%s, 24, 5)".formatted(expectedCount, sums, fitId)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"likelihood", "consecutive"})
    void groupsOfEarlyReadingsHaveTheTimesOfTheForecast(String onGap) throws SQLException {
        execute("DROP TABLE u");
        execute("""
        CREATE TABLE u AS SELECT timestamp '2024-01-01' + i * interval '1 day' - (2 + i * 5 % 8) * interval '1 second' AS ts,
            sin(i * i) AS value FROM generate_series(0, 200) i""");
        String id = fitBestModel("u", ", time_to => '2024-06-01', on_gap => '%s'".formatted(onGap));

        assertThat(queryRows(
                        "SELECT time FROM arima_backtest(%s, 7, 1, group_by => 'time') ORDER BY step".formatted(id)))
                .isEqualTo(queryRows("SELECT time FROM arima_forecast(%s, 7) ORDER BY step".formatted(id)))
                .startsWith("2024-06-02 00:00:00");
    }

    @Test
    void groupsHaveTheTimesAndErrorsOfTheirForecasts() throws SQLException {
        String call = "arima_backtest(search_id => %s, steps => 24, origin_count => 3, group_by => '%s')";

        assertThat(queryRows("SELECT origin, step, time, reading_count FROM %s WHERE rank = 1"
                        .formatted(call.formatted(searchId, "origin"))))
                .containsExactly("1|null|2024-01-21 00:00:00|24", "3|null|2024-01-23 00:00:00|23");
        assertThat(queryRows("SELECT step, time, round(mae::numeric, 6) FROM %s WHERE rank = 1 AND origin = 1"
                        .formatted(call.formatted(searchId, "time"))))
                .isEqualTo(queryRows(
                        "SELECT step, time, round(abs(forecast - value)::numeric, 6) FROM arima_forecast(%s, 24) JOIN u ON ts = time ORDER BY 1"
                                .formatted(fitId)));
        assertSqlError("22023", () -> execute("SELECT * FROM " + call.formatted(searchId, "day")));
        assertSqlError(
                "54000",
                () -> execute("SELECT * FROM arima_backtest(%s, 1000, 1000, group_by => 'time')".formatted(fitId)));
        assertSqlError(
                "42883",
                () -> execute(
                        "SELECT * FROM arima_backtest(fit_id => 1, search_id => 1, steps => 1, origin_count => 1)"));
    }

    @Test
    void eachSeriesHasTheGroupsOfItsOwnTable() throws SQLException {
        insertSeries("long", 1500, "true");
        String options = TIME_TO + ", fourier => '24:1', transform => 'log'";
        execute("SELECT * FROM arima_fit_each('t', 'value', '%s', 'models'%s)".formatted(ORDERS, options));

        for (String meterId : List.of("a", "long")) {
            copySeries(meterId);
            String query = "SELECT origin, time, round(mape::numeric, 4) FROM %s, 24, 5, group_by => 'origin')";
            assertThat(queryRows(query.formatted("arima_backtest_each('models'")
                            + " WHERE series_id = '%s'".formatted(meterId)))
                    .hasSizeGreaterThan(3)
                    .isEqualTo(queryRows(query.formatted("arima_backtest(" + fitBestModel("u", options))));
        }
    }
}
