package io.arimadb.model.likelihood.solver;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.ExpandedModel;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/** Accumulates a gradient by the mean and by the weights of a {@link SolverModel}'s filters, indexed by lag. */
final class FilterGradient {
    final double[] byAr;
    final double[] byIntegratedAr;
    final double[] byMa;
    double byMean;

    FilterGradient(int stateSize) {
        byAr = new double[stateSize];
        byIntegratedAr = new double[stateSize];
        byMa = new double[stateSize];
    }

    DD[] toCoefficientGradient(ExpandedModel model) {
        return model.toCoefficientGradient(
                toWeights(byAr, -1), toWeights(byIntegratedAr, -1), toWeights(byMa, 1), DD.of(byMean));
    }

    private static DD[] toWeights(double[] byLag, int sign) {
        return DoubleDoubles.fromDoubles(
                Arrays.stream(byLag, 1, byLag.length).map(value -> sign * value).toArray());
    }
}
