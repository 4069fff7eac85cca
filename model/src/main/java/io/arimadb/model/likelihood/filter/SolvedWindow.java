package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;

import io.arimadb.model.EstimatorVersion;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.numbers.core.DD;

/**
 * A solved {@link SparseWindow} that starts from a state of 0 and has no later rows. Its filters treat the start of each range as certain.
 *
 * @param sign 1 for the window of a chunk, and -1 for that of its overlap
 * @param corrections one for each missing row of {@code layout}, at least up to the end of its last range
 */
record SolvedWindow(int sign, WindowLayout layout, ResidualBasis basis, double[] corrections) {
    /** Returns this window with a correction for each missing row before {@code endRow}, which is NaN for {@code longGapRows}. */
    SolvedWindow markLongGaps(int endRow, int[] longGapRows) {
        double[] marked = Arrays.copyOf(corrections, findMissingIndex(endRow));
        for (int row : longGapRows) {
            if (row < endRow) {
                marked[findMissingIndex(row)] = Double.NaN;
            }
        }
        return new SolvedWindow(sign, layout, basis, marked);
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
            window.factorRanges(
                    tables, buffers, filter -> filter.propagateCovariance(new double[WIDTH * WIDTH], window.sign));
        }
        WeightGradient gradient = new WeightGradient(model.shape.getSize());
        tables.addGradient(gradient);
        return gradient.toCoefficientGradient(model);
    }

    /** Calls {@code action} for each range with a filter that has eliminated its corrections at the coefficients of {@code tables}. */
    void factorRanges(ResponseTables tables, SolverBuffers buffers, Consumer<InformationFilter> action) {
        double[] scores = new double[corrections.length];
        for (int index = 0; index < layout.ranges.size(); index++) {
            InformationFilter filter = new InformationFilter(
                    tables,
                    layout.getPlan(index, tables.basis),
                    EstimatorVersion.THIRD,
                    buffers,
                    scores,
                    findMissingIndex(layout.ranges.get(index).endRow()));
            filter.eliminateCorrections(
                    PaddedMatrices.fromMatrix(Matrices.createIdentity(tables.basis.size)), new double[WIDTH]);
            action.accept(filter);
        }
    }
}
