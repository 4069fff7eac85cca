package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.PartitionColumns;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.cli.load.text.PeriodColumns;
import io.arimadb.cli.load.text.PeriodLabel;
import io.arimadb.cli.load.text.TimeRanges;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.storage.ColumnType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that the time column orders the rows, and otherwise names the options that make it do so. A time column that
 * holds only part of the time is refused, unless the user chose it. Several series in one file get a notice.
 */
final class TimeColumnCheck {
    private static final Pattern PERIOD_NAME =
            Pattern.compile(".*(hour|period|interval|minute|time).*|h|he|hh|hr|sp", Pattern.CASE_INSENSITIVE);
    private static final Pattern HOUR_NAME = Pattern.compile("hour.*|h|he|hr", Pattern.CASE_INSENSITIVE);
    private static final Pattern TIME_OF_DAY_NAME = Pattern.compile(
            "hour([ _]?ending)?|time([ _]?of[ _]?day)?|(settlement[ _]?)?period", Pattern.CASE_INSENSITIVE);
    /** These can also be a fiscal period, or the horizon of a forecast. */
    private static final Pattern AMBIGUOUS_DIRECTORY_NAME = Pattern.compile("period|h|hours", Pattern.CASE_INSENSITIVE);

    private static final Pattern DATE_NAME = Pattern.compile(".*(date|day)", Pattern.CASE_INSENSITIVE);
    private static final Pattern MIDNIGHT = Pattern.compile("[0:.]+|12[0:]* ?am", Pattern.CASE_INSENSITIVE);
    private static final int MAX_PERIOD_NUMBER = 300;
    private static final int MAX_LISTED_VALUE_COUNT = 5;

    private static final String REPEAT_ADVICE =
            ", but a fit needs one. If other columns are part of the time, pass --time-column, --date-columns, --period-column or"
                    + " --time-of-day-column; if they name a series, --series-columns or --where; if the times are local, --time-zone";

    private final RowEncoder encoder;
    private final SourceFile file;
    private final List<String> names;
    private final int timeColumn;
    private final ColumnType timeType;
    private final boolean isDaily;

    private TimeColumnCheck(RowEncoder encoder, KeySample sample) {
        this.encoder = encoder;
        file = encoder.getFile();
        names = file.columnNames();
        timeColumn = encoder.getTimeColumn();
        timeType = encoder.getTimeType();
        KeyParser parser = encoder.getKeyParser();
        isDaily = parser != null
                && file.options().getSecondTimeColumn() == null
                && sample.getGroups().stream().allMatch(rows -> parser.isStartOfDay(rows.getFirst()));
    }

    /** Checks the {@code sample} of one or more files that have the same columns as that of {@code encoder}. Returns whether it reported repeated times. */
    static boolean checkTimeColumn(RowEncoder encoder, KeySample sample) {
        TimeColumnCheck check = new TimeColumnCheck(encoder, sample);
        check.checkPeriodColumns();
        Optional<RepeatedTimes> repeats = RepeatedTimes.find(sample);
        if (!check.file.isNewTable()) {
            check.checkAppendedMidnights(sample, encoder.getSeriesSources());
        }
        repeats.ifPresent(
                times -> check.reportRepeats(times, !encoder.getSeriesSources().isEmpty()));
        if (check.file.isNewTable()) {
            IntStream.range(0, check.names.size())
                    .filter(column ->
                            TIME_OF_DAY_NAME.matcher(check.names.get(column)).matches())
                    .forEach(column -> check.checkTimeOfDayColumn(sample, column));
        }
        return repeats.isPresent();
    }

    /** Refuses dates if a directory of the file of {@code encoder}, such as hour=05, has their time of day. {@code sample} is that of all files with its columns. */
    static void checkDirectories(RowEncoder encoder, KeySample sample) {
        List<String> directoryNames = encoder.getFile().directoryColumns().names();
        boolean canStoreTimeOfDay = encoder.getFile().isNewTable() || encoder.getTimeType() != ColumnType.DATE;
        for (String name : directoryNames) {
            if (canStoreTimeOfDay
                    && (TIME_OF_DAY_NAME.matcher(name).matches()
                            || HOUR_NAME.matcher(name).matches())) {
                new TimeColumnCheck(encoder, sample).checkTimeOfDayDirectory(sample, name);
            }
        }
    }

