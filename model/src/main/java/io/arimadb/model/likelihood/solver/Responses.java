package io.arimadb.model.likelihood.solver;

import io.arimadb.model.EstimatorVersion;
import java.util.List;

/**
 * The responses of the residuals to the first element of a start state, and to a reading. They serve one evaluation.
 *
 * @param wholeCorrelations with the response to a reading and with that to a state; empty if no block uses them
 */
record Responses(
        SolverModel model,
        ResponseTable toState,
        ResponseTable toReading,
        StateCorrelation stateCorrelation,
        StateCorrelation readingCorrelation,
        List<ResponseCorrelation> wholeCorrelations) {
    static Responses tabulate(SolverModel model, int maxRowCount, EstimatorVersion version) {
        ResponseTable toState = new ResponseTable(model, new double[] {1}, maxRowCount);
        ResponseTable toReading = new ResponseTable(model, model.integratedAr().weights(), maxRowCount);
        int length = Math.max(toState.length, toReading.length);
        int maxLag = length + 2 * model.getStateSize();
        boolean usesWholeResponses = version.isAtLeast(EstimatorVersion.THIRD) && maxLag <= maxRowCount / 2;
        return new Responses(
                model,
                toState,
                toReading,
                new StateCorrelation(toState, toState, model.getStateSize()),
                new StateCorrelation(toReading, toState, model.getStateSize()),
                usesWholeResponses
                        ? List.of(
                                new ResponseCorrelation(model, toReading, toReading, model.integratedAr(), maxLag),
                                new ResponseCorrelation(model, toReading, toState, LagFilter.IDENTITY, maxLag))
                        : List.of());
    }

    /** Returns the row from which both responses are negligible. */
    int getLength() {
        return Math.max(toState.length, toReading.length);
    }

    /** Adds the derivatives that the tables' adjoints imply to {@code gradient}. */
    void propagateAdjoints(FilterGradient gradient) {
        stateCorrelation.propagateTileAdjoints();
        readingCorrelation.propagateTileAdjoints();
        wholeCorrelations.forEach(ResponseCorrelation::propagateAdjoints);
        toState.propagateAdjoints(gradient.byMa);
        double[] byInput = toReading.propagateAdjoints(gradient.byMa);
        for (int lag : model.integratedAr().lags()) {
            gradient.byIntegratedAr[lag] += byInput[lag];
        }
    }
}
