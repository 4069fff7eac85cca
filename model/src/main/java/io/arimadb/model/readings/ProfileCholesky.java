package io.arimadb.model.readings;

/**
 * The factorization {@code L L'} of a positive semidefinite matrix, of which only each row's entries from its first nonzero
 * column to the diagonal are stored. An unknown that depends linearly on the earlier ones is 0 in every solution, which a
 * library's factorization would reject instead.
 */
final class ProfileCholesky {
    private static final double MIN_RELATIVE_PIVOT = 1e-12;

    private final int[] firstColumns;

    /** The entry at {@code (row, column)} has the index {@code rowOffsets[row] + column}. */
    private final int[] rowOffsets;

    /** After the factorization, the diagonal holds the reciprocals of that of {@code L}. */
    private final double[] entries;

    /** Creates a zero matrix. */
    ProfileCholesky(int[] firstColumns) {
        this.firstColumns = firstColumns;
        rowOffsets = new int[firstColumns.length];
        int entryCount = 0;
        for (int row = 0; row < firstColumns.length; row++) {
            rowOffsets[row] = entryCount - firstColumns[row];
            entryCount += row - firstColumns[row] + 1;
        }
        entries = new double[entryCount];
    }

    /** Requires {@code column <= row}. */
    void addEntry(int row, int column, double addend) {
        entries[rowOffsets[row] + column] += addend;
    }

    void factorize() {
        for (int row = 0; row < firstColumns.length; row++) {
            int offset = rowOffsets[row];
            for (int column = firstColumns[row]; column <= row; column++) {
                int otherOffset = rowOffsets[column];
                int first = Math.max(firstColumns[row], firstColumns[column]);
                double remainder = entries[offset + column]
                        - WindowSums.sumProducts(entries, otherOffset - offset, offset + first, offset + column);
                if (column < row) {
                    entries[offset + column] = remainder * entries[otherOffset + column];
                } else {
                    boolean isIndependent = remainder > MIN_RELATIVE_PIVOT * Math.abs(entries[offset + row]);
                    entries[offset + row] = isIndependent ? 1 / Math.sqrt(remainder) : 0;
                }
            }
        }
    }

    /** Multiplies {@code vector} by the inverse of {@code L}, in place. */
    void solveLower(double[] vector) {
        for (int row = 0; row < vector.length; row++) {
            double remainder = vector[row];
            for (int column = firstColumns[row]; column < row; column++) {
                remainder -= entries[rowOffsets[row] + column] * vector[column];
            }
            vector[row] = remainder * entries[rowOffsets[row] + row];
        }
    }

    /** Multiplies {@code vector} by the inverse of {@code L'}, in place. */
    void solveUpper(double[] vector) {
        for (int row = vector.length - 1; row >= 0; row--) {
            vector[row] *= entries[rowOffsets[row] + row];
            for (int column = firstColumns[row]; column < row; column++) {
                vector[column] -= entries[rowOffsets[row] + column] * vector[row];
            }
        }
    }
}
