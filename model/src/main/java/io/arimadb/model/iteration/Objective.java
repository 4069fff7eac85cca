package io.arimadb.model.iteration;

import io.arimadb.model.kernel.DerivativeOrder;

/** The conditional sum of squares (SSE) of one order on one series. */
public interface Objective {
    /**
     * Evaluates the SSE and its derivatives. The SSE is not finite if the recurrence overflows.
     *
     * @param coefficients in the layout of {@code Order}; an element after the AR and MA coefficients is the mean
     */
    Evaluation evaluate(double[] coefficients, DerivativeOrder derivativeOrder);
}
