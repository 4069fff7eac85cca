package io.arimadb.model.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.model.plan.LocalTimedSeries;
import io.arimadb.model.plan.ScheduleCache;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ScheduleTest {
    private static final LocalDate MONDAY = LocalDate.of(2023, 1, 2);
    private static final Predicate<LocalDateTime> DAYTIME = time -> time.getHour() >= 9 && time.getHour() < 17;
    private static final Predicate<LocalDateTime> WEEKDAY =
            time -> time.getDayOfWeek().getValue() <= 5;

    static Stream<Arguments> listSchedules() {
        Predicate<LocalDateTime> saturdayMorning = time -> time.getDayOfWeek().getValue() == 6 && time.getHour() < 12;
        return Stream.of(
                Arguments.of(KeyType.TIMESTAMP, "UTC", listKeys("UTC", 60, DAYTIME)),
                Arguments.of(KeyType.TIMESTAMP, "UTC", listKeys("UTC", 60, DAYTIME.and(time -> time.getHour() < 11))),
                Arguments.of(KeyType.TIMESTAMP, "UTC", listKeys("UTC", 30, DAYTIME.and(WEEKDAY))),
                Arguments.of(
                        KeyType.TIMESTAMP,
                        "UTC",
                        listKeys("UTC", 1, DAYTIME.and(WEEKDAY).and(time -> time.getHour() != 12))),
                Arguments.of(KeyType.TIMESTAMP, "UTC", listKeys("UTC", 15, DAYTIME.and(WEEKDAY.or(saturdayMorning)))),
                Arguments.of(KeyType.TIMESTAMPTZ, "Europe/Berlin", listKeys("Europe/Berlin", 30, DAYTIME.and(WEEKDAY))),
                Arguments.of(
                        KeyType.TIMESTAMPTZ,
                        "Australia/Sydney",
                        listKeys("Australia/Sydney", 30, DAYTIME.and(WEEKDAY))),
                Arguments.of(KeyType.TIMESTAMPTZ, "Australia/Brisbane", listKeys("Australia/Brisbane", 30, WEEKDAY)),
                Arguments.of(
                        KeyType.DATE,
                        "UTC",
                        LongStream.range(0, 400).filter(day -> day % 7 != 3).toArray()),
                Arguments.of(
                        KeyType.INTEGER,
                        "UTC",
                        LongStream.range(-5000, 0)
                                .filter(hour -> -hour % 24 < 9)
                                .toArray()),
                Arguments.of(
                        KeyType.INTEGER,
                        "UTC",
                        LongStream.range(0, 9000)
                                .filter(hour -> hour % 24 < 9 && hour % 168 < 120)
                                .toArray()));
    }

    @ParameterizedTest
    @MethodSource("listSchedules")
    void continuesTheScheduleDespiteMissingRows(KeyType keyType, String zoneId, long[] keys) {
        int rowCount = keys.length / 2 + 3;
        int stepCount = Math.min(5000, keys.length - rowCount);
        Random random = new Random(1);
        long[] fittedKeys = IntStream.range(0, rowCount)
                .filter(row -> row == rowCount - 1 || random.nextInt(100) > 0)
                .mapToLong(row -> keys[row])
                .toArray();

        TimedSeries series = toSeries(fittedKeys, keyType, OnGap.CONSECUTIVE, zoneId);
        Schedule schedule = ScheduleCache.inferSchedule(series);

        // Rows on all times of the weekdays have a grid of their own, and need no schedule.
        TimeGrid grid = series.getPlan().grid();
        assertThat(schedule == null)
                .isEqualTo(grid.kind() == TimeGrid.Kind.WEEKDAYS
                        && grid.countMissing(keys[0], keys[keys.length - 1]) == keys.length - 2);
        assertThat(IntStream.rangeClosed(1, stepCount)
                        .mapToLong(step -> schedule == null
                                ? series.getPlan().grid().getKeyAfter(keys[rowCount - 1], step)
                                : schedule.getKeyAfter(keys[rowCount - 1], step))
                        .toArray())
                .isEqualTo(Arrays.copyOfRange(keys, rowCount, rowCount + stepCount));
    }

    /** Each working day crosses midnight in UTC, and many zones have no row on a weekend. */
    @ParameterizedTest
    @CsvSource({
        "Australia/Brisbane, 9, 17",
        "America/Los_Angeles, 9, 17",
        "Pacific/Auckland, 9, 17",
        "Australia/Sydney, 8, 18",
        "Asia/Tokyo, 8, 18",
        "America/New_York, 6, 22"
    })
    void officeHoursKeepTheirOwnClock(String zoneId, int firstHour, int endHour) {
        long[] keys =
                listKeys(zoneId, 60, WEEKDAY.and(time -> time.getHour() >= firstHour && time.getHour() < endHour));

        int rowCount = keys.length * 4 / 5;

        Schedule schedule = ScheduleCache.inferSchedule(
                toSeries(Arrays.copyOf(keys, rowCount), KeyType.TIMESTAMPTZ, OnGap.CONSECUTIVE, zoneId));

        assertThat(IntStream.rangeClosed(1, keys.length - rowCount)
                        .mapToLong(step -> schedule.getKeyAfter(keys[rowCount - 1], step))
                        .toArray())
                .isEqualTo(Arrays.copyOfRange(keys, rowCount, keys.length));
    }

    @ParameterizedTest
    @CsvSource({"Europe/Berlin, 60", "America/New_York, 1", "Australia/Sydney, 30"})
    void officeHoursOfAnotherZoneAreRefused(String zoneId, int minuteCount) {
        long[] keys = listKeys(zoneId, minuteCount, DAYTIME);

        assertThatThrownBy(() -> toSeries(keys, KeyType.TIMESTAMPTZ, OnGap.CONSECUTIVE))
                .hasMessageContaining("set time_zone");
    }

    @ParameterizedTest
    @CsvSource({
        "Europe/Berlin, 30, 22, 6",
        "Europe/Berlin, 60, 2, 3",
        "Europe/Berlin, 15, 3, 2",
        "America/New_York, 60, 18, 2",
        "America/Santiago, 30, 23, 1",
        "Australia/Lord_Howe, 30, 20, 4"
    })
    void nightScheduleFollowsElapsedTimeAcrossClockChanges(String zoneId, int minuteCount, int firstHour, int endHour) {
        ZonedDateTime start = MONDAY.atStartOfDay(ZoneId.of(zoneId));
        long[] keys = LongStream.range(0, 800 * 1440 / minuteCount)
                .mapToObj(index -> start.plusMinutes(index * minuteCount))
                .filter(time -> Math.floorMod(time.getHour() - firstHour, 24) < Math.floorMod(endHour - firstHour, 24))
                .mapToLong(time -> time.toEpochSecond() * 1_000_000)
                .toArray();
        int rowCount = keys.length / 16;
        TimeGrid grid = new TimeGrid(TimeGrid.Kind.FIXED, minuteCount * 60_000_000L, 0, TimeGrid.MICROS_PER_DAY, 0, "");

        Schedule schedule = ScheduleInference.chooseSchedule(grid, Arrays.copyOf(keys, rowCount), ZoneId.of(zoneId));

        long[] expectedKeys = Arrays.copyOfRange(keys, rowCount, keys.length);
        assertThat(IntStream.rangeClosed(1, expectedKeys.length)
                        .mapToLong(step -> schedule.getKeyAfter(keys[rowCount - 1], step))
                        .toArray())
                .isEqualTo(expectedKeys);
        ZoneRules rules = ZoneId.of(zoneId).getRules();
        Instant change = rules.nextTransition(start.toInstant()).getInstant();
        for (Instant time : List.of(change, rules.nextTransition(change).getInstant())) {
            int changeRow = (int) Arrays.stream(keys)
                    .filter(key -> key < time.getEpochSecond() * 1_000_000)
                    .count();
            for (int endRow = changeRow - 2; endRow < changeRow + 30; endRow++) {
                assertThat(ScheduleInference.chooseSchedule(grid, Arrays.copyOf(keys, endRow), ZoneId.of(zoneId))
                                .getKeyAfter(keys[endRow - 1], 100))
                        .as("a fit of the rows up to %s", TimeGrid.toInstant(keys[endRow - 1]))
                        .isEqualTo(keys[endRow + 99]);
            }
        }
        assertThat(IntStream.range(rowCount - 1, keys.length - 1)
                        .mapToLong(row -> schedule.getKeyAfter(keys[row] - 3_000_000, 1))
                        .toArray())
                .isEqualTo(expectedKeys);
    }

    /** The reading is due {@code dueSeconds} after the change, and its time is on the other side of it. */
    @ParameterizedTest
    @CsvSource({"0, -2, 5", "0, -2, 0", "-60, 61, 5", "-60, 61, 0"})
    void readingThatIsEarlyOrLateAtTheClockChangeKeepsTheZone(int dueSeconds, int delaySeconds, int laterCount) {
        long step = 30 * 60_000_000L;
        long shift = dueSeconds * 1_000_000L;
        long changeKey = Instant.parse("2023-03-26T01:00:00Z").getEpochSecond() * 1_000_000;
        long[] keys = Arrays.stream(listKeys("Europe/Berlin", 30, time -> time.getHour() >= 22 || time.getHour() < 6))
                .distinct()
                .filter(key -> key <= changeKey + laterCount * step)
                .map(key -> key + shift + (key == changeKey ? delaySeconds * 1_000_000L : 0))
                .toArray();
        TimeGrid grid =
                new TimeGrid(TimeGrid.Kind.FIXED, step, Math.floorMod(shift, step), TimeGrid.MICROS_PER_DAY, 0, "");

        assertThat(ScheduleInference.chooseSchedule(grid, keys, ZoneId.of("Europe/Berlin"))
                        .grid()
                        .zoneId())
                .isEqualTo("Europe/Berlin");
    }

    @Test
    void twoWeeksOfOfficeHoursContinueOnMonday() {
        long[] keys = listKeys("UTC", 60, DAYTIME.and(WEEKDAY));
        int rowCount = 2 * 5 * 8;

        Schedule schedule = ScheduleCache.inferSchedule(
                toSeries(Arrays.copyOf(keys, rowCount), KeyType.TIMESTAMP, OnGap.CONSECUTIVE));

        assertThat(IntStream.rangeClosed(1, rowCount)
                        .mapToLong(step -> schedule.getKeyAfter(keys[rowCount - 1], step))
                        .toArray())
                .isEqualTo(Arrays.copyOfRange(keys, rowCount, 2 * rowCount));
    }

    @Test
    void outagesAndRandomGapsAreNoSchedule() {
        Random random = new Random(2);
        LocalDateTime start = MONDAY.atStartOfDay();
        for (Predicate<LocalDateTime> hasRow : List.<Predicate<LocalDateTime>>of(
                _ -> random.nextInt(20) > 0,
                _ -> random.nextBoolean(),
                WEEKDAY.or(time -> time.isAfter(start.plusWeeks(1))).and(time -> time.isBefore(start.plusDays(12))))) {
            assertThat(ScheduleCache.inferSchedule(
                            toSeries(listKeys("UTC", 30, hasRow), KeyType.TIMESTAMP, OnGap.CONSECUTIVE)))
                    .isNull();
        }
    }

    @Test
    void skippedTimesAreMissingReadingsUnlessTheRowsAreConsecutive() {
        assertThat(ScheduleCache.inferSchedule(toSeries(listKeys("UTC", 60, DAYTIME), KeyType.TIMESTAMP, OnGap.IGNORE)))
                .isNull();
    }

    /** Returns the times of one year at which {@code hasRow} holds on the clock of {@code zoneId}. */
    private static long[] listKeys(String zoneId, int minuteCount, Predicate<LocalDateTime> hasRow) {
        return LongStream.range(0, 364 * 1440 / minuteCount)
                .mapToObj(i -> MONDAY.atStartOfDay().plusMinutes(i * minuteCount))
                .filter(hasRow)
                .mapToLong(time -> time.atZone(ZoneId.of(zoneId)).toEpochSecond() * 1_000_000)
                .toArray();
    }

    private static TimedSeries toSeries(long[] keys, KeyType keyType, OnGap onGap) {
        return toSeries(keys, keyType, onGap, "UTC");
    }

    private static TimedSeries toSeries(long[] keys, KeyType keyType, OnGap onGap, String sessionZoneId) {
        return new LocalTimedSeries(
                TestGrids.createSeries(keys, keyType, onGap, TestGrids.createSessionOptions(sessionZoneId)), 1);
    }
}
