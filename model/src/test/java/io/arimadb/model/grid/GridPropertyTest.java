package io.arimadb.model.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Forecast times continue a random schedule, for any interval, time zone, time of day, share of missing rows, and jitter of up to a tenth of the interval. */
class GridPropertyTest {
    private static final int SERIES_COUNT = 500;
    private static final int STEP_COUNT = 400;
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final int HOUR_SECONDS = 3600;
    private static final int DAY_SECONDS = 24 * HOUR_SECONDS;
    private static final LocalDateTime MONDAY = LocalDateTime.of(2018, 1, 1, 0, 0);

    private static final List<String> ZONE_IDS = List.of(
            "UTC",
            "Asia/Tokyo",
            "Asia/Kolkata",
            "Asia/Kathmandu",
            "America/Lima",
            "Pacific/Honolulu",
            "Australia/Brisbane",
            "America/New_York",
            "America/Los_Angeles",
            "Europe/London",
            "Europe/Helsinki",
            "Pacific/Auckland",
            "Australia/Adelaide");

    private enum Calendar {
        ALL_DAYS,
        WEEKDAYS,
        MONTH_STARTS,
        MONTH_ENDS
    }

    /**
     * One random schedule. All durations are in seconds.
     *
     * @param step 1 day for the calendars of months
     * @param firstIndex the number of scheduled times from {@code MONDAY} to the first row
     */
    private record Spec(
            int seed,
            Calendar calendar,
            int step,
            int phase,
            KeyType keyType,
            ZoneId zone,
            int firstIndex,
            int timeCount,
            int minDelay,
            int maxDelay,
            double missingShare) {
        long getKey(int row) {
            long index = (long) firstIndex + row;
            long seconds = index * step + phase;
            LocalDateTime time = switch (calendar) {
                case ALL_DAYS -> MONDAY.plusSeconds(seconds);
                case WEEKDAYS -> MONDAY.plusSeconds(seconds).plusDays(seconds / (5 * DAY_SECONDS) * 2);
                case MONTH_STARTS -> MONDAY.plusMonths(index).plusSeconds(phase);
                case MONTH_ENDS -> MONDAY.plusMonths(index).minusDays(1).plusSeconds(phase);
            };
            // A meter with a short interval does not pause or repeat an hour at a clock change.
            boolean isEquallySpaced = calendar == Calendar.ALL_DAYS && step < 2 * HOUR_SECONDS;
            return MICROS_PER_SECOND
                    * (isEquallySpaced
                            ? MONDAY.atZone(zone).toEpochSecond() + seconds
                            : time.atZone(zone).toEpochSecond());
        }

        int getJitterWidth() {
            return maxDelay - minDelay;
        }
    }

    @Test
    void forecastTimesContinueTheSchedule() {
        assertThat(IntStream.range(0, SERIES_COUNT)
                        .mapToObj(GridPropertyTest::generateSpec)
                        .flatMap(spec -> findError(spec).map(error -> spec + ": " + error).stream()))
                .isEmpty();
    }

    @Test
    void timesWithoutAScheduleAreRefused() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            int rowCount = 60 + random.nextInt(300);
            long meanSpacing = MICROS_PER_SECOND * choose(random, List.of(600, HOUR_SECONDS, DAY_SECONDS));
            long[] keys = random.longs(rowCount, 0, rowCount * meanSpacing)
                    .map(key -> key + 1_600_000_000 * MICROS_PER_SECOND)
                    .sorted()
                    .toArray();

