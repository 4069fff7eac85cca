package io.arimadb.model.readings;

import static io.arimadb.model.readings.KeySample.countEqual;
import static io.arimadb.model.readings.KeySample.findMode;

import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid.Kind;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Proposes grids from the typical spacing of a sample, and chooses the one that explains the most times. */
final class GridInference {
    /** A time supports a grid if it is within this fraction of a step from a grid time. */
    private static final int TOLERANCE_DIVISOR = 8;

    /** One weekend without rows is an outage. */
    private static final int MIN_WEEK_COUNT = 3;

    private static final int MIN_WEEKDAY_COUNT = 4;

    /** The units to which a jittering interval is rounded, in microseconds and in plain keys. */
    private static final long[] MICROSECOND_UNITS = {
        TimeGrid.MICROS_PER_DAY, 3_600_000_000L, 60_000_000, 1_000_000, 1000
    };

    private static final long[] INTEGER_UNITS = {86_400_000, 3_600_000, 86_400, 60_000, 3600, 1000, 60, 10};

    private final KeySample sample;
    private final KeyType keyType;
    private final long keysPerDay;
    private final long[] keys;
    private final long[] spacings;

    /** The numbers of times near the grid, of times on it, and of consecutive times one step apart. */
    private record Score(TimeGrid grid, int nearCount, int exactCount, int adjacentCount) {
        static final Comparator<Score> ORDER = Comparator.comparingInt(Score::nearCount)
                .thenComparingInt(Score::exactCount)
                .thenComparingInt(Score::adjacentCount);
    }

    private GridInference(KeySample sample, KeyType keyType) {
        this.sample = sample;
        this.keyType = keyType;
        keysPerDay = keyType.keysPerDay;
        keys = sample.getKeys();
        spacings = sample.getSpacings();
    }

    static TimeGrid inferGrid(ReadingStatistics rows, KeySample sample, KeyType keyType) {
        long step = rows.minimumStep();
        if (step == rows.maximumStep() && !canBeMonths(step, keyType)) {
            return new TimeGrid(Kind.FIXED, step, Math.floorMod(rows.firstKey(), step), keyType.keysPerDay, 0, "");
        }
        return new GridInference(sample, keyType).chooseGrid();
    }

