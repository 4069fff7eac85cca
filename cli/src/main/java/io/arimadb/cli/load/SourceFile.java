package io.arimadb.cli.load;

import static io.arimadb.expression.type.TextValues.quoteForMessage;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.CharMatcher;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.cli.load.file.PartitionColumns;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.Quantities;
import io.arimadb.cli.load.text.TimeRanges;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An input file, seen as the rows that its {@link RowLayout} yields.
 *
 * @param directoryColumns all partition columns, including those that the layout omits because the table lacks them
 * @param sampleReference about the first {@link InputFile#SAMPLE_ROW_COUNT} of those rows, without a footer
 * @param forms of all those rows
 * @param units the unit to remove from the cells of a column, by its index
 * @param isNewTable whether the table's schema is inferred from the files
 */
record SourceFile(
        InputFile input,
        FileVersion version,
        RowLayout layout,
        PartitionColumns directoryColumns,
        AtomicReference<List<Row>> sampleReference,
        CellForms forms,
        Map<Integer, String> units,
        LoadOptions options,
        boolean isNewTable,
        Consumer<String> noticeConsumer) {
    /** Opens a file. {@code givenNames} replace the header's names, unless empty. {@code seriesNames} are those of --series-columns. */
    static SourceFile open(
            Path path,
            LoadOptions options,
            List<String> givenNames,
            List<String> seriesNames,
            @Nullable TableSchema existingSchema,
            Consumer<String> noticeConsumer) {
        InputFile input;
        FileVersion version;
        try {
            version = new FileVersion(path);
            input = InputFile.open(path, options.file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        input.getNotices().forEach(noticeConsumer);
        List<String> tableNames = existingSchema == null
                ? List.of()
                : existingSchema.getNamedColumns().stream().map(Column::name).toList();
        PartitionColumns partitionColumns = PartitionColumns.find(path, input.getHeader());
        int headerSize = input.getHeader().isEmpty()
                ? findHeaderlessWidth(input, givenNames, partitionColumns.names())
                : input.getHeader().size();
        List<String> names;
        if (headerSize > 0
                && givenNames.size() == headerSize + partitionColumns.names().size()) {
            names = FileColumnNames.chooseNames(input, givenNames.subList(0, headerSize), List.of(), noticeConsumer);
            partitionColumns = new PartitionColumns(
                    givenNames.subList(headerSize, givenNames.size()),
                    partitionColumns.values(),
                    /* areConfirmed= */ true);
        } else {
            List<String> partitionNames = partitionColumns.names();
            List<String> otherNames = tableNames.stream()
                    .filter(name -> ColumnNames.findIndex(partitionNames, name) < 0)
                    .toList();
            names = FileColumnNames.chooseNames(input, givenNames, List.of(tableNames, otherNames), noticeConsumer);
            partitionColumns = PartitionColumns.find(
                    path,
                    options.unpivotRange == null
                            ? names
                            : Stream.concat(names.stream(), Stream.of(RowLayout.PERIOD_COLUMN, RowLayout.VALUE_COLUMN))
                                    .toList());
        }
        PartitionColumns directoryColumns = partitionColumns;
        if (existingSchema != null) {
            List<String> usedNames = Stream.of(tableNames, seriesNames, options.listColumnNames())
                    .flatMap(List::stream)
                    .map(FileColumnNames::truncateName)
                    .toList();
            Predicate<String> isUsed =
                    name -> ColumnNames.findIndex(usedNames, FileColumnNames.truncateName(name)) >= 0;
            partitionColumns.names().stream()
                    .filter(isUsed.negate())
                    .forEach(name -> noticeConsumer.accept(
                            "ignoring the partition column \"%s\", which the table does not have".formatted(name)));
            partitionColumns = partitionColumns.selectColumns(isUsed);
        }
        if (givenNames.isEmpty()) {
            input.checkHeaderNames();
        }
        List<String> dateColumns = options.dateColumns;
        if (!options.isLookup
                && dateColumns.isEmpty()
                && options.timeColumn == null
                && !hasTimeColumn(input, names, existingSchema)) {
            dateColumns = RowLayout.findDateColumns(names, input.getSample());
            // A table that has a column for the seconds has stored its times without them.
            if (dateColumns.size() == RowLayout.DATE_PART_NAMES.size()
                    && ColumnNames.findIndex(tableNames, dateColumns.getLast()) >= 0) {
                dateColumns = dateColumns.subList(0, dateColumns.size() - 1);
            }
            if (!dateColumns.isEmpty()) {
                noticeConsumer.accept(
                        "combining the columns %s into the time column; to choose others, pass --date-columns or --time-column"
                                .formatted(dateColumns));
            }
        }
        RowLayout layout = new RowLayout(
                path,
                names,
                !givenNames.isEmpty() || !input.getHeader().isEmpty(),
                partitionColumns,
                dateColumns,
                input.getSample(),
                options);
        SourceFile file = new SourceFile(
                input,
                version,
                layout,
                directoryColumns,
                new AtomicReference<>(readSample(input, layout, /* mayHaveFooter= */ !options.isLookup)),
                CellForms.scanFile(
                        input, layout, options, findTextIds(input, layout, options, seriesNames, existingSchema)),
                new HashMap<>(),
                options,
                existingSchema == null,
                noticeConsumer);
        options.units.forEach((name, unit) -> file.units.put(file.getColumnIndex(name), unit));
        return file;
    }

    /** Refuses detected seconds other than 0, since the rows to replace can have been loaded without them, and would then remain. */
    void checkSecondsBeforeReplacing() {
        List<String> dateNames = layout.getDateColumnNames();
        if (isNewTable || !options.dateColumns.isEmpty() || dateNames.size() < RowLayout.DATE_PART_NAMES.size()) {
            return;
        }
        int column = layout.getFileColumnNames().indexOf(dateNames.getLast());
        input.visitParts(part -> {
            part.readRows(row -> {
                if (!row.isNote()
                        && !options.isMissing(row.getCell(column))
                        && !CharMatcher.anyOf("0.,").matchesAllOf(row.getCell(column))) {
                    throw createCellError(
                            row,
                            dateNames.getLast(),
                            row.getCell(column),
                            "the times of the rows to replace may lack these seconds; if they have them, pass %s; otherwise, pass %s"
                                    .formatted(
                                            LoadOptions.formatOption("--date-columns", String.join(",", dateNames)),
                                            LoadOptions.formatOption(
                                                    "--date-columns",
                                                    String.join(",", dateNames.subList(0, dateNames.size() - 1)))));
                }
            });
            return true;
        });
    }

    List<Row> sample() {
        return requireNonNull(sampleReference.get());
    }

    /** Frees what only the detection of formats needs, so that the heap does not grow with the number of files. */
    void releaseSamples() {
        input.releaseSample();
        sampleReference.set(List.of());
        forms.releaseCells();
    }

    List<String> columnNames() {
        return layout.getColumnNames();
    }

    int getColumnIndex(String name) {
        return ColumnNames.getIndex(columnNames(), FileColumnNames.truncateName(name), input.getPath());
    }

    /** Returns the type that the file declares for {@code column}, if it is a column of the file. */
    Optional<ColumnType> findDeclaredType(int column) {
        return findHeaderColumn(column).flatMap(input::findColumnType);
    }

    /** See {@link InputFile#findDurationUnit}. */
    Optional<ChronoUnit> findDurationUnit(int column) {
        return findHeaderColumn(column).flatMap(input::findDurationUnit);
    }

    /** See {@link InputFile#isPeriod}. */
    boolean isPeriod(int column) {
        return findHeaderColumn(column).filter(input::isPeriod).isPresent();
    }

    private Optional<Integer> findHeaderColumn(int column) {
        return Optional.of(layout.findFileColumn(column))
                .filter(index -> index >= 0 && index < input.getHeader().size() && !layout.isPartitionColumn(column));
    }

    /** Returns whether the file declares a floating-point type for {@code column}. Its integers are then no evidence of identifiers or times. */
    boolean storesFloatingPoint(int column) {
        return findDeclaredType(column).filter(ColumnType::isFloatingPoint).isPresent();
    }

    /** Returns a cell without the unit that --unit names. */
    String getValue(Row row, int column) {
        return removeUnit(row.getCell(column), column);
    }

    /** Returns one value of each {@linkplain CellForms form} in the whole column. */
    List<String> getForms(int column) {
        return forms.getCells(column).stream()
                .map(cell -> removeUnit(cell.text(), column))
                .toList();
    }

    /** Like {@link #getForms}, without the cells that the file stores as numbers. */
    List<String> getTextForms(int column) {
        return forms.getCells(column).stream()
                .filter(cell -> !cell.isNumeric())
                .map(cell -> removeUnit(cell.text(), column))
                .toList();
    }

    /** Returns a column's first values that are not missing. Reads past the sample if that has none. */
    List<String> readSampleValues(int column) {
        return readSampleValues(column, _ -> true);
    }

    /** Like {@link #readSampleValues(int)}, for the values that satisfy {@code condition}. */
    List<String> readSampleValues(int column, Predicate<String> condition) {
        List<String> values = new ArrayList<>();
        scanColumn(column, values::isEmpty, value -> {
            if (values.size() < InputFile.SAMPLE_ROW_COUNT && condition.test(value)) {
                values.add(value);
            }
        });
        return values;
    }

    /** Passes on the sample's values, and then the file's from its start for as long as {@code needsMore} holds. */
    void scanColumn(int column, BooleanSupplier needsMore, Consumer<String> consumer) {
        Consumer<Row> rowConsumer = row -> {
            String value = getValue(row, column);
            if (!options.isMissing(value)) {
                consumer.accept(value);
            }
        };
        sample().forEach(rowConsumer);
        scanRows(input, layout, needsMore, rowConsumer);
    }

    /** Passes on all rows, in order. */
    void scanRows(Consumer<Row> consumer) {
        scanRows(input, layout, () -> true, consumer);
    }

    void printNotice(int column, String text) {
        noticeConsumer.accept(
                "%s, column \"%s\": %s".formatted(input.getPath(), columnNames().get(column), text));
    }

    InvalidInputException createCellError(Row row, int column, String problem) {
        return createCellError(
                row,
                columnNames().get(column),
                row.getCell(column),
                row.hasDefect(column, Row.Defect.MISSING_RESULT) ? CellAdvice.MISSING_RESULT : problem);
    }

    InvalidInputException createCellError(Row row, String columnName, String value, String problem) {
        Row firstRow = input.getSample().getFirst();
        String hint = "";
        if (row.number() == firstRow.number() && !firstRow.hasValues()) {
            hint = ". If this line holds units, skip it with --data-line " + (row.number() + 1);
        } else if (row.number() == firstRow.number() && input.getHeader().isEmpty() && ColumnNames.isTimeName(value)) {
            hint = ". If this line holds the column names, pass --header-line " + row.number();
        }
        return createError(input.describeLocation(row), columnName, value, problem + hint);
    }

    /** Creates an error about the first cell of {@code column} that holds {@code value}. */
    InvalidInputException createValueError(int column, String value, String problem) {
        String location = Stream.concat(
                        sample().stream().filter(row -> getValue(row, column).equals(value)),
                        forms.getCells(column).stream()
                                .filter(cell -> removeUnit(cell.text(), column).equals(value))
                                .map(cell -> new Row(cell.rowNumber(), List.of())))
                .findFirst()
                .map(input::describeLocation)
                .orElse(input.getPath().toString());
        return createError(location, columnNames().get(column), value, problem);
    }

    private String removeUnit(String cell, int column) {
        String unit = units.isEmpty() ? null : units.get(column);
        return unit == null ? cell : Quantities.removeUnit(cell, unit);
    }

    private static InvalidInputException createError(String location, String columnName, String value, String problem) {
        return new InvalidInputException(
                "%s, column \"%s\", value %s: %s", location, columnName, quoteForMessage(value), problem);
    }

    /** Returns the series columns that are certainly stored as text. No rule depends on their forms, and decoding them is most of a Parquet file's cost. */
    private static Set<Integer> findTextIds(
            InputFile input,
            RowLayout layout,
            LoadOptions options,
            List<String> seriesNames,
            @Nullable TableSchema existingSchema) {
        Function<String, Integer> columnFinder =
                name -> ColumnNames.findIndex(layout.getColumnNames(), FileColumnNames.truncateName(name));
        Stream<Integer> columns = existingSchema == null
                ? seriesNames.stream()
                        .map(columnFinder)
                        .filter(column -> options.columnTypes.keySet().stream()
                                .map(columnFinder)
                                .noneMatch(column::equals))
                : existingSchema.hasSeriesColumn()
                                && existingSchema.getSeriesColumn().type() == ColumnType.TEXT
                        ? Stream.of(columnFinder.apply(
                                existingSchema.getSeriesColumn().name()))
                        : Stream.empty();
        return columns.filter(column -> column >= 0
                        && column < input.getHeader().size()
                        && input.findColumnType(column).equals(Optional.of(ColumnType.TEXT))
                        && layout.findFileColumn(column) == column)
                .collect(toSet());
    }

    /**
     * Returns the number of columns of a file without a header if {@code givenNames} end with the directories' names or related ones, and otherwise 0. The width
     * of the rows alone is no evidence, since a worksheet omits empty last cells.
     */
    private static int findHeaderlessWidth(InputFile input, List<String> givenNames, List<String> directoryNames) {
        int width = input.getSample().stream()
                .mapToInt(row -> row.cells().size())
                .max()
                .orElse(0);
        return !directoryNames.isEmpty()
                        && givenNames.size() == width + directoryNames.size()
                        && IntStream.range(0, directoryNames.size())
                                .allMatch(index -> ColumnNames.areRelated(
                                        directoryNames.get(index), givenNames.get(width + index)))
                ? width
                : 0;
    }

    private static boolean hasTimeColumn(InputFile input, List<String> names, @Nullable TableSchema existingSchema) {
        if (existingSchema != null) {
            return ColumnNames.findIndex(names, existingSchema.getTimeColumn().name()) >= 0;
        }
        return input.getSample().stream()
                .filter(Row::hasValues)
                .limit(1)
                .flatMap(row -> row.cells().stream())
                .anyMatch(cell -> DateFormats.findType(TimeRanges.removeSeparatedEnd(cell))
                                .isPresent()
                        || (cell.length() >= "20240131".length()
                                && DateFormats.findCompactType(cell).isPresent()));
    }

    private static List<Row> readSample(InputFile input, RowLayout layout, boolean mayHaveFooter) {
        List<Row> rows = new ArrayList<>(input.getSample());
        int minRowCount = Math.max(1, rows.size() - Footer.MAX_ROW_COUNT);
        while (mayHaveFooter && rows.size() > minRowCount && rows.getLast().isNote()) {
            rows.removeLast();
        }
        List<Row> sample = new ArrayList<>();
        rows.forEach(row -> layout.convertRow(row, sample::add));
        scanRows(input, layout, sample::isEmpty, row -> {
            if (sample.size() < InputFile.SAMPLE_ROW_COUNT) {
                sample.add(row);
            }
        });
        return sample;
    }

    private static void scanRows(InputFile input, RowLayout layout, BooleanSupplier needsMore, Consumer<Row> consumer) {
        if (needsMore.getAsBoolean()) {
            input.visitParts(part -> {
                part.readRows(row -> layout.convertRow(row, consumer));
                return needsMore.getAsBoolean();
            });
        }
    }
}
