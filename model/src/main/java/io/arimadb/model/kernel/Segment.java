package io.arimadb.model.kernel;

/** The rows from {@code firstRow} up to {@code endRow} of a chunk, on which a recurrence restarts. Negative rows are in the chunk's history. */
public record Segment(int firstRow, int endRow) {
    public int getRowCount() {
        return endRow - firstRow;
    }
}
