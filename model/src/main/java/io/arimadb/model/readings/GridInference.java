package io.arimadb.model.readings;

import static io.arimadb.model.readings.KeySample.countEqual;
import static io.arimadb.model.readings.KeySample.findMode;

import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid.Kind;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Proposes grids from the typical spacing of a sample, and chooses the one that explains the most times. */
final class GridInference {
    /** A time supports a grid if it is within this fraction of a step from a grid time. */
    static final int TOLERANCE_DIVISOR = 8;

    /** One weekend without rows is an outage. */
    private static final int MIN_WEEK_COUNT = 3;

    private static final int MIN_WEEKDAY_COUNT = 4;

    private static final long MICROS_PER_HOUR = TimeGrid.MICROS_PER_DAY / 24;

    /** Time zones are from 12 hours behind UTC to 14 ahead, in steps of a quarter of an hour. */
    private static final long MIN_OFFSET = -12 * MICROS_PER_HOUR;

    private static final long MAX_OFFSET = 14 * MICROS_PER_HOUR;
    private static final long OFFSET_UNIT = MICROS_PER_HOUR / 4;

    /** The units to which a jittering interval is rounded, in microseconds and in plain keys. */
    private static final long[] MICROSECOND_UNITS = {
        TimeGrid.MICROS_PER_DAY, 3_600_000_000L, OFFSET_UNIT, 60_000_000, 1_000_000, 1000
    };

    private static final long[] INTEGER_UNITS = {86_400_000, 3_600_000, 86_400, 60_000, 3600, 1000, 60, 10};

    private final KeySample sample;
    private final KeyType keyType;
    private final long keysPerDay;
    private final long[] keys;
    private final long[] spacings;

    /**
     * The numbers of times near the grid, of times on it, and of consecutive times one step apart.
     *
     * @param exactCount 0 if so few are on it that jitter explains them
     * @param sameDayCount the times within half a day of the grid, or 0 unless nearly all are
     * @param sameHourCount likewise for half an hour
     */
    private record Score(
            TimeGrid grid, int nearCount, int exactCount, int adjacentCount, int sameDayCount, int sameHourCount) {
        static final Comparator<Score> ORDER = Comparator.comparingInt(Score::nearCount)
                .thenComparingInt(Score::exactCount)
                .thenComparingInt(Score::adjacentCount)
                .thenComparingInt(Score::sameDayCount)
                .thenComparingInt(Score::sameHourCount);
    }

    private GridInference(KeySample sample, KeyType keyType) {
        this.sample = sample;
        this.keyType = keyType;
        keysPerDay = keyType.keysPerDay;
        keys = sample.getKeys();
        spacings = sample.getSpacings();
    }

    static TimeGrid inferGrid(ReadingStatistics rows, KeySample.Reader reader, KeyType keyType) {
        long step = rows.minimumStep();
        if (step == rows.maximumStep() && !canBeMonths(step, keyType)) {
            return new TimeGrid(Kind.FIXED, step, Math.floorMod(rows.firstKey(), step), keyType.keysPerDay, 0, "");
        }
        KeySample sample = new KeySample(reader.readKeys(KeySample.chooseWindows(rows.keyCount())));
        return new GridInference(
                        keyType == KeyType.TIMESTAMPTZ
                                ? WeekendSearch.addWeekends(sample, rows.keyCount(), reader)
                                : sample,
                        keyType)
                .chooseGrid();
    }

    /** Returns a time zone in which more of {@code keys}, of type timestamptz, share a time of day than in UTC. */
    static Optional<String> findDailyZone(long[] keys) {
        return new GridInference(new KeySample(List.of(keys)), KeyType.TIMESTAMPTZ)
                .listZones(keys, TimeGrid.MICROS_PER_DAY).stream().findFirst();
    }

    private static boolean canBeMonths(long spacing, KeyType keyType) {
        return keyType.keysPerDay > 0 && spacing / keyType.keysPerDay >= 27;
    }

