package io.arimadb.model.series;

/** The rows of a series from {@code firstRowIndex} up to {@code endRowIndex}. */
public record RowRange(long firstRowIndex, long endRowIndex) {
    public boolean containsRow(long rowIndex) {
        return rowIndex >= firstRowIndex && rowIndex < endRowIndex;
    }

    /** Returns the common rows, as indexes from {@code originIndex}. */
    public RowRange intersect(long otherFirstIndex, long otherEndIndex, long originIndex) {
        long firstIndex = Math.max(firstRowIndex, otherFirstIndex);
        return new RowRange(
                firstIndex - originIndex, Math.max(firstIndex, Math.min(endRowIndex, otherEndIndex)) - originIndex);
    }

    public boolean isEmpty() {
        return firstRowIndex >= endRowIndex;
    }
}
