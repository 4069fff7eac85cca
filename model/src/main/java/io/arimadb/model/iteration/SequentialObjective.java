package io.arimadb.model.iteration;

import io.arimadb.model.Order;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.SequentialEvaluation;
import java.lang.foreign.MemorySegment;
import org.apache.commons.numbers.core.DD;

/**
 * The reference objective: one thread, one chunk, one lane and the scalar recurrence.
 *
 * @param values the whole series, as doubles in row order
 */
public record SequentialObjective(MemorySegment values, Order order) implements Objective {
    @Override
    public Evaluation evaluate(DD[] coefficients, DerivativeOrder derivativeOrder, Precision precision) {
        Recurrence recurrence = new Recurrence(order, coefficients, derivativeOrder, precision);
        SequentialEvaluation result = SequentialEvaluation.evaluateRows(recurrence, values);
        return Evaluation.fromSums(
                result.sums(), coefficients.length, derivativeOrder, recurrence.getLastResiduals(result.endState()), 0);
    }
}
