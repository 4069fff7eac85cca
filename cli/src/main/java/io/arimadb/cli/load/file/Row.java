package io.arimadb.cli.load.file;

import java.util.List;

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

    /** Returns the number of cells up to the last one that is not empty. */
    public int getWidth() {
        int width = cells.size();
        while (width > 0 && cells.get(width - 1).isEmpty()) {
            width--;
        }
        return width;
    }
}
