package io.arimadb.model.grid;

import static io.arimadb.model.grid.TestGrids.createSeries;
import static io.arimadb.model.grid.TestGrids.createSessionOptions;
import static io.arimadb.model.grid.TestGrids.declareZone;
import static io.arimadb.model.grid.TestGrids.listTimesAfter;
import static io.arimadb.model.grid.TestGrids.toKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ArimadbException;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The grids of a timestamptz whose times follow a local calendar. */
class ZonedGridTest {
    private static final LocalDateTime MONDAY = LocalDateTime.of(2018, 1, 1, 0, 0);
    private static final List<String> ZONE_IDS = List.of(
            "UTC",
            "America/New_York",
            "Europe/London",
            "Europe/Helsinki",
            "Pacific/Auckland",
            "Australia/Adelaide",
            "Asia/Kolkata");

    static Stream<Arguments> listCalendars() {
        return Stream.of(
                createCase("hours of weekdays", 7000, 0, i -> getWeekdayTime(i, 24)),
                createCase("jittering hours of weekdays", 3000, 120, i -> getWeekdayTime(i, 24)),
                createCase("minutes of weekdays", 120_000, 0, i -> getWeekdayTime(i, 1440)),
                createCase(
                        "weekdays at 23:00", 300, 0, i -> getWeekdayTime(i, 1).withHour(23)),
                createCase("jittering days", 400, 300, i -> MONDAY.plusDays(i).withHour(9)),
                createCase(
                        "jittering quarter ends",
                        32,
                        20,
                        i -> MONDAY.plusMonths(3L * i).minusDays(1)),
                createCase(
                        "month ends at 00:30",
                        60,
                        0,
                        i -> MONDAY.plusMonths(i).minusDays(1).withMinute(30)));
    }

    @ParameterizedTest
    @MethodSource("listCalendars")
    void continuesTheLocalCalendar(int timeCount, int jitterSeconds, IntFunction<LocalDateTime> calendar) {
        for (String zoneId : ZONE_IDS) {
            IntToLongFunction schedule =
                    i -> calendar.apply(i).atZone(ZoneId.of(zoneId)).toEpochSecond() * 1_000_000;
            Random random = new Random(1);
            long[] keys = IntStream.range(0, timeCount)
                    .filter(i -> i == 0 || i == timeCount - 1 || random.nextDouble() > 0.05)
                    .mapToLong(i ->
                            schedule.applyAsLong(i) + random.nextLong(-jitterSeconds, jitterSeconds + 1) * 1_000_000)
                    .toArray();

            SeriesPlan plan = createSeries(keys, KeyType.TIMESTAMPTZ, OnGap.IGNORE, createSessionOptions(zoneId))
                    .plan();

            assertThat(plan.statistics().getOmittedCount()).as(zoneId).isZero();
            assertThat(plan.statistics().missingCount()).as(zoneId).isEqualTo(timeCount - keys.length);
            for (int step = 1; step <= timeCount; step += 1 + timeCount / 997) {
                assertThat(plan.grid().getKeyAfter(keys[keys.length - 1], step))
                        .as("step %d in %s", step, zoneId)
                        .isEqualTo(schedule.applyAsLong(timeCount - 1 + step));
            }
        }
    }

    @Test
    void wideJitterKeepsMidnightAtHalfHourOffsets() {
        continuesTheLocalCalendar(500, 1200, MONDAY::plusDays);
    }

    /** These rows are also within two hours after midnight in Amsterdam, which has the same clock changes. */
    @ParameterizedTest
    @ValueSource(ints = {100, 200, 300})
    void wideJitterAroundMidnightInLondonKeepsItsHour(int rowCount) {
        IntToLongFunction schedule =
                i -> getWeekdayTime(i, 1).atZone(ZoneId.of("Europe/London")).toEpochSecond() * 1_000_000;
        for (int seed = 0; seed < 10; seed++) {
            Random random = new Random(seed);
            long[] keys = IntStream.range(0, rowCount)
                    .mapToLong(i -> schedule.applyAsLong(i) + random.nextLong(-2160, 2161) * 1_000_000)
                    .toArray();

            TimeGrid grid = inferGrid(keys, ZoneId.of("Europe/London"));

            assertThat(grid.getKeyAfter(keys[rowCount - 1], 1))
                    .as("seed %d", seed)
                    .isEqualTo(schedule.applyAsLong(rowCount));
        }
    }

