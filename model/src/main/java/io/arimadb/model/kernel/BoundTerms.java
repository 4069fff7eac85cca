package io.arimadb.model.kernel;

import io.arimadb.model.kernel.Program.Term;
import java.util.List;

/** The terms of a filter in the current tile: the window that they read, and each one's first index and weight. */
record BoundTerms(double[] window, int[] indexes, double[] weights) {
    static BoundTerms of(List<Term> terms, double[] weights, SignalBuffer signals) {
        int[] termIndexes = new int[terms.size()];
        double[] termWeights = new double[terms.size()];
        for (int i = 0; i < termIndexes.length; i++) {
            termIndexes[i] = signals.getIndex(terms.get(i).operand());
            termWeights[i] = weights[terms.get(i).weightIndex()];
        }
        return new BoundTerms(signals.getWindow(terms.getFirst().operand()), termIndexes, termWeights);
    }
}
