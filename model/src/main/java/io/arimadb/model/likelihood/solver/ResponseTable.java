package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import java.util.Arrays;

/** The residuals that follow an input at row 0, and the derivative of the log determinant by them. Both are 0 at negative rows. */
final class ResponseTable {
    /** A tenth of the rounding error of the first residual, which is 1. */
    private static final double NEGLIGIBLE = 1e-17;

    private static final int INITIAL_LENGTH_IN_STATES = 16;

    /** The index of row 0 in both arrays, which is the state size. */
    private final int origin;

    final double[] values;
    final double[] adjoints;

    /** From this row, the response and its derivatives by the coefficients are negligible. */
    final int length;

    private final SolverModel model;
    private final VectorLoops loops = new VectorLoops();

    /** Tabulates the response to {@code input} for blocks of at most {@code maxRowCount} rows. */
    ResponseTable(SolverModel model, double[] input, int maxRowCount) {
        this.model = model;
        int stateSize = model.getStateSize();
        int maxLength = maxRowCount + 2 * stateSize;
        double[] response;
        int computedLength = INITIAL_LENGTH_IN_STATES * stateSize;
        int significantLength;
        do {
            computedLength = (int) Math.min(maxLength, 4L * computedLength);
            response = Arrays.copyOf(input, computedLength);
            model.divideByMa(response, computedLength);
            significantLength = computedLength;
            while (Math.abs(response[significantLength - 1]) < NEGLIGIBLE) {
                significantLength--;
            }
        } while (significantLength + 2 * stateSize > computedLength && computedLength < maxLength);
        length = Math.min(computedLength, significantLength + 2 * stateSize);
        origin = stateSize;
        values = new double[origin + length + 2 * stateSize];
        adjoints = new double[values.length];
        System.arraycopy(response, 0, values, origin, length);
    }

    /** Returns the index of {@code row}, or of an earlier row if both are followed by zeros for the state size. */
    int getIndex(int row) {
        return origin + Math.min(row, length);
    }

    /** Adds the product of {@code factors} with the response from row {@code firstRow + k} to each {@code sums[k]}. */
    void addCorrelation(Range sums, Range factors, int firstRow) {
        if (firstRow < length) {
            loops.addCorrelation(
                    dropNegligible(sums, firstRow), dropNegligible(factors, firstRow), values, origin + firstRow);
        }
    }

    /** The reverse of {@link #addCorrelation}. Readings that are missing singly have one sum for each pair. */
    void addCorrelationAdjoints(Range bySums, Range factors, Range byFactors, int firstRow) {
        if (firstRow < length && bySums.length() == 1) {
            int index = origin + firstRow;
            int count = Math.min(factors.length(), length - firstRow);
            VectorLoops.addMultiple(byFactors.array(), byFactors.first(), bySums.get(0), values, index, count);
            VectorLoops.addMultiple(adjoints, index, bySums.get(0), factors.array(), factors.first(), count);
        } else if (firstRow < length) {
            Range significant = dropNegligible(bySums, firstRow);
            loops.addCorrelation(dropNegligible(byFactors, firstRow), significant, values, origin + firstRow);
            VectorLoops.addConvolution(adjoints, origin + firstRow, significant, dropNegligible(factors, firstRow));
        }
    }

    /** Adds the derivatives by the MA weights that {@link #adjoints} imply to {@code byMa}, and returns those by the input. */
    double[] propagateAdjoints(double[] byMa) {
        double[] byInput = Arrays.copyOfRange(adjoints, origin, origin + length);
        model.divideByTransposedMa(byInput, length);
        for (int lag : model.ma().lags()) {
            byMa[lag] -= loops.computeDot(byInput, 0, values, origin - lag, length);
        }
        return byInput;
    }

    private Range dropNegligible(Range range, int firstRow) {
        return range.slice(0, Math.min(range.length(), length - firstRow));
    }
}
