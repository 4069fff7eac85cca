package io.arimadb.model.likelihood.filter;

import io.arimadb.model.likelihood.LikelihoodSums;
import java.util.ArrayList;
import java.util.List;

/** The sums of consecutive ranges of rows, with the state at the end and the adjoint at the start of each. */
record SweepResult(LikelihoodSums sums, List<Boundary> endStates, List<Boundary> startAdjoints) {
    static SweepResult concat(List<SweepResult> parts) {
        List<Boundary> endStates = new ArrayList<>();
        List<Boundary> startAdjoints = new ArrayList<>();
        for (SweepResult part : parts) {
            endStates.addAll(part.endStates);
            startAdjoints.addAll(part.startAdjoints);
        }
        LikelihoodSums sums = parts.stream()
                .map(SweepResult::sums)
                .reduce(LikelihoodSums::add)
                .orElseThrow();
        return new SweepResult(sums, endStates, startAdjoints);
    }
}
