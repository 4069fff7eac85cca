package io.arimadb.model.iteration;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import org.apache.commons.numbers.core.DD;

/** The conditional sum of squares (SSE) of one order on one series. */
public interface Objective {
    /**
     * Evaluates the SSE and its derivatives at {@code coefficients} rounded to {@code precision}. The SSE is not finite if the recurrence overflows.
     *
     * @param coefficients in the layout of {@code Order}; an element after the AR and MA coefficients is the mean
     */
    Evaluation evaluate(DD[] coefficients, DerivativeOrder derivativeOrder, Precision precision);

    /** Evaluates in {@link Precision#DOUBLE}. */
    default Evaluation evaluate(double[] coefficients, DerivativeOrder derivativeOrder) {
        return evaluate(DoubleDoubles.fromDoubles(coefficients), derivativeOrder, Precision.DOUBLE);
    }
}
