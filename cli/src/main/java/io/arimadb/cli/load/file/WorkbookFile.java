package io.arimadb.cli.load.file;

import com.google.common.collect.Iterators;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DecimalSeparator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.dhatim.fastexcel.reader.ExcelReaderException;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Sheet;
import org.dhatim.fastexcel.reader.SheetVisibility;
import org.jspecify.annotations.Nullable;

/** One worksheet of an .xlsx workbook. Its cells are read as text, so that CSV's rules and messages apply to them. */
final class WorkbookFile implements InputFile {
    private static final ReadingOptions WITH_CELL_FORMATS = new ReadingOptions(true, false);

    private final Path path;
    private final long byteCount;
    private final String sheetName;
    private final Header header;
    private final List<Row> sample;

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
        byteCount = Files.size(path);
        sheetName = openWorkbook(workbook -> chooseSheet(workbook, options.sheet));
        List<Row> rows = openWorkbook(workbook -> readFirstRows(workbook, sheetName));
        header = Header.find(path, rows, options);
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
    public DecimalSeparator getConventionalSeparator() {
        return DecimalSeparator.POINT;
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

    /** Pads the rows to the width of the table, since a worksheet omits empty cells. */
    private List<Row> getDataRows(List<Row> rows) {
        return rows.stream()
                .filter(header::isDataRow)
                .map(row -> new Row(
                        row.number(),
                        IntStream.range(
                                        0,
                                        Math.max(row.getWidth(), header.names().size()))
                                .mapToObj(row::getCell)
                                .toList()))
                .toList();
    }

    private String chooseSheet(ReadableWorkbook workbook, @Nullable String requestedName) throws IOException {
        List<String> names = new ArrayList<>();
        for (Sheet sheet : workbook.getSheets().toList()) {
            boolean isCandidate = sheet.getVisibility() == SheetVisibility.VISIBLE
                    || sheet.getName().equals(requestedName);
            if (isCandidate && !readFirstRows(workbook, sheet.getName()).isEmpty()) {
                names.add(sheet.getName());
            }
        }
        if (names.isEmpty()) {
            throw new InvalidInputException("%s is empty", path);
        }
        if (requestedName == null ? names.size() > 1 : !names.contains(requestedName)) {
            throw new InvalidInputException("%s has data in the sheets %s; choose one with --sheet", path, names);
        }
        return requestedName == null ? names.getFirst() : requestedName;
    }

    private static List<Row> readFirstRows(ReadableWorkbook workbook, String name) throws IOException {
        try (Stream<Row> rows = streamRows(workbook, name)) {
            return rows.limit(SAMPLE_ROW_COUNT).toList();
        }
    }

    private static Stream<Row> streamRows(ReadableWorkbook workbook, String name) throws IOException {
        return workbook.findSheet(name)
                .orElseThrow()
                .openStream()
                .map(row -> new Row(
                        row.getRowNum(),
                        row.stream().map(WorkbookCells::formatCell).toList()))
                .filter(row -> row.getWidth() > 0);
    }

    private <T> T openWorkbook(WorkbookReader<T> reader) {
        try (ZipFile archive = new ZipFile(path.toFile())) {
            if (archive.stream().noneMatch(entry -> entry.getName().matches("xl/workbook\\d*\\.xml"))) {
                throw new InvalidInputException(
                        "%s is a ZIP archive, or a spreadsheet in another format than .xlsx; extract it, or save it as .xlsx or CSV",
                        path);
            }
            try (ReadableWorkbook workbook = new ReadableWorkbook(path.toFile(), WITH_CELL_FORMATS)) {
                return reader.readWorkbook(workbook);
            }
        } catch (IOException | ExcelReaderException | IllegalStateException e) {
            throw new InvalidInputException("cannot read %s as an .xlsx workbook: %s", path, e.getMessage());
        }
    }
}
