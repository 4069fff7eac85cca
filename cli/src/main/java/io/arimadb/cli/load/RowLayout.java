package io.arimadb.cli.load;

import static io.arimadb.expression.type.TextValues.quoteForMessage;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.CellTable;
import io.arimadb.cli.load.file.FilePart;
import io.arimadb.cli.load.file.PartitionColumns;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.cli.load.text.PeriodColumns;
import io.arimadb.cli.load.text.PeriodLabel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the rows of a file into rows to load: appends the partition columns, and applies --where, --date-columns and --unpivot. Thread-safe. */
final class RowLayout {
    static final List<String> DATE_PART_NAMES = List.of("year", "month", "day", "hour", "minute", "second");
    static final String PERIOD_COLUMN = "period";
    static final String VALUE_COLUMN = "value";

    private final Path path;
    private final LoadOptions options;
    private final List<String> fileColumnNames;
    private final PartitionColumns partitionColumns;
    /** The file's columns, and then the partition columns. */
    private final List<String> sourceNames;

    private final Set<String> headerLabels = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<Integer, Set<String>> filters = new HashMap<>();
    private final List<Integer> dateColumns;
    /** Whether the last of the {@link #dateColumns} is missing in all rows of the sample. Only then is a missing second read as 0. */
    private final boolean isLastDatePartMissing;

    private final List<Integer> unpivotedColumns;
    private final List<String> periodLabels;
    private final List<Integer> copiedColumns;
    private final List<String> columnNames = new ArrayList<>();
    private final @Nullable String timeColumn;

    /** {@code areNamed} is false if {@code fileColumnNames} only number the columns of a file without a header. */
    RowLayout(
            Path path,
            List<String> fileColumnNames,
            boolean areNamed,
            PartitionColumns partitionColumns,
            List<String> dateColumnNames,
            List<Row> sample,
            LoadOptions options) {
        this.path = path;
        this.options = options;
        this.fileColumnNames = fileColumnNames;
        this.partitionColumns = partitionColumns;
        sourceNames = Stream.concat(
                        fileColumnNames.stream(),
                        partitionColumns.names().stream().map(FileColumnNames::truncateName))
                .toList();
        fileColumnNames.stream()
                .filter(name -> !DecimalSeparator.isNumber(name))
                .forEach(headerLabels::add);
        for (String filter : options.filters) {
            List<String> parts = Splitter.on('=').limit(2).splitToList(filter);
            filters.computeIfAbsent(getFileColumn(parts.getFirst()), _ -> new HashSet<>())
                    .add(parts.getLast());
        }
        dateColumns = dateColumnNames.stream().map(this::getFileColumn).toList();
        isLastDatePartMissing = !dateColumns.isEmpty()
                && sample.stream().allMatch(row -> options.isMissing(row.getCell(dateColumns.getLast())));
        unpivotedColumns = options.unpivotRange == null ? List.of() : getFileColumns(options.unpivotRange);
        periodLabels = getPeriodLabels(areNamed);
        copiedColumns = IntStream.range(0, sourceNames.size())
                .filter(column -> !dateColumns.contains(column) && !unpivotedColumns.contains(column))
                .boxed()
                .toList();
        copiedColumns.forEach(column -> columnNames.add(sourceNames.get(column)));
        if (dateColumns.isEmpty()) {
            timeColumn = options.timeColumn;
        } else {
            timeColumn = ColumnNames.findIndex(columnNames, "time") < 0 ? "time" : "date_time";
            columnNames.addFirst(timeColumn);
        }
        if (!unpivotedColumns.isEmpty()) {
            columnNames.addAll(List.of(PERIOD_COLUMN, VALUE_COLUMN));
        }
        for (String name : columnNames) {
            if (columnNames.indexOf(name) != columnNames.lastIndexOf(name)) {
                throw new InvalidInputException(
                        "%s has two columns named \"%s\"; rename them with --columns", path, name);
            }
        }
    }

    /**
     * Returns the columns named year, month, day, hour, minute and second, up to the first that is absent. Hours count only
     * if one is 0, since the hours 1 to 24 are periods.
     */
    static List<String> findDateColumns(List<String> names, List<Row> sample) {
        List<String> dateNames = new ArrayList<>();
        for (String part : DATE_PART_NAMES) {
            int column = ColumnNames.findIndex(names, part);
            if (column < 0
                    || (part.equals("hour")
                            && sample.stream()
                                    .noneMatch(row -> row.getCell(column).matches("0+")))) {
                break;
            }
            dateNames.add(names.get(column));
        }
        return dateNames.size() >= 2 ? dateNames : List.of();
    }

    /** Returns {@code hourName}, and then the columns named minute and second, up to the first that is absent. */
    static List<String> findClockColumns(List<String> names, String hourName) {
        return Stream.concat(
                        Stream.of(hourName),
                        Stream.of("minute", "second")
                                .map(part -> ColumnNames.findIndex(names, part))
                                .takeWhile(column -> column >= 0)
                                .map(names::get))
                .toList();
    }

