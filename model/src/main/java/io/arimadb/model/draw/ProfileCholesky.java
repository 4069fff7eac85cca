package io.arimadb.model.draw;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.WorkingMemory;
import java.util.function.Function;

/**
 * The factorization {@code L L'} of a positive semidefinite matrix, of which only each row's entries from its first nonzero
 * column to the diagonal are stored. An unknown that depends linearly on the earlier ones is 0 in every solution, which a
 * library's factorization would reject instead.
 */
final class ProfileCholesky {
    private static final double MIN_RELATIVE_PIVOT = 1e-12;

    /** Apart from {@link WorkingMemory#PROCESS}, so that no query or chunk build waits for a slow factorization. */
    private static final WorkingMemory PRECISION_MEMORY =
            new WorkingMemory(Runtime.getRuntime().maxMemory() / 6);

    /** What the memory budget and {@link WorkingMemory#PROCESS} leave of the heap. */
    private static final long MAX_PRECISION_BYTES =
            Math.min(Runtime.getRuntime().maxMemory() / 3, 8L << 30);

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

    /**
     * Applies {@code action} to a zero matrix with a row for each missing reading, once the heap has room for it. Throws {@code LIMIT_EXCEEDED} if it
     * never will. {@code action} must not wait for other work, call this method or retain the matrix.
     */
    static <T> T callWithPrecisionMatrix(int[] firstColumns, Function<ProfileCholesky, T> action) {
        long byteCount = 0;
        for (int row = 0; row < firstColumns.length; row++) {
            byteCount += (long) Double.BYTES * (row - firstColumns[row] + 1);
        }
        if (byteCount > MAX_PRECISION_BYTES) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "drawing %d missing readings together needs %d MiB, over the limit of %d MiB; give the workers and coordinators a larger heap, exclude the gaps with time_from and time_to, or set on_gap => 'interpolate'"
                            .formatted(
                                    firstColumns.length, Math.ceilDiv(byteCount, 1 << 20), MAX_PRECISION_BYTES >> 20));
        }
        return PRECISION_MEMORY.callWithBytes(byteCount, () -> action.apply(new ProfileCholesky(firstColumns)));
    }

    /** Requires {@code column <= row}. */
    void addEntry(int row, int column, double addend) {
        entries[rowOffsets[row] + column] += addend;
    }

    /**
     * Sets and factorizes the rows from {@code start} up to {@code end} with the Schur algorithm, whose cost is that of their entries.
     * They must be a positive definite Toeplitz matrix, with no column before {@code start}.
     *
     * @param diagonals the entry at each distance from the main diagonal, within the profile
     */
    void factorizeToeplitz(int start, int end, double[] diagonals) {
        int width = Math.min(diagonals.length, end - start);
        double[] column = new double[width];
        double[] remainder = new double[width + 1];
        double scale = 1 / Math.sqrt(diagonals[0]);
        for (int i = 0; i < width; i++) {
            column[i] = scale * diagonals[i];
            remainder[i] = column[i];
        }
        for (int pivot = start; pivot < end; pivot++) {
            double reflection = remainder[1] / column[0];
            double cosine = Math.sqrt((1 - reflection) * (1 + reflection));
            double secant = 1 / cosine;
            for (int i = 0; i < Math.min(width, end - pivot); i++) {
                entries[rowOffsets[pivot + i] + pivot] = column[i];
                column[i] = (column[i] - reflection * remainder[i + 1]) * secant;
                remainder[i] = cosine * remainder[i + 1] - reflection * column[i];
            }
            entries[rowOffsets[pivot] + pivot] = 1 / entries[rowOffsets[pivot] + pivot];
        }
    }

    void factorize() {
        factorizeRows(0, firstColumns.length);
    }

    /** Requires that the earlier rows are factorized. */
    void factorizeRows(int start, int end) {
        for (int row = start; row < end; row++) {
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

    /** Requires the factorization. Omits the unknowns that depend on earlier ones. */
    double computeLogDeterminant() {
        double sum = 0;
        for (int row = 0; row < firstColumns.length; row++) {
            double reciprocal = entries[rowOffsets[row] + row];
            sum -= reciprocal == 0 ? 0 : 2 * StrictMath.log(reciprocal);
        }
        return sum;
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
