package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.ZERO;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.addMultiple;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.multiplyAdd;
import static java.lang.Math.fma;

/** The steps of an {@link InformationFilter}'s matrices over one row of a cluster. The row's record is at the index {@code t} of the tape. Not thread-safe. */
final class ClusterRows {
    private final ResidualBasis basis;
    private final double[] tape;
    private final int size;
    /** The index of the correction's row in a padded matrix. */
    private final int lastRowIndex;

    private final double[] product = new double[WIDTH * WIDTH];
    private final double[] gain = new double[WIDTH];
    private final double[] row = new double[WIDTH];

    ClusterRows(ResidualBasis basis, double[] tape) {
        this.basis = basis;
        this.tape = tape;
        size = basis.size;
        lastRowIndex = size * WIDTH;
    }

    /** A row records its gain, whose element at {@code size} is the weight, and then {@code M} times the step. */
    static int getTapeLength(int size) {
        return (size + 1) * WIDTH;
    }

    /** Replaces {@code M} after the row by that before it, and writes the row's record. */
    void eliminateRow(int t, boolean isMissing, double[] matrix) {
        multiplyAdd(matrix, size, basis.step, ZERO, product);
        multiplyAdd(basis.transposedStep, size + 1, product, ZERO, matrix);
        System.arraycopy(product, 0, tape, t + WIDTH, lastRowIndex);
        if (isMissing) {
            double weight = 1 / (basis.variance - matrix[lastRowIndex + size]);
            System.arraycopy(basis.cross, 0, row, 0, WIDTH);
            addMultiple(row, 0, -1, matrix, lastRowIndex);
            for (int i = 0; i < WIDTH; i++) {
                tape[t + i] = i == size ? weight : weight * row[i];
            }
            for (int i = 0; i < size; i++) {
                addMultiple(matrix, i * WIDTH, tape[t + i], row, 0);
            }
        }
    }

    /**
     * Extends {@code factor} times the smoothed {@code covariance} by the correction of a missing row, whose row and column are 0 between the rows.
     *
     * @param otherProducts the covariance of the state with what other variables subtract from the correction
     * @param otherVariance what those add to the correction's variance, besides through {@code otherProducts}
     */
    void extendCovariance(
            int t,
            double[] covariance,
            int factor,
            double[] otherProducts,
            double otherVariance,
            BasisDerivatives derivatives) {
        System.arraycopy(tape, t, gain, 0, size);
        multiplyAdd(gain, 1, covariance, otherProducts, row);
        double variance = fma(factor, tape[t + size], PaddedMatrices.computeDot(gain, 0, row)) + otherVariance;
        derivatives.byVariance += variance;
        addMultiple(derivatives.byCross, 0, 1, row, 0);
        addMultiple(covariance, lastRowIndex, -1, row, 0);
        for (int j = 0; j <= size; j++) {
            covariance[j * WIDTH + size] = j < size ? -row[j] : variance;
        }
    }

    /** Replaces the {@code covariance} before the row, which is extended if the row is missing, by that after it. */
    void propagateCovariance(int t, double[] covariance, BasisDerivatives derivatives) {
        multiplyAdd(tape, t + WIDTH, size, covariance, derivatives.byStep, 0, derivatives.byStep, 0);
        multiplyAdd(basis.step, size, covariance, ZERO, product);
        multiplyAdd(product, size, basis.transposedStep, ZERO, covariance);
        System.arraycopy(ZERO, 0, covariance, lastRowIndex, WIDTH);
    }
}
