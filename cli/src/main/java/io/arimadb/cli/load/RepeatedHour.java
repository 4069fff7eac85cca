package io.arimadb.cli.load;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.expression.type.DateTimes;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The rows of one series in an hour that repeats, both bounds included. Each {@code resolve} method returns the rows of
 * the first occurrence, or nothing if the file does not determine them. Times are local, in microseconds.
 */
final class RepeatedHour {
    /** A row of the series. A neighbor, which is a row outside the hour, needs no {@code cells}. */
    record TimedRow(long number, long time, boolean hasSuffix, List<String> cells) {
        boolean isCopyOf(TimedRow other) {
            return time == other.time && hasSuffix == other.hasSuffix && cells.equals(other.cells);
        }
    }

    /** Fewer neighbors do not show that the rows are one sorted series. */
    private static final int MIN_NEIGHBOR_COUNT = 16;

    /** This many suffice if they are too far apart to be the rows of several series at one scheduled time. */
    static final int MIN_SPARSE_NEIGHBOR_COUNT = 4;

    private final ZoneOffsetTransition transition;
    private final List<TimedRow> rows;
    private final Map<Long, List<TimedRow>> rowsByTime;
    private final long startTime;
    private final long endTime;
    private final long clockShift;
    /** The bound on the disorder that jitter causes among undetected series. */
    private final long maxJitter;

    private final boolean hasIntervalEnds;
    private final int fileDirection;

    RepeatedHour(ZoneOffsetTransition transition, List<TimedRow> rows, boolean hasIntervalEnds, int fileDirection) {
        this.transition = transition;
        this.rows = rows;
        this.hasIntervalEnds = hasIntervalEnds;
        this.fileDirection = fileDirection;
        rowsByTime = rows.stream().collect(groupingBy(TimedRow::time));
        startTime = DateTimes.toEpochMicros(transition.getDateTimeAfter());
        endTime = DateTimes.toEpochMicros(transition.getDateTimeBefore());
        clockShift = endTime - startTime;
        maxJitter = clockShift / 4;
    }

    List<TimedRow> getRows() {
        return rows;
    }

    /** Returns this hour with only {@code seriesRows}, whose order is {@code direction}. */
    RepeatedHour selectRows(List<TimedRow> seriesRows, int direction) {
        return new RepeatedHour(transition, seriesRows, hasIntervalEnds, direction);
    }

    /** Returns 1 if most steps between the rows increase the time, -1 if most decrease it, and otherwise 0. */
    int getDirection() {
        return Long.signum(getSteps(rows).map(Long::signum).sum());
    }

    int countRowsAtTime(TimedRow row) {
        return getRowsAtTime(row).size();
    }

    /** A time without a suffixed row belongs to the first occurrence, unless it follows a suffix in an ordered file. */
    Optional<Set<TimedRow>> resolveByNotation() {
        if (rows.stream().noneMatch(TimedRow::hasSuffix) && !rows.stream().allMatch(this::isSingleBound)) {
            return Optional.empty();
        }
        Set<TimedRow> firstRows = new HashSet<>();
        boolean opposesFile =
                getDirection() == -fileDirection && hasExactInterval(fileDirection < 0 ? rows : rows.reversed());
        List<TimedRow> orderedRows = (opposesFile ? -fileDirection : fileDirection) < 0 ? rows.reversed() : rows;
        boolean isOrdered = fileDirection != 0
                && (getDirection() == fileDirection || hasExactInterval(orderedRows))
                && getSteps(orderedRows).filter(step -> step <= 0).count() == 1;
        boolean hasClockChanged = false;
        long previousTime = Long.MIN_VALUE;
        for (TimedRow row : orderedRows) {
            hasClockChanged |= isOrdered && row.time <= previousTime;
            previousTime = row.time;
            boolean followsHour = !isOrdered && !hasIntervalEnds && row.time == endTime;
            if (getRowsAtTime(row).stream().anyMatch(TimedRow::hasSuffix)
                    ? !row.hasSuffix
                    : isSingleStart(row) || !(hasClockChanged || followsHour)) {
                firstRows.add(row);
            }
        }
        return Optional.of(firstRows);
    }

