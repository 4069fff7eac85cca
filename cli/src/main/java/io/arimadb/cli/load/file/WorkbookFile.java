package io.arimadb.cli.load.file;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DecimalSeparator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dhatim.fastexcel.reader.ExcelReaderException;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Sheet;
import org.dhatim.fastexcel.reader.SheetVisibility;
import org.jspecify.annotations.Nullable;

/** One worksheet of an .xlsx workbook. Its cells are read as text, so that CSV's rules and messages apply to them. */
final class WorkbookFile implements InputFile {
    private final Path path;
    private final FileOptions options;
    private final WorkbookArchive archive;
    private final long byteCount;
    private final String sheetName;
    private final int firstColumn;
    private final Header header;
    private final Optional<Row> headerRow;
    private List<Row> sample;
    private final RangeMap<Long, String> mergedRanges = TreeRangeMap.create();
    private final boolean isDate1904;
    private final List<String> notices = new ArrayList<>();

    private record Part(List<Row> rows, long byteCount) implements FilePart {
        @Override
        public long getByteCount() {
            return byteCount;
        }

        @Override
        public void readRows(Consumer<Row> consumer) {
            rows.forEach(consumer);
        }
    }

    private interface WorkbookReader<T> {
        T readWorkbook(ReadableWorkbook workbook) throws IOException;
    }

    WorkbookFile(Path path, FileOptions options) throws IOException {
        this.path = path;
        this.options = options;
        byteCount = Files.size(path);
        try {
            archive = WorkbookArchive.open(path);
        } catch (IOException e) {
            throw createReadError(e);
        }
        sheetName = openWorkbook(workbook -> chooseSheet(workbook, options.sheet));
        isDate1904 = openWorkbook(ReadableWorkbook::isDate1904);
        List<Row> rows = openWorkbook(workbook -> readFirstRows(workbook, sheetName));
        firstColumn = rows.stream()
                .mapToInt(row -> Iterables.indexOf(row.cells(), cell -> !cell.isEmpty()))
                .min()
                .orElseThrow();
        header = Header.find(path, rows.stream().map(row -> alignRow(row, 0)).toList(), options);
        headerRow = rows.stream().filter(row -> row.number() == header.line()).findFirst();
        Range<Integer> tableColumns = Range.closed(
                firstColumn, rows.stream().mapToInt(Row::getWidth).max().orElseThrow() - 1);
        for (WorkbookArchive.MergedRange range : openWorkbook(workbook -> archive.getSheet(
                        workbook.findSheet(sheetName).orElseThrow().getId())
                .mergedRanges())) {
            // The value of a range that starts in or above the header belongs to no row.
            if (range.columns().isConnected(tableColumns) && range.rows().lowerEndpoint() > header.line()) {
                mergedRanges.put(
                        Range.openClosed(
                                range.rows().lowerEndpoint(), range.rows().upperEndpoint()),
                        range.reference());
            }
        }
        sample = getDataRows(rows);
    }

    @Override
    public Path getPath() {
        return path;
    }

    @Override
    public List<String> getHeader() {
        return header.names();
    }

    @Override
    public List<Row> getSample() {
        return sample;
    }

    @Override
    public void releaseSample() {
        sample = sample.stream().limit(1).toList();
    }

    @Override
    public void checkHeaderNames() {
        headerRow.ifPresent(row -> IntStream.range(0, row.getWidth())
                .filter(column -> row.hasDefect(column, Row.Defect.MISSING_RESULT)
                        || row.hasDefect(column, Row.Defect.ERROR_VALUE))
                .forEach(column -> {
                    throw new InvalidInputException(
                            "%s: the column name \"%s\" is an error, or a formula without its result; recalculate and save the file in a spreadsheet program, or name the columns with --columns",
                            describeLocation(row), row.getCell(column));
                }));
    }

    /** Numeric cells are never ambiguous, and numbers in text cells can follow any locale. */
    @Override
    public Optional<DecimalSeparator> findConventionalSeparator() {
        return Optional.empty();
    }

    @Override
    public LocalDate getSerialEpoch() {
        return isDate1904 ? LocalDate.of(1904, 1, 1) : InputFile.super.getSerialEpoch();
    }

    @Override
    public List<String> getNotices() {
        return notices;
    }

    @Override
    public String describeLocation(Row row) {
        return "%s, sheet \"%s\", row %d".formatted(path, sheetName, row.number());
    }

    @Override
    public void visitParts(Predicate<FilePart> visitor) {
        openWorkbook(workbook -> {
            try (Stream<Row> rows = streamRows(workbook, sheetName)) {
                Iterator<List<Row>> batches = Iterators.partition(rows.iterator(), SAMPLE_ROW_COUNT);
                boolean isAccepted = true;
                while (isAccepted && batches.hasNext()) {
                    // The row count is unknown in advance, so the last part accounts for the whole file.
                    isAccepted = visitor.test(new Part(getDataRows(batches.next()), batches.hasNext() ? 0 : byteCount));
                }
                return isAccepted;
            }
        });
    }

