package io.arimadb.cli.load.file;

import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.cli.load.text.TimeRanges;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A row of a file, as text. An empty cell is an empty string.
 *
 * @param number the line of a CSV file or the row of a worksheet or Parquet file, counted from 1
 */
public record Row(long number, List<String> cells) {
    private static final Pattern NOTE_LABEL = Pattern.compile(
            "((grand )?totals?|sum|average|mean|min(imum)?|max(imum)?|count|exported|created|generated)\\b.*|[^\\d].*:|# .*",
            Pattern.CASE_INSENSITIVE);

    /** Returns an empty string past the last cell. */
    public String getCell(int index) {
        return index < cells.size() ? cells.get(index) : "";
    }

    /** Returns whether a cell holds a number or a date, as opposed to a label. */
    boolean hasValue(int index) {
        return DecimalSeparator.isNumber(getCell(index))
                || DateFormats.findType(TimeRanges.removeSeparatedEnd(getCell(index)))
                        .isPresent();
    }

    public boolean hasValues() {
        return IntStream.range(0, cells.size()).anyMatch(this::hasValue);
    }

    /** Returns whether the row can be part of a footer: it has no values, or a label such as Total or Source:. */
    public boolean isNote() {
        return NOTE_LABEL.matcher(getCell(0)).matches()
                || (!hasValues()
                        && cells.stream().noneMatch(cell -> !cell.isEmpty() && Character.isDigit(cell.charAt(0))));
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
