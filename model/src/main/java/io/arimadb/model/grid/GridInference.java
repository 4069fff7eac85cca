package io.arimadb.model.grid;

import static io.arimadb.model.grid.GridPhase.MICROS_PER_HOUR;
import static io.arimadb.model.grid.KeySample.countEqual;
import static io.arimadb.model.grid.KeySample.findMode;

import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.readings.TimeGrid.Kind;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Proposes grids from the typical spacing of a sample, and chooses the one with the best {@link GridScore}. */
public final class GridInference {
    /** A time supports a grid if it is within this fraction of a step from a grid time. */
    public static final int TOLERANCE_DIVISOR = 8;

    /** One weekend without rows is an outage. */
    private static final int MIN_WEEK_COUNT = 3;

    private static final int MIN_WEEKDAY_COUNT = 4;

    /** An extra row follows its reading more often than it precedes it, so the last rows of bursts need this much more log-likelihood. */
    private static final double MIN_LAST_ROW_GAIN = 7;

    /** Time zones are from 12 hours behind UTC to 14 ahead, in steps of a quarter of an hour. */
    private static final long MIN_OFFSET = -12 * MICROS_PER_HOUR;

    private static final long MAX_OFFSET = 14 * MICROS_PER_HOUR;
    private static final long OFFSET_UNIT = MICROS_PER_HOUR / 4;

    private final KeySample sample;
    private final KeyType keyType;
    private final long keysPerDay;
    private final long[] keys;
    private final long[] spacings;

    private GridInference(KeySample sample, KeyType keyType) {
        this.sample = sample;
        this.keyType = keyType;
        keysPerDay = keyType.keysPerDay;
        keys = sample.getKeys();
        spacings = sample.getSpacings();
    }

    public static TimeGrid inferGrid(ReadingStatistics rows, KeySample.Reader reader, KeyType keyType, OnGap onGap) {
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
                .chooseGrid(onGap);
    }

    private static boolean canBeMonths(long spacing, KeyType keyType) {
        return keyType.keysPerDay > 0 && spacing / keyType.keysPerDay >= 27;
    }

    private TimeGrid chooseGrid(OnGap onGap) {
        if (spacings.length == 0) {
            return TimeGrid.createIrregular(1);
        }
        TimeGrid grid =
                findBestScore().map(GridScore::grid).orElseGet(() -> TimeGrid.createIrregular(getMedianSpacing()));
        return RowBursts.findBursts(sample)
                .flatMap(this::findBurstScore)
                .filter(score -> score.isExact() || !score.grid().hasSameInterval(grid))
                .map(GridScore::grid)
                .filter(_ -> onGap != OnGap.CONSECUTIVE
                        || !ScheduleInference.hasSchedule(grid, sample.windows().getLast(), keyType))
                .orElse(grid);
    }

    /** Returns the best score of the bursts' first rows, or of their last rows if those are more regular. */
    private Optional<GridScore> findBurstScore(RowBursts bursts) {
        return Stream.of(false, true)
                .flatMap(keepsLastRow ->
                        new GridInference(bursts.removeExtraRows(keepsLastRow), keyType).findBestScore().stream())
                .filter(score -> bursts.medianSpacing() <= score.grid().getNominalStep() / TOLERANCE_DIVISOR)
                .reduce((first, last) ->
                        !first.isExact() && (last.isExact() || last.cost() + MIN_LAST_ROW_GAIN < first.cost())
                                ? last
                                : first);
    }

    private long getMedianSpacing() {
        return spacings[(spacings.length - 1) / 2];
    }

    /** Returns empty if the sample follows no grid. */
    private Optional<GridScore> findBestScore() {
        long median = getMedianSpacing();
        List<GridScore> scores = new ArrayList<>();
        addScores(scores, "", median);
        if (keyType == KeyType.TIMESTAMPTZ && scores.stream().noneMatch(GridScore::isExact)) {
            long interval = listRoundIntervals(median).findFirst().orElse(median);
            ZoneInference.listZones(keys, Math.min(interval, keysPerDay))
                    .forEach(zoneId -> addScores(scores, zoneId, median));
        }
        if (keyType == KeyType.TIMESTAMPTZ) {
            // Times on a short interval keep their phase across a clock change, which moves only their weekends.
            Stream.of(
                            ZoneInference.listZones(listWeekStartKeys(), keysPerDay).stream(),
                            listFixedOffsets(median),
                            listWeekdayZones(median))
                    .flatMap(zoneIds -> zoneIds)
                    .distinct()
                    .forEach(zoneId -> addCalendarScores(scores, zoneId, median));
        }
        // A grid that has every time is the best. Of equal scores, the first wins.
        return scores.stream()
                .filter(GridScore::isRegular)
                .min(Comparator.comparing((GridScore score) -> !score.isExact()).thenComparingDouble(GridScore::cost));
    }

