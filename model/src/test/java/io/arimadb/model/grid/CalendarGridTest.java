package io.arimadb.model.grid;

import static io.arimadb.model.grid.TestGrids.createSeries;
import static io.arimadb.model.grid.TestGrids.declareZone;
import static io.arimadb.model.grid.TestGrids.inferGrid;
import static io.arimadb.model.grid.TestGrids.listTimesAfter;
import static io.arimadb.model.grid.TestGrids.toKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Half months and business months. The dates are those of {@code pandas.date_range} with the named frequency. */
class CalendarGridTest {
    private static final String ZONE_ID = "Pacific/Auckland";
    private static final int STEP_COUNT = 4;

    private static final String SMS = """
            2022-11-01 2022-11-15 2022-12-01 2022-12-15 2023-01-01 2023-01-15 2023-02-01 2023-02-15 2023-03-01 2023-03-15
            2023-04-01 2023-04-15 2023-05-01 2023-05-15 2023-06-01 2023-06-15 2023-07-01 2023-07-15 2023-08-01 2023-08-15""";
    private static final String SME = """
            2023-05-31 2023-06-15 2023-06-30 2023-07-15 2023-07-31 2023-08-15 2023-08-31 2023-09-15 2023-09-30 2023-10-15
            2023-10-31 2023-11-15 2023-11-30 2023-12-15 2023-12-31 2024-01-15 2024-01-31 2024-02-15 2024-02-29 2024-03-15""";
    private static final String BMS = """
            2021-12-01 2022-01-03 2022-02-01 2022-03-01 2022-04-01 2022-05-02 2022-06-01 2022-07-01 2022-08-01 2022-09-01
            2022-10-03 2022-11-01 2022-12-01 2023-01-02 2023-02-01 2023-03-01 2023-04-03 2023-05-01 2023-06-01 2023-07-03""";
    private static final String BME = """
            2022-11-30 2022-12-30 2023-01-31 2023-02-28 2023-03-31 2023-04-28 2023-05-31 2023-06-30 2023-07-31 2023-08-31
            2023-09-29 2023-10-31 2023-11-30 2023-12-29 2024-01-31 2024-02-29 2024-03-29 2024-04-30 2024-05-31 2024-06-28""";
    private static final String BQE = """
            2019-09-30 2019-12-31 2020-03-31 2020-06-30 2020-09-30 2020-12-31 2021-03-31 2021-06-30 2021-09-30 2021-12-31
            2022-03-31 2022-06-30 2022-09-30 2022-12-30 2023-03-31 2023-06-30 2023-09-29 2023-12-29 2024-03-29 2024-06-28""";

    static Stream<Arguments> listCalendars() {
        return Stream.of(
                Arguments.argumentSet("SMS", "half a month", SMS),
                Arguments.argumentSet("SME", "half a month", SME),
                Arguments.argumentSet("BMS", "1 month, Monday to Friday", BMS),
                Arguments.argumentSet("BME", "1 month, Monday to Friday", BME),
                Arguments.argumentSet("BQE", "3 months, Monday to Friday", BQE));
    }

    @ParameterizedTest
    @MethodSource("listCalendars")
    void continuesTheCalendarAndCountsItsMissingReadings(String expectedInterval, String dates) {
        for (KeyType keyType : new KeyType[] {KeyType.DATE, KeyType.TIMESTAMP, KeyType.TIMESTAMPTZ}) {
            long[] times = parseKeys(dates, keyType);
            int rowCount = times.length - STEP_COUNT;
            long[] keys = IntStream.range(0, rowCount)
                    .filter(row -> row != 5)
                    .mapToLong(row -> times[row])
                    .toArray();

            SeriesPlan plan = createSeries(keys, keyType, OnGap.IGNORE, declareZone(ZONE_ID))
                    .plan();

            assertThat(plan.columns().formatInterval(plan.grid())).isEqualTo(expectedInterval);
            assertThat(plan.warning())
                    .startsWith(
                            "gap after time " + plan.columns().formatKey(times[4]) + " (1 gap and 1 missing reading");
            assertThat(listTimesAfter(plan.grid(), times[rowCount - 1], STEP_COUNT))
                    .isEqualTo(Arrays.copyOfRange(times, rowCount, times.length));
        }
    }

    @Test
    void oneRowOffTheBusinessDaysLeavesPlainMonths() {
        long[] keys = parseKeys(BMS, KeyType.DATE);
        keys[3]++;

        assertThat(inferGrid(keys, KeyType.DATE, declareZone(ZONE_ID)).kind()).isEqualTo(TimeGrid.Kind.MONTHS);
    }

    @Test
    void firstDaysThatAreAllWeekdaysArePlainMonths() {
        long[] keys = parseKeys("2021-01-01 2021-02-01 2021-03-01 2021-04-01", KeyType.DATE);

        assertThat(inferGrid(keys, KeyType.DATE, declareZone(ZONE_ID)).kind()).isEqualTo(TimeGrid.Kind.MONTHS);
    }

    private static long[] parseKeys(String dates, KeyType keyType) {
        ZoneId zone = keyType == KeyType.TIMESTAMPTZ ? ZoneId.of(ZONE_ID) : ZoneOffset.UTC;
        return Stream.of(dates.split("\\s+"))
                .map(LocalDate::parse)
                .mapToLong(date -> keyType == KeyType.DATE
                        ? date.toEpochDay()
                        : toKey(date.atTime(9, 0).atZone(zone)))
                .toArray();
    }
}
