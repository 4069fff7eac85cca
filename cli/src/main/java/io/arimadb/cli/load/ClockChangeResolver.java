package io.arimadb.cli.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.RepeatedHour.TimedRow;
import io.arimadb.cli.load.file.Row;
import io.arimadb.expression.type.DateTimes;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Assigns instants to local times at clock changes, for each series of a file.
 *
 * <p>When clocks go back from 02:00 to 01:00, a file of interval starts has the times from 01:00 to before 02:00
 * twice, and a file of interval ends those after 01:00 up to 02:00. In both, the first occurrence has the old offset.
 */
final class ClockChangeResolver {
    private record SeriesChange(String series, ZoneOffsetTransition transition) {}

    /** The rows within this duration of a clock change show the order and interval of their series. */
    private static final Duration NEIGHBOR_WINDOW = Duration.ofHours(12);

    /** The nearest rows of a sparse series are within this duration, which covers four weekly readings. */
    private static final Duration NEAREST_ROW_WINDOW = Duration.ofDays(30);

    /** {@link MergedSeriesCheck} reads the rows within this duration, which covers four six-hourly readings. */
    private static final Duration MERGED_SERIES_WINDOW = Duration.ofHours(30);

    /** These bound the rows in an hour, its neighbors and their cells for {@link MergedSeriesCheck}, and so its memory to about 5 MB per hour. */
    private static final int MAX_MERGED_ROW_COUNT = 300;

    private static final int MAX_MERGED_NEIGHBOR_COUNT = 10_000;
    private static final int MAX_LABEL_COLUMN_COUNT = 8;

    private final SourceFile file;
    private final KeyParser parser;
    private final ZoneId zone;
    private final Function<Row, String> seriesFunction;
    private final boolean hasSeriesColumns;
    private final int direction;
    private final BiConsumer<Row, Instant> sink;

    /** Creates a resolver. {@code direction} is 1 for a file in order of time, -1 for the reverse, and 0 for no order. */
    ClockChangeResolver(
            SourceFile file,
            KeyParser parser,
            Function<Row, String> seriesFunction,
            boolean hasSeriesColumns,
            int direction,
            BiConsumer<Row, Instant> sink) {
        this.file = file;
        this.parser = parser;
        this.seriesFunction = seriesFunction;
        this.hasSeriesColumns = hasSeriesColumns;
        this.direction = direction;
        this.sink = sink;
        zone = parser.getTimeParser().getZone();
    }

    String getSeries(DeferredRow row) {
        return seriesFunction.apply(row.row());
    }

    void emitRow(DeferredRow row, Instant instant) {
        sink.accept(row.row(), instant);
    }

    /** Returns whether no series steps back within a repeated hour in {@code rows}, which are all deferred rows of the file. */
    boolean isSortedByLocalTime(List<DeferredRow> rows) {
        ListMultimap<SeriesChange, TimedRow> groups = ArrayListMultimap.create();
        for (DeferredRow row : rows) {
            ZoneOffsetTransition transition = findTransition(row);
            if (transition != null && transition.isOverlap()) {
                groups.put(new SeriesChange(getSeries(row), transition), toTimedRow(row));
            }
        }
        return groups.keySet().stream()
                .allMatch(change ->
                        new RepeatedHour(change.transition, groups.get(change), false, direction).isMonotonic());
    }

    private @Nullable ZoneOffsetTransition findTransition(DeferredRow row) {
        ZoneOffsetTransition transition = zone.getRules().getTransition(row.localTime());
        return transition != null
                ? transition
                : zone.getRules().getTransition(row.localTime().minusNanos(1));
    }

