package io.arimadb.cli.load.file;

import io.arimadb.cli.load.text.DateSpellings;
import io.arimadb.cli.load.text.DecimalSeparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A row of a file, as text. An empty cell is an empty string.
 *
 * @param number the line of a CSV file or the row of a Parquet file, counted from 1
 */
public record Row(long number, List<String> cells) {
    /** Returns an empty string past the last cell. */
    public String getCell(int index) {
        return index < cells.size() ? cells.get(index) : "";
    }

    /** Returns whether a cell holds a number or a date, as opposed to a label. */
    boolean hasValue(int index) {
        return DecimalSeparator.isNumber(getCell(index))
                || DateSpellings.findType(getCell(index)).isPresent();
    }

    public boolean hasValues() {
        return IntStream.range(0, cells.size()).anyMatch(this::hasValue);
    }

    /** Returns the number of cells up to the last one that is not empty. */
    public int getWidth() {
        int width = cells.size();
        while (width > 0 && cells.get(width - 1).isEmpty()) {
            width--;
        }
        return width;
    }
}