    /** Returns whether {@code orderedRows} have several steps, all equal once the clock shift is added to a backward one. */
    private boolean hasExactInterval(List<TimedRow> orderedRows) {
        return orderedRows.size() > 2
                && getSteps(orderedRows)
                                .map(step -> step > 0 ? step : step + clockShift)
                                .distinct()
                                .count()
                        == 1;
    }

    /**
     * Resolves a complete hour, which has two rows for each time. One ordered series has the file's direction, and needs no
     * {@code neighbors}. Pairs that may belong to different series, such as stations at their own minutes, each have their own.
     */
    Optional<Set<TimedRow>> resolveByPairs(Supplier<List<TimedRow>> neighbors) {
        List<List<TimedRow>> pairs = rowsByTime.values().stream()
                .filter(pair -> !isSingleBound(pair.getFirst()))
                .toList();
        Set<Long> times = pairs.stream().map(pair -> pair.getFirst().time).collect(toSet());
        Set<Long> bounds = Set.of(startTime, endTime);
        if (pairs.isEmpty() || pairs.stream().anyMatch(pair -> pair.size() != 2) || times.containsAll(bounds)) {
            return Optional.empty();
        }
        // In a sorted file whose times step back, adjacent rows of one time belong to one occurrence.
        if (hasAdjacentCopies() && !isMonotonic() && findStrictDirection(neighbors.get()) != 0) {
            return Optional.empty();
        }
        boolean isOrderedHour = getDirection() == fileDirection
                && (bounds.containsAll(times) || findLongestGap() <= clockShift - maxJitter);
        int defaultDirection = isOrderedHour ? fileDirection : 0;
        Map<Long, List<TimedRow>> rowsByPhase = mayBeSeveralSeries(pairs)
                ? mergeNeighbors(neighbors.get()).stream().collect(groupingBy(this::getPhase))
                : Map.of();
        Set<TimedRow> firstRows = rows.stream().filter(this::isSingleStart).collect(toCollection(HashSet::new));
        for (List<TimedRow> pair : pairs) {
            List<TimedRow> series = rowsByPhase.getOrDefault(getPhase(pair.getFirst()), pair);
            int direction = series.size() == 2 ? defaultDirection : findStrictDirection(series);
            if (direction == 0 || (fileDirection == 0 && series.size() - 2 < MIN_SPARSE_NEIGHBOR_COUNT)) {
                return Optional.empty();
            }
            firstRows.add(direction > 0 ? pair.getFirst() : pair.getLast());
        }
        return Optional.of(firstRows);
    }

    /** Returns whether a column other than the time is equal within each pair and differs between pairs, and not all pairs are resent rows. */
    private static boolean mayBeSeveralSeries(List<List<TimedRow>> pairs) {
        List<TimedRow> firstRows = pairs.stream().map(List::getFirst).toList();
        List<String> cells = firstRows.getFirst().cells;
        return pairs.stream().anyMatch(pair -> !pair.getFirst().cells.equals(pair.getLast().cells))
                && IntStream.range(0, cells.size())
                        .filter(column -> !cells.get(column).contains(":") && countValues(firstRows, column) > 1)
                        .anyMatch(column -> pairs.stream().allMatch(pair -> countValues(pair, column) == 1));
    }

    /** Returns the row's offset within its hour, which a series with a fixed schedule has in every hour. */
    private long getPhase(TimedRow row) {
        return Math.floorMod(row.time - startTime, clockShift);
    }

    /** Returns 1 if the times of {@code series} never decrease, -1 if they never increase, and otherwise 0. */
    static int findStrictDirection(List<TimedRow> series) {
        return Long.signum(getSteps(series).map(Long::signum).distinct().sum());
    }

    /**
     * Resolves a single reading, which may be resent, if its first occurrence continues an exact interval on both sides. That
     * interval must exceed the clock shift, so another reading at {@code endTime} follows the hour.
     *
     * @param nearestRows the nearest rows on each side, for an interval that leaves too few {@code neighbors}
     */
    Optional<Set<TimedRow>> resolveByLongInterval(
            Supplier<List<TimedRow>> neighbors, Supplier<List<TimedRow>> nearestRows) {
        return findLongIntervalOffsets(neighbors, nearestRows)
                .filter(RepeatedHour::surroundsReading)
                .map(_ -> Set.copyOf(getRowsAtTime(sortRowsByTime().getFirst())));
    }