    private TimeGrid chooseGrid() {
        if (spacings.length == 0) {
            return TimeGrid.createIrregular(1);
        }
        long median = spacings[(spacings.length - 1) / 2];
        List<Score> scores = new ArrayList<>();
        addScores(scores, "", median);
        if (keyType == KeyType.TIMESTAMPTZ && scores.stream().noneMatch(score -> score.exactCount == keys.length)) {
            long interval = listRoundIntervals(median).findFirst().orElse(median);
            listZones(keys, Math.min(interval, keysPerDay)).forEach(zoneId -> addScores(scores, zoneId, median));
        }
        if (keyType == KeyType.TIMESTAMPTZ) {
            // Times on a short interval keep their phase across a clock change, which moves only their weekends.
            Stream.concat(listZones(listWeekStartKeys().toArray(), keysPerDay).stream(), listFixedOffsets(median))
                    .forEach(zoneId -> addCalendarScores(scores, zoneId, median));
        }
        // Of equal scores, the first wins. A grid whose phase moves once still has most times one step apart.
        return scores.stream()
                .filter(score -> 10 * score.adjacentCount >= spacings.length)
                .filter(score -> 3 * score.nearCount >= 2 * keys.length
                        || 4 * countEqual(spacings, score.grid.getNominalStep()) >= 3L * spacings.length)
                .max(Score.ORDER)
                .map(Score::grid)
                .orElseGet(() -> TimeGrid.createIrregular(median));
    }

    private void addScores(List<Score> scores, String zoneId, long median) {
        TimeGrid clock = TimeGrid.createClock(keysPerDay, zoneId);
        long[] localKeys = Arrays.stream(keys).map(clock::toLocalKey).toArray();
        long dominant = findDominantSpacing();
        LongStream.of(dominant, median)
                .filter(spacing -> canBeMonths(spacing, keyType))
                .map(spacing -> Math.round((double) spacing / keysPerDay / TimeGrid.DAYS_PER_MONTH))
                .distinct()
                .forEach(monthCount -> {
                    long timeOfDay = findPhase(localKeys, keysPerDay);
                    long[] snappedKeys = snapKeys(localKeys, keysPerDay, timeOfDay);
                    findTypicalDays(clock, snappedKeys)
                            .forEach(day -> scores.add(
                                    computeScore(createMonthGrid(clock, snappedKeys, monthCount, day, timeOfDay))));
                });
        for (long step : LongStream.concat(listRoundIntervals(median), LongStream.of(roundInterval(median), dominant))
                .distinct()
                .toArray()) {
            long phase = findPhase(localKeys, step);
            // It comes first to win a tie, since the sample's windows need not span a weekend.
            if (keysPerDay > 0
                    && keysPerDay % step == 0
                    && countWeekdayWeeks(clock, snapKeys(localKeys, step, phase)) >= MIN_WEEK_COUNT) {
                scores.add(computeScore(new TimeGrid(Kind.WEEKDAYS, step, phase, keysPerDay, 0, zoneId)));
            }
            scores.add(computeScore(new TimeGrid(Kind.FIXED, step, phase, keysPerDay, 0, zoneId)));
        }
    }

    /** A fixed offset changes only the dates, and so only the grids of weekdays and months. */
    private void addCalendarScores(List<Score> scores, String zoneId, long median) {
        List<Score> localScores = new ArrayList<>();
        addScores(localScores, zoneId, median);
        localScores.stream().filter(score -> score.grid.kind() != Kind.FIXED).forEach(scores::add);
    }

    /** Returns the offsets that move months to the next or the previous date, or the end of a weekend to Monday's midnight. */
    private Stream<String> listFixedOffsets(long median) {
        LongStream offsets;
        if (canBeMonths(median, keyType)) {
            long timeOfDay = findPhase(keys, keysPerDay);
            offsets = LongStream.of(keysPerDay - timeOfDay, -timeOfDay - MICROS_PER_HOUR);
        } else {
            long monday = LocalDate.EPOCH.with(DayOfWeek.MONDAY).toEpochDay() * keysPerDay;
            long[] distances = Arrays.stream(removeJitter(listWeekStartKeys().toArray()))
                    .map(key -> Math.floorMod(monday - key + keysPerDay, 7 * keysPerDay))
                    .map(distance -> Math.ceilDiv(distance, OFFSET_UNIT) * OFFSET_UNIT)
                    .map(distance -> distance - (distance > 4 * keysPerDay ? 8 : 1) * keysPerDay)
                    .toArray();
            offsets = distances.length == 0 ? LongStream.empty() : LongStream.of(findMode(Arrays.stream(distances)));
        }
        return offsets.map(
                        offset -> Math.clamp(Math.ceilDiv(offset, OFFSET_UNIT) * OFFSET_UNIT, MIN_OFFSET, MAX_OFFSET))
                .filter(offset -> offset != 0)
                .mapToObj(offset ->
                        ZoneOffset.ofTotalSeconds((int) (offset / 1_000_000)).getId());
    }

