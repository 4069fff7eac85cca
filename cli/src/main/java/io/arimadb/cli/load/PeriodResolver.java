package io.arimadb.cli.load;

import static io.arimadb.cli.load.text.PeriodColumns.MINUTES_PER_DAY;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Streams;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.DeferredRows.Entry;
import io.arimadb.cli.load.file.Row;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Assigns instants to the periods of days with a clock change. Markets number them in two ways. By elapsed time, a day
 * has the hours 1 to 23 or 1 to 25. By the clock, it has 1 to 24, one of which is absent or repeated (2, 2X).
 */
record PeriodResolver(SourceFile file, KeyParser parser, ClockChangeResolver resolver) {
    enum Numbering {
        ELAPSED,
        CLOCK
    }

    /** The rows of one series on one date, in file order. */
    private record SeriesDay(LocalDate date, List<DeferredRow> rows) {}

    /** Emits the deferred rows of each of {@code series}. A day that does not show its numbering follows the others. */
    void resolvePeriods(Iterable<List<Entry>> series) {
        Iterable<SeriesDay> days = FluentIterable.from(series).transformAndConcat(this::groupByDate);
        Supplier<Set<Numbering>> shownNumberings = Suppliers.memoize(() -> Streams.stream(days)
                .flatMap(day -> findNumbering(day.date, day.rows).stream())
                .collect(toSet()));
        for (SeriesDay day : days) {
            Numbering numbering = findNumbering(day.date, day.rows)
                    .or(() -> Optional.ofNullable(file.options().periodNumbering))
                    .or(() -> shownNumberings.get().stream()
                            .findFirst()
                            .filter(_ -> shownNumberings.get().size() == 1))
                    .orElseGet(() -> checkPrecedeChange(day.date, day.rows));
            if (numbering == Numbering.CLOCK) {
                Set<LocalDateTime> times =
                        day.rows.stream().map(DeferredRow::localTime).collect(toSet());
                resolver.resolveLocalTimes(day.rows.stream()
                        .map(row -> Entry.of(
                                getClockPeriod(day.date, row, times),
                                parser.getTimeParser().getZone()))
                        .toList());
            } else {
                KeyParser.Day localDay = parser.createDay(day.date);
                day.rows.forEach(row -> emitElapsedPeriod(localDay, row));
            }
        }
    }

    private List<SeriesDay> groupByDate(List<Entry> entries) {
        Map<String, LocalDate> datesByText = new HashMap<>();
        Map<LocalDate, SeriesDay> days = new LinkedHashMap<>();
        for (Entry entry : entries) {
            DeferredRow deferredRow = entry.row();
            if (deferredRow != null) {
                Row row = deferredRow.row();
                LocalDate date = datesByText.computeIfAbsent(parser.getDateText(row), _ -> parser.parseDate(row));
                days.computeIfAbsent(date, _ -> new SeriesDay(date, new ArrayList<>()))
                        .rows
                        .add(deferredRow);
            }
        }
        return List.copyOf(days.values());
    }

    /** Returns either numbering, since they agree until the clocks change, or throws if a row is later. */
    private Numbering checkPrecedeChange(LocalDate date, List<DeferredRow> rows) {
        KeyParser.Day day = parser.createDay(date);
        ZoneRules rules = parser.getTimeParser().getZone().getRules();
        ZoneOffset firstOffset = rules.getOffset(day.start().minusSeconds(1));
        for (DeferredRow row : rows) {
            if (!rules.getValidOffsets(row.localTime()).contains(firstOffset)) {
                throw resolver.createError(
                        row,
                        "%s has a clock change, and the file does not show how its periods are numbered; if they count the %d periods from midnight, pass --period-numbering elapsed; if they follow the clock, pass --period-numbering clock; if the file ignores clock changes, pass --time-zone=%s"
                                .formatted(date, day.periodCount(), rules.getStandardOffset(day.start())));
            }
        }
        return Numbering.ELAPSED;
    }

    private Optional<Numbering> findNumbering(LocalDate date, List<DeferredRow> rows) {
        long periodCount = parser.createDay(date).periodCount();
        long clockPeriodCount = MINUTES_PER_DAY / file.options().periodMinutes;
        long lastNumber = rows.stream()
                .mapToLong(row -> getPeriodIndex(date, row) + 1)
                .max()
                .orElseThrow();
        long repeatCount = rows.size()
                - rows.stream().map(DeferredRow::localTime).distinct().count();
        Set<LocalDateTime> readingTimes = rows.stream()
                .filter(DeferredRow::hasReading)
                .map(DeferredRow::localTime)
                .collect(toSet());
        long readingCount = readingTimes.size();
        boolean isClock = periodCount > clockPeriodCount
                ? lastNumber <= clockPeriodCount && repeatCount > 0 && repeatCount <= periodCount - clockPeriodCount
                : readingCount <= periodCount
                        && rows.stream().anyMatch(row -> row.hasReading() && getPeriodIndex(date, row) >= periodCount);
        if (isClock || rows.stream().anyMatch(DeferredRow::isRepeat)) {
            return Optional.of(Numbering.CLOCK);
        }
        // In periods that are declared or named by the clock, a reading at a skipped time may be a placeholder.
        if (periodCount < clockPeriodCount
                && lastNumber <= periodCount
                && (file.options().periodNumbering == Numbering.CLOCK
                        || file.layout().hasClockColumns())) {
            return Optional.empty();
        }
        // By the clock, a day in spring lacks either the skipped hour or the one before it.
        boolean fillsSkippedTime = rows.stream()
                .anyMatch(row ->
                        findEarlierTime(row).filter(readingTimes::contains).isPresent());
        return readingCount >= periodCount || lastNumber > clockPeriodCount || fillsSkippedTime
                ? Optional.of(Numbering.ELAPSED)
                : Optional.empty();
    }

    /** Some markets number the hour before clocks go forward by its end on the new clock: 1, 3, 4 instead of 1, 2, 4. */
    private DeferredRow getClockPeriod(LocalDate date, DeferredRow row, Set<LocalDateTime> dayTimes) {
        if (!row.localTime().toLocalDate().equals(date)) {
            throw resolver.createError(row, "the period is not within " + date);
        }
        return findEarlierTime(row)
                .filter(time -> !dayTimes.contains(time))
                .map(time -> new DeferredRow(row.rowReader(), time, row.isRepeat(), true))
                .orElse(row);
    }

    /** For a reading at a time that clocks skip, returns the time that is earlier by the length of the change. */
    private Optional<LocalDateTime> findEarlierTime(DeferredRow row) {
        return Optional.ofNullable(parser.getTimeParser().getZone().getRules().getTransition(row.localTime()))
                .filter(transition -> transition.isGap() && row.hasReading())
                .map(transition -> row.localTime().minus(transition.getDuration()));
    }

    private void emitElapsedPeriod(KeyParser.Day day, DeferredRow row) {
        Instant start;
        try {
            start = parser.getPeriodStart(day, getPeriodIndex(day.date(), row));
        } catch (InvalidInputException e) {
            throw resolver.createError(row, e.getMessage());
        }
        resolver.emitRow(row, start);
    }

    private long getPeriodIndex(LocalDate date, DeferredRow row) {
        return Duration.between(date.atStartOfDay(), row.localTime()).toMinutes() / file.options().periodMinutes;
    }
}