    private void addScores(List<GridScore> scores, String zoneId, long median) {
        TimeGrid clock = TimeGrid.createClock(keysPerDay, zoneId);
        long[] localKeys = Arrays.stream(keys).map(clock::toLocalKey).toArray();
        long dominant = findDominantSpacing();
        LongStream.of(dominant, median)
                .filter(spacing -> canBeMonths(spacing, keyType))
                .map(spacing -> Math.round((double) spacing / keysPerDay / TimeGrid.DAYS_PER_MONTH))
                .distinct()
                .forEach(monthCount -> {
                    GridPhase timeOfDay = GridPhase.find(localKeys, keysPerDay, clock);
                    long[] snappedKeys = timeOfDay.snapKeys(localKeys);
                    findTypicalDays(clock, snappedKeys)
                            .mapToObj(day -> createMonthGrid(clock, snappedKeys, monthCount, day, timeOfDay.phase()))
                            .map(grid -> GridScore.compute(grid, sample, spacings, 0))
                            .max(GridScore.PROXIMITY_ORDER)
                            .ifPresent(scores::add);
                });
        long[] steps = LongStream.concat(listRoundIntervals(median), LongStream.of(roundInterval(median), dominant))
                .distinct()
                .toArray();
        for (long step : steps) {
            int rounderStepCount = (int) Arrays.stream(steps)
                    .filter(other -> Math.abs(other - step) <= step / 4 && findUnit(other) > findUnit(step))
                    .count();
            GridPhase phase = GridPhase.find(localKeys, step, clock);
            BiFunction<Kind, GridPhase, GridScore> scorer = (kind, candidate) -> GridScore.compute(
                    new TimeGrid(kind, step, candidate.phase(), keysPerDay, 0, zoneId),
                    sample,
                    spacings,
                    rounderStepCount);
            // Weekdays come first to win a tie, since the sample's windows need not span a weekend.
            if (hasOnlyWeekdays(clock, localKeys, phase)) {
                scores.add(scorer.apply(Kind.WEEKDAYS, phase));
            } else {
                phase.listAlternatives(keysPerDay)
                        .filter(candidate -> hasOnlyWeekdays(clock, localKeys, candidate))
                        .findFirst()
                        .ifPresent(candidate -> scores.add(
                                scorer.apply(Kind.WEEKDAYS, candidate).penalizePhase()));
            }
            scores.add(scorer.apply(Kind.FIXED, phase));
        }
    }

    private GridPhase findUtcPhase(long step) {
        return GridPhase.find(keys, step, TimeGrid.createClock(keysPerDay, ""));
    }

    /** Returns the largest unit that divides {@code step}. */
    private long findUnit(long step) {
        return GridPhase.listUnits(keysPerDay)
                .filter(unit -> step % unit == 0)
                .findFirst()
                .orElse(1);
    }

    private boolean hasOnlyWeekdays(TimeGrid clock, long[] localKeys, GridPhase phase) {
        return keysPerDay > 0
                && keysPerDay % phase.step() == 0
                && countWeekdayWeeks(clock, phase.snapKeys(localKeys)) >= MIN_WEEK_COUNT;
    }

    /** A fixed offset changes only the dates, and so only the grids of weekdays and months. */
    private void addCalendarScores(List<GridScore> scores, String zoneId, long median) {
        List<GridScore> localScores = new ArrayList<>();
        addScores(localScores, zoneId, median);
        localScores.stream().filter(score -> score.grid().kind() != Kind.FIXED).forEach(scores::add);
    }

    /** Returns the offsets that move months to the next or the previous date, or the end of a weekend to Monday's midnight. */
    private Stream<String> listFixedOffsets(long median) {
        LongStream offsets;
        if (canBeMonths(median, keyType)) {
            long timeOfDay = findUtcPhase(keysPerDay).phase();
            offsets = LongStream.of(keysPerDay - timeOfDay, -timeOfDay - MICROS_PER_HOUR);
        } else {
            offsets = findDayFraction(median).stream().flatMap(step -> findWeekOffset(step).stream());
        }
        return offsets.map(
                        offset -> Math.clamp(Math.ceilDiv(offset, OFFSET_UNIT) * OFFSET_UNIT, MIN_OFFSET, MAX_OFFSET))
                .filter(offset -> offset != 0)
                .mapToObj(offset ->
                        ZoneOffset.ofTotalSeconds((int) (offset / 1_000_000)).getId());
    }