    /** Returns whether only the first occurrence of a single reading continues an exact long interval, even on one side. */
    boolean continuesLongInterval(Supplier<List<TimedRow>> neighbors, Supplier<List<TimedRow>> nearestRows) {
        return findLongIntervalOffsets(neighbors, nearestRows)
                .filter(offsets -> offsets.length > 1
                        && computeCommonInterval(offsets)
                                > computeCommonInterval(LongStream.of(offsets)
                                        .map(offset -> offset - clockShift)
                                        .toArray()))
                .isPresent();
    }

    /** Returns the result of {@link #computeOffsets} if the hour has a single reading, and the offsets share an interval above the clock shift. */
    private Optional<long[]> findLongIntervalOffsets(
            Supplier<List<TimedRow>> neighbors, Supplier<List<TimedRow>> nearestRows) {
        if (!hasSingleReading()) {
            return Optional.empty();
        }
        boolean usesNearestRows = needsNearestRows(neighbors.get());
        long[] offsets = computeOffsets(usesNearestRows ? nearestRows.get() : neighbors.get());
        long interval = computeCommonInterval(offsets);
        // Distant irregular times may share a short interval by coincidence, so at least half of its times must have a
        // row.
        boolean continuesInterval = interval > clockShift
                && (!usesNearestRows || offsets[offsets.length - 1] - offsets[0] <= 2 * interval * offsets.length);
        return continuesInterval ? Optional.of(offsets) : Optional.empty();
    }

    /** Returns whether {@code neighbors} can neither confirm nor exclude a long interval through a single reading. */
    boolean needsNearestRows(List<TimedRow> neighbors) {
        long[] offsets = computeOffsets(neighbors);
        return hasSingleReading()
                && !surroundsReading(offsets)
                && (offsets.length == 0 || computeCommonInterval(offsets) > clockShift);
    }

    private boolean hasSingleReading() {
        long firstTime = sortRowsByTime().getFirst().time;
        return rows.stream()
                .allMatch(row -> !row.hasSuffix
                        && (row.time == firstTime || row.time == endTime)
                        && row.cells.equals(getRowsAtTime(row).getFirst().cells));
    }

    /** Returns the sorted, distinct durations from the first occurrence of the hour's earliest time to the other rows. */
    private long[] computeOffsets(List<TimedRow> neighbors) {
        long firstTime = sortRowsByTime().getFirst().time;
        return mergeNeighbors(neighbors).stream()
                .filter(row -> row.time != firstTime)
                .mapToLong(row -> row.time - firstTime + (row.time >= endTime ? clockShift : 0))
                .distinct()
                .sorted()
                .toArray();
    }

    private static long computeCommonInterval(long[] offsets) {
        return LongStream.of(offsets).map(Math::abs).reduce(0, LongMath::gcd);
    }

    private static boolean surroundsReading(long[] offsets) {
        return offsets.length >= MIN_SPARSE_NEIGHBOR_COUNT && offsets[0] < 0 && offsets[offsets.length - 1] > 0;
    }

    /**
     * Resolves each run of consecutive rows in the hour. Undetected series that follow each other have one run each.
     *
     * @param defaultDirection the direction of a series that has only one local time, or 0 if it is unknown
     */
    Optional<Set<TimedRow>> resolveByOrder(List<TimedRow> neighbors, int defaultDirection, boolean hasSeriesColumns) {
        List<TimedRow> series = mergeNeighbors(neighbors);
        boolean hasOneTime = getSteps(series).allMatch(step -> step == 0);
        boolean fitsOneOccurrence = fitsOneOccurrence(series);
        Set<TimedRow> firstRows = new HashSet<>();
        boolean isOneSeries = hasSeriesColumns
                || neighbors.size() >= MIN_NEIGHBOR_COUNT
                || isSparseAndAscending(neighbors)
                || isSparseAndAscending(neighbors.reversed());
        int endIndex = 0;
        while (endIndex < series.size()) {
            int startIndex = endIndex++;
            if (!isInHour(series.get(startIndex))) {
                continue;
            }
            while (endIndex < series.size() && isInHour(series.get(endIndex))) {
                endIndex++;
            }
            List<Run> runs = new ArrayList<>();
            if (!hasOneTime || defaultDirection > 0) {
                runs.add(new Run(series, startIndex, endIndex));
            }
            if (!hasOneTime || defaultDirection < 0) {
                runs.add(new Run(series.reversed(), series.size() - endIndex, series.size() - startIndex));
            }
            runs.removeIf(run -> run.findOrderedSplits().isEmpty());
            Optional<List<TimedRow>> runRows =
                    runs.size() == 1 ? runs.getFirst().findFirstRows(fitsOneOccurrence) : Optional.empty();
            if (runRows.isEmpty()
                    || (!isOneSeries
                            && mayBeTwoSeries(series.subList(startIndex, endIndex), Set.copyOf(runRows.get())))) {
                return Optional.empty();
            }
            firstRows.addAll(runRows.get());
        }
        return Optional.of(firstRows);
    }

