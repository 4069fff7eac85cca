package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;

import io.arimadb.cli.load.TimeParser.ParsedTime;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.TimeRanges;
import io.arimadb.common.ArimadbException;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.storage.ColumnType;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the default time column of a new table if the sampled rows have another candidate with different times. A candidate is
 * a column of timestamps or dates without missing values. Beside timestamps, a column of times of day completes the dates. The ends of adjacent
 * intervals and a constant timestamp do not count as different.
 */
final class CandidateTimeCheck {
    /** {@code instant} is null for a time without an offset. */
    private record Time(LocalDateTime local, @Nullable Instant instant) {}

    /** {@code times} has an element for each sampled row, and {@code options} choose the candidate. */
    private record Candidate(String options, boolean isDate, List<Time> times) {
        boolean agreesWith(Candidate other, int index) {
            Time time = times.get(index);
            Time otherTime = other.times.get(index);
            ChronoUnit unit = isDate || other.isDate ? ChronoUnit.DAYS : ChronoUnit.MINUTES;
            return time.local.truncatedTo(unit).equals(otherTime.local.truncatedTo(unit))
                    || (time.instant != null && time.instant.equals(otherTime.instant));
        }

        List<LocalDateTime> sortDistinctTimes() {
            return times.stream().map(Time::local).distinct().sorted().toList();
        }
    }

    private final SourceFile file;
    private final List<ColumnType> types;
    private final List<Row> rows;

    private CandidateTimeCheck(SourceFile file, List<ColumnType> types, int timeColumn) {
        this.file = file;
        this.types = types;
        rows = file.sample().stream()
                .filter(row -> !row.getCell(timeColumn).isEmpty())
                .toList();
    }

    /** {@code types} are the inferred types of the file's columns. */
    static void checkTimeColumn(SourceFile file, List<ColumnType> types, int timeColumn) {
        CandidateTimeCheck check = new CandidateTimeCheck(file, types, timeColumn);
        List<Integer> otherColumns = IntStream.range(0, types.size())
                .filter(column -> column != timeColumn && types.get(column).isTemporal())
                .filter(column -> DateFormats.findPeriod(
                                file.sample().getFirst().getCell(column))
                        .isZero())
                .boxed()
                .toList();
        if (!otherColumns.isEmpty() && !check.rows.isEmpty()) {
            check.findCandidate(timeColumn)
                    .ifPresent(chosen -> otherColumns.forEach(column -> check.checkColumn(chosen, column)));
        }
    }

    /** A date column agrees if one of the columns with times of day makes it agree. */
    private void checkColumn(Candidate chosen, int column) {
        List<Candidate> completedDates = types.get(column) == ColumnType.DATE && !chosen.isDate
                ? IntStream.range(0, types.size())
                        .boxed()
                        .flatMap(clockColumn -> findCandidate(column, clockColumn).stream())
                        .toList()
                : List.of();
        List<Candidate> candidates =
                completedDates.isEmpty() ? findCandidate(column).stream().toList() : completedDates;
        if (candidates.isEmpty()
                || candidates.stream()
                        .anyMatch(other -> findDifference(chosen, other).isEmpty())) {
            return;
        }
        Candidate other = candidates.getFirst();
        Row row = rows.get(findDifference(chosen, other).orElseThrow());
        throw file.createCellError(
                row,
                column,
                "the file has two candidates for the time column, with different times; to choose one, pass %s or %s"
                        .formatted(other.options, chosen.options));
    }

    /** Returns the index of the first row in which {@code other} contradicts {@code chosen}. */
    private static Optional<Integer> findDifference(Candidate chosen, Candidate other) {
        List<LocalDateTime> times = chosen.sortDistinctTimes();
        List<LocalDateTime> otherTimes = other.sortDistinctTimes();
        boolean isExportTime = times.size() > 1 && otherTimes.size() == 1 && !other.isDate;
        boolean isIntervalEnd = times.size() > 1
                && chosen.isDate == other.isDate
                && otherTimes.getFirst().equals(times.get(1));
        return IntStream.range(0, chosen.times.size())
                .filter(index -> !isExportTime && !isIntervalEnd && !chosen.agreesWith(other, index))
                .boxed()
                .findFirst();
    }

    private Optional<Candidate> findCandidate(int column) {
        TimeParser parser = createParser(column);
        return parseTimes(row -> parseTime(parser, row.getCell(column)))
                .map(times -> new Candidate(
                        formatColumnOption("--time-column", column), types.get(column) == ColumnType.DATE, times));
    }

    private Optional<Candidate> findCandidate(int dateColumn, int clockColumn) {
        if (!rows.stream()
                .allMatch(row -> DateFormats.isClockTime(TimeRanges.expandHourRange(row.getCell(clockColumn))))) {
            return Optional.empty();
        }
        TimeParser parser = createParser(dateColumn);
        String options = formatColumnOption("--time-column", dateColumn) + " "
                + formatColumnOption("--time-of-day-column", clockColumn);
        return parseTimes(row -> {
                    String text = parser.parseDate(row.getCell(dateColumn)) + " "
                            + TimeRanges.expandHourRange(row.getCell(clockColumn));
                    return new Time(parser.parseLocalTime(TimeRanges.Kind.CLOCK.removeEnd(text)), null);
                })
                .map(times -> new Candidate(options, false, times));
    }

    /** Returns nothing if a cell is missing or invalid. An invalid cell is reported when its row is encoded. */
    private Optional<List<Time>> parseTimes(Function<Row, Time> parser) {
        try {
            return Optional.of(rows.stream().map(parser).toList());
        } catch (ArimadbException _) {
            return Optional.empty();
        }
    }

    private Time parseTime(TimeParser parser, String text) {
        ParsedTime time = parser.parseTime(text);
        Instant instant = time.isInstant() ? DateTimes.toInstant(time.micros()) : null;
        ZoneId zone = file.options().timeZone;
        return new Time(
                instant != null && zone != null ? LocalDateTime.ofInstant(instant, zone) : parser.parseLocalTime(text),
                instant);
    }

    private TimeParser createParser(int column) {
        return new TimeParser(
                ColumnType.TIMESTAMPTZ, FormatDetector.detectDateFormat(file, column, false), file.options().timeZone);
    }

    private String formatColumnOption(String option, int column) {
        return formatOption(option, file.columnNames().get(column));
    }
}