    /** Emits {@code rows}, which are in the file's order. */
    void resolveLocalTimes(List<DeferredRow> rows, boolean isSortedByLocalTime) {
        Map<SeriesChange, List<DeferredRow>> groups = new LinkedHashMap<>();
        for (DeferredRow row : rows) {
            ZoneOffsetTransition transition = findTransition(row);
            if (row.isRepeat() && (transition == null || transition.isGap())) {
                throw createError(
                        row,
                        "the suffix marks a repeated time, but clocks do not go back then in " + zone
                                + " (see --time-zone)");
            }
            if (transition == null) {
                emitRow(row, row.localTime().atZone(zone).toInstant());
            } else {
                groups.computeIfAbsent(new SeriesChange(getSeries(row), transition), _ -> new ArrayList<>())
                        .add(row);
            }
        }
        boolean hasIntervalEnds = groups.entrySet().stream()
                .anyMatch(group -> showsIntervalEnds(group.getKey().transition, group.getValue()));
        Map<SeriesChange, RepeatedHour> hours = new LinkedHashMap<>();
        groups.forEach((change, group) -> {
            if (change.transition.isGap()) {
                resolveGap(change.transition, group);
            } else {
                List<TimedRow> timedRows =
                        group.stream().map(ClockChangeResolver::toTimedRow).toList();
                hours.put(change, new RepeatedHour(change.transition, timedRows, hasIntervalEnds, direction));
            }
        });
        int defaultDirection = findDefaultDirection(hours.values());
        Supplier<ListMultimap<SeriesChange, TimedRow>> neighbors =
                Suppliers.memoize(() -> readNeighbors(rows, hours.keySet()));
        Supplier<ListMultimap<SeriesChange, TimedRow>> nearestRows = Suppliers.memoize(() -> readNearestRows(
                rows,
                hours.entrySet().stream()
                        .filter(entry -> entry.getValue()
                                .needsNearestRows(neighbors.get().get(entry.getKey())))
                        .map(Map.Entry::getKey)
                        .collect(toSet())));
        boolean mayMergeSeries =
                !hasSeriesColumns && hours.keySet().stream().allMatch(change -> change.series.isEmpty());
        Supplier<ListMultimap<SeriesChange, TimedRow>> neighborsWithCells =
                Suppliers.memoize(() -> readNeighborsWithCells(rows, hours));
        hours.forEach((change, hour) -> {
            List<DeferredRow> group = requireNonNull(groups.get(change));
            Set<TimedRow> firstRows = findFirstRows(
                    hour,
                    group,
                    () -> neighbors.get().get(change),
                    () -> nearestRows.get().get(change),
                    defaultDirection);
            if (isSortedByLocalTime
                    && hour.lacksRowWithoutStepBack(
                            firstRows, () -> neighbors.get().get(change))) {
                throw createAmbiguityError(
                        group.getFirst(),
                        "and its series lacks a row in that hour, but the order does not show of which occurrence");
            }
            if (hour.splitsResentRow(
                    firstRows,
                    () -> neighbors.get().get(change),
                    () -> nearestRows.get().get(change))) {
                throw createAmbiguityError(
                        group.getFirst(), "and two identical rows in that hour may be one reading or two");
            }
            if (mayMergeSeries && group.size() <= MAX_MERGED_ROW_COUNT) {
                checkMergedSeries(
                        hour,
                        group.getFirst(),
                        firstRows,
                        () -> neighborsWithCells.get().get(change));
            }
            for (DeferredRow row : group) {
                ZoneOffset offset = firstRows.contains(toTimedRow(row))
                        ? change.transition.getOffsetBefore()
                        : change.transition.getOffsetAfter();
                emitRow(row, row.localTime().toInstant(offset));
            }
        });
    }

    InvalidInputException createError(DeferredRow row, String problem) {
        return file.createCellError(row.row(), parser.getClockColumn(), problem);
    }

    /** The first skipped time can end an interval, unless the file also has its equivalent after the change. */
    private void resolveGap(ZoneOffsetTransition transition, List<DeferredRow> rows) {
        boolean hasTimeAfter = rows.stream().anyMatch(row -> row.localTime().equals(transition.getDateTimeAfter()));
        for (DeferredRow row : rows) {
            boolean isValid = row.localTime().equals(transition.getDateTimeAfter())
                    || (row.localTime().equals(transition.getDateTimeBefore()) && !hasTimeAfter);
            if (isValid) {
                emitRow(row, transition.getInstant());
            } else if (row.hasReading()) {
                throw createError(
                        row,
                        "clocks skip this time in %s; if the file ignores clock changes, pass its offset, such as --time-zone=%s; if the numbers of this row only identify a series, name their columns with --replace --series-columns, or make them text with --column-type"
                                .formatted(zone, transition.getOffsetBefore()));
            } else {
                file.printNotice(
                        parser.getClockColumn(), "skipping rows without readings at times that clocks skip in " + zone);
            }
        }
    }