    /** The rows can be in any of the load's files, so the notice names none. */
    static void reportDuplicateKey(RowEncoder encoder, long key) {
        encoder.getFile()
                .noticeConsumer()
                .accept("several rows have the same time, "
                        + encoder.getTimeType().formatKey(key) + REPEAT_ADVICE);
    }

    /** Returns the options for a {@code cell} such as 02X that is not a number, if its column is named like periods. */
    static Optional<String> findPeriodAdvice(String columnName, String cell) {
        return PeriodLabel.find(cell)
                .filter(_ -> PERIOD_NAME.matcher(columnName).matches() && cell.matches("\\d{1,2}\\D+"))
                .map(_ -> formatPeriodColumnOptions(columnName, OptionalInt.empty(), 1));
    }

    /** Returns the options that add {@code columnName} to a date, if it is named like periods and {@code cells} can number them. */
    static Optional<String> findPeriodOptions(String columnName, List<String> cells) {
        return PERIOD_NAME.matcher(columnName).matches()
                        && cells.stream()
                                .allMatch(cell -> PeriodLabel.find(cell)
                                        .filter(label -> label.number() <= MAX_PERIOD_NUMBER)
                                        .isPresent())
                ? Optional.of(formatPeriodColumnOptions(columnName, OptionalInt.empty(), 1))
                : Optional.empty();
    }

    private void checkPeriodColumns() {
        Optional<PeriodColumns> columns = PeriodColumns.find(names);
        if (isDaily && columns.isPresent()) {
            String first = names.get(columns.get().firstIndex());
            String last = names.get(columns.get().lastIndex());
            List<String> periodNames =
                    names.subList(columns.get().firstIndex(), columns.get().lastIndex() + 1);
            if (PeriodColumns.findMisplacedClockTime(periodNames, columns.get().periodMinutes())
                    .isPresent()) {
                reportProblem(
                        "the file has one row for each day, but its columns \"%s\" to \"%s\" are not the periods from midnight; rewrite it with one row for each time"
                                .formatted(first, last),
                        file.isNewTable());
                return;
            }
            reportProblem(
                    "the file has one row for each day, with its periods in the columns \"%s\" to \"%s\"; to load a row for each period, pass %s%s"
                            .formatted(
                                    first,
                                    last,
                                    formatOption("--unpivot", first + ".." + last),
                                    formatPeriodOptions(
                                            Integer.toString(columns.get().periodMinutes()),
                                            PeriodLabel.find(first)
                                                    .map(PeriodLabel::number)
                                                    .orElse(1))),
                    file.isNewTable());
        }
    }

    /** Refuses to append only midnights to a timestamp column if another column than the reading and the series may hold their times of day. */
    private void checkAppendedMidnights(KeySample sample, List<Integer> seriesColumns) {
        long columnCount = IntStream.range(0, names.size())
                .filter(column ->
                        !seriesColumns.contains(column) && !file.layout().isPartitionColumn(column))
                .count();
        if (!isDaily || timeType == ColumnType.DATE || columnCount <= 2 || isTimeColumnChosen()) {
            return;
        }
        List<Row> rows = sample.getGroups().stream().flatMap(List::stream).toList();
        if (showsMidnight(rows) && !mayLackTimeOfDay(sample, rows, seriesColumns)) {
            return;
        }
        String advice = RepeatedTimes.find(sample)
                .flatMap(this::findTimeOfDayAdvice)
                .or(() -> IntStream.range(0, names.size())
                        .filter(column -> rows.stream().allMatch(row -> isTimeOfDay(row.getCell(column))))
                        .mapToObj(column -> formatOption("--time-of-day-column", names.get(column)))
                        .findFirst())
                .orElse("--time-of-day-column, --period-column or --date-columns");
        reportProblem("the times are all at midnight; if other columns hold the time of day, pass " + advice, true);
    }

    /** Returns whether a time repeats within a series, or another column is ignored or can hold the time of day. {@code rows} are those of {@code sample}. */
    private boolean mayLackTimeOfDay(KeySample sample, List<Row> rows, List<Integer> seriesColumns) {
        boolean repeatsTime = sample.getGroups().stream()
                .anyMatch(group -> group.stream()
                                .map(row ->
                                        seriesColumns.stream().map(row::getCell).toList())
                                .distinct()
                                .count()
                        < group.size());
        List<Integer> storedColumns = IntStream.range(
                        0, encoder.getSchema().columns().size())
                .mapToObj(encoder::getSourceColumn)
                .toList();
        return repeatsTime
                || IntStream.range(0, names.size())
                        .filter(column -> column != timeColumn
                                && !seriesColumns.contains(column)
                                && !file.layout().isPartitionColumn(column))
                        .anyMatch(column -> !storedColumns.contains(column) || mayHoldTimeOfDay(rows, column));
    }

