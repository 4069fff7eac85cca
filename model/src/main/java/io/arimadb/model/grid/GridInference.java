package io.arimadb.model.grid;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.readings.TimeGrid.Kind;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Completes the declared parts of a time grid from a sample of the rows, or refuses them. docs/time-grid.md has the rules. */
public final class GridInference {
    /** The spacings that propose intervals, the longest first. Extra rows shorten spacings, and gaps lengthen them. */
    private static final double[] SPACING_QUANTILES = {0.75, 0.5, 0.25, 0.1};

    private static final int MIN_MONTH_DAYS = 27;
    private static final int MIN_HALF_MONTH_DAYS = 13;

    private final ReadingStatistics rows;
    private final KeySample.Reader reader;
    private final SeriesColumns columns;
    private final GridOptions options;
    private final boolean isConsecutive;
    private final long keysPerDay;
    private final boolean hasZone;

    /** {@code columns} has the zone of {@code options}. */
    public GridInference(
            ReadingStatistics rows, KeySample.Reader reader, SeriesColumns columns, GridOptions options, OnGap onGap) {
        this.rows = rows;
        this.reader = reader;
        this.columns = columns;
        this.options = options;
        isConsecutive = onGap == OnGap.CONSECUTIVE;
        keysPerDay = columns.keyType().keysPerDay;
        hasZone = columns.keyType() == KeyType.TIMESTAMPTZ;
    }

    /**
     * Returns the grid, or throws {@code INVALID_SERIES} with the option that resolves it.
     *
     * @param modelGrid the grid of a model that is applied to the rows, which are then never refused
     */
    public TimeGrid inferGrid(@Nullable TimeGrid modelGrid) {
        if (modelGrid != null) {
            return adaptGrid(modelGrid);
        }
        TimeGrid grid = inferFromRows();
        return options.prefersMonthStart() && grid.kind() == Kind.HALF_MONTHS ? preferMonthStart(grid) : grid;
    }

    /** Returns the half months of the 1st and the 15th if they give each row the same time as {@code grid} does. */
    private TimeGrid preferMonthStart(TimeGrid grid) {
        TimeGrid other = new TimeGrid(
                grid.kind(), grid.step(), grid.phase(), keysPerDay, grid.offsetInMonth() % keysPerDay, grid.zoneId());
        return Arrays.stream(readSample().getKeys())
                        .allMatch(key -> other.getKey(other.getIndex(key)) == grid.getKey(grid.getIndex(key)))
                ? other
                : grid;
    }

    private TimeGrid inferFromRows() {
        if (rows.keyCount() < (options.interval() == null ? 2 : 1)) {
            return TimeGrid.createIrregular(1);
        }
        Optional<TimeGrid> plainGrid = findPlainGrid()
                .filter(grid -> options.interval() == null
                        || (options.isModelInterval() && TimeInterval.of(grid).equals(options.interval())));
        if (plainGrid.isPresent() && options.origin() == null) {
            return plainGrid.get();
        }
        KeySample sample = readSample();

        GridFitter fitter =
                new GridFitter(sample.getKeys(), keysPerDay, columns.zone(), options.origin(), options.version());
        if (options.interval() != null && options.isModelInterval()) {
            // As with a modelGrid, the rows are never refused.
            return fitInterval(fitter, options.interval()).grid();
        }
        Optional<TimeGrid> grid = options.interval() == null
                ? findLongestGrid(fitter, sample.getSpacings())
                : Optional.of(fitInterval(fitter, options.interval()))
                        .filter(score -> options.origin() != null || score.fitsMostTimes())
                        .map(GridScore::grid);
        if (grid.isEmpty()) {
            return createIrregularGrid(sample.getSpacings());
        }
        if (hasZone && options.zone() != null && (options.interval() == null || options.origin() == null)) {
            checkZone(fitter, grid.get());
        }
        return grid.get();
    }

    /** Returns the grid of equally spaced rows whose interval no calendar or clock change can affect. */
    private Optional<TimeGrid> findPlainGrid() {
        long step = rows.minimumStep();
        if (step != rows.maximumStep()
                || (keysPerDay > 0 && step / keysPerDay >= MIN_MONTH_DAYS)
                || (hasZone && GridFitter.followsLocalClock(step))) {
            return Optional.empty();
        }
        return Optional.of(new TimeGrid(Kind.FIXED, step, Math.floorMod(rows.firstKey(), step), keysPerDay, 0, ""));
    }

    private KeySample readSample() {
        KeySample sample = new KeySample(reader.readKeys(KeySample.chooseWindows(rows.keyCount())));
        return hasZone ? WeekendSearch.addWeekends(sample, rows.keyCount(), reader) : sample;
    }

    /** A model keeps its interval and zone. Its phase moves only if it no longer fits the rows, and was not declared. */
    private TimeGrid adaptGrid(TimeGrid grid) {
        if (grid.kind() == Kind.NONE
                || rows.keyCount() == 0
                || options.origin() != null
                || findPlainGrid().equals(Optional.of(grid))) {
            return grid;
        }
        long[] keys = readSample().getKeys();
        if (GridScore.compute(grid, keys).fitsMostTimes()) {
            return grid;
        }
        GridScore score = new GridFitter(keys, keysPerDay, grid.getZone(), null, options.version())
                .fitGrid(TimeInterval.of(grid));
        return score.fitsMostTimes() ? score.grid() : grid;
    }

