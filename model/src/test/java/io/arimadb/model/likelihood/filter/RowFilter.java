package io.arimadb.model.likelihood.filter;

import static com.google.common.base.Preconditions.checkArgument;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.FilterRows.Lanes;
import io.arimadb.model.series.SeriesRows;
import java.util.Objects;
import org.apache.commons.numbers.core.DD;

/**
 * The forward filter of a likelihood, advanced by its caller. Variances are relative to the residual variance. The state is that
 * of {@code y = s[0] + k + e} and {@code next s[i] = s[i+1] + a[i] y + b[i] e}. Not thread-safe.
 */
public final class RowFilter {
    private static final int BLOCK_LENGTH = 256;

    private final FilterModel model;
    private final SeriesRows rows;
    private final BlockFilter filter;
    private final double[] innovations;
    private final double[] variances;
    private int position;

    /** The first of {@code rows} must be a reading. It starts the first segment. */
    public RowFilter(LikelihoodSpec spec, double[] coefficients, SeriesRows rows) {
        DD[] numbers = DoubleDoubles.fromDoubles(coefficients);
        Precision precision = new Conditioning(spec.order(), numbers, Math.max(1, rows.getRowCount()))
                .raisePrecision(Precision.DOUBLE);
        model = new FilterModel(spec, numbers, precision);
        this.rows = rows;
        filter = new BlockFilter(model, FilterRows.of(rows), new Lanes(0, 1, rows.getRowCount()), BLOCK_LENGTH);
        innovations = new double[rows.getRowCount()];
        variances = new double[rows.getRowCount()];
    }

    /** Consumes the rows before {@code endRow}. */
    public void advanceTo(int endRow) {
        checkArgument(
                endRow >= position && endRow <= rows.getRowCount(),
                "cannot advance from row %s to %s",
                position,
                endRow);
        while (position < endRow) {
            position += filter.filterInnovations(position, endRow, innovations, variances);
        }
    }

    /** Returns the one-step forecast error of a consumed row, or NaN for a lag row or one without a reading. */
    public double getInnovation(int row) {
        return innovations[Objects.checkIndex(row, position)];
    }

    /** Returns the variance of {@link #getInnovation}, or NaN. */
    public double getVariance(int row) {
        return variances[Objects.checkIndex(row, position)];
    }

    /** Returns {@code s} before the next row. The consumed rows must end with a segment's lag rows or later ones. */
    public double[] getState() {
        DD[] state = filter.readState(position).vector();
        for (int lag = 0; lag < Math.min(position, model.spec.order().getDifferencingLag()); lag++) {
            state = Matrices.addMultiple(
                    state, model.computeDifferenceResponse(lag), DD.of(rows.values()[position - 1 - lag]));
        }
        DD meanTerm = model.expanded.getMean();
        for (int i = 0; i < state.length; i++) {
            state[i] = state[i].add(meanTerm).subtract(model.expanded.getIntercept());
            meanTerm = meanTerm.subtract(
                    model.expanded.getMean().multiply(model.expanded.getArWeights()[i]));
        }
        return DoubleDoubles.getHighParts(state);
    }

    /** Returns the covariance of {@link #getState}. */
    public double[][] getCovariance() {
        return DoubleDoubles.getHighParts(filter.readState(position).matrix());
    }
}
