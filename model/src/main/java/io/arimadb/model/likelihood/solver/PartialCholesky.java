package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.VectorLoops;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Eliminates the leading variables {@code z} from a {@link QuadraticForm} in {@code (z, s)}, whose matrix may be banded. If it is
 * not positive definite in {@code z}, the results are NaN.
 */
final class PartialCholesky {
    private static final int PANEL_ROWS = 36;

    /** The leading rows of the upper triangular factor. Each panel starts at the diagonal and ends with the band. */
    private final List<Matrix> panels = new ArrayList<>();

    /** The leading elements of the form's vector, after forward substitution. */
    private final double[] substituted;

    /** The form's diagonal before the elimination. */
    private final double[] diagonal;

    /**
     * Reads the upper triangle of {@code form}, and replaces its trailing part by the minimum over the first variables.
     *
     * @param bandEnds gives the column from which a row is 0, which must not fall from row to row
     */
    PartialCholesky(QuadraticForm form, int eliminatedCount, IntUnaryOperator bandEnds, MatrixMultiplier multiplier) {
        Matrix matrix = form.matrix();
        int size = form.getSize();
        diagonal = new double[size];
        Arrays.setAll(diagonal, i -> matrix.get(i, i));
        for (int first = 0; first < eliminatedCount; first += PANEL_ROWS) {
            int end = Math.min(eliminatedCount, first + PANEL_ROWS);
            int bandEnd = Math.min(size, bandEnds.applyAsInt(end - 1));
            Matrix panel = matrix.slice(first, end, first, bandEnd).copy();
            factorPanel(panel, form.vector(), first);
            Matrix coupling = getCoupling(panel);
            multiplier.addUpperProduct(matrix.sliceSquare(end, bandEnd), -1, coupling.transpose(), coupling);
            panels.add(panel);
        }
        matrix.sliceSquare(eliminatedCount, size).mirrorUpperTriangle();
        substituted = Arrays.copyOf(form.vector(), eliminatedCount);
    }

    /** Clears the elements of {@code matrix} that the constructor reads for the same {@code eliminatedCount} and {@code bandEnds}. */
    static void clearBand(Matrix matrix, int eliminatedCount, IntUnaryOperator bandEnds) {
        int size = matrix.rowCount();
        for (int first = 0; first < eliminatedCount; first += PANEL_ROWS) {
            int end = Math.min(eliminatedCount, first + PANEL_ROWS);
            matrix.slice(first, end, first, Math.min(size, bandEnds.applyAsInt(end - 1)))
                    .clear();
        }
        matrix.sliceSquare(eliminatedCount, size).clear();
    }

    /** Returns the logarithm of the determinant of the matrix's block for {@code z}. */
    double computeLogDeterminant() {
        double sum = 0;
        for (Matrix panel : panels) {
            for (int i = 0; i < panel.rowCount(); i++) {
                sum += StrictMath.log(panel.get(i, i));
            }
        }
        return 2 * sum;
    }

    /** Returns the mean of {@code (z, s)} that follows from {@code trailing}, that of {@code s}. */
    double[] extendMean(double[] trailing) {
        double[] mean = new double[diagonal.length];
        System.arraycopy(trailing, 0, mean, substituted.length, mean.length - substituted.length);
        VectorLoops loops = new VectorLoops();
        for (int index = panels.size() - 1; index >= 0; index--) {
            Matrix panel = panels.get(index);
            int first = index * PANEL_ROWS;
            int width = panel.columnCount();
            for (int i = panel.rowCount() - 1; i >= 0; i--) {
                double sum =
                        loops.computeDot(panel.data(), panel.getIndex(i, i + 1), mean, first + i + 1, width - i - 1);
                mean[first + i] = -(substituted[first + i] + sum) / panel.get(i, i);
            }
        }
        return mean;
    }

    /** As {@link #extendMean} for the covariance. Writes only the band of {@code target}. */
    void extendCovariance(Matrix trailing, Matrix target, MatrixMultiplier multiplier) {
        target.sliceSquare(substituted.length, diagonal.length).copyFrom(trailing);
        for (int index = panels.size() - 1; index >= 0; index--) {
            Matrix panel = panels.get(index);
            int first = index * PANEL_ROWS;
            invertPanel(panel, target.sliceSquare(first, first + panel.columnCount()), multiplier);
        }
    }

    /** {@code estimate} has the results of {@link #extendMean} and {@link #extendCovariance}. */
    RoundingErrors estimateErrors(Estimate estimate) {
        return RoundingErrors.estimateErrors(diagonal, estimate);
    }

    /** Returns the columns of {@code panel} after its triangle. */
    private static Matrix getCoupling(Matrix panel) {
        return panel.slice(0, panel.rowCount(), panel.rowCount(), panel.columnCount());
    }

    private static void factorPanel(Matrix panel, double[] vector, int firstIndex) {
        double[] data = panel.data();
        for (int i = 0; i < panel.rowCount(); i++) {
            Matrix columns = panel.slice(0, panel.rowCount(), i, panel.columnCount());
            columns.subtractRowMultiples(i, panel.slice(0, i, i, i + 1).transpose(), 0);
            double scale = 1 / Math.sqrt(panel.get(i, i));
            columns.scaleRow(i, scale);
            int index = firstIndex + i;
            vector[index] *= scale;
            VectorLoops.addMultiple(
                    vector, index + 1, -vector[index], data, panel.getIndex(i, i + 1), columns.columnCount() - 1);
        }
    }

    /** Takahashi's recurrence: the factor times the inverse is lower triangular, with the reciprocal of the factor's diagonal. */
    private static void invertPanel(Matrix panel, Matrix inverse, MatrixMultiplier multiplier) {
        int count = panel.rowCount();
        int size = inverse.rowCount();
        Matrix coupling = getCoupling(panel);
        inverse.slice(0, count, 0, size).clear();
        Matrix right = inverse.slice(0, count, count, size);
        multiplier.addProduct(right, -1, coupling, inverse.sliceSquare(count, size));
        for (int i = count - 1; i >= 0; i--) {
            right.subtractRowMultiples(i, panel.slice(i, i + 1, i + 1, count), i + 1);
            right.scaleRow(i, 1 / panel.get(i, i));
        }
        Matrix below = inverse.slice(count, size, 0, count);
        below.copyFrom(right.transpose());
        Matrix square = inverse.sliceSquare(0, count);
        multiplier.addUpperProduct(square, -1, coupling, below);
        for (int i = count - 1; i >= 0; i--) {
            double reciprocal = 1 / panel.get(i, i);
            Matrix columns = square.slice(0, count, i + 1, count);
            columns.subtractRowMultiples(i, panel.slice(i, i + 1, i + 1, count), i + 1);
            columns.scaleRow(i, reciprocal);
            double sum = square.get(i, i) + reciprocal;
            for (int k = i + 1; k < count; k++) {
                square.set(k, i, square.get(i, k));
                sum -= panel.get(i, k) * square.get(i, k);
            }
            square.set(i, i, sum * reciprocal);
        }
    }
}
