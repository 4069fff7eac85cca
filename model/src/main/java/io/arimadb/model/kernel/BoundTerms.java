package io.arimadb.model.kernel;

import io.arimadb.model.kernel.Program.Term;
import java.util.List;

/** The terms of a filter in the current tile: the window that they read, and each one's first index and weight. */
record BoundTerms(double[] window, int[] indexes, double[] weights) {
    static BoundTerms of(List<Term> terms, double[] weights, SignalBuffer signals) {
        return bindTerms(
                terms, weights, 0, signals, signals.getWindow(terms.getFirst().operand()));
    }

    /** Binds the low parts of the signal and of the weights, which are the second half of {@code weights}. */
    static BoundTerms ofLowParts(List<Term> terms, double[] weights, SignalBuffer signals) {
        return bindTerms(
                terms,
                weights,
                weights.length / 2,
                signals,
                signals.getLowWindow(terms.getFirst().operand()));
    }

    private static BoundTerms bindTerms(
            List<Term> terms, double[] weights, int weightOffset, SignalBuffer signals, double[] window) {
        int[] termIndexes = new int[terms.size()];
        double[] termWeights = new double[terms.size()];
        for (int i = 0; i < termIndexes.length; i++) {
            termIndexes[i] = signals.getIndex(terms.get(i).operand());
            termWeights[i] = weights[weightOffset + terms.get(i).weightIndex()];
        }
        return new BoundTerms(window, termIndexes, termWeights);
    }
}
