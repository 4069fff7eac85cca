package io.arimadb.model.iteration;

import io.arimadb.model.Order;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.SequentialEvaluation;
import java.lang.foreign.MemorySegment;

/**
 * The reference objective: one thread, one chunk, one lane and the scalar recurrence.
 *
 * @param values the whole series, as doubles in row order
 */
public record SequentialObjective(MemorySegment values, Order order) implements Objective {
    @Override
    public Evaluation evaluate(double[] coefficients, DerivativeOrder derivativeOrder) {
        Recurrence recurrence = new Recurrence(order, coefficients, derivativeOrder);
        SequentialEvaluation result = SequentialEvaluation.evaluateRows(recurrence, values);
        return Evaluation.fromSums(
                result.sums(), coefficients.length, derivativeOrder, recurrence.getLastResiduals(result.endState()), 0);
    }
}
