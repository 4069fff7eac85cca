package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.TimeComparison.Time;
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
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Refuses the default time column of a new table if any row of the files has another candidate with a different time. A candidate is a column of
 * timestamps or dates without missing values in the first file's sample. Beside timestamps, a column of times of day or of periods completes the dates.
 */
final class CandidateTimeCheck {
    /** {@code options} choose the candidate, which reads the columns {@code names}. An error refers to the first. */
    private record Candidate(String options, List<String> names, TimeComparison comparison) {}

    private final SourceFile firstFile;
    private final List<ColumnType> types;
    private final int timeColumn;
    private final List<Row> sample;
    private final List<Candidate> candidates = new ArrayList<>();

    /** The error for the first row in which a candidate differs. */
    private final Map<Candidate, InvalidInputException> differences = new IdentityHashMap<>();

    private final List<Runnable> columnChecks;

    /** {@code types} are the inferred types of the columns of {@code firstFile}. */
    CandidateTimeCheck(SourceFile firstFile, List<ColumnType> types, int timeColumn) {
        this.firstFile = firstFile;
        this.types = types;
        this.timeColumn = timeColumn;
        sample = firstFile.sample().stream()
                .filter(row -> !row.getCell(timeColumn).isEmpty())
                .toList();
        columnChecks = IntStream.range(0, types.size())
                .filter(column -> column != timeColumn && types.get(column).isTemporal() && !sample.isEmpty())
                .filter(column -> DateFormats.findPeriod(
                                firstFile.sample().getFirst().getCell(column))
                        .isZero())
                .mapToObj(this::addColumn)
                .toList();
    }

    /** Compares the candidates in all rows of {@code file}, which it reads only if there is one. */
    void addFile(SourceFile file) {
        if (!candidates.isEmpty()) {
            compareRows(file);
        }
    }

    /** Call it after the last file. */
    void checkTimeColumn() {
        columnChecks.forEach(Runnable::run);
    }

    /** Adds the candidates that read {@code column}, and returns their check, which is to run after the last row. */
    private Runnable addColumn(int column) {
        boolean needsTimeOfDay = types.get(column) == ColumnType.DATE && types.get(timeColumn) != ColumnType.DATE;
        List<Candidate> clockCandidates =
                needsTimeOfDay ? findCandidates(other -> findClockCandidate(column, other)) : List.of();
        if (!clockCandidates.isEmpty()) {
            candidates.addAll(clockCandidates);
            return () -> checkOneAgrees(clockCandidates);
        }
        String name = getName(column);
        List<Candidate> plainCandidates = findTimeCandidate(
                        formatOption("--time-column", name),
                        List.of(name),
                        types.get(column) == ColumnType.DATE,
                        file -> createTimeParser(file, name))
                .stream()
                .toList();
        List<Candidate> periodCandidates = needsTimeOfDay && !plainCandidates.isEmpty()
                ? findCandidates(other -> findPeriodCandidate(column, other))
                : List.of();
        candidates.addAll(plainCandidates);
        candidates.addAll(periodCandidates);
        return () -> {
            checkOneAgrees(periodCandidates.stream()
                    .filter(candidate -> !candidate.comparison.isExempt())
                    .toList());
            checkOneAgrees(plainCandidates);
        };
    }

    private void checkOneAgrees(List<Candidate> alternatives) {
        if (!alternatives.isEmpty()
                && alternatives.stream()
                        .allMatch(candidate -> differences.containsKey(candidate)
                                && !candidate.comparison.isExempt()
                                && !candidate.comparison.isSubdivided())) {
            throw requireNonNull(differences.get(alternatives.getFirst()));
        }
    }

    /** An invalid cell, or a file without the time column, is reported when the rows are encoded. */
    private void compareRows(SourceFile file) {
        Predicate<String> hasColumn = name -> ColumnNames.findIndex(file.columnNames(), name) >= 0;
        if (!hasColumn.test(getName(timeColumn))) {
            return;
        }
        Function<Row, Optional<Time>> defaultParser = createTimeParser(file, getName(timeColumn));
        List<Candidate> fileCandidates = candidates.stream()
                .filter(candidate -> candidate.names.stream().allMatch(hasColumn))
                .toList();
        List<BiPredicate<Row, Time>> matchers = fileCandidates.stream()
                .map(candidate -> candidate.comparison.createMatcher(file))
                .toList();
        file.scanRows(row -> defaultParser.apply(row).ifPresent(defaultTime -> {
            for (int index = 0; index < matchers.size(); index++) {
                if (!matchers.get(index).test(row, defaultTime)) {
                    differences.computeIfAbsent(
                            fileCandidates.get(index), candidate -> createError(file, row, candidate));
                }
            }
        }));
    }