    /** Returns false only for a column of words, or of numbers that are mostly no positive integers, whose name suggests no time. */
    private boolean mayHoldTimeOfDay(List<Row> rows, int column) {
        List<String> values = rows.stream()
                .map(row -> file.getValue(row, column))
                .filter(value -> !file.options().isMissing(value))
                .toList();
        List<Integer> integers = values.stream()
                .flatMap(value -> PeriodLabel.find(value).stream())
                .map(PeriodLabel::number)
                .toList();
        return hasPeriodName(column)
                || values.stream()
                        .anyMatch(value -> !DecimalSeparator.isNumber(value)
                                && value.chars().anyMatch(Character::isDigit))
                || (2 * integers.size() >= values.size() && integers.stream().anyMatch(number -> number > 0))
                || file.findDurationUnit(column).isPresent();
    }

    /**
     * Refuses a time of day in {@code column} of a new table if the dates cannot repeat to show that it belongs to them: the file has one date, or its date
     * parts were combined without the hour only because no hour is 0.
     */
    private void checkTimeOfDayColumn(KeySample sample, int column) {
        boolean isHour = column == ColumnNames.findIndex(names, "hour");
        List<String> dateNames = file.layout().getDateColumnNames();
        if (!isDaily
                || column == timeColumn
                || file.layout().isPartitionColumn(column)
                || isTimeColumnChosen()
                || !(dateNames.isEmpty() || dateNames.size() == 3)
                || !(sample.getGroups().size() <= 1 || (isHour && !dateNames.isEmpty()))) {
            return;
        }
        List<Row> rows = sample.getGroups().stream().flatMap(List::stream).toList();
        List<Integer> clockColumns = RowLayout.findClockColumns(names, names.get(column)).stream()
                .map(names::indexOf)
                .toList();
        List<String> values = rows.stream()
                .filter(row -> !clockColumns.stream()
                        .allMatch(index -> MIDNIGHT.matcher(row.getCell(index)).matches()))
                .map(row -> row.getCell(column))
                .filter(value -> !value.isEmpty())
                .toList();
        describeMissingTimeOfDay(rows, clockColumns.stream().map(names::get).toList(), values, isHour)
                .ifPresent(problem -> reportProblem(problem, true));
    }

    /** A date from a directory always needs --time-column, so that option does not confirm its midnights. */
    private void checkTimeOfDayDirectory(KeySample sample, String name) {
        PartitionColumns directories = file.directoryColumns();
        List<String> dateNames = file.layout().getDateColumnNames();
        if (!isDaily
                || dateNames.contains(name)
                || !(dateNames.isEmpty() || dateNames.size() == 3)
                || (dateNames.isEmpty() && name.equals(names.get(timeColumn)))) {
            return;
        }
        String value = directories.findValue(name).orElseThrow();
        List<Row> rows = sample.getGroups().stream().flatMap(List::stream).toList();
        if (isLabelDirectory(sample, name, value) || rows.stream().allMatch(row -> isInUtcHour(row, value))) {
            return;
        }
        List<String> clockNames = RowLayout.findClockColumns(
                Stream.concat(names.stream(), directories.names().stream())
                        .distinct()
                        .toList(),
                name);
        // A new table of dates could not store the later hours.
        if (timeType != ColumnType.DATE
                && clockNames.stream()
                        .allMatch(clockName -> directories
                                .findValue(clockName)
                                .filter(MIDNIGHT.asMatchPredicate())
                                .isPresent())) {
            return;
        }
        describeMissingTimeOfDay(
                        rows,
                        clockNames,
                        List.of(value),
                        HOUR_NAME.matcher(name).matches())
                .ifPresent(problem -> {
                    if (file.layout().isUnconfirmedPartitionColumn(timeColumn)) {
                        throw new InvalidInputException(
                                "%s, column \"%s\": %s. To load the rows as they are, list the file's columns and then those of all its directories with --columns",
                                file.input().getPath(), names.get(timeColumn), problem);
                    }
                    reportProblem(problem, true);
                });
    }

