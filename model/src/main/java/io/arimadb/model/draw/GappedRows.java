package io.arimadb.model.draw;

import java.util.Arrays;

/**
 * Consecutive rows with a straight line across each gap: {@code rowCount} of {@code lines}, from {@code offset}. The arrays are
 * never changed.
 *
 * @param missingRows the rows without a reading, ascending and relative to {@code offset}
 * @param seeds for each of {@code missingRows}, a hash of its time
 */
record GappedRows(double[] lines, int offset, int rowCount, int[] missingRows, long[] seeds) {
    private static final int MIN_READING_COUNT = 16;

    /** Returns whether a row is missing, and the readings are enough for a model. */
    boolean isDrawable() {
        return missingRows.length > 0 && getReadingCount() >= MIN_READING_COUNT;
    }

    /** A line at either end leads to the other side of a level shift, so the nearest reading replaces it in {@code target}. */
    void copyValues(double[] target) {
        System.arraycopy(lines, offset, target, 0, rowCount);
        int first = 0;
        while (first < missingRows.length && missingRows[first] == first) {
            first++;
        }
        int last = rowCount - 1;
        for (int i = missingRows.length - 1; i >= 0 && missingRows[i] == last; i--) {
            last--;
        }
        Arrays.fill(target, 0, first, target[first]);
        Arrays.fill(target, last + 1, rowCount, target[last]);
    }

    double getValue(int row) {
        return lines[offset + row];
    }

    boolean isReading(int row) {
        return row >= 0 && row < rowCount && Arrays.binarySearch(missingRows, row) < 0;
    }

    /** Returns all rows, with {@code drawn} as the values of {@code missingRows}. */
    double[] fillValues(double[] drawn) {
        double[] values = Arrays.copyOfRange(lines, offset, offset + rowCount);
        for (int i = 0; i < drawn.length; i++) {
            values[missingRows[i]] = drawn[i];
        }
        return values;
    }

    /** Returns the sum of the distances between adjacent readings. */
    double sumStepSizes() {
        double sum = 0;
        for (int row = 1; row < rowCount; row++) {
            sum += isReading(row - 1) && isReading(row) ? Math.abs(getValue(row) - getValue(row - 1)) : 0;
        }
        return sum;
    }

    int getReadingCount() {
        return rowCount - missingRows.length;
    }

    int countMissingBefore(int row) {
        int index = Arrays.binarySearch(missingRows, row);
        return index < 0 ? ~index : index;
    }

    /** Returns the rows from {@code start} up to {@code end}. */
    GappedRows slice(int start, int end) {
        int first = countMissingBefore(start);
        int[] rows = Arrays.copyOfRange(missingRows, first, countMissingBefore(end));
        for (int i = 0; i < rows.length; i++) {
            rows[i] -= start;
        }
        return new GappedRows(
                lines, offset + start, end - start, rows, Arrays.copyOfRange(seeds, first, first + rows.length));
    }

    int[] listGapLengths() {
        int[] lengths = new int[missingRows.length];
        int gapCount = 0;
        for (int i = 0; i < missingRows.length; i++) {
            gapCount += i == 0 || missingRows[i] != missingRows[i - 1] + 1 ? 1 : 0;
            lengths[gapCount - 1]++;
        }
        return Arrays.copyOf(lengths, gapCount);
    }
}
