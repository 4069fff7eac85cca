package io.arimadb.cli.load.file;

import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.PeriodColumns;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds the row of column names among the titles, export details and units that can precede a file's data. */
final class HeaderDetector {
    private static final int TAIL_ROW_COUNT = 50;

    private HeaderDetector() {}

    /**
     * Returns the header, or nothing if the file has none.
     *
     * @param rows the first rows of the file that are not blank; at least one
     */
    static Optional<Row> findHeader(Path file, List<Row> rows) {
        List<Row> tail = rows.subList(Math.max(rows.size() / 2, rows.size() - TAIL_ROW_COUNT), rows.size());
        int width = tail.stream().mapToInt(Row::getWidth).max().orElseThrow();
        int[] valueColumns = IntStream.range(0, width)
                .filter(column -> isValueColumn(tail, column))
                .toArray();
        List<Row> candidates = rows.stream()
                .takeWhile(row -> !isDataRow(row, valueColumns))
                .filter(row -> countNames(row) >= Math.min(2, width)
                        && (!row.hasValues() || PeriodColumns.find(row.cells()).isPresent()))
                .toList();
        long maxNameCount = Math.min(
                width,
                candidates.stream().mapToLong(HeaderDetector::countNames).max().orElse(0));
        candidates = preferRows(candidates, row -> countNames(row) >= maxNameCount);
        candidates = preferRows(
                candidates,
                row -> !row.getCell(0).startsWith("#") && !row.getCell(0).contains(":"));
        candidates = preferRows(candidates, row -> row.cells().stream().anyMatch(ColumnNames::isTimeName));
        if (candidates.size() > 1) {
            long previousLine = candidates.get(candidates.size() - 2).number();
            long lastLine = candidates.getLast().number();
            // Only a blank line shows that the earlier row is a title.
            if (rows.stream().anyMatch(row -> row.number() == lastLine - 1)) {
                throw new InvalidInputException(
                        "%s: the column names may be on line %d or line %d; choose the header with --header-line, or for a table without times pass --lookup",
                        file, previousLine, lastLine);
            }
        }
        return candidates.reversed().stream().findFirst();
    }

    /** Returns the rows that satisfy {@code condition}, or all rows if none does. */
    private static List<Row> preferRows(List<Row> rows, Predicate<Row> condition) {
        return rows.stream().anyMatch(condition)
                ? rows.stream().filter(condition).toList()
                : rows;
    }

    private static boolean isValueColumn(List<Row> rows, int column) {
        List<Row> rowsWithValues = rows.stream().filter(Row::hasValues).toList();
        return 2 * rowsWithValues.stream().filter(row -> row.hasValue(column)).count() > rowsWithValues.size();
    }

    /** Tests one column only, so that a row with an invalid or missing reading is never skipped as a title. */
    private static boolean isDataRow(Row row, int[] valueColumns) {
        if (valueColumns.length == 0) {
            return row.hasValues();
        }
        return row.hasValue(valueColumns[0]) && row.cells().size() > valueColumns[valueColumns.length - 1];
    }

    private static long countNames(Row row) {
        return row.cells().stream().filter(cell -> !cell.isEmpty()).count();
    }
}