    private Optional<TimeGrid> findLongestGrid(GridFitter fitter, long[] spacings) {
        return DoubleStream.of(SPACING_QUANTILES)
                .mapToLong(quantile -> spacings[(int) (quantile * (spacings.length - 1))])
                .distinct()
                .mapToObj(spacing -> findBestScore(fitter, spacing))
                .flatMap(Optional::stream)
                .filter(score -> !isConsecutive || GridScore.isMost(score.timeCount(), score.rowCount()))
                .findFirst()
                // Several rows at each time may be repeated transmissions or a schedule with a shorter interval.
                .filter(score -> 2 * score.timeCount() >= score.rowCount())
                .map(score -> fitter.removeEmptyWeekends(score.grid()));
    }

    /** Returns the best of the grids that fit and whose interval is about {@code spacing}; of equal ones, a calendar's. */
    private Optional<GridScore> findBestScore(GridFitter fitter, long spacing) {
        List<GridScore> scores = new ArrayList<>();
        long dayCount = keysPerDay == 0 ? 0 : Math.round((double) spacing / keysPerDay);
        if (dayCount >= MIN_MONTH_DAYS) {
            long monthCount = Math.round(dayCount / TimeGrid.DAYS_PER_MONTH);
            scores.add(fitInterval(fitter, new TimeInterval(Kind.MONTHS, monthCount)));
            fitter.fitEveryDate(new TimeInterval(Kind.BUSINESS_MONTHS, monthCount))
                    .ifPresent(scores::add);
        } else if (dayCount >= MIN_HALF_MONTH_DAYS) {
            fitter.fitEveryDate(new TimeInterval(Kind.HALF_MONTHS, 1)).ifPresent(scores::add);
        }
        RoundIntervals.listNear(spacing, keysPerDay)
                .forEach(step -> scores.add(fitInterval(fitter, new TimeInterval(Kind.FIXED, step))));
        // An interval that is not round is only a spacing that the rows keep exactly.
        scores.add(GridScore.compute(
                fitInterval(fitter, new TimeInterval(Kind.FIXED, spacing)).grid(), fitter.keys(), /* tolerance= */ 0));
        return scores.stream()
                .filter(GridScore::fitsMostRows)
                .min(Comparator.comparingDouble(GridScore::totalDeviation));
    }

    /** Rows that keep a fixed interval across a clock change of their zone count elapsed time. */
    private GridScore fitInterval(GridFitter fitter, TimeInterval interval) {
        GridScore score = fitter.fitGrid(interval);
        return interval.kind() == Kind.FIXED
                        && score.grid().hasClockChanges()
                        && ClockShifts.ofGrid(fitter.keys(), score.grid()).followsUtc()
                ? fitter.withZone(ZoneOffset.UTC).fitGrid(interval)
                : score;
    }

    private TimeGrid createIrregularGrid(long[] spacings) {
        long median = spacings[(spacings.length - 1) / 2];
        if (isConsecutive || !options.requiresGrid()) {
            return TimeGrid.createIrregular(median);
        }
        String defect = options.interval() == null
                ? "the times have no regular interval (the median spacing is %s); set time_interval and time_origin"
                        .formatted(columns.formatDistance(median))
                : "most times are over a tenth of time_interval from any one phase; set time_origin";
        throw new ArimadbException(
                ErrorCode.INVALID_SERIES,
                defect
                        + " to move each row to the nearest time of that grid, or on_gap => 'consecutive' to fit the rows as they are"
                        + (hasZone && median >= TimeGrid.MIN_ZONED_STEP
                                ? ", or time_zone if they are regular in another zone than " + formatZone()
                                : ""));
    }

    private void checkZone(GridFitter fitter, TimeGrid grid) {
        long[] keys = fitter.keys();
        boolean followsClock = grid.kind().countsMonths() || GridFitter.followsLocalClock(grid.step());
        if ((followsClock && ClockShifts.ofGrid(keys, grid).followsOtherZone())
                || (isConsecutive && grid.getNominalStep() < keysPerDay && hasShiftedSchedule(grid))) {
            throw createZoneException(
                    "the times follow the clock changes of another time zone than " + formatZone(),
                    "time_interval and time_origin to move each row to the nearest time of that grid");
        }
        if (options.isZoneDeclared()) {
            return;
        }
        String confirmation = "time_zone => '%s' to confirm that one".formatted(formatZone());
        if (options.interval() == null && OtherZones.hasCalendarElsewhere(fitter, grid)) {
            throw createZoneException(
                    "the times follow the weekdays or months of another time zone than the session's, " + formatZone(),
                    confirmation);
        }
        // UTC is also the zone of a session that sets none.
        if (followsClock
                && options.origin() == null
                && fitter.zone().normalized().equals(ZoneOffset.UTC)
                && OtherZones.hasMidnightsElsewhere(keys, grid)) {
            throw createZoneException(
                    "the times follow the midnights of another time zone than the session's, UTC, where they would continue differently",
                    confirmation);
        }
    }

    /** Checks the times of day at which the rows resume, such as the start of office hours. */
    private boolean hasShiftedSchedule(TimeGrid grid) {
        int count = (int) Math.min(rows.keyCount(), ScheduleInference.MAX_ROW_COUNT);
        long[] startKeys = ScheduleInference.findRunStartKeys(
                grid,
                reader.readKeys(List.of(new KeySample.Window(rows.keyCount() - count, count)))
                        .getFirst());
        if (startKeys.length < ScheduleInference.MAX_CYCLE_COUNT) {
            return false;
        }
        ClockShifts shifts = ClockShifts.ofTimesOfDay(startKeys, columns.zone());
        return !shifts.followsUtc() && shifts.followsOtherZone();
    }

    private String formatZone() {
        return TimeGrid.formatZone(columns.zone());
    }

    private static ArimadbException createZoneException(String defect, String alternative) {
        return new ArimadbException(
                ErrorCode.INVALID_SERIES,
                "%s; set time_zone to the zone of the readings, or set %s".formatted(defect, alternative));
    }
}