    /** Returns the keys that follow a gap of about a weekend. */
    private LongStream listWeekStartKeys() {
        return sample.windows().stream()
                .flatMapToLong(window -> IntStream.range(1, window.length)
                        .filter(i -> Math.abs(Readings.getDistance(window[i - 1], window[i]) - 11 * keysPerDay / 4)
                                < 3 * keysPerDay / 4 + MICROS_PER_HOUR)
                        .mapToLong(i -> window[i]));
    }

    private List<String> listZones(long[] zonedKeys, long period) {
        return ZoneInference.listZones(removeJitter(zonedKeys), period);
    }

    /** Moves each time to the typical minute of the nearest hour, unless most are exact. Some clocks change by half an hour. */
    private long[] removeJitter(long[] zonedKeys) {
        long[] remainders = Arrays.stream(zonedKeys)
                .map(key -> Math.floorMod(key, MICROS_PER_HOUR / 2))
                .toArray();
        if (remainders.length == 0
                || 10 * countEqual(remainders, findMode(Arrays.stream(remainders))) >= 9L * remainders.length) {
            return zonedKeys;
        }
        long phase = findPhase(zonedKeys, MICROS_PER_HOUR);
        return Arrays.stream(zonedKeys)
                .map(key -> key - getOffset(key, phase, MICROS_PER_HOUR))
                .toArray();
    }

    /** Moves each time that is near a multiple of {@code step} plus {@code phase} onto it, so that jitter changes no date. */
    private static long[] snapKeys(long[] localKeys, long step, long phase) {
        return Arrays.stream(localKeys)
                .map(key -> {
                    long offset = getOffset(key, phase, step);
                    return Math.abs(offset) <= step / TOLERANCE_DIVISOR ? key - offset : key;
                })
                .toArray();
    }

    /** Returns the signed distance of {@code key} from the nearest multiple of {@code step} plus {@code phase}. */
    private static long getOffset(long key, long phase, long step) {
        long offset = Math.floorMod(Math.floorMod(key, step) - phase, step);
        return offset > step / 2 ? offset - step : offset;
    }

    /** Returns the number of weeks that have times; 0 if a time is on a weekend, or if they are on few days of the week. */
    static long countWeekdayWeeks(TimeGrid clock, long[] localKeys) {
        List<LocalDate> dates =
                Arrays.stream(localKeys).mapToObj(clock::getDate).distinct().toList();
        Set<DayOfWeek> days = dates.stream().map(LocalDate::getDayOfWeek).collect(Collectors.toSet());
        if (days.contains(DayOfWeek.SATURDAY) || days.contains(DayOfWeek.SUNDAY) || days.size() < MIN_WEEKDAY_COUNT) {
            return 0;
        }
        return dates.stream()
                .map(date -> date.with(DayOfWeek.MONDAY))
                .distinct()
                .count();
    }

    /** Returns the most frequent spacing, or a divisor of it that is at least half as frequent: then it spans a gap. */
    private long findDominantSpacing() {
        long mode = findMode(Arrays.stream(spacings));
        long modeCount = countEqual(spacings, mode);
        return Arrays.stream(spacings)
                .distinct()
                .filter(spacing -> mode % spacing == 0 && 2 * countEqual(spacings, spacing) >= modeCount)
                .findFirst()
                .orElse(mode);
    }

    /**
     * Returns the mean of the spacings that span no gap, rounded to each unit that changes it by at most 5%, the largest unit first.
     * The jitter of all but the ends of a run of rows cancels in that mean, whereas gaps raise the median.
     */
    private LongStream listRoundIntervals(long median) {
        double mean = Arrays.stream(spacings)
                .filter(spacing -> Math.abs(spacing - median) <= median / 2)
                .asDoubleStream()
                .average()
                .orElseThrow();
        return Arrays.stream(getUnits())
                .map(unit -> Math.round(mean / unit) * unit)
                .filter(rounded -> rounded > 0 && Math.abs((double) rounded - mean) <= mean / 20);
    }

