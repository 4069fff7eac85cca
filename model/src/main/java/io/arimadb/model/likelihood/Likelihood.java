package io.arimadb.model.likelihood;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Precision;
import java.util.List;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;

/** Evaluates the likelihood that a {@link LikelihoodSpec} defines on one series. An instance serves one fit, on one thread. */
public interface Likelihood {
    /**
     * Returns the sums at each of {@code candidates}, which share their passes over the rows.
     *
     * @param candidates coefficient vectors in the layout of {@code Order}; an element after the AR and MA coefficients is the
     *     mean of the differenced series
     * @param minPrecision an implementation raises it where doubles would be inaccurate
     */
    List<LikelihoodSums> evaluateAll(List<DD[]> candidates, Precision minPrecision);

    /**
     * Evaluates {@code center} in doubles, and in the same pass its {@code neighbors} to first order, at less than their cost in {@link #evaluateAll}. Returns
     * empty if that is not possible, usually without a pass.
     */
    default Optional<Neighborhood> evaluateNeighborhood(DD[] center, List<DD[]> neighbors) {
        return Optional.empty();
    }

    /** Returns whether each evaluation derives its values in doubles, so that compensated arithmetic does not remove their rounding errors. */
    default boolean roundsValues() {
        return false;
    }

    /**
     * Returns the ratio of the numbers from which the latest evaluation has derived its values to the residuals, or 0 if it is not known. With
     * differences or collinear regressors, it far exceeds the ratio that the differenced values show.
     */
    default double getValueCancellation() {
        return 0;
    }

    default LikelihoodSums evaluate(DD[] coefficients, Precision minPrecision) {
        return evaluateAll(List.<DD[]>of(coefficients), minPrecision).getFirst();
    }

    default LikelihoodSums evaluate(double[] coefficients) {
        return evaluate(DoubleDoubles.fromDoubles(coefficients), Precision.DOUBLE);
    }
}