    private List<Row> getDataRows(List<Row> rows) {
        List<Row> dataRows = rows.stream()
                .map(row -> alignRow(row, header.names().size()))
                .filter(row -> row.getWidth() > 0 && header.isDataRow(row))
                .toList();
        dataRows.forEach(this::checkIsNotMerged);
        return dataRows;
    }

    /** Only the first row of a merged cell stores its value, which may be a label of all its rows or their total. */
    private void checkIsNotMerged(Row row) {
        String range = mergedRanges.get(row.number());
        if (range != null && (options.isLookup || row.hasValues())) {
            throw new InvalidInputException(
                    "%s: the cells %s are merged; unmerge them, and write a value in each row",
                    describeLocation(row), range);
        }
    }

    /** Drops the columns left of the table, and restores the empty cells that a worksheet omits. */
    private Row alignRow(Row row, int minWidth) {
        return row.replaceCells(
                IntStream.range(firstColumn, Math.max(row.getWidth(), firstColumn + minWidth))
                        .mapToObj(row::getCell)
                        .toList(),
                index -> firstColumn + index);
    }

    /** Beside a sheet with rows of several values, such as a time and a reading, the other sheets are notes. A lookup table needs no such values. */
    private String chooseSheet(ReadableWorkbook workbook, @Nullable String requestedName) throws IOException {
        List<String> names = new ArrayList<>();
        List<String> tableNames = new ArrayList<>();
        List<String> ignoredNames = new ArrayList<>();
        for (Sheet sheet : workbook.getSheets().toList()) {
            if (!hasRow(workbook, sheet.getName(), _ -> true)) {
                continue;
            }
            ignoredNames.add(sheet.getName());
            if (sheet.getVisibility() == SheetVisibility.VISIBLE
                    || sheet.getName().equals(requestedName)) {
                names.add(sheet.getName());
                if (requestedName == null
                        && !options.isLookup
                        && hasRow(
                                workbook,
                                sheet.getName(),
                                row -> IntStream.range(0, row.getWidth())
                                                .filter(row::hasValue)
                                                .count()
                                        >= 2)) {
                    tableNames.add(sheet.getName());
                }
            }
        }
        if (names.isEmpty()) {
            throw new InvalidInputException("%s is empty", path);
        }
        List<String> candidates = requestedName != null
                ? names.stream().filter(requestedName::equals).toList()
                : tableNames.isEmpty() ? names : tableNames;
        if (candidates.size() != 1) {
            throw new InvalidInputException("%s has data in the sheets %s; choose one with --sheet", path, names);
        }
        ignoredNames.removeAll(candidates);
        if (requestedName == null && !ignoredNames.isEmpty()) {
            notices.add("%s: ignoring the sheets %s, which are hidden or have no readings; to load one, pass --sheet"
                    .formatted(path, ignoredNames));
        }
        return candidates.getFirst();
    }

    private boolean hasRow(ReadableWorkbook workbook, String name, Predicate<Row> condition) throws IOException {
        try (Stream<Row> rows = streamRows(workbook, name)) {
            return rows.anyMatch(condition);
        }
    }

    private List<Row> readFirstRows(ReadableWorkbook workbook, String name) throws IOException {
        try (Stream<Row> rows = streamRows(workbook, name)) {
            return rows.limit(SAMPLE_ROW_COUNT).toList();
        }
    }

    private Stream<Row> streamRows(ReadableWorkbook workbook, String name) throws IOException {
        Sheet sheet = workbook.findSheet(name).orElseThrow();
        WorkbookArchive.SheetEntry entry = archive.sheets().get(sheet.getId());
        WorkbookCells cells = new WorkbookCells(
                archive.isCalculated() || options.usesCachedResults, entry != null && entry.hasEmptyPlaceholders());
        return sheet.openStream()
                .map(row -> cells.convertRow(row.getRowNum(), row.stream().toList()))
                .filter(row -> row.getWidth() > 0);
    }

    private <T> T openWorkbook(WorkbookReader<T> reader) {
        try (ReadableWorkbook workbook =
                new ReadableWorkbook(archive.readablePath().toFile(), new ReadingOptions(archive.hasStyles(), false))) {
            return reader.readWorkbook(workbook);
        } catch (IOException | ExcelReaderException | IllegalStateException e) {
            throw createReadError(e);
        }
    }

    private InvalidInputException createReadError(Exception cause) {
        return new InvalidInputException("cannot read %s as an .xlsx workbook: %s", path, cause.getMessage());
    }
}
