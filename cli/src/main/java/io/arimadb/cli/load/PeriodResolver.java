package io.arimadb.cli.load;

import static io.arimadb.cli.load.text.PeriodColumns.MINUTES_PER_DAY;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.arimadb.cli.client.InvalidInputException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Assigns instants to the periods of days with a clock change. Markets number them in two ways. By elapsed time, a day
 * has the hours 1 to 23 or 1 to 25. By the clock, it has 1 to 24, one of which is absent or repeated (2, 2X).
 */
record PeriodResolver(SourceFile file, KeyParser parser, ClockChangeResolver resolver) {
    private enum Numbering {
        ELAPSED,
        CLOCK
    }

    private record SeriesDay(String series, LocalDate date) {}

    /** Emits {@code rows}, which are in the file's order. A day that does not show its numbering follows the others. */
    void resolvePeriods(List<DeferredRow> rows) {
        Map<SeriesDay, List<DeferredRow>> days = rows.stream()
                .collect(groupingBy(
                        row -> new SeriesDay(resolver.getSeries(row), parser.parseDate(row.row())),
                        LinkedHashMap::new,
                        toList()));
        boolean hasClockNumbering = days.entrySet().stream()
                .anyMatch(
                        day -> findNumbering(day.getKey().date, day.getValue()).equals(Optional.of(Numbering.CLOCK)));
        days.forEach((day, dayRows) -> {
            Optional<Numbering> numbering = findNumbering(day.date, dayRows);
            if (numbering.map(Numbering.CLOCK::equals).orElse(hasClockNumbering)) {
                resolver.resolveLocalTimes(dayRows.stream()
                        .map(row -> getClockPeriod(day.date, row, dayRows))
                        .toList());
                return;
            }
            if (numbering.isEmpty()) {
                file.printNotice(
                        parser.getClockColumn(),
                        "%s has a clock change and %d periods, but the file ends it earlier; counting its periods from midnight"
                                .formatted(day.date, parser.createDay(day.date).periodCount()));
            }
            dayRows.forEach(row -> emitElapsedPeriod(day.date, row));
        });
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
        long readingCount = rows.stream()
                .filter(DeferredRow::hasReading)
                .map(DeferredRow::localTime)
                .distinct()
                .count();
        boolean isClock = periodCount > clockPeriodCount
                ? lastNumber <= clockPeriodCount && repeatCount > 0 && repeatCount <= periodCount - clockPeriodCount
                : readingCount <= periodCount
                        && rows.stream().anyMatch(row -> row.hasReading() && getPeriodIndex(date, row) >= periodCount);
        if (isClock || rows.stream().anyMatch(DeferredRow::isRepeat)) {
            return Optional.of(Numbering.CLOCK);
        }
        return lastNumber >= periodCount || lastNumber > clockPeriodCount
                ? Optional.of(Numbering.ELAPSED)
                : Optional.empty();
    }

    /** Some markets number the hour before clocks go forward by its end on the new clock: 1, 3, 4 instead of 1, 2, 4. */
    private DeferredRow getClockPeriod(LocalDate date, DeferredRow row, List<DeferredRow> dayRows) {
        if (!row.localTime().toLocalDate().equals(date)) {
            throw resolver.createError(row, "the period is not within " + date);
        }
        ZoneOffsetTransition transition =
                parser.getTimeParser().getZone().getRules().getTransition(row.localTime());
        if (transition == null || !transition.isGap() || !row.hasReading()) {
            return row;
        }
        LocalDateTime earlierTime = row.localTime().minus(transition.getDuration());
        return dayRows.stream().anyMatch(other -> other.localTime().equals(earlierTime))
                ? row
                : new DeferredRow(row.row(), earlierTime, row.isRepeat(), true);
    }

    private void emitElapsedPeriod(LocalDate date, DeferredRow row) {
        Instant start;
        try {
            start = parser.getPeriodStart(parser.createDay(date), getPeriodIndex(date, row));
        } catch (InvalidInputException e) {
            throw resolver.createError(row, e.getMessage());
        }
        resolver.emitRow(row, start);
    }

    private long getPeriodIndex(LocalDate date, DeferredRow row) {
        return Duration.between(date.atStartOfDay(), row.localTime()).toMinutes() / file.options().periodMinutes;
    }
}
