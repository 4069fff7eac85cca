package io.arimadb.cli.load.file;

import io.arimadb.cli.client.InvalidInputException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The start of the table in a CSV file or a worksheet.
 *
 * @param names empty if the table has no header
 * @param cellCount the number of cells in the row of names, including empty ones at its end
 * @param line that of the names, or 0
 * @param mayRecur whether a later row that equals the names is no data
 */
record Header(List<String> names, int cellCount, long line, long firstDataLine, boolean mayRecur) {
    /** Takes every row for data. */
    static final Header NONE = new Header(List.of(), 0, 0, 0, false);

    /** Applies {@code options} to the first {@code rows} that are not blank, and detects what they leave open. */
    static Header find(Path path, List<Row> rows, FileOptions options) {
        Optional<Row> row = findRow(path, rows, options.headerLine);
        if (options.headerLine == null) {
            row.ifPresent(header -> checkSkippedRows(path, rows, header.number(), options.dataLine));
        }
        long line = row.map(Row::number).orElse(0L);
        return new Header(
                row.map(header -> header.cells().subList(0, header.getWidth())).orElse(List.of()),
                row.map(header -> header.cells().size()).orElse(0),
                line,
                Math.max(options.dataLine, line + 1),
                row.isPresent() && !options.isLookup);
    }

    /** A header recurs where files were concatenated. */
    boolean isDataRow(Row row) {
        return row.number() >= firstDataLine
                && (!mayRecur
                        || !row.getCell(0).equals(names.getFirst())
                        || !row.cells().subList(0, row.getWidth()).equals(names));
    }

    private static void checkSkippedRows(Path path, List<Row> rows, long headerLine, long dataLine) {
        List<Row> skippedRows = rows.stream()
                .filter(row -> row.number() >= dataLine && row.number() < headerLine)
                .toList();
        boolean hasNumericRows =
                skippedRows.stream().filter(Row::hasMostlyNumbers).count() >= 2;
        for (Row row : skippedRows) {
            if (row.resemblesReading() || (hasNumericRows && row.hasMostlyNumbers())) {
                throw new InvalidInputException(
                        "%s, line %d: this row may hold a reading, but the column names of the later rows are on line %d. Load exports with different columns or delimiters from separate files; to skip all lines before the names, pass --header-line %3$d",
                        path, row.number(), headerLine);
            }
        }
    }

    private static Optional<Row> findRow(Path path, List<Row> rows, @Nullable Integer headerLine) {
        if (headerLine == null) {
            return HeaderDetector.findHeader(path, rows);
        }
        Optional<Row> headerRow =
                rows.stream().filter(row -> row.number() == headerLine).findFirst();
        if (headerRow.isEmpty() && headerLine != 0) {
            throw new InvalidInputException("%s has no column names on --header-line %d", path, headerLine);
        }
        return headerRow;
    }
}