    /** Returns whether the times of {@code neighbors} strictly increase, mostly by more than jitter. */
    private boolean isSparseAndAscending(List<TimedRow> neighbors) {
        return neighbors.size() >= MIN_SPARSE_NEIGHBOR_COUNT
                && getSteps(neighbors).allMatch(step -> step > 0)
                && 3 * getSteps(neighbors).filter(step -> step < maxJitter).count() < neighbors.size();
    }

    /** Returns whether a column that may be an identifier has one value in {@code firstRows}, and another in the rest. */
    private static boolean mayBeTwoSeries(List<TimedRow> rows, Set<TimedRow> firstRows) {
        List<TimedRow> secondRows =
                rows.stream().filter(row -> !firstRows.contains(row)).toList();
        return listPossibleLabels(rows)
                .anyMatch(column -> countValues(firstRows, column) == 1
                        && countValues(secondRows, column) == 1
                        && countValues(rows, column) == 2);
    }

    /** Returns the columns that may label several series. A backward step among rows with one label needs no further evidence. */
    IntStream listPossibleLabels() {
        return listPossibleLabels(rows).filter(column -> isMonotonic() || countValues(rows, column) > 1);
    }

    /** Returns all columns except for times and the only numeric column. */
    private static IntStream listPossibleLabels(List<TimedRow> rows) {
        List<String> cells = rows.getFirst().cells;
        long numberCount = cells.stream().filter(DecimalSeparator::isNumber).count();
        return IntStream.range(0, cells.size())
                .filter(column -> DecimalSeparator.isNumber(cells.get(column))
                        ? numberCount > 1
                        : !cells.get(column).contains(":"));
    }

    private static long countValues(Collection<TimedRow> rows, int column) {
        return rows.stream()
                .map(row -> Iterables.get(row.cells, column, ""))
                .distinct()
                .count();
    }

    /** Returns whether {@code firstRows} has only one of two identical rows, although the series has an interval above the clock shift. */
    boolean splitsResentRow(
            Set<TimedRow> firstRows, Supplier<List<TimedRow>> neighbors, Supplier<List<TimedRow>> nearestRows) {
        List<TimedRow> splitRows = rows.stream()
                .filter(firstRows::contains)
                .filter(row -> getRowsAtTime(row).stream()
                        .anyMatch(other -> other.isCopyOf(row) && !firstRows.contains(other)))
                .toList();
        if (splitRows.isEmpty() || !hasAdjacentCopies()) {
            return false;
        }
        List<TimedRow> series = mergeNeighbors(needsNearestRows(neighbors.get()) ? nearestRows.get() : neighbors.get());
        return hasLongInterval(series.stream())
                || hasLongInterval(series.stream().filter(row -> getPhase(row) == getPhase(splitRows.getFirst())));
    }

    private boolean hasLongInterval(Stream<TimedRow> series) {
        long[] steps = getSteps(
                        series.sorted(Comparator.comparingLong(TimedRow::time)).toList())
                .filter(step -> step > 0)
                .toArray();
        // The local step across the clock change is shorter than the interval.
        return LongStream.of(steps)
                        .filter(step -> step > clockShift + maxJitter)
                        .count()
                >= Math.max(1, steps.length - 1);
    }

