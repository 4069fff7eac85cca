package io.arimadb.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The periods and differences that {@code orders => 'auto'} chooses for merged series and beside regressors. */
class AutomaticPeriodsTest extends KeyedTableTestBase {
    @ParameterizedTest
    @CsvSource({"concatenate, likelihood, 140", "concatenate, consecutive, 140", "pool, likelihood, 42"})
    void mergedSeriesGetThePeriodOfTheirCalendar(String mode, String onGap, int dayCount) throws SQLException {
        execute("""
        INSERT INTO t SELECT 'm' || size, timestamp '2024-01-01' + i * interval '1 day', size * size * (100 + 4 * (i %% 7 / 5) + 3 * sin(i * i + size))
        FROM generate_series(1, 4) size, generate_series(0, %d) i""".formatted(dayCount - 1));

        assertThat(queryRows(
                        "SELECT DISTINCT seasonal_periods FROM arima_fit('t', 'value', 'auto', series_mode => '%s', on_gap => '%s') WHERE seasonal_periods <> '{}'"
                                .formatted(mode, onGap)))
                .containsExactly("{7}");
    }

    /** A weekly difference removes {@code weekend}, a drift depends on the differences of {@code trend}, and a mean on the two flags together. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            364  | regressors => '{weekend}'
            1100 | regressors => '{weekend}'
            364  | regressors => '{trend}', include_mean => true
            364  | regressors => '{weekend, weekday}', include_mean => false
            """)
    void everyOrderDeterminesTheRegressors(int dayCount, String options) throws SQLException {
        execute("""
        CREATE TABLE u AS SELECT date '2024-01-01' + i AS day, i %% 7 > 4 AS weekend, i %% 7 <= 4 AS weekday, i AS trend,
            100 + 3 * (i %% 7) * (3 - i %% 7) + sum(sin(i * i)) OVER (ORDER BY i) AS value
        FROM generate_series(0, %d) i""".formatted(dayCount - 1));

        assertThat(queryRows("SELECT error FROM arima_fit('u', 'value', 'auto', %s)".formatted(options)))
                .hasSize(12)
                .containsOnly("null");
    }

    @Test
    void seriesWithoutNoiseAreContinued() throws SQLException {
        execute("""
        CREATE TABLE u AS SELECT meter_id, timestamp '2024-01-01' + i * interval '1 hour' AS ts,
            CASE meter_id WHEN 'lamp' THEN 0.9 * (i % 24 / 16) WHEN 'register' THEN 7200 + 0.25 * i WHEN 'parabola' THEN i * i / 100.0
                ELSE floor(7200 + 1.25 * i) END::float8 AS value
        FROM (VALUES ('lamp'), ('register'), ('parabola'), ('rounded')) AS meters(meter_id), generate_series(0, 119) i""");
        execute("INSERT INTO t SELECT * FROM u");

        execute("SELECT * FROM arima_fit_each('t', 'value', 'auto', 'models', time_to => '2024-01-04 23:00')");

        assertThat(queryRows("""
        SELECT series_id, count(*) FILTER (WHERE abs(forecast - value) < 0.1)
        FROM arima_forecast_each('models', 24) LEFT JOIN t ON meter_id = series_id AND ts = time GROUP BY 1 ORDER BY 1""")).containsExactly("lamp|24", "parabola|24", "register|24", "rounded|24");
    }
}