    /**
     * Returns whether the directory {@code name} is read as a fiscal period or a horizon. That requires that its rows cannot replace stored midnights: the table
     * is new, or {@code name} is a series column. {@link #reportRepeats} refuses directories that separate the rows of one date.
     */
    private boolean isLabelDirectory(KeySample sample, String name, String value) {
        return AMBIGUOUS_DIRECTORY_NAME.matcher(name).matches()
                && (file.isNewTable() || encoder.getSeriesSources().contains(ColumnNames.findIndex(names, name)))
                && !isTimeOfDay(value)
                && (sample.getGroups().size() > 1 || !value.matches("\\d+"));
    }

    /** Returns whether the time of {@code row} has an offset, and lies in {@code hour} of UTC, as a local midnight does in a data set that is partitioned by UTC. */
    private boolean isInUtcHour(Row row, String hour) {
        TimeParser.ParsedTime time =
                requireNonNull(encoder.getKeyParser()).getTimeParser().parseTime(row.getCell(timeColumn));
        return time.isInstant()
                && Integer.valueOf(DateTimes.toLocalDateTime(time.micros()).getHour())
                        .equals(Ints.tryParse(hour));
    }

    /** Returns nothing unless the {@code values} of the first of {@code clockNames} can complete the dates of {@code rows}. */
    private Optional<String> describeMissingTimeOfDay(
            List<Row> rows, List<String> clockNames, List<String> values, boolean isHour) {
        boolean showsMidnight = showsMidnight(rows);
        if (values.isEmpty()
                || (showsMidnight && !DATE_NAME.matcher(names.get(timeColumn)).matches())) {
            return Optional.empty();
        }
        List<String> dateNames = new ArrayList<>(file.layout().getDateColumnNames());
        if (dateNames.isEmpty()) {
            dateNames.add(names.get(timeColumn));
        }
        dateNames.addAll(clockNames);
        String clockAdvice = isHour && !showsMidnight && values.stream().allMatch(value -> value.matches("\\d+"))
                ? formatOption("--date-columns", String.join(",", dateNames))
                        + " for hours on the clock; for numbered periods, pass "
                : "";
        return findTimeOfDayAdvice(clockNames.getFirst(), values)
                .map(advice -> advice.startsWith("--period-column") && !advice.contains("--first-period")
                        ? advice + "; if they count from 0, add --first-period 0"
                        : advice)
                .map(advice -> "the time lacks the column \"%s\"; to add the time of day, pass %s%s"
                        .formatted(clockNames.getFirst(), clockAdvice, advice));
    }

    /** Some writers omit the time of day if all rows are at midnight, and others append midnight to a date. */
    private boolean showsMidnight(List<Row> rows) {
        return rows.stream().anyMatch(row -> row.getCell(timeColumn).contains(":"));
    }

    private boolean isTimeColumnChosen() {
        return file.options().timeColumn != null || !file.options().dateColumns.isEmpty();
    }

    private void reportRepeats(RepeatedTimes repeats, boolean hasSeriesColumns) {
        String problem = "up to %d rows have the same time".formatted(repeats.getMaxRowCount());
        Optional<String> timeOfDayAdvice = isDaily ? findTimeOfDayAdvice(repeats) : Optional.empty();
        if (timeOfDayAdvice.isPresent()) {
            reportProblem(
                    problem + "; to add the time of day, pass " + timeOfDayAdvice.get(),
                    file.isNewTable() || timeType != ColumnType.DATE);
            return;
        }
        if (hasSeriesColumns) {
            return;
        }
        Optional<String> timeColumnAdvice = findTimeColumnAdvice(repeats);
        if (timeColumnAdvice.isPresent()) {
            reportProblem(
                    problem + "; to order them, pass " + timeColumnAdvice.get(),
                    file.isNewTable() && repeats.isMajority());
            return;
        }
        file.printNotice(
                timeColumn,
                problem
                        + repeats.findSeriesColumn(names.size())
                                .filter(column -> !hasPeriodName(column))
                                .map(column -> describeSeries(repeats, column))
                                .orElse(REPEAT_ADVICE));
    }

    private String describeSeries(RepeatedTimes repeats, int column) {
        List<String> values =
                repeats.getDistinctValues(column).stream().sorted().toList();
        return ", and the column \"%s\" separates them (%s%s). A fit needs the series apart: to load one into a table of its own, pass %s; to create a table of many series, pass %s"
                .formatted(
                        names.get(column),
                        String.join(", ", values.subList(0, Math.min(values.size(), MAX_LISTED_VALUE_COUNT))),
                        values.size() > MAX_LISTED_VALUE_COUNT ? ", ..." : "",
                        formatOption("--where", names.get(column) + "=" + values.getFirst()),
                        formatOption("--series-columns", names.get(column)));
    }

