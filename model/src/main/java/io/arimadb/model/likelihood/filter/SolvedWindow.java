package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.likelihood.filter.WindowLayout.Range;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/**
 * A solved {@link SparseWindow} of one range, which starts from a state of 0 and has no later rows.
 *
 * @param sign 1 for the window of a chunk, and -1 for that of its overlap
 * @param corrections one for each missing row of {@code layout} up to the end of the range
 */
record SolvedWindow(int sign, WindowLayout layout, ResidualBasis basis, double[] corrections) {
    Range getRange() {
        return layout.ranges.getFirst();
    }

    /** Returns the index of the first missing row from {@code row} on. */
    int findMissingIndex(int row) {
        int index = Arrays.binarySearch(layout.missingRows, row);
        return index >= 0 ? index : ~index;
    }

    /** Returns the gradient of the log determinant of a chunk's {@code windows} at another {@code model}, which has {@code basis}. It reads no value. */
    static DD[] computeLogDeterminantGradient(
            List<SolvedWindow> windows, FilterModel model, ResidualBasis basis, SolverBuffers buffers) {
        ResponseTables tables = new ResponseTables(basis, windows.getFirst().layout.blockLength, buffers);
        for (SolvedWindow window : windows) {
            window.factorInformation(tables, buffers).propagateCovariance(new double[WIDTH * WIDTH], window.sign);
        }
        WeightGradient gradient = new WeightGradient(model.shape.getSize());
        tables.addGradient(gradient);
        return gradient.toCoefficientGradient(model);
    }

    /** Returns a filter that has eliminated the corrections at the coefficients of {@code tables}. Overwrites the tape of {@code buffers}. */
    InformationFilter factorInformation(ResponseTables tables, SolverBuffers buffers) {
        InformationFilter filter = new InformationFilter(
                tables,
                layout.getPlan(0, tables.basis),
                EstimatorVersion.THIRD,
                buffers,
                new double[corrections.length],
                corrections.length);
        filter.eliminateCorrections(
                PaddedMatrices.fromMatrix(Matrices.createIdentity(tables.basis.size)), new double[WIDTH]);
        return filter;
    }
}
