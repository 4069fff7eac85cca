package io.arimadb.model.likelihood.solver;

import org.apache.commons.numbers.core.DD;

/** Accumulates the terms of a likelihood over {@link Stage}s. */
final class SolverSums {
    final FilterGradient sseGradient;
    final FilterGradient logDeterminantGradient;
    DD sse = DD.ZERO;
    DD logDeterminant = DD.ZERO;
    long residualCount;
    RoundingErrors errors = RoundingErrors.NONE;

    SolverSums(int stateSize) {
        sseGradient = new FilterGradient(stateSize);
        logDeterminantGradient = new FilterGradient(stateSize);
    }

    void addPivots(double logDeterminantTerm, RoundingErrors pivotErrors) {
        logDeterminant = logDeterminant.add(logDeterminantTerm);
        errors = errors.add(pivotErrors);
    }
}