    /** Returns the rows of the first occurrence. Throws unless the file determines them or has the hour only once. */
    private Set<TimedRow> findFirstRows(
            RepeatedHour hour,
            List<DeferredRow> rows,
            Supplier<List<TimedRow>> neighbors,
            Supplier<List<TimedRow>> nearestRows,
            int defaultDirection) {
        for (DeferredRow row : rows) {
            int rowCount = hour.countRowsAtTime(toTimedRow(row));
            if (rowCount > 2) {
                throw createAmbiguityError(row, "but it has " + rowCount + " rows");
            }
        }
        Optional<Set<TimedRow>> firstRows =
                hour.resolveByLongInterval(neighbors, nearestRows).or(hour::resolveByNotation);
        if (firstRows.isPresent()) {
            return firstRows.get();
        }
        firstRows = hour.resolveByPairs(neighbors)
                .or(() -> hour.resolveByOrder(neighbors.get(), defaultDirection, hasSeriesColumns));
        if (firstRows.isPresent()) {
            file.printNotice(
                    parser.getClockColumn(),
                    "telling apart the times that repeat when clocks go back by their order in the file");
            return firstRows.get();
        }
        Set<TimedRow> defaultRows = hour.resolveSingleOccurrence(neighbors.get())
                .orElseThrow(
                        () -> createAmbiguityError(
                                rows.getFirst(),
                                "and the rows of its series are not in order of time, or too few or irregular to determine the occurrence"));
        if (hour.endsBeforeClockChange(neighbors.get())) {
            throw createAmbiguityError(
                    rows.getFirst(), "and its series ends within that hour, so either occurrence may be meant");
        }
        if (hour.continuesLongInterval(neighbors, nearestRows)) {
            throw createAmbiguityError(
                    rows.getFirst(),
                    "and the first occurrence continues the interval of its series, but too few rows surround it to exclude the second");
        }
        printDefaultNotice();
        return defaultRows;
    }

    private void checkMergedSeries(
            RepeatedHour hour, DeferredRow row, Set<TimedRow> firstRows, Supplier<List<TimedRow>> neighbors) {
        hour.listPossibleLabels()
                .filter(column -> column < MAX_LABEL_COLUMN_COUNT)
                .forEach(column -> {
                    switch (new MergedSeriesCheck(hour, firstRows, neighbors.get()).checkColumn(column)) {
                        case CONSISTENT -> {}
                        case USES_DEFAULT -> printDefaultNotice();
                        case AMBIGUOUS ->
                            throw createAmbiguityError(
                                    row,
                                    "and the occurrence depends on whether the column \"%s\" identifies a series"
                                            .formatted(file.columnNames().get(column)));
                    }
                });
    }

    private void printDefaultNotice() {
        file.printNotice(
                parser.getClockColumn(),
                "the hour that repeats when clocks go back in " + zone
                        + " occurs only once, and is read as the second; if the file ignores clock changes, pass its offset with --time-zone");
    }

    private InvalidInputException createAmbiguityError(DeferredRow row, String reason) {
        return createError(
                row,
                "clocks in %s show this time twice, %s; if the file has several series, select one with --where, or name all columns that identify one with --replace --series-columns; otherwise write UTC offsets after the times of this hour"
                        .formatted(zone, reason));
    }

    private ListMultimap<SeriesChange, TimedRow> readNeighbors(List<DeferredRow> rows, Set<SeriesChange> changes) {
        ListMultimap<SeriesChange, TimedRow> neighbors = ArrayListMultimap.create();
        scanNeighbors(rows, changes, NEIGHBOR_WINDOW, _ -> List.of(), neighbors::put);
        return neighbors;
    }

    private ListMultimap<SeriesChange, TimedRow> readNeighborsWithCells(
            List<DeferredRow> rows, Map<SeriesChange, RepeatedHour> hours) {
        ListMultimap<SeriesChange, TimedRow> neighbors = ArrayListMultimap.create();
        Set<SeriesChange> changes = Maps.filterValues(
                        hours, hour -> hour.getRows().size() <= MAX_MERGED_ROW_COUNT)
                .keySet();
        scanNeighbors(
                rows,
                changes,
                MERGED_SERIES_WINDOW,
                row -> row.cells().stream().limit(MAX_LABEL_COLUMN_COUNT).toList(),
                (change, row) -> {
                    if (changes.contains(change) && neighbors.get(change).size() < MAX_MERGED_NEIGHBOR_COUNT) {
                        neighbors.put(change, row);
                    }
                });
        neighbors.asMap().values().removeIf(hourNeighbors -> hourNeighbors.size() == MAX_MERGED_NEIGHBOR_COUNT);
        return neighbors;
    }

