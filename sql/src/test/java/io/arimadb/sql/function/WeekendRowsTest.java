package io.arimadb.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A model of the hours from Monday to Friday, whose series gets rows on a weekend. */
class WeekendRowsTest extends KeyedTableTestBase {
    private static final String WEEKDAYS = "i / 24 % 7 < 5";

    /** The longer series has several chunks. */
    @ParameterizedTest
    @ValueSource(ints = {4, 20})
    void weekendRowIsNotMondaysReading(int weekCount) throws SQLException {
        // The second Monday lacks its first hour.
        insertSeries("plant", 168 * weekCount, WEEKDAYS + " AND i <> 168");
        execute("SELECT * FROM arima_fit_each('t', 'value', '(1,0,0)', 'models')");
        String fitId = fitBestModel("t", "");
        String query = """
        SELECT time, forecast FROM arima_forecast(%1$s, 3, from_newest_rows => true)
        UNION ALL SELECT time, value FROM arima_fill(%1$s)
        UNION ALL SELECT time, forecast FROM arima_forecast_each('models', 3, from_newest_rows => true)
        UNION ALL SELECT time, value FROM arima_fill_each('models') ORDER BY 1, 2""".formatted(fitId);
        List<String> expected = queryRows(query);

        execute(
                "INSERT INTO t SELECT 'plant', timestamp '2024-01-06' + i * interval '7 days', -50 FROM generate_series(0, %d) i"
                        .formatted(weekCount - 1));

        assertThat(queryRows(query)).hasSize(8).isEqualTo(expected);
    }

    @Test
    void consecutiveRowsThatEndOnSaturdayContinueOnMonday() throws SQLException {
        insertSeries("plant", 168 * 4, WEEKDAYS);
        String fitId = fitBestModel("t", ", on_gap => 'consecutive'");

        execute("INSERT INTO t VALUES ('plant', '2024-01-27 10:00', 10)");

        assertThat(queryRows("SELECT time FROM arima_forecast(%s, 1, from_newest_rows => true)".formatted(fitId)))
                .containsExactly("2024-01-29 00:00:00");
    }

    /** Cairo skips the hour from 00:00 on Friday, 2024-04-26. The value is the local hour, so each forecast shows its position in the season. */
    @ParameterizedTest
    @ValueSource(strings = {"", ", fourier => '7:1'"})
    void forecastOmitsTheHourThatAClockChangeSkips(String options) throws SQLException {
        execute("""
        CREATE TABLE u AS SELECT 'plant' AS meter_id, timestamptz '2024-03-04 00:00+02' + i * interval '1 hour' AS ts, i % 24 + sin(i * i) / 100 AS value
        FROM generate_series(0, 24 * 52 + 22) i WHERE""" + " " + WEEKDAYS);
        execute(
                "DROP TABLE t; CREATE TABLE t (meter_id text, ts timestamptz, value float8, PRIMARY KEY (meter_id, ts))");
        execute("INSERT INTO t SELECT * FROM u");
        String arguments = ", time_zone => 'Africa/Cairo'" + options;
        execute("SELECT * FROM arima_fit_each('t', 'value', '(0,0,0)(0,1,0)[24]', 'models'%s)".formatted(arguments));
        String fitId = queryRows(
                        "SELECT fit_id FROM arima_fit('t', 'value', '(0,0,0)(0,1,0)[24]'%s)".formatted(arguments))
                .getFirst();

        for (String call : List.of(
                "arima_forecast(%s, 3)".formatted(fitId),
                "arima_forecast(%s, 3, from_newest_rows => true)".formatted(fitId),
                "arima_forecast_each('models', 3)",
                "arima_forecast_each('models', 3, from_newest_rows => true)")) {
            assertThat(queryRows(
                            "SELECT step || ' ' || (time AT TIME ZONE 'UTC') || ' ' || round(forecast) FROM " + call))
                    .as(call)
                    .containsExactly("1 2024-04-25 21:00:00 23", "2 2024-04-25 22:00:00 1", "3 2024-04-25 23:00:00 2");
        }
    }

    @Test
    void declaredWeekdaysRefuseASeriesOfWeekends() throws SQLException {
        insertSeries("plant", 168 * 4, "i / 24 % 7 = 5");

        assertThat(
                        queryRows(
                                "SELECT error FROM arima_fit('t', 'value', '(1,0,0)', time_interval => '1 hour, Monday to Friday', time_origin => '2024-01-01')"))
                .singleElement()
                .asString()
                .contains("too few rows");
    }
}
