package io.arimadb.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code time_zone}, {@code time_interval} and {@code time_origin}. The time of a test's row is an expression in its index {@code i}. */
class TimeGridOptionsTest extends SqlTestBase {
    private static final String FIT = "arima_fit('t', 'value', '(1,0,0)'%s)";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Europe/Berlin    | 2024-04-01 00:00 | 209 |    0 | 2024-10-27 00:00:00 | 2024-10-29 00:00:00
            America/New_York | 2024-01-01 02:15 | 306 |    0 | 2024-11-02 02:15:00 | 2024-11-04 02:15:00
            Asia/Kolkata     | 2024-01-01 00:00 | 200 | 1800 | 2024-07-19 00:00:00 | 2024-07-21 00:00:00
            """)
    void localDaysNeedTheirZone(
            String zone, String start, int rowCount, int jitterSeconds, String expectedFirst, String expectedLast)
            throws SQLException {
        createTable(
                rowCount,
                "((timestamp '%s' + i * interval '1 day') AT TIME ZONE '%s') + (i * i * 7919 %% %d - %d) * interval '1 second'"
                        .formatted(start, zone, 2 * jitterSeconds + 1, jitterSeconds));
        String localTime = "time::timestamptz AT TIME ZONE '%s'".formatted(zone);

        assertThat(queryFit("status, error", "")).startsWith("failed|").contains("set time_zone");
        assertThat(queryForecast(localTime, ", time_zone => '%s'".formatted(zone), 3))
                .startsWith(expectedFirst)
                .endsWith(expectedLast);
        execute("SET TIME ZONE '%s'".formatted(zone));
        assertThat(queryFit("time_zone, time_interval", "")).isEqualTo(zone + "|1 day");
        assertThat(queryForecast(localTime, "", 3)).startsWith(expectedFirst).endsWith(expectedLast);
    }

    @Test
    void modelKeepsItsZoneInAnotherSessionAndOnNewerRows() throws SQLException {
        createTable(400, "(timestamp '2024-04-01' + i * interval '1 day') AT TIME ZONE 'Europe/Berlin'");
        String arguments = ", time_zone => 'europe/berlin', time_to => '2024-10-26'";
        assertThat(queryFit("row_count", arguments)).isEqualTo("209");
        String fitId = queryFit("fit_id", arguments);
        execute("SET TIME ZONE 'America/New_York'");

        assertThat(queryRows(
                        "SELECT time AT TIME ZONE 'Europe/Berlin' FROM arima_forecast(%s, 200, from_newest_rows => true) WHERE step = 200"
                                .formatted(fitId)))
                .containsExactly("2025-11-21 00:00:00");
    }

    @Test
    void jitteredHoursNeedAGridOrCountAsConsecutive() throws SQLException {
        createTable(
                9,
                "timestamp '2024-01-01' + i * interval '1 hour' + (i * i * 7919 % 1601 - 800) * interval '1 second'");
        String grid = ", time_interval => interval '1 hour', time_origin => '2000-01-01'";

        assertThat(queryFit("error", "")).contains("set time_interval and time_origin", "'consecutive'");
        assertThat(queryFit("row_count", ", on_gap => 'consecutive'")).isEqualTo("9");
        assertThat(queryFit("time_interval, time_origin, time_zone", grid))
                .isEqualTo("1 hour|2000-01-01 00:00:00|null");
        assertThat(queryForecast("time", grid, 2)).containsExactly("2024-01-01 09:00:00", "2024-01-01 10:00:00");
    }

    @Test
    void gapsAndCorrelogramsUseTheDeclaredGrid() throws SQLException {
        createTable(50, "20 * i");

        assertThat(queryRows("SELECT count(*) FROM arima_gaps('t', 'value', time_interval => 10)"))
                .containsExactly("49");
        assertThat(queryRows("SELECT acf IS NULL FROM arima_acf('t', 'value', 2, time_interval => 10) ORDER BY lag"))
                .containsExactly("t", "f");
    }

    @Test
    void halfMonthsContinue() throws SQLException {
        createTable(36, "(date '2022-01-01' + i / 2 * interval '1 month')::date + i % 2 * 14");

        assertThat(queryFit("time_interval, warning", "")).isEqualTo("half a month|null");
        assertThat(queryForecast("time", "", 4))
                .containsExactly("2023-07-01", "2023-07-15", "2023-08-01", "2023-08-15");
    }

    @Test
    void firstBusinessDaysContinue() throws SQLException {
        String month = "(date '2021-01-01' + i * interval '1 month')::date";
        createTable(27, "%s + CASE extract(isodow FROM %1$s) WHEN 6 THEN 2 WHEN 7 THEN 1 ELSE 0 END".formatted(month));

        assertThat(queryFit("time_interval, warning", "")).isEqualTo("1 month, Monday to Friday|null");
        assertThat(queryForecast("time", "", 4))
                .containsExactly("2023-04-03", "2023-05-01", "2023-06-01", "2023-07-03");
    }

    @Test
    void takesEveryIntervalThatItShows() throws SQLException {
        createTable(2000, "timestamp '2000-01-01' + i * interval '1 day'");

        for (String interval : List.of(
                "36 hours",
                "7 days",
                "1 day, Monday to Friday",
                "1 year",
                "half a month",
                "3 months, Monday to Friday")) {
            assertThat(queryFit(
                            "status, time_interval",
                            ", time_interval => '%s', time_origin => '2000-03-01'".formatted(interval)))
                    .isEqualTo("complete|" + interval);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            time_zone => 'Mars/Olympus'                 | time_zone must be a zone such as Europe/Berlin
            time_interval => 'often'                    | time_interval must be a positive number of days or months
            time_interval => '0 days'                   | it is not positive
            time_interval => '-1 month'                 | it is not positive
            time_interval => '12 hours'                 | the time column holds dates
            time_interval => '1 month 1 day'            | it mixes months with a shorter unit
            time_interval => '2 days, Monday to Friday' | must divide a day
            time_interval => '2000000000 days'          | it is over 1000 years
            time_origin => 'soon'                       | time_origin must be a value of the time column
            """)
    void refusesInvalidArguments(String argument, String expectedMessage) throws SQLException {
        createTable(20, "date '2024-01-01' + i");

        assertThatThrownBy(() -> queryFit("status", ", " + argument)).hasMessageContaining(expectedMessage);
    }

    @Test
    void madlibNeedsNoZone() throws SQLException {
        createTable(400, "(timestamp '2024-04-01' + i * interval '1 day') AT TIME ZONE 'Europe/Berlin'");

        execute("BEGIN; SELECT madlib.arima_train('t', 'm', 'ts', 'value', NULL, FALSE, ARRAY[1, 0, 0])");

        assertThat(queryRows("SELECT count(*) FROM m_residual")).containsExactly("400");
        execute("ROLLBACK");
    }

    @Test
    void namesAGapOnTheClockOfTheTimeZone() throws SQLException {
        execute(
                "CREATE TABLE u AS SELECT timestamptz '2024-01-01 00:00+11' + i * interval '1 hour' AS ts, sin(i * i) AS value FROM generate_series(0, 199) i WHERE i <> 100");

        assertThat(
                        queryRows(
                                "SELECT error FROM arima_fit('u', 'value', '(1,0,0)', on_gap => 'error', time_zone => 'Australia/Melbourne')"))
                .singleElement(STRING)
                .contains("gap after time 2024-01-05 03:00:00+11 ");
    }

    private void createTable(int rowCount, String timeExpression) throws SQLException {
        execute("SELECT arima_generate('u', %d, ar => '{0.5}')".formatted(rowCount));
        execute("CREATE TABLE t AS SELECT %s AS ts, value FROM (SELECT ts::integer AS i, value FROM u) indexed"
                .formatted(timeExpression));
    }

    private String queryFit(String columns, String arguments) throws SQLException {
        return queryRows("SELECT %s FROM %s".formatted(columns, FIT.formatted(arguments)))
                .getFirst();
    }

    private List<String> queryForecast(String column, String arguments, int stepCount) throws SQLException {
        return queryRows("SELECT %s FROM arima_forecast(%s, %d) ORDER BY step"
                .formatted(column, queryFit("fit_id", arguments), stepCount));
    }
}
