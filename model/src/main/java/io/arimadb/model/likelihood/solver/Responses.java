package io.arimadb.model.likelihood.solver;

/** The responses of the residuals to the first element of a start state, and to a reading. They serve one evaluation. */
record Responses(
        SolverModel model,
        ResponseTable toState,
        ResponseTable toReading,
        StateCorrelation stateCorrelation,
        StateCorrelation readingCorrelation) {
    static Responses tabulate(SolverModel model, int maxRowCount) {
        ResponseTable toState = new ResponseTable(model, new double[] {1}, maxRowCount);
        ResponseTable toReading = new ResponseTable(model, model.integratedAr().weights(), maxRowCount);
        return new Responses(
                model,
                toState,
                toReading,
                new StateCorrelation(toState, toState, model.getStateSize()),
                new StateCorrelation(toReading, toState, model.getStateSize()));
    }

    /** Returns the row from which both responses are negligible. */
    int getLength() {
        return Math.max(toState.length, toReading.length);
    }

    /** Adds the derivatives that the tables' adjoints imply to {@code gradient}. */
    void propagateAdjoints(FilterGradient gradient) {
        stateCorrelation.propagateTileAdjoints();
        readingCorrelation.propagateTileAdjoints();
        toState.propagateAdjoints(gradient.byMa);
        double[] byInput = toReading.propagateAdjoints(gradient.byMa);
        for (int lag : model.integratedAr().lags()) {
            gradient.byIntegratedAr[lag] += byInput[lag];
        }
    }
}
