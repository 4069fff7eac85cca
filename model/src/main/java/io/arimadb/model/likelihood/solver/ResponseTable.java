package io.arimadb.model.likelihood.solver;

import java.util.Arrays;

/** The residuals that follow an input at row 0, and the derivative of the log determinant by them. Both are 0 at negative rows. */
final class ResponseTable {
    /** Far below the rounding error of the first residual, which is 1. */
    private static final double NEGLIGIBLE = 1e-20;

    private static final int INITIAL_LENGTH_IN_STATES = 16;

    /** Fewer factors do not fill the vectors of a correlation. */
    private static final int MAX_ELEMENTWISE_COUNT = 32;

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
        values = new double[origin + length + 3 * stateSize];
        adjoints = new double[values.length];
        System.arraycopy(response, 0, values, origin, length);
    }

    /** Returns the index of {@code row}, or of an earlier row if both are followed by zeros for two state sizes. */
    int getIndex(int row) {
        return origin + Math.min(row, length + origin);
    }

    /**
     * Adds the products of {@code count} elements of {@code factors} with the response, starting at each of the state size's rows up
     * to {@code lastRow}, to {@code sums}.
     */
    void addCorrelation(double[] sums, double[] factors, int factorIndex, int count, int lastRow) {
        if (lastRow < length + origin) {
            VectorLoops.addCorrelation(sums, 0, sums.length, factors, factorIndex, count, values, lastRow + 1);
        }
    }

    /** The reverse of {@link #addCorrelation}. */
    void addCorrelationAdjoints(
            double[] bySums, double[] factors, double[] byFactors, int factorIndex, int count, int lastRow) {
        int size = bySums.length;
        if (lastRow >= length + origin) {
            return;
        }
        if (count <= MAX_ELEMENTWISE_COUNT) {
            for (int i = 0; i < count; i++) {
                byFactors[factorIndex + i] += loops.computeDot(bySums, 0, values, lastRow + 1 + i, size);
                VectorLoops.addMultiple(adjoints, lastRow + 1 + i, factors[factorIndex + i], bySums, 0, size);
            }
            return;
        }
        VectorLoops.addCorrelation(byFactors, factorIndex, count, bySums, 0, size, values, lastRow + 1);
        VectorLoops.addConvolution(adjoints, lastRow + 1, factors, factorIndex, count, bySums);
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
}
