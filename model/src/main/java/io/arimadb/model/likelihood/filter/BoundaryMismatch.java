package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.LikelihoodSums;
import org.apache.commons.numbers.core.DD;

/**
 * How far the boundaries that a sweep assumed are from those that its neighbors computed. A state's error is weighted by the
 * information about it, and an adjoint's by the state's covariance, so that both measure the effect on the log-likelihood.
 *
 * @param vectorError in the units of the series
 * @param matrixError without a unit
 */
record BoundaryMismatch(double vectorError, double matrixError) {
    static final BoundaryMismatch NONE = new BoundaryMismatch(0, 0);

    /** Compares both directions at one row. */
    static BoundaryMismatch measure(Boundary assumedState, Boundary state, Boundary assumedAdjoint, Boundary adjoint) {
        Boundary stateError = assumedState.subtract(state);
        Boundary adjointError = assumedAdjoint.subtract(adjoint);
        // The gradient also depends on directions about which these coefficients leave no information.
        DD[][] stateWeights = addReciprocalScales(assumedAdjoint.matrix(), state.matrix());
        DD[][] scoreWeights = addReciprocalScales(state.matrix(), assumedAdjoint.matrix());
        return new BoundaryMismatch(
                Math.max(
                        computeNorm(stateError.vector(), stateWeights),
                        computeNorm(adjointError.vector(), scoreWeights)),
                Math.max(
                        computeNorm(stateError.matrix(), stateWeights),
                        computeNorm(adjointError.matrix(), state.matrix())));
    }

    BoundaryMismatch max(BoundaryMismatch other) {
        return new BoundaryMismatch(Math.max(vectorError, other.vectorError), Math.max(matrixError, other.matrixError));
    }

    /** Returns the larger error, with the residuals' standard deviation in {@code sums} as the unit. NaN after an overflow. */
    double toRelativeError(LikelihoodSums sums) {
        double deviation = Math.sqrt(sums.sse().hi() / Math.max(1, sums.residualCount()));
        return Math.max(vectorError / Math.max(deviation, Double.MIN_NORMAL), matrixError);
    }

    private static DD[][] addReciprocalScales(DD[][] weights, DD[][] scales) {
        DD[][] sum = new DD[weights.length][];
        for (int i = 0; i < sum.length; i++) {
            sum[i] = weights[i].clone();
            sum[i][i] = sum[i][i].add(1 / (1 + Math.abs(scales[i][i].hi())));
        }
        return sum;
    }

    private static double computeNorm(DD[] vector, DD[][] weights) {
        return Math.sqrt(Math.abs(DoubleDoubles.computeDot(vector, Matrices.multiply(weights, vector))
                .hi()));
    }

    private static double computeNorm(DD[][] matrix, DD[][] weights) {
        DD[][] product = Matrices.multiplyByTranspose(matrix, weights);
        DD[][] transposed = Matrices.transpose(product);
        DD trace = DD.ZERO;
        for (int i = 0; i < product.length; i++) {
            trace = trace.add(DoubleDoubles.computeDot(product[i], transposed[i]));
        }
        return Math.sqrt(Math.abs(trace.hi()));
    }
}
