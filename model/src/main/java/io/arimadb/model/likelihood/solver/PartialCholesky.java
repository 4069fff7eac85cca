package io.arimadb.model.likelihood.solver;

import java.util.Arrays;

/**
 * Eliminates the leading variables {@code z} from a {@link QuadraticForm} in {@code (z, s)}. If the matrix is not positive
 * definite in {@code z}, the results are NaN.
 */
final class PartialCholesky {
    private static final int PANEL_ROWS = 36;

    /** The leading rows of the upper triangular factor. */
    private final Matrix factor;

    /** The leading elements of the form's vector, after forward substitution. */
    private final double[] substituted;

    /** The form's diagonal before the elimination. */
    private final double[] diagonal;

    /** Reads the upper triangle of {@code form}, and replaces its trailing part by the minimum over the first variables. */
    PartialCholesky(QuadraticForm form, int eliminatedCount, MatrixMultiplier multiplier) {
        Matrix matrix = form.matrix();
        double[] vector = form.vector();
        int size = form.getSize();
        diagonal = new double[size];
        Arrays.setAll(diagonal, i -> matrix.get(i, i));
        for (int first = 0; first < eliminatedCount; first += PANEL_ROWS) {
            int end = Math.min(eliminatedCount, first + PANEL_ROWS);
            Matrix panel = matrix.slice(first, end, first, size);
            multiplier.addProduct(
                    panel, -1, matrix.slice(0, first, first, end).transpose(), matrix.slice(0, first, first, size));
            factorPanel(panel, vector, first);
        }
        Matrix coupling = matrix.slice(0, eliminatedCount, eliminatedCount, size);
        multiplier.addUpperProduct(matrix.sliceSquare(eliminatedCount, size), -1, coupling.transpose(), coupling);
        matrix.sliceSquare(eliminatedCount, size).mirrorUpperTriangle();
        factor = matrix.slice(0, eliminatedCount, 0, size).copy();
        substituted = Arrays.copyOf(vector, eliminatedCount);
    }

    /** Returns the logarithm of the determinant of the matrix's block for {@code z}. */
    double computeLogDeterminant() {
        double sum = 0;
        for (int i = 0; i < factor.rowCount(); i++) {
            sum += StrictMath.log(factor.get(i, i));
        }
        return 2 * sum;
    }

    /** Returns the estimate of {@code (z, s)} that follows from {@code trailing}, that of {@code s}. */
    Estimate extendEstimate(Estimate trailing, MatrixMultiplier multiplier) {
        int count = factor.rowCount();
        int size = factor.columnCount();
        double[] mean = new double[size];
        System.arraycopy(trailing.mean(), 0, mean, count, size - count);
        VectorLoops loops = new VectorLoops();
        for (int i = count - 1; i >= 0; i--) {
            double sum = loops.computeDot(factor.data(), factor.getIndex(i, i + 1), mean, i + 1, size - i - 1);
            mean[i] = -(substituted[i] + sum) / factor.get(i, i);
        }
        Matrix covariance = Matrix.createZero(size, size);
        covariance.sliceSquare(count, size).copyFrom(trailing.covariance());
        for (int end = count; end > 0; end -= PANEL_ROWS) {
            invertPanel(covariance, Math.max(0, end - PANEL_ROWS), end, multiplier);
        }
        return new Estimate(mean, covariance);
    }

    /**
     * Returns the sum of the variance inflation factors. Times the unit roundoff, it estimates the error that rounding the
     * matrix causes in the log determinant.
     */
    double sumInflationFactors(Estimate estimate) {
        double sum = 0;
        for (int i = 0; i < diagonal.length; i++) {
            sum += Math.abs(diagonal[i] * estimate.covariance().get(i, i));
        }
        return sum;
    }

    private static void factorPanel(Matrix panel, double[] vector, int firstIndex) {
        double[] data = panel.data();
        for (int i = 0; i < panel.rowCount(); i++) {
            Matrix columns = panel.slice(0, panel.rowCount(), i, panel.columnCount());
            for (int k = 0; k < i; k++) {
                columns.addRowMultiple(i, -panel.get(k, i), k);
            }
            double scale = 1 / Math.sqrt(panel.get(i, i));
            columns.scaleRow(i, scale);
            int index = firstIndex + i;
            vector[index] *= scale;
            VectorLoops.addMultiple(
                    vector, index + 1, -vector[index], data, panel.getIndex(i, i + 1), columns.columnCount() - 1);
        }
    }

    /** Takahashi's recurrence: the factor times the inverse is lower triangular, with the reciprocal of the factor's diagonal. */
    private void invertPanel(Matrix inverse, int first, int end, MatrixMultiplier multiplier) {
        int size = inverse.rowCount();
        Matrix triangle = factor.sliceSquare(first, end);
        Matrix coupling = factor.slice(first, end, end, size);
        Matrix right = inverse.slice(first, end, end, size);
        multiplier.addProduct(right, -1, coupling, inverse.sliceSquare(end, size));
        int count = end - first;
        for (int i = count - 1; i >= 0; i--) {
            for (int k = i + 1; k < count; k++) {
                right.addRowMultiple(i, -triangle.get(i, k), k);
            }
            right.scaleRow(i, 1 / triangle.get(i, i));
        }
        Matrix below = inverse.slice(end, size, first, end);
        below.copyFrom(right.transpose());
        Matrix square = inverse.sliceSquare(first, end);
        multiplier.addProduct(square, -1, coupling, below);
        for (int i = count - 1; i >= 0; i--) {
            double reciprocal = 1 / triangle.get(i, i);
            for (int j = count - 1; j >= i; j--) {
                double sum = square.get(i, j) + (i == j ? reciprocal : 0);
                for (int k = i + 1; k < count; k++) {
                    sum -= triangle.get(i, k) * square.get(j, k);
                }
                square.set(i, j, sum * reciprocal);
                square.set(j, i, sum * reciprocal);
            }
        }
    }
}