    /**
     * Returns whether a scheduled time has one row beside a time with two, without a backward step. A file that is sorted by local time
     * has that order whichever occurrence it lacks.
     */
    boolean lacksRowWithoutStepBack(Set<TimedRow> firstRows, Supplier<List<TimedRow>> neighbors) {
        Set<Long> pairedPhases = rows.stream()
                .filter(row -> countRowsAtTime(row) == 2)
                .map(this::getPhase)
                .collect(toSet());
        boolean hasSuffixes = rows.stream().anyMatch(TimedRow::hasSuffix);
        List<TimedRow> singleRows = rows.stream()
                .filter(row -> countRowsAtTime(row) == 1 && !row.hasSuffix && !isSingleBound(row))
                .filter(row -> !pairedPhases.contains(getPhase(row)) && !(hasSuffixes && firstRows.contains(row)))
                .toList();
        if (!isMonotonic() || pairedPhases.isEmpty() || singleRows.isEmpty()) {
            return false;
        }
        Multiset<Long> phases = neighbors.get().stream().map(this::getPhase).collect(toImmutableMultiset());
        // The phase of an additional or jittered reading recurs only by chance.
        long hourCount = neighbors.get().stream()
                .map(row -> row.time - getPhase(row))
                .distinct()
                .count();
        long minCount = Math.max(2, 2 * hourCount / 3);
        return singleRows.stream().anyMatch(row -> phases.count(getPhase(row)) >= minCount);
    }

    boolean isMonotonic() {
        return getSteps(rows).allMatch(step -> step >= 0) || getSteps(rows).allMatch(step -> step <= 0);
    }

    private boolean hasAdjacentCopies() {
        return IntStream.range(1, rows.size()).anyMatch(index -> rows.get(index).isCopyOf(rows.get(index - 1)));
    }

    /** Returns whether the series enters the hour without a gap only in its first occurrence, and has no row after it. */
    boolean endsBeforeClockChange(List<TimedRow> neighbors) {
        List<TimedRow> series = mergeNeighbors(neighbors);
        // A neighbor within maxJitter of the hour may be one of its readings.
        if (neighbors.stream().noneMatch(row -> row.time <= startTime - maxJitter)
                || series.stream().anyMatch(row -> row.time > endTime || isSingleEnd(row))) {
            return false;
        }
        SamplingInterval interval = createInterval(series);
        long entryStep = sortRowsByTime().getFirst().time
                - neighbors.stream().mapToLong(TimedRow::time).max().orElseThrow();
        return interval.isRegular() && !interval.isTooLong(entryStep) && interval.isTooLong(entryStep + clockShift);
    }

    /** Applies the default, the second occurrence, if the series has the hour only once. */
    Optional<Set<TimedRow>> resolveSingleOccurrence(List<TimedRow> neighbors) {
        List<TimedRow> series = mergeNeighbors(neighbors);
        SamplingInterval interval = createInterval(series);
        long lastTime = sortRowsByTime().getLast().time;
        if (interval.isRegular()
                && clockShift < 3 * findLongestGap()
                && neighbors.stream()
                        .anyMatch(row -> row.time > lastTime && interval.isTooShort(row.time - lastTime))) {
            return Optional.empty();
        }

        boolean occursOnce = rows.size() == rowsByTime.size()
                && (rows.stream().filter(row -> !isSingleBound(row)).count() == 1
                        || (isMonotonic() && 3 * findLongestGap() <= clockShift)
                        || fitsOneOccurrence(series));
        return occursOnce
                ? Optional.of(rows.stream().filter(this::isSingleStart).collect(toSet()))
                : Optional.empty();
    }

    /** Returns whether the distinct local times continue the interval of {@code series} through the hour. */
    private boolean fitsOneOccurrence(List<TimedRow> series) {
        SamplingInterval interval = createInterval(series);
        return interval.isRegular()
                && hasDistinctTimes(interval)
                && getSteps(sortRowsByTime()).noneMatch(step -> step > 0 && interval.isTooShort(step));
    }

    /** Ignores one resent row, unless it may be the next reading of {@code interval}. */
    private boolean hasDistinctTimes(SamplingInterval interval) {
        boolean hasResentRow = !interval.equalsClockShift() && hasAdjacentCopies();
        return rows.size() == rowsByTime.size() + (hasResentRow ? 1 : 0);
    }