    List<String> getFileColumnNames() {
        return fileColumnNames;
    }

    /** Returns whether the file, or a directory that the load uses, has the column {@code name}. */
    boolean hasSourceColumn(String name) {
        return sourceNames.contains(FileColumnNames.truncateName(name));
    }

    /** Returns the names of the cells in the rows that {@link #convertRow} yields. */
    List<String> getColumnNames() {
        return columnNames;
    }

    /** Returns the name of the time column, unless it is left to the table or to inference. */
    @Nullable
    String getTimeColumn() {
        return timeColumn;
    }

    /** Returns the names of the file's columns that form the time column, if there are several. */
    List<String> getDateColumnNames() {
        return dateColumns.stream().map(sourceNames::get).toList();
    }

    /** Returns whether the columns of --unpivot are named by times of day. */
    boolean hasClockColumns() {
        return unpivotedColumns.stream().map(sourceNames::get).anyMatch(PeriodColumns::containsClockTime);
    }

    /** Returns the rows that {@link #convertRow} would yield for {@code part}, if they are its own and form a table. */
    Optional<CellTable> readCells(FilePart part) {
        return readCells(part, Set.of());
    }

    /** See {@link FilePart#readCells(int, Set)}. */
    Optional<CellTable> readCells(FilePart part, Set<Integer> unusedColumns) {
        return filters.isEmpty() && dateColumns.isEmpty() && unpivotedColumns.isEmpty()
                ? part.readCells(fileColumnNames.size(), unusedColumns).map(partitionColumns::appendTo)
                : Optional.empty();
    }

    /** Returns the index of the file's column that {@code column} of the converted rows copies, or -1 if it is computed. */
    int findFileColumn(int column) {
        int index = dateColumns.isEmpty() ? column : column - 1;
        return index >= 0 && index < copiedColumns.size() ? copiedColumns.get(index) : -1;
    }

    /** Returns whether {@code column} of the converted rows comes from the name of a directory. */
    boolean isPartitionColumn(int column) {
        return findFileColumn(column) >= fileColumnNames.size();
    }

    /** Returns whether {@code column} of the converted rows depends only on the names of directories. */
    boolean dependsOnlyOnPartitions(int column) {
        return column == 0 && !dateColumns.isEmpty()
                ? dateColumns.stream().allMatch(source -> source >= fileColumnNames.size())
                : isPartitionColumn(column);
    }

    /** Returns whether {@code column} of the converted rows comes from a directory that --columns does not list. */
    boolean isUnconfirmedPartitionColumn(int column) {
        return isPartitionColumn(column) && !partitionColumns.areConfirmed();
    }

    boolean isFiltered(int fileColumn) {
        return filters.containsKey(fileColumn);
    }

    /** Yields no row, one, or with --unpivot one for each period whose cell is not empty. */
    void convertRow(Row fileRow, Consumer<Row> consumer) {
        Row row = partitionColumns.appendTo(fileRow, fileColumnNames.size());
        if (isExcluded(row)) {
            return;
        }
        if (dateColumns.isEmpty() && unpivotedColumns.isEmpty()) {
            consumer.accept(row);
            return;
        }
        List<String> cells = new ArrayList<>();
        if (!dateColumns.isEmpty()) {
            cells.add(joinDateParts(row));
        }
        copiedColumns.forEach(column -> cells.add(row.getCell(column)));
        if (unpivotedColumns.isEmpty()) {
            consumer.accept(row.replaceCells(cells, this::findFileColumn));
        }
        for (int index = 0; index < unpivotedColumns.size(); index++) {
            int source = unpivotedColumns.get(index);
            String value = row.getCell(source);
            if (!value.isEmpty()) {
                List<String> periodCells = new ArrayList<>(cells);
                periodCells.addAll(List.of(periodLabels.get(index), value));
                consumer.accept(row.replaceCells(
                        periodCells, column -> column == periodCells.size() - 1 ? source : findFileColumn(column)));
            }
        }
    }

    /** Returns whether --where excludes a row without a reading that repeats two column names, or has only labels. */
    boolean isExcludedHeader(Row row) {
        // The reader drops a repeated header, except one that starts with a byte-order mark.
        if (filters.isEmpty()
                || !isExcludedByFilters(row)
                || (row.getCell(0).startsWith("\uFEFF")
                        && IntStream.range(1, fileColumnNames.size())
                                .allMatch(column -> row.getCell(column).equals(fileColumnNames.get(column))))) {
            return false;
        }
        long nameCount = row.cells().stream().filter(headerLabels::contains).count();
        return nameCount >= 2
                ? !row.resemblesReading()
                : row.getWidth() == fileColumnNames.size() && !row.hasValues() && row.isNote();
    }