            assertThatThrownBy(
                            () -> TestGrids.inferGrid(keys, KeyType.TIMESTAMPTZ, TestGrids.DEFAULT_OPTIONS),
                            "seed %d",
                            seed)
                    .hasMessageContaining("no regular interval");
        }
    }

    private static Spec generateSpec(int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        Calendar calendar = choose(
                random,
                List.of(
                        Calendar.ALL_DAYS,
                        Calendar.ALL_DAYS,
                        Calendar.WEEKDAYS,
                        Calendar.WEEKDAYS,
                        Calendar.MONTH_STARTS,
                        Calendar.MONTH_ENDS));
        int step = switch (calendar) {
            case ALL_DAYS ->
                choose(random, List.of(10, 60, 600, 1200, 3600, 10_800, 21_600, DAY_SECONDS, DAY_SECONDS, 604_800));
            case WEEKDAYS -> choose(random, List.of(600, 1800, 3600, 21_600, DAY_SECONDS, DAY_SECONDS, DAY_SECONDS));
            case MONTH_STARTS, MONTH_ENDS -> DAY_SECONDS;
        };
        int phase = choose(random, List.of(0, 0, 0, 420, 1800, 32_400, 82_800, 86_340)) % Math.min(step, DAY_SECONDS);
        boolean isMonthly = calendar == Calendar.MONTH_STARTS || calendar == Calendar.MONTH_ENDS;
        int minTimeCount = Math.max(40, calendar == Calendar.WEEKDAYS ? 25 * DAY_SECONDS / step : 0);
        int timeCount = isMonthly
                ? random.nextInt(36, 100)
                : minTimeCount + random.nextInt(step > DAY_SECONDS ? 300 : choose(random, List.of(30, 600, 6000)));
        int width = (int) Math.min(
                choose(random, List.of(0, 20, 120, 600, 3000, 3000)), step * choose(random, List.of(0.02, 0.05, 0.1)));
        int minDelay = random.nextBoolean() ? 0 : -width / 2;
        boolean hasZone = random.nextInt(6) > 0;
        return new Spec(
                seed,
                calendar,
                step,
                phase,
                hasZone ? KeyType.TIMESTAMPTZ : KeyType.TIMESTAMP,
                ZoneId.of(hasZone ? choose(random, ZONE_IDS) : "UTC"),
                random.nextInt(isMonthly ? 12 : 365 * DAY_SECONDS / step),
                timeCount,
                minDelay,
                minDelay + width,
                choose(random, List.of(0.0, 0.05, 0.15)));
    }

    private static Optional<String> findError(Spec spec) {
        Random random = new Random(spec.seed);
        int[] rows = IntStream.range(0, spec.timeCount)
                .filter(row -> row == 0 || row == spec.timeCount - 1 || random.nextDouble() >= spec.missingShare)
                .toArray();
        long[] keys = IntStream.of(rows)
                .mapToLong(
                        row -> spec.getKey(row) + MICROS_PER_SECOND * random.nextLong(spec.minDelay, spec.maxDelay + 1))
                .toArray();
        SeriesPlan plan = TestGrids.createSeries(keys, spec.keyType, OnGap.IGNORE, createOptions(spec))
                .plan();
        TimeGrid grid = plan.grid();
        if (grid.kind() == TimeGrid.Kind.NONE
                || plan.statistics().getOmittedCount() > 0
                || plan.statistics().missingCount() != spec.timeCount - rows.length) {
            return Optional.of(grid + " has the warning " + plan.warning());
        }

        long firstError = grid.getKeyAfter(keys[keys.length - 1], 1) - spec.getKey(spec.timeCount);
        if (!isAllowedError(spec, firstError / MICROS_PER_SECOND)) {
            return Optional.of(grid + " is off by " + firstError);
        }
        return IntStream.rangeClosed(1, STEP_COUNT)
                .filter(step -> grid.getKeyAfter(keys[keys.length - 1], step)
                        != spec.getKey(spec.timeCount - 1 + step) + firstError)
                .mapToObj(step -> grid + " leaves the schedule at step " + step)
                .findFirst();
    }

    /** Rows that jitter around 23:59 equal those that jitter around midnight, so they need an origin. */
    private static GridOptions createOptions(Spec spec) {
        boolean reachesNextDay = spec.phase + spec.maxDelay >= Math.min(spec.step, DAY_SECONDS);
        return new GridOptions(spec.zone, true, null, reachesNextDay ? spec.getKey(0) : null, true);
    }

    /** The rows do not show which time within their jitter is scheduled, unless it is a whole interval or hour, in UTC too. */
    private static boolean isAllowedError(Spec spec, long errorSeconds) {
        long unit = MICROS_PER_SECOND * Math.min(spec.step, HOUR_SECONDS);
        return spec.getKey(0) % unit == 0 && MICROS_PER_SECOND * spec.phase % unit == 0
                ? errorSeconds == 0
                : errorSeconds >= spec.minDelay - spec.getJitterWidth() && errorSeconds <= spec.maxDelay;
    }

    private static <T> T choose(Random random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
