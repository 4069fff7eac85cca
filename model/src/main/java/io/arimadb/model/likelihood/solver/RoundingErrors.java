package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.LikelihoodSums;

/**
 * First-order estimates of the errors that rounding the solver's matrices causes. See journal/gap-solver.md for the limits.
 *
 * @param logDeterminant the unit roundoff times the sum of the variables' variance inflation factors
 * @param sseGradient the unit roundoff times the sums of squares that the variables remove one at a time, which are large if the
 *     fill is far from the missing readings
 */
record RoundingErrors(double logDeterminant, double sseGradient) {
    static final RoundingErrors NONE = new RoundingErrors(0, 0);

    private static final double UNIT_ROUNDOFF = Math.ulp(0.5);

    /** Exceeded by a long run of missing readings under three differences, for example. */
    private static final double MAX_LOG_DETERMINANT_ERROR_PER_RESIDUAL = 1e-12;

    /** Exceeded if the fill is thousands of residuals away from the missing readings, for example. */
    private static final double MAX_RELATIVE_SSE_GRADIENT_ERROR = 1e-9;

    /** {@code diagonal} is that of the matrix from which {@code estimate} was computed. */
    static RoundingErrors estimateErrors(double[] diagonal, Estimate estimate) {
        double inflationSum = 0;
        double squareSum = 0;
        for (int i = 0; i < diagonal.length; i++) {
            inflationSum += Math.abs(diagonal[i] * estimate.covariance().get(i, i));
            squareSum += Math.abs(diagonal[i]) * estimate.mean()[i] * estimate.mean()[i];
        }
        return new RoundingErrors(UNIT_ROUNDOFF * inflationSum, UNIT_ROUNDOFF * squareSum);
    }

    RoundingErrors add(RoundingErrors other) {
        return new RoundingErrors(logDeterminant + other.logDeterminant, sseGradient + other.sseGradient);
    }

    /** Returns false also if a pivot was not positive, which makes the estimates NaN. */
    boolean areNegligibleIn(LikelihoodSums sums) {
        return logDeterminant <= MAX_LOG_DETERMINANT_ERROR_PER_RESIDUAL * Math.max(1, sums.residualCount())
                && sseGradient <= MAX_RELATIVE_SSE_GRADIENT_ERROR * sums.sse().hi();
    }
}
