package io.arimadb.model.series;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Consecutive rows of a series on the heap, in row order. The arrays are never changed.
 *
 * @param columns of equal length; the first has the values of the series
 * @param mask a {@link RowMask} code for each row, or an empty array, which means that all rows are readings
 */
public record SeriesRows(List<double[]> columns, byte[] mask) {
    /** The size of a value with its mask code. */
    public static final int BYTES_PER_ROW = Double.BYTES + 1;

    static final byte[] NO_MASK = {};

    public static final SeriesRows EMPTY = of(new double[0]);

    public SeriesRows {
        int rowCount = columns.getFirst().length;
        checkArgument(mask.length == 0 || mask.length == rowCount, "a mask of %s for %s rows", mask.length, rowCount);
    }

    /** Returns rows that are all readings. */
    public static SeriesRows of(double[] values) {
        return of(values, NO_MASK);
    }

    public static SeriesRows of(double[] values, byte[] mask) {
        return new SeriesRows(List.of(values), mask);
    }

    /** Joins consecutive {@code parts}, which have the same columns. */
    public static SeriesRows concat(List<SeriesRows> parts) {
        if (parts.size() <= 1) {
            return parts.isEmpty() ? EMPTY : parts.getFirst();
        }
        List<double[]> columns = IntStream.range(0, parts.getFirst().columns.size())
                .mapToObj(column -> Doubles.concat(
                        parts.stream().map(part -> part.columns.get(column)).toArray(double[][]::new)))
                .toList();
        if (parts.stream().allMatch(part -> part.mask.length == 0)) {
            return new SeriesRows(columns, NO_MASK);
        }
        byte[] mask = new byte[columns.getFirst().length];
        int firstRow = 0;
        for (SeriesRows part : parts) {
            System.arraycopy(part.mask, 0, mask, firstRow, part.mask.length);
            firstRow += part.getRowCount();
        }
        return new SeriesRows(columns, mask);
    }

    public int getRowCount() {
        return values().length;
    }

    /** Returns the first column, with the estimates of the missing readings. */
    public double[] values() {
        return columns.getFirst();
    }

    /** Returns the {@link RowMask} code of {@code row}. */
    public byte getCode(int row) {
        return mask.length == 0 ? RowMask.READING : mask[row];
    }

    public boolean isReading(int row) {
        return getCode(row) == RowMask.READING;
    }

    /** Returns the number of rows that are not readings. */
    public int countFilledRows() {
        int count = 0;
        for (int row = RowMask.findFilledRow(mask, 0); row < mask.length; row = RowMask.findFilledRow(mask, row + 1)) {
            count++;
        }
        return count;
    }

    /** Returns a copy of the values with NaN in each row that is not a reading. */
    public double[] toMarkedValues() {
        double[] marked = values().clone();
        for (int row = 0; row < mask.length; row++) {
            marked[row] = mask[row] == RowMask.READING ? marked[row] : Double.NaN;
        }
        return marked;
    }

    /** Returns a copy of the rows from {@code start} up to {@code end}. */
    public SeriesRows slice(int start, int end) {
        return new SeriesRows(
                columns.stream()
                        .map(column -> Arrays.copyOfRange(column, start, end))
                        .toList(),
                mask.length == 0 ? NO_MASK : Arrays.copyOfRange(mask, start, end));
    }

    /** Returns the last {@code maxCount} rows, or all if there are fewer. */
    public SeriesRows sliceTail(int maxCount) {
        return maxCount >= getRowCount() ? this : slice(getRowCount() - maxCount, getRowCount());
    }
}