    /** Returns the rows of at most {@code MIN_SPARSE_NEIGHBOR_COUNT} distinct times on each side of each of {@code changes}. */
    private ListMultimap<SeriesChange, TimedRow> readNearestRows(List<DeferredRow> rows, Set<SeriesChange> changes) {
        ListMultimap<SeriesChange, TimedRow> nearestRows = ArrayListMultimap.create();
        scanNeighbors(rows, changes, NEAREST_ROW_WINDOW, _ -> List.of(), (change, row) -> {
            if (changes.contains(change)) {
                addNearestRow(
                        nearestRows.get(change), row, DateTimes.toEpochMicros(change.transition.getDateTimeAfter()));
            }
        });
        return nearestRows;
    }

    private static void addNearestRow(List<TimedRow> nearestRows, TimedRow newRow, long changeTime) {
        if (nearestRows.stream().noneMatch(row -> row.time() == newRow.time())) {
            nearestRows.add(newRow);
            nearestRows.stream()
                    .filter(row -> (row.time() < changeTime) == (newRow.time() < changeTime))
                    .sorted(Comparator.comparingLong(row -> Math.abs(row.time() - changeTime)))
                    .skip(RepeatedHour.MIN_SPARSE_NEIGHBOR_COUNT)
                    .findFirst()
                    .ifPresent(nearestRows::remove);
        }
    }

    /** Passes on the rows within {@code window} of {@code changes}. Reads the file again, unless {@code rows} holds a whole day of periods. */
    private void scanNeighbors(
            List<DeferredRow> rows,
            Set<SeriesChange> changes,
            Duration window,
            Function<Row, List<String>> cellFunction,
            BiConsumer<SeriesChange, TimedRow> consumer) {
        RangeMap<Instant, ZoneOffsetTransition> windows = TreeRangeMap.create();
        changes.stream()
                .map(SeriesChange::transition)
                .distinct()
                .forEach(transition -> windows.put(
                        Range.closed(
                                transition.getInstant().minus(window),
                                transition.getInstant().plus(window)),
                        transition));
        BiConsumer<Row, Instant> collector = (row, instant) -> {
            ZoneOffsetTransition transition = windows.get(instant);
            if (transition == null) {
                return;
            }
            LocalDateTime time = LocalDateTime.ofInstant(instant, zone);
            if (time.isBefore(transition.getDateTimeAfter()) || time.isAfter(transition.getDateTimeBefore())) {
                consumer.accept(
                        new SeriesChange(seriesFunction.apply(row), transition),
                        new TimedRow(row.number(), DateTimes.toEpochMicros(time), false, cellFunction.apply(row)));
            }
        };
        if (file.options().getPeriodColumn() == null) {
            scanInstants(collector);
        } else {
            rows.forEach(row ->
                    collector.accept(row.row(), row.localTime().atZone(zone).toInstant()));
        }
    }

    private void scanInstants(BiConsumer<Row, Instant> consumer) {
        Consumer<Row> rowParser = parser.createPartParser(new KeyParser.Receiver() {
            @Override
            public void acceptKey(Row row, long key) {
                consumer.accept(row, Instant.EPOCH.plus(key, ChronoUnit.MICROS));
            }

            @Override
            public void deferRow(Row row, LocalDateTime localTime, boolean isRepeat) {}
        });
        file.scanRows(row -> {
            try {
                rowParser.accept(row);
            } catch (InvalidInputException _) {
                // Footer has already accepted the rows without a valid time as notes.
            }
        });
    }

    /** Returns the file's direction if its series confirm it, and otherwise 0. Series without a direction ascend. */
    private int findDefaultDirection(Collection<RepeatedHour> hours) {
        Set<Integer> directions = hours.stream().map(RepeatedHour::getDirection).collect(toSet());
        return !directions.contains(-direction) && (direction > 0 || directions.contains(direction)) ? direction : 0;
    }

    private static TimedRow toTimedRow(DeferredRow row) {
        return new TimedRow(
                row.row().number(),
                DateTimes.toEpochMicros(row.localTime()),
                row.isRepeat(),
                row.row().cells());
    }

    private static boolean showsIntervalEnds(ZoneOffsetTransition transition, List<DeferredRow> rows) {
        if (rows.stream().anyMatch(row -> row.isRepeat() && row.localTime().equals(transition.getDateTimeBefore()))) {
            return true;
        }
        List<LocalDateTime> times = rows.stream().map(DeferredRow::localTime).toList();
        return transition.isOverlap()
                && Collections.frequency(times, transition.getDateTimeBefore()) == 2
                && Collections.frequency(times, transition.getDateTimeAfter()) < 2
                && ImmutableMultiset.copyOf(times).entrySet().stream()
                        .allMatch(entry -> entry.getCount() == 2
                                || transition.getDateTimeAfter().equals(entry.getElement()));
    }
}