    /** Returns a time zone in which more of {@code keys}, of type timestamptz, share a time of day than in UTC. */
    static Optional<String> findDailyZone(long[] keys) {
        return new GridInference(new KeySample(List.of(keys)), KeyType.TIMESTAMPTZ).findZone(TimeGrid.MICROS_PER_DAY);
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
            findZone(roundInterval(median)).ifPresent(zoneId -> addScores(scores, zoneId, median));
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
        TimeGrid clock = createClock(zoneId);
        long[] localKeys = Arrays.stream(keys).map(clock::toLocalKey).toArray();
        long dominant = findDominantSpacing();
        LongStream.of(dominant, median)
                .filter(spacing -> canBeMonths(spacing, keyType))
                .map(spacing -> Math.round((double) spacing / keysPerDay / TimeGrid.DAYS_PER_MONTH))
                .distinct()
                .forEach(monthCount -> findTypicalDays(clock, localKeys)
                        .forEach(day -> scores.add(computeScore(createMonthGrid(clock, localKeys, monthCount, day)))));
        for (long step :
                LongStream.of(dominant, roundInterval(median)).distinct().toArray()) {
            long phase = findPhase(localKeys, step);
            // It comes first to win a tie, since the sample's windows need not span a weekend.
            if (keysPerDay > 0 && keysPerDay % step == 0 && countWeekdayWeeks(clock, localKeys) >= MIN_WEEK_COUNT) {
                scores.add(computeScore(new TimeGrid(Kind.WEEKDAYS, step, phase, keysPerDay, 0, zoneId)));
            }
            scores.add(computeScore(new TimeGrid(Kind.FIXED, step, phase, keysPerDay, 0, zoneId)));
        }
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

    /** Rounds to the largest unit that changes {@code spacing} by at most 5%. */
    private long roundInterval(long spacing) {
        for (long unit : keysPerDay > 1 ? MICROSECOND_UNITS : INTEGER_UNITS) {
            long rounded = Math.round((double) spacing / unit) * unit;
            if (rounded > 0 && Math.abs(rounded - spacing) <= Math.min(spacing, unit) / 20) {
                return rounded;
            }
        }
        return spacing;
    }

    /** Returns the most frequent remainder. If the times jitter so that none dominates, it is rounded. */
    private static long findPhase(long[] localKeys, long step) {
        long[] remainders =
                Arrays.stream(localKeys).map(key -> Math.floorMod(key, step)).toArray();
        long mode = findMode(Arrays.stream(remainders));
        long unit = step / 12;
        if (unit == 0 || 4 * countEqual(remainders, mode) > remainders.length) {
            return mode;
        }
        return findMode(Arrays.stream(remainders).map(remainder -> Math.round((double) remainder / unit) % 12 * unit));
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

    private TimeGrid createMonthGrid(TimeGrid clock, long[] localKeys, long monthCount, long day) {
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
                (endCount >= dayCount ? 30 : day - 1) * keysPerDay + findPhase(localKeys, keysPerDay),
                clock.zoneId());
    }

    private Score computeScore(TimeGrid grid) {
        int nearCount = 0;
        int exactCount = 0;
        int adjacentCount = 0;
        for (long[] window : sample.windows()) {
            long previousIndex = 0;
            for (int i = 0; i < window.length; i++) {
                long index = grid.getIndex(window[i]);
                long deviation = grid.getDeviation(window[i], index);
                nearCount += deviation <= grid.getNominalStep() / TOLERANCE_DIVISOR ? 1 : 0;
                exactCount += deviation == 0 ? 1 : 0;
                adjacentCount += i > 0 && index == previousIndex + 1 ? 1 : 0;
                previousIndex = index;
            }
        }
        return new Score(grid, nearCount, exactCount, adjacentCount);
    }

    /**
     * Finds a time zone on whose clock more times share a phase than in UTC, since a timestamptz does not store its zone.
     * Of several, it prefers those in which that phase is midnight, and then the next clock change that most have.
     */
    private Optional<String> findZone(long interval) {
        long period = Math.min(interval, keysPerDay);
        if (period < keysPerDay / 12 || keysPerDay % period != 0) {
            return Optional.empty();
        }
        long utcRank = rankZone("", period);
        Map<Long, List<String>> zonesByRank = ZoneId.getAvailableZoneIds().stream()
                .filter(zoneId -> !ZoneId.of(zoneId).getRules().isFixedOffset())
                .sorted()
                .collect(Collectors.groupingBy(zoneId -> rankZone(zoneId, period)));
        long bestRank = Collections.max(zonesByRank.keySet());
        if (bestRank / 2 <= utcRank / 2) {
            return Optional.empty();
        }
        return zonesByRank.getOrDefault(bestRank, List.of()).stream()
                .collect(Collectors.groupingBy(this::describeNextTransition, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .max(Comparator.comparingInt(List::size))
                .map(GridInference::chooseZoneName);
    }

    /** Returns twice the number of times with the most frequent phase, plus 1 if that phase is 0. */
    private long rankZone(String zoneId, long period) {
        TimeGrid clock = createClock(zoneId);
        int stride = Math.ceilDiv(keys.length, 512);
        long[] phases = new long[keys.length / stride];
        Arrays.setAll(phases, i -> Math.floorMod(clock.toLocalKey(keys[keys.length - 1 - i * stride]), period));
        long mode = findMode(Arrays.stream(phases));
        return 2 * countEqual(phases, mode) + (mode == 0 ? 1 : 0);
    }

    private String describeNextTransition(String zoneId) {
        return String.valueOf(ZoneId.of(zoneId).getRules().nextTransition(TimeGrid.toInstant(keys[keys.length - 1])));
    }

    /** Prefers a name from the region that has the most of these equivalent zones. */
    private static String chooseZoneName(List<String> zoneIds) {
        return zoneIds.stream()
                .collect(Collectors.groupingBy(
                        zoneId -> zoneId.substring(0, zoneId.indexOf('/') + 1),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
                .stream()
                .max(Comparator.comparingInt(List::size))
                .orElseThrow()
                .getFirst();
    }

    /** Returns a grid that serves only to convert keys to local time. */
    private TimeGrid createClock(String zoneId) {
        return new TimeGrid(Kind.FIXED, 1, 0, keysPerDay, 0, zoneId);
    }
}
