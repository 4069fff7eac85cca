package io.arimadb.benchmarks.analysts;

/**
 * The new values of {@link #ROW_COUNT} consecutive rows.
 *
 * @param values all NaN to delete the rows
 */
@SuppressWarnings("ArrayRecordComponent") // Days are never compared, and a list would box millions of values.
record Day(long firstRow, double[] values) {
    static final int ROW_COUNT = 48;

    /** Copies the overlap into {@code target}, whose first element is row {@code targetFirstRow}. */
    void copyInto(double[] target, long targetFirstRow) {
        long start = Math.max(firstRow, targetFirstRow);
        long end = Math.min(firstRow + ROW_COUNT, targetFirstRow + target.length);
        if (start < end) {
            System.arraycopy(
                    values, (int) (start - firstRow), target, (int) (start - targetFirstRow), (int) (end - start));
        }
    }
}