    boolean isExcludedByFilters(Row fileRow) {
        return isExcluded(partitionColumns.appendTo(fileRow, fileColumnNames.size()));
    }

    private boolean isExcluded(Row row) {
        return !filters.isEmpty()
                && !filters.entrySet().stream()
                        .allMatch(filter -> matchesFilter(row, filter.getKey(), filter.getValue()));
    }

    private boolean matchesFilter(Row row, int column, Set<String> values) {
        String text = options.applyTextPadding(row.getPaddedCell(column));
        boolean matches = values.contains(text);
        if (row.hasDefect(column, Row.Defect.MISSING_RESULT) && !row.isNote()) {
            throw createFilterError(row, column, CellAdvice.MISSING_RESULT);
        }
        if (!matches
                && row.hasDefect(column, Row.Defect.ERROR_VALUE)
                && !options.nullMarkers.contains(text)
                && !row.isNote()) {
            throw createFilterError(row, column, CellAdvice.describeErrorValue(text));
        }
        if (!matches && options.textPadding == null && values.contains(text.trim())) {
            throw createFilterError(
                    row,
                    column,
                    "the cell matches --where only without its spaces; to remove them, pass --text-padding trim; to compare them, pass --text-padding keep");
        }
        return matches;
    }

    private InvalidInputException createFilterError(Row row, int column, String problem) {
        return new InvalidInputException(
                "%s, row %d, column \"%s\", value %s: %s",
                path, row.number(), sourceNames.get(column), quoteForMessage(row.getPaddedCell(column)), problem);
    }

    private String joinDateParts(Row row) {
        List<String> parts = dateColumns.stream().map(row::getCell).toList();
        // A first column that is longer than a year holds whole dates.
        int hourIndex = parts.getFirst().length() > 4 ? 1 : 3;
        String date = hourIndex == 1
                ? parts.getFirst()
                : joinDate(parts.get(0), parts.get(1), parts.size() > 2 ? parts.get(2) : "1");
        if (parts.size() <= hourIndex) {
            return date;
        }
        if (isLastDatePartMissing && parts.size() == hourIndex + 3 && options.isMissing(parts.getLast())) {
            parts = parts.subList(0, parts.size() - 1);
        }
        StringBuilder text = new StringBuilder(date + " " + parts.get(hourIndex));
        for (String part : parts.size() > hourIndex + 1 ? parts.subList(hourIndex + 1, parts.size()) : List.of("0")) {
            text.append(part.length() == 1 || part.indexOf('.') == 1 || part.indexOf(',') == 1 ? ":0" : ":")
                    .append(part);
        }
        return text.toString();
    }

    private static String joinDate(String year, String month, String day) {
        return Ints.tryParse(month) != null ? String.join("-", year, month, day) : String.join(" ", day, month, year);
    }

    /** Names such as h1 or 02X are the labels. Other names, such as 00:30, are numbered in order. */
    private List<String> getPeriodLabels(boolean areNamed) {
        if (unpivotedColumns.isEmpty()) {
            return List.of();
        }
        List<String> names = unpivotedColumns.stream().map(sourceNames::get).toList();
        PeriodColumns.findInterleavedName(names, options.periodMinutes).ifPresent(name -> {
            throw new InvalidInputException(
                    "%s: --unpivot would store the column \"%s\" as readings, but its name does not continue those of the periods; remove any other columns between the periods, or if it is a period, name the columns by the numbers of their periods with --columns",
                    path, name);
        });
        PeriodColumns.findMisplacedClockTime(names, options.periodMinutes).ifPresent(name -> {
            throw new InvalidInputException(
                    "%s: --unpivot counts periods of %d minutes from midnight, which would store the column \"%s\" at another time; check --period-minutes, or name the columns by the numbers of their periods with --columns",
                    path, options.periodMinutes, name);
        });
        return areNamed
                        && names.stream()
                                .allMatch(name -> PeriodLabel.find(name).isPresent())
                ? names
                : IntStream.range(0, names.size())
                        .mapToObj(index -> Integer.toString(options.firstPeriod + index))
                        .toList();
    }

    private List<Integer> getFileColumns(String range) {
        List<Integer> bounds = Splitter.on("..")
                .limit(2)
                .splitToStream(range)
                .map(this::getFileColumn)
                .toList();
        if (bounds.getFirst() >= bounds.getLast()) {
            throw new InvalidInputException(
                    "--unpivot takes the first and the last column, such as h1..h24, but is %s", range);
        }
        return IntStream.rangeClosed(bounds.getFirst(), bounds.getLast())
                .boxed()
                .toList();
    }

    private int getFileColumn(String name) {
        return ColumnNames.getIndex(sourceNames, FileColumnNames.truncateName(name), path);
    }
}
