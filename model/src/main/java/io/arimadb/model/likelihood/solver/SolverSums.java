package io.arimadb.model.likelihood.solver;

import org.apache.commons.numbers.core.DD;

/** Accumulates the terms of a likelihood over {@link Stage}s. */
final class SolverSums {
    final FilterGradient sseGradient;
    final FilterGradient logDeterminantGradient;
    DD sse = DD.ZERO;
    DD logDeterminant = DD.ZERO;
    long residualCount;

    /** See {@link PartialCholesky#sumInflationFactors}. */
    double inflationSum;

    SolverSums(int stateSize) {
        sseGradient = new FilterGradient(stateSize);
        logDeterminantGradient = new FilterGradient(stateSize);
    }

    void addPivots(double logDeterminantTerm, double inflationTerm) {
        logDeterminant = logDeterminant.add(logDeterminantTerm);
        inflationSum += inflationTerm;
    }
}