    /** These rows also follow a rounder time in UTC, or midnight in another zone, on the previous date. */
    @ParameterizedTest
    @CsvSource({
        "Asia/Kolkata, -25, 25",
        "Asia/Kolkata, -36, 36",
        "Australia/Adelaide, -25, 25",
        "Australia/Adelaide, 0, 45",
        "America/St_Johns, -25, 25",
        "Asia/Kathmandu, -10, 10",
        "Europe/London, -50, 50"
    })
    void wideJitterKeepsLocalMidnight(ZoneId zone, int minDelayMinutes, int maxDelayMinutes) {
        IntToLongFunction schedule = i -> getWeekdayTime(i, 1).atZone(zone).toEpochSecond() * 1_000_000;
        for (int seed = 0; seed < 10; seed++) {
            Random random = new Random(seed);
            long[] keys = IntStream.range(0, 290)
                    .mapToLong(i -> schedule.applyAsLong(i)
                            + random.nextLong(60L * minDelayMinutes, 60L * maxDelayMinutes + 1) * 1_000_000)
                    .toArray();

            assertThat(inferGrid(keys, zone).getKeyAfter(keys[keys.length - 1], 1))
                    .as("seed %d", seed)
                    .isEqualTo(schedule.applyAsLong(keys.length));
        }
    }

    /** No row is within the hours of a clock change, so only midnight tells Los Angeles from New York. */
    @ParameterizedTest
    @CsvSource({"3, 27", "5, 55", "15, 75", "10, 110"})
    void delayedMidnightKeepsItsZone(int minDelayMinutes, int maxDelayMinutes) {
        long minute = 60_000_000;
        IntToLongFunction schedule = i -> MONDAY.plusMonths(36L + i)
                        .atZone(ZoneId.of("America/Los_Angeles"))
                        .toEpochSecond()
                * 1_000_000;
        Random random = new Random(1);
        long[] keys = IntStream.range(0, 60)
                .mapToLong(i ->
                        schedule.applyAsLong(i) + random.nextLong(minDelayMinutes * minute, maxDelayMinutes * minute))
                .toArray();

        TimeGrid grid = inferGrid(keys, ZoneId.of("America/Los_Angeles"));

        for (int step = 1; step <= 12; step++) {
            assertThat(grid.getKeyAfter(keys[59], step) - schedule.applyAsLong(59 + step))
                    .as("step %d in %s", step, grid.zoneId())
                    .isBetween(0L, maxDelayMinutes * minute);
        }
    }

    /** The rows span two changes in spring, at which they also fit 01:15 in the next zone to the west, and one in autumn, at which they do not. */
    @ParameterizedTest
    @CsvSource({
        "America/New_York, 02:15",
        "America/New_York, 02:00",
        "America/Chicago, 02:15",
        "America/Los_Angeles, 02:30"
    })
    void skippedTimeDoesNotChangeTheZone(ZoneId zone, LocalTime time) {
        assertDailyScheduleContinues(zone, time, 500);
    }

    /** The rows span only a change in spring, and so equal those of 02:15 in New York. */
    @ParameterizedTest
    @CsvSource({"America/Chicago, 01:15", "America/Denver, 00:15"})
    void sessionDecidesBetweenZonesWithEqualRows(ZoneId zone, LocalTime time) {
        assertDailyScheduleContinues(zone, time, 200);
    }

