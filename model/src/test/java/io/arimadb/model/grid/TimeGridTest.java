package io.arimadb.model.grid;

import static io.arimadb.model.grid.TestGrids.DEFAULT_OPTIONS;
import static io.arimadb.model.grid.TestGrids.HOUR;
import static io.arimadb.model.grid.TestGrids.MINUTE;
import static io.arimadb.model.grid.TestGrids.createSeries;
import static io.arimadb.model.grid.TestGrids.createSessionOptions;
import static io.arimadb.model.grid.TestGrids.declareZone;
import static io.arimadb.model.grid.TestGrids.inferGrid;
import static io.arimadb.model.grid.TestGrids.toKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.TemporalAdjusters;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeGridTest {

    private static final LocalDate START = LocalDate.of(2023, 1, 1);

    static Stream<Arguments> listCalendars() {
        List<LocalDate> weekdays = START.datesUntil(START.plusYears(1))
                .filter(date -> date.getDayOfWeek().compareTo(DayOfWeek.SATURDAY) < 0)
                .toList();
        ZonedDateTime berlin = START.atStartOfDay(ZoneId.of("Europe/Berlin"));
        ZonedDateTime sydney = START.atStartOfDay(ZoneId.of("Australia/Sydney"));
        ZonedDateTime chicago = START.atTime(9, 0).atZone(ZoneId.of("America/Chicago"));
        ZoneId brisbane = ZoneId.of("Australia/Brisbane");
        LocalDate longAgo = LocalDate.of(1901, 3, 30);
        return Stream.of(
                createCase("1 month", KeyType.DATE, i -> START.plusMonths(i).toEpochDay()),
                createCase("1 month", KeyType.DATE, i -> longAgo.plusMonths(i).toEpochDay()),
                createCase(
                        "1 month",
                        KeyType.DATE,
                        i -> START.plusMonths(i).minusDays(1).toEpochDay()),
                createCase(
                        "3 months",
                        KeyType.DATE,
                        i -> START.plusMonths(3L * i).minusDays(1).toEpochDay()),
                createCase("1 year", KeyType.TIMESTAMP, i -> START.plusYears(i).toEpochDay() * 24 * HOUR + 6 * HOUR),
                createCase("28 days", KeyType.DATE, i -> START.plusWeeks(4L * i).toEpochDay()),
                createCase(
                        "1 day, Monday to Friday",
                        KeyType.DATE,
                        i -> weekdays.get(i).toEpochDay()),
                createCase(
                        "6 hours, Monday to Friday",
                        KeyType.TIMESTAMP,
                        i -> (weekdays.get(i / 4).toEpochDay() * 24 + i % 4 * 6L) * HOUR),
                createZonedCase("1 day", i -> berlin.plusDays(i)),
                createZonedCase("7 days", i -> chicago.plusWeeks(i)),
                createZonedCase("1 month", i -> sydney.plusMonths(i)),
                createZonedCase("1 month", i -> berlin.plusMonths(i).with(TemporalAdjusters.lastDayOfMonth())),
                createZonedCase("1 day, Monday to Friday", i -> weekdays.get(i).atStartOfDay(berlin.getZone())),
                createZonedCase("1 day, Monday to Friday", i -> weekdays.get(i).atStartOfDay(brisbane)),
                createZonedCase(
                        "6 hours, Monday to Friday",
                        i -> weekdays.get(i / 4).atStartOfDay(brisbane).plusHours(i % 4 * 6L)),
                createZonedCase(
                        "1 day, Monday to Friday",
                        i -> weekdays.get(i).atTime(22, 0).atZone(ZoneId.of("America/Lima"))),
                createZonedCase("1 month", i -> START.plusMonths(i).minusDays(1).atStartOfDay(brisbane)),
                createZonedCase("1 month", i -> chicago.minusYears(12).plusMonths(i)),
                createZonedCase("30 minutes", i -> berlin.plus(Duration.ofMinutes(30L * i))),
                createCase("7", KeyType.INTEGER, i -> 7L * i - 100));
    }

    @ParameterizedTest
    @MethodSource("listCalendars")
    void continuesTheCalendarAndCountsItsMissingReadings(
            String interval, KeyType keyType, String zoneId, IntToLongFunction calendar) {
        long[] keys = IntStream.range(0, 120)
                .filter(i -> i != 50 && i != 51)
                .mapToLong(calendar)
                .toArray();

        SeriesPlan plan = createSeries(keys, keyType, OnGap.INTERPOLATE, createSessionOptions(zoneId))
                .plan();

        assertThat(plan.columns().formatInterval(plan.grid())).isEqualTo(interval);
        assertThat(plan.statistics().missingCount()).isEqualTo(2);
        assertThat(plan.warning()).startsWith("gap after time " + plan.columns().formatKey(calendar.applyAsLong(49)));
        assertThat(IntStream.rangeClosed(1, 70)
                        .mapToLong(step -> plan.grid().getKeyAfter(keys[117], step))
                        .toArray())
                .containsExactly(IntStream.range(120, 190).mapToLong(calendar).toArray());
    }

    static Stream<Arguments> listJitteringCalendars() {
        long[] weekdays = listWeekdayKeys(200, 24 * HOUR);
        long start = START.toEpochDay() * 24 * HOUR;
        IntToLongFunction monthEnds = i -> START.plusMonths(i).toEpochDay() * 24 * HOUR - MINUTE;
        return Stream.of(
                Arguments.of("30 minutes", -120, 120, 17_520, (IntToLongFunction) i -> start + i * 30 * MINUTE),
                Arguments.of("30 minutes", -30, 30, 300, (IntToLongFunction) i -> start + i * 30 * MINUTE),
                Arguments.of("10 minutes", 0, 60, 3000, (IntToLongFunction) i -> start + 10L * i * MINUTE),
                Arguments.of("10 minutes", -60, 60, 3000, (IntToLongFunction) i -> start + 10L * i * MINUTE),
                Arguments.of("1 day", 0, 20, 800, (IntToLongFunction) i -> start + (24L * i + 7) * HOUR),
                Arguments.of("1 day, Monday to Friday", 0, 20, 800, (IntToLongFunction) i -> weekdays[i] + 7 * HOUR),
                Arguments.of("1 day, Monday to Friday", -20, 20, 800, (IntToLongFunction) i -> weekdays[i]),
                Arguments.of("1 month", 0, 20, 80, monthEnds));
    }

    @ParameterizedTest
    @MethodSource("listJitteringCalendars")
    void continuesTheCalendarThroughJitterAndGaps(
            String interval, int minDelay, int maxDelay, int count, IntToLongFunction calendar) {
        for (int seed = 1; seed <= 12; seed++) {
            Random random = new Random(seed);
            long[] keys = IntStream.range(0, count)
                    .filter(i -> i == 0 || i == count - 1 || random.nextDouble() > 0.05)
                    .mapToLong(i -> calendar.applyAsLong(i) + random.nextLong(minDelay, maxDelay + 1) * 1_000_000)
                    .toArray();

            SeriesPlan plan = toSeries(keys, KeyType.TIMESTAMP, OnGap.IGNORE).plan();

            assertThat(plan.columns().formatInterval(plan.grid())).isEqualTo(interval);
            assertThat(plan.statistics().missingCount()).isEqualTo(count - keys.length);
            assertThat(plan.grid().getKeyAfter(keys[keys.length - 1], 7)).isEqualTo(calendar.applyAsLong(count + 6));
        }
    }

    @ParameterizedTest
    @CsvSource({"60, 2, 5", "1800, 1, 20", "3600, 30, 50", "86400, 5, 55"})
    void metersThatAreSecondsLateKeepTheirMinute(int stepSeconds, int minDelay, int maxDelay) {
        Random random = new Random(1);
        long[] keys = LongStream.range(0, 200)
                .map(i -> 17 * MINUTE + (i * stepSeconds + random.nextLong(minDelay, maxDelay + 1)) * 1_000_000)
                .toArray();

        assertThat(inferGrid(keys, KeyType.TIMESTAMP, DEFAULT_OPTIONS).getKeyAfter(keys[199], 1))
                .isEqualTo(17 * MINUTE + 200L * stepSeconds * 1_000_000);
    }

    @ParameterizedTest
    @CsvSource({"1800, 20", "900000, 4000", "1000, 40"})
    void integerTimesMayJitter(long step, long maxDelay) {
        Random random = new Random(1);
        long[] keys = LongStream.range(0, 500)
                .map(i -> i * step + random.nextLong(maxDelay))
                .toArray();

        assertThat(inferGrid(keys, KeyType.INTEGER, DEFAULT_OPTIONS).getKeyAfter(keys[499], 1))
                .isEqualTo(500 * step);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.5, 0.7, 0.85})
    void gapsDoNotLengthenTheInterval(double missingShare) {
        Random random = new Random(1);
        long[] keys = LongStream.range(0, 2000)
                .filter(_ -> random.nextDouble() > missingShare)
                .map(i -> i * 30 * MINUTE)
                .toArray();

        assertThat(inferGrid(keys, KeyType.TIMESTAMP, DEFAULT_OPTIONS).step()).isEqualTo(30 * MINUTE);
    }

    @Test
    void delaysOfWholeMinutesDoNotMoveTheGrid() {
        for (int seed = 1; seed <= 12; seed++) {
            Random random = new Random(seed);
            long[] keys = LongStream.range(0, 300)
                    .map(i -> (30 * i + random.nextInt(3)) * MINUTE)
                    .toArray();

            assertThat(toSeries(keys, KeyType.TIMESTAMP, OnGap.ERROR)
                            .plan()
                            .grid()
                            .getKeyAfter(keys[299], 1))
                    .isEqualTo(9000 * MINUTE);
        }
    }

    @Test
    void phaseThatMovesOnceDoesNotChangeTheInterval() {
        Random random = new Random(1);
        long[] keys = LongStream.range(0, 300)
                .map(i -> (24 * i + (i < 170 ? 0 : 1)) * HOUR + random.nextLong(15 * MINUTE))
                .toArray();

        assertThat(toSeries(keys, KeyType.TIMESTAMP, OnGap.ERROR).plan().grid().step())
                .isEqualTo(24 * HOUR);
    }

    @ParameterizedTest
    @CsvSource({"20, 0", "53, 0", "20, 10", "53, 10"})
    void extraRowsAtTheFullHourDoNotTakeTheGrid(int minute, int maxDelaySeconds) {
        Random random = new Random(1);
        long[] keys = LongStream.concat(
                        LongStream.range(0, 1000)
                                .map(i ->
                                        i * HOUR + minute * MINUTE + random.nextLong(maxDelaySeconds + 1) * 1_000_000),
                        LongStream.range(1, 200).map(i -> 5 * i * HOUR))
                .sorted()
                .toArray();

        assertThat(toSeries(keys, KeyType.TIMESTAMP, OnGap.ERROR).plan().grid().phase())
                .isEqualTo(minute * MINUTE);
    }

    @ParameterizedTest
    @CsvSource({"0.4, 1, 1, 1", "0.4, 1, 300, 300", "1, 1, 60, 60", "1, 1, 1, 30", "0.4, 2, 1, 1", "0.7, 1, -60, -60"})
    void frequentExtraRowsDoNotSetTheInterval(
            double share, int extraRowCount, int minDelaySeconds, int maxDelaySeconds) {
        Random random = new Random(1);
        long[] keys = LongStream.range(0, 3000)
                .flatMap(i -> LongStream.iterate(
                                i * HOUR,
                                key -> key + random.nextLong(minDelaySeconds, maxDelaySeconds + 1) * 1_000_000)
                        .limit(random.nextDouble() < share ? 1 + extraRowCount : 1))
                .sorted()
                .toArray();

        SeriesPlan plan = toSeries(keys, KeyType.TIMESTAMP, OnGap.IGNORE).plan();

        assertThat(plan.grid().getKeyAfter(keys[keys.length - 1], 2)).isEqualTo(3001 * HOUR);
        assertThat(plan.statistics().readingCount()).isEqualTo(3000);
        assertThat(plan.statistics().missingCount()).isZero();
    }

    /** Each series is also at or just after midnight in a zone that later leaves Berlin's clock changes. */
    @ParameterizedTest
    @CsvSource({
        "2026-07-01T08:30, 184, 5",
        "2026-07-01T08:00, 184, 5",
        "2021-01-01T02:30, 1095, 7",
        "2021-01-01T02:00, 1095, 7",
        "2020-01-01T04:30, 1096, 5",
        "2020-01-01T04:00, 1096, 5"
    })
    void rareZoneDoesNotReplaceBerlin(LocalDateTime start, int dayCount, int daysPerWeek) {
        long[] times = IntStream.range(0, dayCount + 350)
                .mapToObj(start::plusDays)
                .filter(time -> time.getDayOfWeek().getValue() <= daysPerWeek)
                .mapToLong(time -> toKey(time.atZone(ZoneId.of("Europe/Berlin"))))
                .toArray();
        int rowCount = times.length - 50 * daysPerWeek;

        TimeGrid grid = inferGrid(Arrays.copyOf(times, rowCount), KeyType.TIMESTAMPTZ, declareZone("Europe/Berlin"));

        assertThat(IntStream.rangeClosed(1, times.length - rowCount)
                        .mapToLong(step -> grid.getKeyAfter(times[rowCount - 1], step))
                        .toArray())
                .as(grid.zoneId())
                .isEqualTo(Arrays.copyOfRange(times, rowCount, times.length));
    }

    @Test
    void longDelaysKeepMidnight() {
        Random random = new Random(1);
        long[] keys = LongStream.range(0, 400)
                .map(day -> 24 * day * HOUR + random.nextLong(10 * MINUTE, 110 * MINUTE))
                .toArray();

        assertThat(toSeries(keys, KeyType.TIMESTAMP, OnGap.ERROR).plan().grid().phase())
                .isZero();
    }

    @Test
    void jitteringMajorityKeepsItsPhaseBesideARounderMinority() {
        Random random = new Random(1);
        long[] keys = LongStream.range(0, 1000)
                .map(i -> i * HOUR + (i < 200 ? 0 : 17 * MINUTE) + random.nextLong(10_000_000))
                .toArray();

        assertThat(toSeries(keys, KeyType.TIMESTAMP, OnGap.ERROR).plan().grid().phase())
                .isEqualTo(17 * MINUTE);
    }

    @ParameterizedTest
    @CsvSource({"DATE, 0", "TIMESTAMP, 0", "TIMESTAMP, 60"})
    void threeDaysOfTheWeekHaveNoGrid(KeyType keyType, int maxDelaySeconds) {
        Random random = new Random(1);
        long[] keys = LongStream.range(0, 300)
                .map(i ->
                        (i / 3 * 7 + i % 3 * 2) * keyType.keysPerDay + random.nextLong(maxDelaySeconds + 1) * 1_000_000)
                .toArray();

        assertThatThrownBy(() -> toSeries(keys, keyType, OnGap.IGNORE)).hasMessageContaining("no regular interval");
    }

    @Test
    void earlyRowAfterAnExtraRowKeepsItsGridTime() {
        long[] keys = LongStream.concat(
                        LongStream.range(0, 500).map(i -> (30 * i - (i == 101 ? 2 : 0)) * MINUTE),
                        LongStream.of(3014 * MINUTE))
                .sorted()
                .toArray();

        assertThat(toSeries(keys, KeyType.TIMESTAMP, OnGap.ERROR).values()).hasSize(500);
    }

    @Test
    void namesAChangeToAnIntervalThatDoesNotDivideTheGrid() {
        long[] keys = LongStream.range(0, 4000)
                .map(i -> (i < 3000 ? 15 * i : 15_000 + 10 * i) * MINUTE)
                .toArray();

        assertThat(toSeries(keys, KeyType.TIMESTAMP, OnGap.IGNORE).plan().warning())
                .contains("it is mostly 15 minutes, but 10 minutes");
    }

    @Test
    void billingDatesAreMonthlyWhenTheirMostFrequentDayIsTheEarliest() {
        int[] days = {12, 18, 12, 17, 15, 12, 16, 14, 18, 12, 17, 13, 16};
        long[] keys = IntStream.range(0, 4 * days.length)
                .mapToLong(i -> START.plusMonths(i)
                        .withDayOfMonth(days[i % days.length])
                        .toEpochDay())
                .toArray();

        SeriesPlan plan = toSeries(keys, KeyType.DATE, OnGap.ERROR).plan();

        assertThat(plan.columns().formatInterval(plan.grid())).isEqualTo("1 month");
        assertThat(plan.grid().getKeyAfter(keys[keys.length - 1], 1))
                .isEqualTo(START.plusMonths(keys.length).withDayOfMonth(15).toEpochDay());
    }

    @Test
    void oneWeekendWithoutRowsIsAGap() {
        SeriesPlan plan = toSeries(listWeekdayKeys(2, 30 * MINUTE), KeyType.TIMESTAMP, OnGap.INTERPOLATE)
                .plan();

        assertThat(plan.grid().kind()).isEqualTo(TimeGrid.Kind.FIXED);
        assertThat(plan.warning()).contains("1 gap and 96 missing readings");
    }

    @ParameterizedTest
    @CsvSource({"30", "5", "1"})
    void weekdaysAreFoundAtEveryLength(int minuteCount) {
        for (int weekCount = 3; weekCount <= 70; weekCount++) {
            long[] keys = listWeekdayKeys(weekCount, minuteCount * MINUTE);

            assertThat(toSeries(keys, KeyType.TIMESTAMP, OnGap.ERROR)
                            .plan()
                            .grid()
                            .kind())
                    .as("%d weeks", weekCount)
                    .isEqualTo(TimeGrid.Kind.WEEKDAYS);
        }
    }

    @Test
    void wholeWeeksWithAGapAreNeverWeekdays() {
        long monday = START.plusDays(1).toEpochDay() * 24 * HOUR;
        for (int weekCount = 1; weekCount <= 70; weekCount++) {
            long[] keys = LongStream.range(0, weekCount * 336L + 129)
                    .filter(i -> i != 5)
                    .map(i -> monday + i * 30 * MINUTE)
                    .toArray();

            assertThat(toSeries(keys, KeyType.TIMESTAMP, OnGap.INTERPOLATE)
                            .plan()
                            .grid()
                            .kind())
                    .isEqualTo(TimeGrid.Kind.FIXED);
        }
    }

    @Test
    void equallyLongYearsAreYears() {
        long[] keys = IntStream.of(2021, 2022, 2023, 2024)
                .mapToLong(year -> LocalDate.of(year, 1, 1).toEpochDay())
                .toArray();

        assertThat(toSeries(keys, KeyType.DATE, OnGap.ERROR).plan().grid().getKeyAfter(keys[3], 1))
                .isEqualTo(LocalDate.of(2025, 1, 1).toEpochDay());
    }

    @Test
    void keepsALateReadingAndLeavesOutAnExtraOne() {
        long[] keys = {
            0, HOUR, 2 * HOUR - MINUTE, 2 * HOUR, 3 * HOUR, 4 * HOUR, 5 * HOUR, 6 * HOUR, 7 * HOUR + 2 * MINUTE
        };

        PreparedSeries series = toSeries(keys, KeyType.TIMESTAMP, OnGap.ERROR);

        assertThat(series.values()).containsExactly(0, 1, 3, 4, 5, 6, 7, 8);
        assertThat(series.plan().grid().getKeyAfter(keys[8], 1)).isEqualTo(8 * HOUR);
        assertThat(series.plan().warning())
                .contains("time " + keys[2] + " is off the interval of 1 hour", "2 rows", "1 moved", "1 left out");
    }

    @ParameterizedTest
    @CsvSource({"30, 8, '1 hour, but 15 minutes'", "10, 80, '15 minutes, but 1 hour'"})
    void namesAChangeOfInterval(int hourCount, int quarterCount, String expected) {
        long[] keys = LongStream.concat(
                        LongStream.range(0, hourCount).map(i -> i * HOUR),
                        LongStream.range(0, quarterCount).map(i -> hourCount * HOUR + i * 15 * MINUTE))
                .toArray();

        assertThat(toSeries(keys, KeyType.TIMESTAMP, OnGap.BRIDGE).plan().warning())
                .contains("the interval changes", expected);
    }

    @Test
    void roundsTheIntervalOfJitteringTimes() {
        Random random = new Random(1);
        long[] keys = LongStream.range(0, 50_000)
                .map(i -> i * 5 * MINUTE + random.nextLong(-4_000_000, 4_000_000))
                .toArray();

        PreparedSeries series = toSeries(keys, KeyType.TIMESTAMP, OnGap.ERROR);

        assertThat(series.values()).hasSize(keys.length);
        assertThat(series.plan().grid().getKeyAfter(keys[49_999], 1)).isEqualTo(50_000 * 5 * MINUTE);
    }

    @Test
    void timesWithoutAnIntervalAreRefusedUnlessConsecutiveOrStoredEarlier() {
        long[] keys = new Random(1).longs(500, 0, 1L << 40).sorted().toArray();

        PreparedSeries series = createSeries(keys, KeyType.TIMESTAMP, OnGap.BRIDGE, GridOptions.NONE);

        assertThat(series.values()).hasSize(500);
        assertThat(series.plan().warning()).contains("no regular interval");
        assertThatThrownBy(() -> toSeries(keys, KeyType.TIMESTAMP, OnGap.BRIDGE))
                .hasMessageContainingAll("time_interval and time_origin", "'consecutive'");
        assertThat(toSeries(keys, KeyType.TIMESTAMP, OnGap.CONSECUTIVE).plan().warning())
                .isEmpty();
    }

    @Test
    void bridgesAnyGapWithFewRowsUnlessMostReadingsAreMissing() {
        long[] keys = LongStream.concat(LongStream.of(Long.MIN_VALUE), LongStream.range(0, 5000))
                .toArray();
        long[] officeHours =
                LongStream.range(0, 240).filter(hour -> hour % 24 < 9).toArray();

        assertThat(LongStream.of(3, 100, 10_000).map(GapFill.BRIDGE::getLength)).containsExactly(3L, 16L, 100L);
        assertThat(toSeries(keys, KeyType.INTEGER, OnGap.BRIDGE).values()).hasSize(5001 + 4096);
        PreparedSeries sparse = toSeries(officeHours, KeyType.INTEGER, OnGap.BRIDGE);
        assertThat(sparse.values()).hasSize(90);
        assertThat(sparse.plan().warning()).contains("most readings are missing", "'consecutive'");
    }

    @Test
    void statisticsAndRowsDoNotDependOnTheChunks() {
        Random random = new Random(2);
        TimeGrid grid = new TimeGrid(TimeGrid.Kind.FIXED, 8, 3, 0, 0, "");
        for (int trial = 0; trial < 300; trial++) {
            long[] keys = new long[60];
            long spacing = 8;
            for (int i = 1; i < keys.length; i++) {
                spacing = random.nextInt(4) == 0 ? 1 + random.nextInt(20) : spacing;
                keys[i] = keys[i - 1] + spacing;
            }
            GridSelection whole = new GridSelection(grid, null, null);
            GridStatistics merged = GridStatistics.EMPTY;
            LongStream.Builder keptKeys = LongStream.builder();
            for (int start = 0, end; start < keys.length; start = end) {
                end = Math.min(keys.length, start + 1 + random.nextInt(6));
                GridSelection part = new GridSelection(
                        grid, start == 0 ? null : keys[start - 1], end == keys.length ? null : keys[end]);
                Readings rows =
                        new Readings(Arrays.copyOfRange(keys, start, end), new double[end - start], end - start);
                merged = merged.append(
                        part.describeRows(KeyRuns.of(rows), row -> rows.values()[row], GapFill.BRIDGE),
                        grid,
                        GapFill.BRIDGE);
                Readings kept = part.selectReadings(rows);
                Arrays.stream(kept.keys(), 0, kept.count()).forEach(keptKeys);
            }
            Readings rows = new Readings(keys, new double[keys.length], keys.length);
            Readings kept = whole.selectReadings(rows);
            long[] expectedKeys = Arrays.copyOf(kept.keys(), kept.count());

            assertThat(merged)
                    .isEqualTo(whole.describeRows(KeyRuns.of(rows), row -> rows.values()[row], GapFill.BRIDGE));
            assertThat(keptKeys.build().toArray()).isEqualTo(expectedKeys);
            assertThat(Arrays.stream(expectedKeys).map(grid::getIndex).toArray())
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void adviceOnManyDuplicatesDoesNotAverageSeries() {
        Readings zones = new Readings(new long[] {1, 1, 2, 2, 3, 3}, new double[6], 6);
        SeriesColumns columns = new SeriesColumns(KeyType.DATE, Long::toString, List.of("zone"));

        assertThatThrownBy(() ->
                        PreparedSeries.create(zones, new RowOptions(0, 9, OnDuplicate.ERROR, OnGap.BRIDGE), columns))
                .hasMessageContainingAll("column \"zone\"", "--period-column")
                .hasMessageNotContaining("on_duplicate");
    }

    private static long[] listWeekdayKeys(int weekCount, long step) {
        long monday = START.plusDays(1).toEpochDay() * 24 * HOUR;
        return LongStream.range(0, weekCount * 7 * 24 * HOUR / step)
                .filter(i -> i * step / (24 * HOUR) % 7 < 5)
                .map(i -> monday + i * step)
                .toArray();
    }

    private static Arguments createCase(String interval, KeyType keyType, IntToLongFunction calendar) {
        return Arguments.of(interval, keyType, "UTC", calendar);
    }

    private static Arguments createZonedCase(String interval, IntFunction<ZonedDateTime> calendar) {
        IntToLongFunction keys = i -> toKey(calendar.apply(i));
        return Arguments.of(
                interval, KeyType.TIMESTAMPTZ, calendar.apply(0).getZone().getId(), keys);
    }

    private static PreparedSeries toSeries(long[] keys, KeyType keyType, OnGap onGap) {
        return createSeries(keys, keyType, onGap, DEFAULT_OPTIONS);
    }
}
