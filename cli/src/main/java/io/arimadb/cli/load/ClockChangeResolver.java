package io.arimadb.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.DeferredRows.Entry;
import io.arimadb.cli.load.file.Row;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Assigns instants to the local times of a series at clock changes. */
final class ClockChangeResolver {
    private final SourceFile file;
    private final KeyParser parser;
    private final ZoneId zone;
    private final Supplier<String> seriesOption;
    private final Predicate<List<Row>> mayMixSeries;
    private final BiConsumer<Row, Instant> sink;

    /** {@code seriesOption} supplies the --series-columns that an error proposes. For {@code mayMixSeries}, see {@link RowEncoder#mayMixSeries}. */
    ClockChangeResolver(
            SourceFile file,
            KeyParser parser,
            Supplier<String> seriesOption,
            Predicate<List<Row>> mayMixSeries,
            BiConsumer<Row, Instant> sink) {
        this.mayMixSeries = mayMixSeries;
        this.file = file;
        this.parser = parser;
        this.seriesOption = seriesOption;
        this.sink = sink;
        zone = parser.getTimeParser().getZone();
    }

    void emitRow(DeferredRow row, Instant instant) {
        sink.accept(row.row(), instant);
    }

    /** Emits the deferred rows among {@code entries}, which are those of one series in file order. */
    void resolveLocalTimes(List<Entry> entries) {
        Map<ZoneOffsetTransition, List<Integer>> indexesByTransition = new LinkedHashMap<>();
        for (int index = 0; index < entries.size(); index++) {
            DeferredRow row = entries.get(index).row();
            if (row == null) {
                continue;
            }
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
                indexesByTransition
                        .computeIfAbsent(transition, _ -> new ArrayList<>())
                        .add(index);
            }
        }
        indexesByTransition.forEach((transition, indexes) -> {
            List<DeferredRow> rows = indexes.stream()
                    .map(index -> requireNonNull(entries.get(index).row()))
                    .toList();
            if (transition.isGap()) {
                resolveGap(transition, rows);
            } else {
                resolveOverlap(new RepeatedHour(transition, rows), entries, indexes.getFirst(), indexes.getLast() + 1);
            }
        });
    }

    InvalidInputException createError(DeferredRow row, String problem) {
        return file.createCellError(row.row(), parser.getClockColumn(), problem);
    }

    private @Nullable ZoneOffsetTransition findTransition(DeferredRow row) {
        ZoneOffsetTransition transition = zone.getRules().getTransition(row.localTime());
        return transition != null
                ? transition
                : zone.getRules().getTransition(row.localTime().minusNanos(1));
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
                        "clocks skip this time in %s; if the file ignores clock changes, pass its offset, such as --time-zone=%s; if the numbers of this row only identify a series, name their columns with --series-columns, or make them text with --column-type"
                                .formatted(zone, transition.getOffsetBefore()));
            } else {
                file.printNotice(
                        parser.getClockColumn(), "skipping rows without readings at times that clocks skip in " + zone);
            }
        }
    }

    /** The rows of {@code hour} are among {@code entries} from {@code startIndex} to before {@code endIndex}. */
    private void resolveOverlap(RepeatedHour hour, List<Entry> entries, int startIndex, int endIndex) {
        List<Long> keys = Lists.transform(entries, Entry::key);
        boolean areAdjacent = endIndex - startIndex == hour.rows().size();
        boolean isEnclosed = (startIndex > 0 || hour.isAtEnd(hour.rows().getFirst()))
                && (endIndex < entries.size() || hour.isAtEnd(hour.rows().getLast()));
        Optional<List<Instant>> intervalInstants = areAdjacent && (isEnclosed || isOneSeries(hour))
                ? hour.resolveByInterval(
                        keys.subList(Math.max(0, startIndex - DeferredRows.NEIGHBOR_COUNT), startIndex),
                        keys.subList(endIndex, Math.min(keys.size(), endIndex + DeferredRows.NEIGHBOR_COUNT)))
                : Optional.empty();
        if (intervalInstants.isPresent() && hour.rows().stream().noneMatch(DeferredRow::isRepeat)) {
            file.printNotice(
                    parser.getClockColumn(),
                    "telling apart the times that repeat when clocks go back by their order in the file");
        }
        List<Instant> instants = intervalInstants
                .or(() -> hour.resolveBySuffixes(areAdjacent))
                .or(hour::resolveSingleEnd)
                .or(() -> file.options().repeatedHourRules.stream()
                        .flatMap(rule -> hour.resolveByRule(rule).stream())
                        .findFirst())
                .orElseThrow(() -> createAmbiguityError(hour));
        Streams.forEachPair(hour.rows().stream(), instants.stream(), this::emitRow);
    }

    /** Without rows on both sides of the hour, two series or resent rows can have the local times of one exact series. */
    private boolean isOneSeries(RepeatedHour hour) {
        List<Row> rows = Lists.transform(hour.rows(), DeferredRow::row);
        return rows.stream().map(Row::cells).distinct().count() == rows.size() && !mayMixSeries.test(rows);
    }

    private InvalidInputException createAmbiguityError(RepeatedHour hour) {
        return createError(
                hour.rows().getFirst(),
                ("clocks in %s show this time twice, and the file does not show that its series has one exact interval through both occurrences in file order; "
                                + "if the file has several series, pass %s; "
                                + "if the rows are in order of time, pass --repeated-hour ascending or --repeated-hour descending; "
                                + "if the file has only one occurrence, pass --repeated-hour first or --repeated-hour second; "
                                + "if series or years differ, list both, as in --repeated-hour ascending,first; "
                                + "if the file ignores clock changes, pass --time-zone=%s; "
                                + "otherwise write UTC offsets after the times of this hour")
                        .formatted(zone, seriesOption.get(), hour.transition().getOffsetAfter()));
    }
}
