package io.arimadb.model.likelihood.solver;

import org.apache.commons.numbers.core.DD;

/** Accumulates the terms of a likelihood over {@link Stage}s. */
final class SolverSums {
    /** If false, the sums of the log determinant and its error estimate are undefined, and no covariance is computed. */
    final boolean hasDeterminant;

    final FilterGradient sseGradient;
    final FilterGradient logDeterminantGradient;
    DD sse = DD.ZERO;
    DD logDeterminant = DD.ZERO;
    long residualCount;
    RoundingErrors errors = RoundingErrors.NONE;

    SolverSums(int stateSize, boolean hasDeterminant) {
        this.hasDeterminant = hasDeterminant;
        sseGradient = new FilterGradient(stateSize);
        logDeterminantGradient = new FilterGradient(stateSize);
    }

    void addPivots(double logDeterminantTerm, RoundingErrors pivotErrors) {
        logDeterminant = logDeterminant.add(logDeterminantTerm);
        errors = errors.add(pivotErrors);
    }
}