    /** Rounds to the largest unit that changes {@code spacing} by at most 5%. */
    private long roundInterval(long spacing) {
        for (long unit : getUnits()) {
            long rounded = Math.round((double) spacing / unit) * unit;
            if (rounded > 0 && Math.abs(rounded - spacing) <= Math.min(spacing, unit) / 20) {
                return rounded;
            }
        }
        return spacing;
    }

    private long[] getUnits() {
        return keysPerDay > 1 ? MICROSECOND_UNITS : INTEGER_UNITS;
    }

    /**
     * Returns the most frequent remainder. If the times jitter so that none dominates, it is the roundest one among them or shortly
     * before them, since readings are more often late than early.
     */
    private long findPhase(long[] localKeys, long step) {
        long[] remainders =
                Arrays.stream(localKeys).map(key -> Math.floorMod(key, step)).toArray();
        long mode = findMode(Arrays.stream(remainders));
        long binWidth = step / 12;
        if (binWidth == 0 || 4 * countEqual(remainders, mode) > remainders.length) {
            return mode;
        }
        long center = findMode(
                Arrays.stream(remainders).map(remainder -> Math.round((double) remainder / binWidth) % 12 * binWidth));
        long[] cluster = Arrays.stream(remainders)
                .map(remainder -> getOffset(remainder, center, step))
                .filter(offset -> Math.abs(offset) <= step / 4)
                .map(offset -> center + offset)
                .sorted()
                .toArray();
        long median = cluster[cluster.length / 2];
        long first = cluster[cluster.length / 10];
        long last = cluster[cluster.length - 1 - cluster.length / 10];
        long phase = LongStream.concat(LongStream.of(step), Arrays.stream(getUnits()))
                .filter(unit -> step % unit == 0)
                .map(unit -> Math.round((double) median / unit) * unit)
                .filter(rounded -> rounded >= first - (last - first) / 2 && rounded <= last)
                .findFirst()
                .orElse(median);
        return Math.floorMod(phase, step);
    }

    /** Returns the most frequent day of the month, and the median, which is nearer to dates that jitter. */
    private static LongStream findTypicalDays(TimeGrid clock, long[] localKeys) {
        long[] days = Arrays.stream(localKeys)
                .map(key -> clock.getDate(key).getDayOfMonth())
                .sorted()
                .toArray();
        return LongStream.of(findMode(Arrays.stream(days)), days[days.length / 2])
                .distinct();
    }

    private TimeGrid createMonthGrid(TimeGrid clock, long[] localKeys, long monthCount, long day, long timeOfDay) {
        List<LocalDate> dates =
                Arrays.stream(localKeys).mapToObj(clock::getDate).toList();
        long dayCount =
                dates.stream().filter(date -> date.getDayOfMonth() == day).count();
        long endCount = dates.stream()
                .filter(date -> date.getDayOfMonth() == date.lengthOfMonth())
                .count();
        return new TimeGrid(
                Kind.MONTHS,
                monthCount,
                findMode(Arrays.stream(localKeys).map(key -> Math.floorMod(clock.getMonth(key), monthCount))),
                keysPerDay,
                (endCount >= dayCount ? 30 : day - 1) * keysPerDay + timeOfDay,
                clock.zoneId());
    }

    private Score computeScore(TimeGrid grid) {
        int nearCount = 0;
        int exactCount = 0;
        int adjacentCount = 0;
        int sameDayCount = 0;
        int sameHourCount = 0;
        for (long[] window : sample.windows()) {
            long previousIndex = 0;
            for (int i = 0; i < window.length; i++) {
                long index = grid.getIndex(window[i]);
                long deviation = grid.getDeviation(window[i], index);
                nearCount += deviation <= grid.getNominalStep() / TOLERANCE_DIVISOR ? 1 : 0;
                exactCount += deviation == 0 ? 1 : 0;
                adjacentCount += i > 0 && index == previousIndex + 1 ? 1 : 0;
                sameDayCount += deviation < keysPerDay / 2 ? 1 : 0;
                sameHourCount += deviation < keysPerDay / 48 ? 1 : 0;
                previousIndex = index;
            }
        }
        return new Score(
                grid,
                nearCount,
                4 * exactCount > keys.length ? exactCount : 0,
                adjacentCount,
                keepIfNearlyAll(sameDayCount),
                keepIfNearlyAll(sameHourCount));
    }

    /** Some of widely scattered times are within any distance of any grid, by chance. */
    private int keepIfNearlyAll(int count) {
        return 10 * count >= 9 * keys.length ? count : 0;
    }
}
