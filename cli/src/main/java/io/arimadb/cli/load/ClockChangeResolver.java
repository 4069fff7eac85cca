package io.arimadb.cli.load;

import static java.util.stream.Collectors.groupingBy;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.Row;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Assigns instants to local times at clock changes, for each series of a file.
 *
 * <p>When clocks go back from 02:00 to 01:00, a file of interval starts has the times from 01:00 to before 02:00
 * twice, and a file of interval ends those after 01:00 up to 02:00. In both, the first occurrence has the old offset.
 */
final class ClockChangeResolver {
    private record SeriesChange(String series, ZoneOffsetTransition transition) {}

    private final SourceFile file;
    private final KeyParser parser;
    private final ZoneId zone;
    private final Function<Row, String> seriesFunction;
    private final int direction;
    private final boolean hasOpposingSeries;
    private final BiConsumer<Row, Instant> sink;

    /** Creates a resolver. {@code direction} is 1 for a file in order of time, -1 for the reverse, and 0 for no order. */
    ClockChangeResolver(
            SourceFile file,
            KeyParser parser,
            Function<Row, String> seriesFunction,
            int direction,
            boolean hasOpposingSeries,
            BiConsumer<Row, Instant> sink) {
        this.file = file;
        this.parser = parser;
        this.seriesFunction = seriesFunction;
        this.direction = direction;
        this.hasOpposingSeries = hasOpposingSeries;
        this.sink = sink;
        zone = parser.getTimeParser().getZone();
    }

    String getSeries(DeferredRow row) {
        return seriesFunction.apply(row.row());
    }

    void emitRow(DeferredRow row, Instant instant) {
        sink.accept(row.row(), instant);
    }

    /** Emits {@code rows}, which are in the file's order. */
    void resolveLocalTimes(List<DeferredRow> rows) {
        Map<SeriesChange, List<DeferredRow>> groups = new LinkedHashMap<>();
        for (DeferredRow row : direction < 0 ? rows.reversed() : rows) {
            ZoneOffsetTransition transition = zone.getRules().getTransition(row.localTime());
            if (transition == null) {
                transition = zone.getRules().getTransition(row.localTime().minusNanos(1));
            }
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
        groups.forEach((change, group) -> {
            if (change.transition.isGap()) {
                resolveGap(change.transition, group);
            } else {
                boolean mayAscend = mayBeInOrder(group);
                boolean mayDescend = mayBeInOrder(group.reversed());
                boolean hasOrder = direction != 0 && (mayAscend != mayDescend || !hasOpposingSeries);
                resolveOverlap(
                        change.transition,
                        mayDescend && !mayAscend ? group.reversed() : group,
                        hasIntervalEnds,
                        hasOrder);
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

    private void resolveOverlap(
            ZoneOffsetTransition transition, List<DeferredRow> rows, boolean hasIntervalEnds, boolean hasOrder) {
        Map<LocalDateTime, List<DeferredRow>> rowsByTime = rows.stream().collect(groupingBy(DeferredRow::localTime));
        boolean hasOneStepBack = Math.min(countBackwardSteps(rows), countBackwardSteps(rows.reversed())) <= 1;
        boolean hasSuffix = rows.stream().anyMatch(DeferredRow::isRepeat);
        // Without an order, only a suffix shows a second pass.
        int secondPassIndex = hasOrder && hasOneStepBack ? findSecondPass(rows) : hasSuffix ? rows.size() : -1;
        for (int index = 0; index < rows.size(); index++) {
            DeferredRow row = rows.get(index);
            List<DeferredRow> occurrences = rowsByTime.getOrDefault(row.localTime(), List.of());
            boolean isSecond;
            if (occurrences.size() > 2) {
                throw createError(
                        row,
                        "clocks in %s show this time twice, but it has %d rows; select one series with --where, name the columns that identify a series with --replace --series-columns, or write UTC offsets"
                                .formatted(zone, occurrences.size()));
            } else if (occurrences.stream().anyMatch(DeferredRow::isRepeat)) {
                isSecond = row.isRepeat();
            } else if (occurrences.size() == 2) {
                isSecond = isSecondByOrder(row, occurrences, hasOrder);
            } else if (hasIntervalEnds && row.localTime().equals(transition.getDateTimeAfter())) {
                isSecond = false;
            } else if (!hasOneStepBack && !hasSuffix && !row.localTime().equals(transition.getDateTimeBefore())) {
                throw createOrderError(row);
            } else if (secondPassIndex < 0) {
                isSecond = assumeSecond(row, transition);
            } else {
                // Only a repeat shows that the time at which clocks go back ends an interval before the change.
                isSecond = row.localTime().equals(transition.getDateTimeBefore()) || index >= secondPassIndex;
            }
            emitRow(
                    row,
                    row.localTime().toInstant(isSecond ? transition.getOffsetAfter() : transition.getOffsetBefore()));
        }
    }

    private InvalidInputException createOrderError(DeferredRow row) {
        return createError(
                row,
                "clocks in " + zone
                        + " show this time twice, and the file is not in order of time; sort it, select one series with --where, name the columns that identify a series with --replace --series-columns, or write UTC offsets");
    }

    private boolean isSecondByOrder(DeferredRow row, List<DeferredRow> occurrences, boolean hasOrder) {
        if (!hasOrder) {
            throw createOrderError(row);
        }
        file.printNotice(
                parser.getClockColumn(),
                "telling apart the times that repeat when clocks go back by their order in the file");
        return row.row().number() != occurrences.getFirst().row().number();
    }

    private boolean assumeSecond(DeferredRow row, ZoneOffsetTransition transition) {
        if (!row.localTime().equals(transition.getDateTimeBefore())) {
            file.printNotice(
                    parser.getClockColumn(),
                    "the hour that repeats when clocks go back in " + zone
                            + " occurs only once, and is read as the second; if the file ignores clock changes, pass its offset with --time-zone");
        }
        return true;
    }

    private static boolean showsIntervalEnds(ZoneOffsetTransition transition, List<DeferredRow> rows) {
        List<LocalDateTime> times = rows.stream().map(DeferredRow::localTime).toList();
        return transition.isOverlap()
                && Collections.frequency(times, transition.getDateTimeBefore()) == 2
                && Collections.frequency(times, transition.getDateTimeAfter()) < 2;
    }

    /** In order of time, the clock fails to advance at most once. */
    private static boolean mayBeInOrder(List<DeferredRow> rows) {
        long backwardStepCount = IntStream.range(1, rows.size())
                .filter(index ->
                        !rows.get(index).localTime().isAfter(rows.get(index - 1).localTime()))
                .count();
        return backwardStepCount <= 1;
    }

    /** Unlike {@link #mayBeInOrder}, admits equal times, as in a file that is sorted by local time. */
    private static long countBackwardSteps(List<DeferredRow> rows) {
        return IntStream.range(1, rows.size())
                .filter(index ->
                        rows.get(index).localTime().isBefore(rows.get(index - 1).localTime()))
                .count();
    }

    /** Returns the index of the first row that is marked as a repeat or does not advance the clock, or -1. */
    private static int findSecondPass(List<DeferredRow> rows) {
        for (int index = 0; index < rows.size(); index++) {
            if (rows.get(index).isRepeat()
                    || (index > 0
                            && !rows.get(index)
                                    .localTime()
                                    .isAfter(rows.get(index - 1).localTime()))) {
                return index;
            }
        }
        return -1;
    }
}