    /** The first two span no clock change, and the third equals 01:15 in Chicago. */
    @ParameterizedTest
    @CsvSource({
        "Europe/Berlin,       2024-04-01T00:00, 209,  0",
        "Asia/Kolkata,        2024-01-01T00:00, 200, 30",
        "America/New_York,    2024-01-01T02:15, 306,  0",
        "America/New_York,    2024-01-01T09:00,  70,  0",
        "Europe/Berlin,       2023-01-01T09:00, 700, 20",
        "Australia/Lord_Howe, 2023-01-01T09:00, 700,  0"
    })
    void localDaysAreRefusedInUtcAndContinueInTheirZone(
            ZoneId zone, LocalDateTime start, int rowCount, int jitterMinutes) {
        long[] times = listKeys(zone, rowCount + 400, start::plusDays);
        Random random = new Random(1);
        long[] keys = Arrays.stream(times, 0, rowCount)
                .map(time -> time + random.nextLong(-60L * jitterMinutes, 60L * jitterMinutes + 1) * 1_000_000)
                .toArray();

        assertThatThrownBy(() -> inferGrid(keys, ZoneOffset.UTC)).hasMessageContaining("set time_zone");
        assertThat(listTimesAfter(inferGrid(keys, zone), keys[rowCount - 1], 400))
                .isEqualTo(Arrays.copyOfRange(times, rowCount, times.length));
    }

    @ParameterizedTest
    @MethodSource("listCalendars")
    void calendarOfAnotherZoneIsRefusedOrContinuesAlike(
            int timeCount, int jitterSeconds, IntFunction<LocalDateTime> calendar) {
        for (String zoneId : ZONE_IDS) {
            long[] times = listKeys(ZoneId.of(zoneId), 2 * timeCount, calendar);
            TimeGrid grid;
            try {
                grid = inferGrid(Arrays.copyOf(times, timeCount), ZoneOffset.UTC);
            } catch (ArimadbException e) {
                assertThat(e).as(zoneId).hasMessageContaining("time_zone");
                assertThat(zoneId).isNotEqualTo("UTC");
                continue;
            }
            assertThat(listTimesAfter(grid, times[timeCount - 1], timeCount))
                    .as(zoneId)
                    .isEqualTo(Arrays.copyOfRange(times, timeCount, times.length));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6, 24, 168})
    void declaredZoneIsRefusedIfTheRowsFollowAnother(int hourCount) {
        long[] keys = listKeys(
                ZoneId.of("America/New_York"), 2 * 8760 / hourCount, i -> MONDAY.plusHours((long) i * hourCount));

        assertThatThrownBy(() -> TestGrids.inferGrid(keys, KeyType.TIMESTAMPTZ, declareZone("Europe/Berlin")))
                .hasMessageContainingAll("time_zone", "time_interval and time_origin", "Europe/Berlin");
    }

    @Test
    void declaredUtcKeepsTimesThatAreMidnightsElsewhere() {
        long[] keys =
                listKeys(ZoneOffset.UTC, 300, i -> MONDAY.plusDays(100L + i).withHour(22));

        assertThat(listTimesAfter(
                        TestGrids.inferGrid(Arrays.copyOf(keys, 100), KeyType.TIMESTAMPTZ, declareZone("UTC")),
                        keys[99],
                        200))
                .isEqualTo(Arrays.copyOfRange(keys, 100, 300));
    }

    @ParameterizedTest
    @CsvSource({"UTC, 2", "UTC, 24", "Europe/Berlin, 2", "Europe/Berlin, 6", "Europe/Berlin, 24"})
    void equalSpacingThroughAYearNeedsNoZone(ZoneId sessionZone, int hourCount) {
        int rowCount = 400 * 24 / hourCount;
        long[] keys = listKeys(ZoneOffset.UTC, 2 * rowCount, i -> MONDAY.plusHours(7L + i * hourCount));

        assertThat(listTimesAfter(inferGrid(Arrays.copyOf(keys, rowCount), sessionZone), keys[rowCount - 1], rowCount))
                .isEqualTo(Arrays.copyOfRange(keys, rowCount, keys.length));
    }