    /** Returns zones without a row on a weekend. They show a clock change that has too few weekends on one side to move their typical end. */
    private Stream<String> listWeekdayZones(long median) {
        return findDayFraction(median).stream()
                .filter(step -> step < TimeGrid.MIN_ZONED_STEP
                        && !WeekendSearch.hasWeekendTime(sample)
                        && runsAroundTheClock(step))
                .mapToObj(this::listBoundaryKeys)
                .filter(boundaryKeys -> boundaryKeys.length >= 2 * MIN_WEEK_COUNT)
                .flatMap(boundaryKeys -> ZoneInference.listWeekdayZones(boundaryKeys).stream());
    }

    /** Returns whether a third of the weekends skip only their two days. Office hours have no weekend rows in many zones. */
    private boolean runsAroundTheClock(long step) {
        long[] weekends = Arrays.stream(spacings).filter(this::canBeWeekend).toArray();
        return 3
                        * Arrays.stream(weekends)
                                .filter(spacing -> spacing < 2 * keysPerDay + 3 * step / 2)
                                .count()
                >= weekends.length;
    }

    private boolean canBeWeekend(long spacing) {
        return Math.abs(spacing - 11 * keysPerDay / 4) < 3 * keysPerDay / 4 + MICROS_PER_HOUR;
    }

    /** Returns the roundest interval that divides a day. */
    private OptionalLong findDayFraction(long median) {
        return LongStream.concat(listRoundIntervals(median), LongStream.of(findDominantSpacing()))
                .filter(step -> keysPerDay % step == 0)
                .findFirst();
    }

    /** Returns the offset that moves the end of the longest part of the week without rows to Monday's midnight, if that part is a weekend. */
    private OptionalLong findWeekOffset(long step) {
        long week = 7 * keysPerDay;
        long monday = LocalDate.EPOCH.with(DayOfWeek.MONDAY).toEpochDay() * keysPerDay;
        long[] times = Arrays.stream(findUtcPhase(step).snapKeys(keys))
                .map(key -> Math.floorMod(key - monday, week))
                .sorted()
                .toArray();
        IntToLongFunction toPause = i -> times[i] - (i == 0 ? times[times.length - 1] - week : times[i - 1]);
        return IntStream.range(0, times.length)
                .filter(i -> toPause.applyAsLong(i) > 2 * keysPerDay)
                .mapToLong(i -> -Jitter.getOffset(times[i], 0, week))
                .findFirst();
    }

    /** Returns the keys that follow a gap of about a weekend. */
    private long[] listWeekStartKeys() {
        return sample.windows().stream()
                .flatMapToLong(window -> IntStream.range(1, window.length)
                        .filter(i -> canBeWeekend(Readings.getDistance(window[i - 1], window[i])))
                        .mapToLong(i -> window[i]))
                .toArray();
    }

    /** Returns the scheduled times of the first and the last key of each run of keys without a gap of over a day. */
    private long[] listBoundaryKeys(long step) {
        long[] times = findUtcPhase(step).snapKeys(keys);
        return IntStream.range(0, times.length)
                .filter(i -> i == 0
                        || i == times.length - 1
                        || Readings.getDistance(times[i - 1], times[i + 1]) > 2 * keysPerDay)
                .mapToLong(i -> times[i])
                .toArray();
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
        return GridPhase.listUnits(keysPerDay)
                .map(unit -> Math.round(mean / unit) * unit)
                .filter(rounded -> rounded > 0 && Math.abs((double) rounded - mean) <= mean / 20);
    }

    /** Rounds to the largest unit that changes {@code spacing} by at most 5%. */
    private long roundInterval(long spacing) {
        for (long unit : GridPhase.listUnits(keysPerDay).toArray()) {
            long rounded = Math.round((double) spacing / unit) * unit;
            if (rounded > 0 && Math.abs(rounded - spacing) <= Math.min(spacing, unit) / 20) {
                return rounded;
            }
        }
        return spacing;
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
}