    private Optional<String> findTimeOfDayAdvice(RepeatedTimes repeats) {
        int hour = ColumnNames.findIndex(names, "hour");
        int minute = ColumnNames.findIndex(names, "minute");
        if (hour >= 0
                && minute >= 0
                && repeats.getDistinctValues(hour).stream().anyMatch(value -> value.matches("0+"))) {
            return Optional.of(formatOption(
                    "--date-columns",
                    names.get(timeColumn) + ","
                            + String.join(",", RowLayout.findClockColumns(names, names.get(hour)))));
        }
        return IntStream.range(0, names.size())
                .filter(repeats::variesWithinTime)
                .boxed()
                .sorted(Comparator.comparing(column -> !repeats.separatesRows(column) || !hasPeriodName(column)))
                .flatMap(column -> findTimeOfDayAdvice(names.get(column), repeats.getDistinctValues(column)).stream())
                .findFirst();
    }

    private static Optional<String> findTimeOfDayAdvice(String name, List<String> values) {
        boolean hasPeriodName = PERIOD_NAME.matcher(name).matches();
        if (values.stream().allMatch(TimeColumnCheck::isTimeOfDay)
                || (hasPeriodName && DateFormats.areCompactClockTimes(values))) {
            return Optional.of(formatOption("--time-of-day-column", name));
        }
        IntSummaryStatistics numbers = values.stream()
                .flatMap(value -> PeriodLabel.find(value).stream())
                .mapToInt(PeriodLabel::number)
                .summaryStatistics();
        if (numbers.getCount() < values.size() || numbers.getMin() < 0 || numbers.getMax() > MAX_PERIOD_NUMBER) {
            return Optional.empty();
        }
        OptionalInt minutes = numbers.getMin() <= 1 && 2 * values.size() > numbers.getMax()
                ? PeriodColumns.findPeriodMinutes(numbers.getMax() - numbers.getMin() + 1)
                : OptionalInt.empty();
        if (minutes.isEmpty() && !hasPeriodName) {
            return Optional.empty();
        }
        return Optional.of(formatPeriodColumnOptions(name, minutes, numbers.getMin()));
    }

    private Optional<String> findTimeColumnAdvice(RepeatedTimes repeats) {
        if (timeType.isInteger()
                && repeats.getDistinctValues(timeColumn).stream().allMatch(value -> value.matches("(19|20)\\d\\d"))) {
            return Optional.of("the columns of the year, month, day and hour with --date-columns");
        }
        return IntStream.range(0, names.size())
                .filter(column ->
                        file.options().timeColumn == null && column != timeColumn && repeats.separatesRows(column))
                .filter(column -> repeats.getDistinctValues(column).stream()
                        .allMatch(value -> DateFormats.findType(TimeRanges.removeSeparatedEnd(value))
                                .isPresent()))
                .mapToObj(column -> formatOption("--time-column", names.get(column)))
                .findFirst();
    }

    private void reportProblem(String problem, boolean isError) {
        if (!isError || isTimeColumnChosen()) {
            file.printNotice(timeColumn, problem);
            return;
        }
        String name = names.get(timeColumn);
        throw new InvalidInputException(
                "%s, column \"%s\": %s. To load the rows as they are, name the time column with %s",
                file.input().getPath(),
                name,
                problem,
                file.layout().getTimeColumn() == null
                        ? formatOption("--time-column", name)
                        : formatOption(
                                "--date-columns", String.join(",", file.layout().getDateColumnNames())));
    }

    private boolean hasPeriodName(int column) {
        return PERIOD_NAME.matcher(names.get(column)).matches();
    }

    private static boolean isTimeOfDay(String cell) {
        return DateFormats.isClockTime(TimeRanges.expandHourRange(cell));
    }

    private static String formatPeriodColumnOptions(String columnName, OptionalInt minutes, int firstPeriod) {
        String fallbackMinutes = HOUR_NAME.matcher(columnName).matches() ? "60" : "MINUTES";
        return formatOption("--period-column", columnName)
                + formatPeriodOptions(
                        minutes.isPresent() ? Integer.toString(minutes.getAsInt()) : fallbackMinutes, firstPeriod);
    }

    private static String formatPeriodOptions(String minutes, int firstPeriod) {
        return " --period-minutes " + minutes + (firstPeriod == 0 ? " --first-period 0" : "")
                + " (and --time-zone, if the days have clock changes)";
    }
}