    /** The clock jumps from 02:00 to 03:00, so a reading that is 10 seconds before 03:00 shows 01:59:50. */
    @Test
    void rowBesideAClockChangeKeepsItsGridTime() {
        long hour = TimeGrid.MICROS_PER_DAY / 24;
        TimeGrid grid = new TimeGrid(TimeGrid.Kind.FIXED, 2 * hour, hour, 24 * hour, 0, "America/New_York");
        long key = Instant.parse("2019-03-10T07:00:00Z").getEpochSecond() * 1_000_000;

        assertThat(grid.getKey(grid.getIndex(key - 10_000_000))).isEqualTo(key);
    }

    /** The reading of the skipped 02:00 shows 03:00:05, and the next one is due at 04:00. */
    @Test
    void forecastAfterASkippedTimeStartsAtTheNextGridTime() {
        long hour = TimeGrid.MICROS_PER_DAY / 24;
        TimeGrid grid = new TimeGrid(TimeGrid.Kind.FIXED, 2 * hour, 0, 24 * hour, 0, "Europe/Berlin");
        long key = Instant.parse("2020-03-29T01:00:00Z").getEpochSecond() * 1_000_000;

        assertThat(grid.getKeyAfter(key + 5_000_000, 1)).isEqualTo(key + hour);
    }

    private static void assertDailyScheduleContinues(ZoneId zone, LocalTime time, int rowCount) {
        long[] times = IntStream.range(0, rowCount + 400)
                .mapToLong(i -> MONDAY.plusDays(i).with(time).atZone(zone).toEpochSecond() * 1_000_000)
                .toArray();

        TimeGrid grid = inferGrid(Arrays.copyOf(times, rowCount), zone);

        assertThat(IntStream.rangeClosed(1, 400)
                        .filter(step -> grid.getKeyAfter(times[rowCount - 1], step) != times[rowCount - 1 + step]))
                .as("steps that leave the schedule in %s", grid.zoneId())
                .isEmpty();
    }

    private static TimeGrid inferGrid(long[] keys, ZoneId sessionZone) {
        return TestGrids.inferGrid(keys, KeyType.TIMESTAMPTZ, createSessionOptions(sessionZone.getId()));
    }

    private static long[] listKeys(ZoneId zone, int count, IntFunction<LocalDateTime> calendar) {
        return IntStream.range(0, count)
                .mapToLong(i -> toKey(calendar.apply(i).atZone(zone)))
                .toArray();
    }

    private static LocalDateTime getWeekdayTime(int index, int timesPerDay) {
        int day = index / timesPerDay;
        return MONDAY.plusWeeks(day / 5).plusDays(day % 5).plusMinutes(index % timesPerDay * 1440L / timesPerDay);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 30, 45, 60, 90, 120})
    void weekdayTimesAscendAcrossAClockChangeOnAFriday(int minuteCount) {
        TimeGrid grid = new TimeGrid(
                TimeGrid.Kind.WEEKDAYS, minuteCount * 60_000_000L, 0, TimeGrid.MICROS_PER_DAY, 0, "Africa/Cairo");
        long lastKey = Instant.parse("2024-04-25T20:00:00Z").getEpochSecond() * 1_000_000;

        for (int count : new int[] {1, 2, 3, 4, 5, 12, 13, 14, 50_000}) {
            assertThat(Arrays.stream(grid.listExistingOffsets(lastKey, count))
                            .mapToObj(offset -> grid.getKeyAfter(lastKey, offset)))
                    .hasSize(count)
                    .doesNotHaveDuplicates()
                    .isSorted();
        }
    }

    private static Arguments createCase(
            String name, int timeCount, int jitterSeconds, IntFunction<LocalDateTime> calendar) {
        return Arguments.argumentSet(name, timeCount, jitterSeconds, calendar);
    }
}