    /** Returns the longest step between the sorted times, including that from the last to the first an hour later. */
    private long findLongestGap() {
        List<TimedRow> sortedRows = sortRowsByTime();
        return getSteps(sortedRows)
                .reduce(sortedRows.getFirst().time + clockShift - sortedRows.getLast().time, Math::max);
    }

    private List<TimedRow> sortRowsByTime() {
        return rows.stream().sorted(Comparator.comparingLong(TimedRow::time)).toList();
    }

    private List<TimedRow> mergeNeighbors(List<TimedRow> neighbors) {
        // The times of one line, in a file with a column for each time of day, have the same number.
        return Stream.concat(rows.stream(), neighbors.stream())
                .sorted(Comparator.comparingLong(TimedRow::number)
                        .thenComparingLong(row -> isInHour(row) ? startTime : row.time))
                .toList();
    }

    private SamplingInterval createInterval(List<TimedRow> series) {
        return new SamplingInterval(series.stream().mapToLong(TimedRow::time), clockShift);
    }

    private List<TimedRow> getRowsAtTime(TimedRow row) {
        return rowsByTime.getOrDefault(row.time, List.of());
    }

    boolean precedesHour(TimedRow row) {
        return row.time < startTime;
    }

    private boolean isInHour(TimedRow row) {
        return row.time >= startTime && row.time <= endTime;
    }

    private boolean isSingleBound(TimedRow row) {
        return isSingleStart(row) || isSingleEnd(row);
    }

    /** An interval that ends at {@code startTime} precedes the clock change. */
    private boolean isSingleStart(TimedRow row) {
        return hasIntervalEnds && row.time == startTime && countRowsAtTime(row) == 1;
    }

    /** In a file of interval ends, a row at {@code endTime} may belong to either occurrence. */
    private boolean isSingleEnd(TimedRow row) {
        return !hasIntervalEnds && row.time == endTime && countRowsAtTime(row) == 1;
    }

    static LongStream getSteps(List<TimedRow> series) {
        return IntStream.range(1, series.size()).mapToLong(index -> getStep(series, index));
    }

    private static long getStep(List<TimedRow> series, int index) {
        return series.get(index).time - series.get(index - 1).time;
    }

    /** Consecutive rows in the hour, read as ascending. A split is the index of the first row after the clock change. */
    private final class Run {
        private final List<TimedRow> series;
        private final int startIndex;
        private final int endIndex;

        Run(List<TimedRow> series, int startIndex, int endIndex) {
            this.series = series;
            this.startIndex = startIndex;
            this.endIndex = endIndex;
        }

        /** Returns the splits with which the instants do not decrease from the previous neighbor to the next. */
        List<Integer> findOrderedSplits() {
            if ((startIndex > 0 && getStep(series, startIndex) < 0)
                    || (endIndex < series.size() && getStep(series, endIndex) < 0)) {
                return List.of();
            }
            int minSplit = startIndex;
            int maxSplit = endIndex;
            for (int index = startIndex; index < endIndex; index++) {
                TimedRow row = series.get(index);
                boolean isStepBack = index > startIndex && getStep(series, index) < 0;
                if (isStepBack || isSingleStart(row)) {
                    minSplit = isSingleStart(row) ? index + 1 : index;
                }
                if (isStepBack || isSingleEnd(row)) {
                    maxSplit = Math.min(maxSplit, index);
                }
            }
            return IntStream.rangeClosed(minSplit, maxSplit).boxed().toList();
        }