    private InvalidInputException createError(SourceFile file, Row row, Candidate candidate) {
        return file.createCellError(
                row,
                file.getColumnIndex(candidate.names.getFirst()),
                "the file has two candidates for the time column, with different times; to choose one, pass %s or %s"
                        .formatted(candidate.options, formatOption("--time-column", getName(timeColumn))));
    }

    private List<Candidate> findCandidates(Function<Integer, Optional<Candidate>> finder) {
        return IntStream.range(0, types.size())
                .boxed()
                .flatMap(column -> finder.apply(column).stream())
                .toList();
    }

    private Optional<Candidate> findTimeCandidate(
            String options,
            List<String> names,
            boolean isDate,
            Function<SourceFile, Function<Row, Optional<Time>>> parserFactory) {
        return sample.stream().map(parserFactory.apply(firstFile)).allMatch(Optional::isPresent)
                ? Optional.of(new Candidate(
                        options,
                        names,
                        new TimeComparison.OfTimes(parserFactory, isDate, types.get(timeColumn) == ColumnType.DATE)))
                : Optional.empty();
    }

    private Optional<Candidate> findClockCandidate(int dateColumn, int clockColumn) {
        if (!sample.stream()
                .allMatch(row -> DateFormats.isClockTime(TimeRanges.expandHourRange(row.getCell(clockColumn))))) {
            return Optional.empty();
        }
        String dateName = getName(dateColumn);
        String clockName = getName(clockColumn);
        return findTimeCandidate(
                formatOption("--time-column", dateName) + " " + formatOption("--time-of-day-column", clockName),
                List.of(dateName, clockName),
                /* isDate= */ false,
                file -> createParser(file, List.of(dateName, clockName), (parser, cells) -> {
                    String text =
                            parser.parseDate(cells.getFirst()) + " " + TimeRanges.expandHourRange(cells.getLast());
                    return new Time(parser.parseLocalTime(TimeRanges.Kind.CLOCK.removeEnd(text)), null);
                }));
    }

    private Optional<Candidate> findPeriodCandidate(int dateColumn, int periodColumn) {
        String name = getName(periodColumn);
        int minuteColumn = ColumnNames.findIndex(firstFile.columnNames(), "minute");
        boolean hasMinutes =
                minuteColumn >= 0 && periodColumn == ColumnNames.findIndex(firstFile.columnNames(), "hour");
        return TimeColumnCheck.findPeriodOptions(name, Lists.transform(sample, row -> row.getCell(periodColumn)))
                .map(options -> hasMinutes
                        ? new Candidate(
                                formatOption(
                                        "--date-columns",
                                        getName(dateColumn) + ","
                                                + String.join(
                                                        ",",
                                                        RowLayout.findClockColumns(firstFile.columnNames(), name))),
                                List.of(name, getName(minuteColumn)),
                                new TimeComparison.OfPeriods(name, getName(minuteColumn)))
                        : new Candidate(
                                formatOption("--time-column", getName(dateColumn)) + " " + options,
                                List.of(name),
                                new TimeComparison.OfPeriods(name, null)));
    }

    private String getName(int column) {
        return firstFile.columnNames().get(column);
    }

    private static Function<Row, Optional<Time>> createTimeParser(SourceFile file, String name) {
        ZoneId zone = file.options().timeZone;
        return createParser(file, List.of(name), (parser, cells) -> {
            ParsedTime time = parser.parseTime(cells.getFirst());
            if (!time.isInstant()) {
                return new Time(DateTimes.toLocalDateTime(time.micros()), null);
            }
            Instant instant = DateTimes.toInstant(time.micros());
            return new Time(
                    zone != null ? LocalDateTime.ofInstant(instant, zone) : parser.parseLocalTime(cells.getFirst()),
                    instant);
        });
    }

    /** {@code converter} gets the parser of the first of the columns {@code names}, and their cells. The result is empty for a missing or invalid cell. */
    private static Function<Row, Optional<Time>> createParser(
            SourceFile file, List<String> names, BiFunction<TimeParser, List<String>, Time> converter) {
        List<Integer> columns = names.stream().map(file::getColumnIndex).toList();
        TimeParser parser = new TimeParser(
                ColumnType.TIMESTAMPTZ,
                FormatDetector.detectDateFormat(file, columns.getFirst(), false),
                file.options().timeZone);
        return row -> {
            List<String> cells = Lists.transform(columns, row::getCell);
            try {
                return file.options().isMissing(cells.getFirst())
                        ? Optional.empty()
                        : Optional.of(converter.apply(parser, cells));
            } catch (ArimadbException _) {
                return Optional.empty();
            }
        };
    }
}