        /** Returns the rows before the only split that fits the order, or else the order and the interval. */
        Optional<List<TimedRow>> findFirstRows(boolean fitsOneOccurrence) {
            List<TimedRow> neighbors =
                    series.stream().filter(row -> !isInHour(row)).toList();
            if (fileDirection == 0 && getSteps(neighbors).anyMatch(step -> step < 0)) {
                return Optional.empty();
            }
            List<TimedRow> block = findBlock();
            SamplingInterval interval = createInterval(block);
            List<Integer> splits = findOrderedSplits();
            boolean hasStepBack = hasConclusiveStepBack(block);
            if (!hasStepBack) {
                splits = filterSplits(splits, interval, neighbors);
            }
            if (splits.size() != 1) {
                return Optional.empty();
            }
            int split = splits.getFirst();
            // A split that implies missing rows may instead be a late or additional row of a single occurrence.
            boolean impliesGap = split > startIndex
                    && split < endIndex
                    && getStep(series, split) != 0
                    && interval.isTooLong(getStep(series, split) + clockShift);
            // In a series of a long interval, a short step leads to an additional row, in either occurrence.
            boolean impliesAdditionalRow = split > startIndex
                    && split < endIndex
                    && getStep(series, split) > 0
                    && interval.exceedsStep(getStep(series, split) + clockShift)
                    && getSteps(neighbors).noneMatch(step -> Math.abs(step - clockShift) < maxJitter);
            // Equal rows are two readings only on an exact schedule, which a few jittered times do not show.
            boolean maySplitResentRow = split > startIndex
                    && split < endIndex
                    && series.get(split).cells.equals(series.get(split - 1).cells)
                    && neighbors.size() < MIN_NEIGHBOR_COUNT
                    && !(isSparseAndAscending(neighbors) && interval.equalsClockShift())
                    && series.get(split).time % TimeUnit.MINUTES.toMicros(1) != 0;
            return maySplitResentRow || impliesAdditionalRow || (impliesGap && (fitsOneOccurrence || !hasStepBack))
                    ? Optional.empty()
                    : Optional.of(series.subList(startIndex, split));
        }

        /** Returns whether the run has a backward step that jitter does not explain. */
        private boolean hasConclusiveStepBack(List<TimedRow> block) {
            List<TimedRow> runRows = series.subList(startIndex, endIndex);
            List<TimedRow> neighbors =
                    block.stream().filter(row -> !isInHour(row)).toList();
            if (isSparseAndAscending(neighbors)
                    || (neighbors.size() >= MIN_NEIGHBOR_COUNT
                            && getSteps(neighbors).allMatch(step -> step >= 0))) {
                return getSteps(runRows).anyMatch(step -> step < 0);
            }
            return getSteps(runRows).anyMatch(step -> step <= -maxJitter)
                    && getSteps(runRows).allMatch(step -> step <= clockShift - maxJitter);
        }

        /** A step that is too short for {@code interval} must be the split, unless it leads to a resent row. */
        private List<Integer> filterByInterval(List<Integer> splits, SamplingInterval interval) {
            boolean mayRepeatReading = interval.equalsClockShift();
            List<Integer> shortStepIndexes = IntStream.rangeClosed(
                            Math.max(1, startIndex), Math.min(endIndex, series.size() - 1))
                    .filter(index -> interval.isTooShort(getStep(series, index)))
                    .filter(index ->
                            mayRepeatReading || !series.get(index).cells.equals(series.get(index - 1).cells))
                    .boxed()
                    .toList();
            return splits.stream()
                    .filter(split -> shortStepIndexes.stream().allMatch(split::equals))
                    .toList();
        }

        /** Applies the interval, which may be hourly with gaps. Beside additional rows, only an equal time is conclusive. */
        private List<Integer> filterSplits(List<Integer> splits, SamplingInterval interval, List<TimedRow> neighbors) {
            boolean isSparse = isSparseAndAscending(neighbors);
            boolean hasInterval = interval.isRegular()
                    || (isSparse && getSteps(neighbors).allMatch(step -> step >= clockShift - maxJitter));
            List<Integer> intervalSplits = hasInterval ? filterByInterval(splits, interval) : List.of();
            if (!intervalSplits.isEmpty() || !isSparse) {
                return intervalSplits;
            }
            boolean isHourly = interval.isTooShort(clockShift / 2);
            return splits.stream()
                    .filter(split -> split > startIndex && split < endIndex && getStep(series, split) == 0)
                    .filter(split -> isHourly || !series.get(split).cells.equals(series.get(split - 1).cells))
                    .toList();
        }

        /** Returns the run with its neighbors up to the long backward steps at which other series start. */
        private List<TimedRow> findBlock() {
            int blockStart = startIndex;
            while (blockStart > 0 && getStep(series, blockStart) >= -clockShift) {
                blockStart--;
            }
            int blockEnd = endIndex;
            while (blockEnd < series.size() && getStep(series, blockEnd) >= -clockShift) {
                blockEnd++;
            }
            return series.subList(blockStart, blockEnd);
        }
    }
}
