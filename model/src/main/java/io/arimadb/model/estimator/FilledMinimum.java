package io.arimadb.model.estimator;

import io.arimadb.model.Order;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.optimizer.RowIteration.HessianSource;
import io.arimadb.model.start.Start;
import io.arimadb.model.start.SummaryLevels;
import java.util.Optional;

/**
 * An order's minimum on the filled series, with the summary that is exact around it. Not thread-safe.
 *
 * @param expansion of the sum of squares at {@code point}
 */
record FilledMinimum(
        Order order, ParameterTransform transform, HessianSource summary, double[] point, Quadratic expansion) {
    /** Returns empty unless {@code start} is such a minimum. */
    static Optional<FilledMinimum> of(Order order, SummaryLevels levels, Start start) {
        HessianSource summary = levels.getHessianSource(start);
        ParameterTransform transform = levels.getTransform();
        return Optional.of(start)
                .filter(Start::isMinimum)
                .map(_ -> summary.findExpansion(transform.toCoefficients(start.point())))
                .map(expansion -> new FilledMinimum(order, transform, summary, start.point(), expansion));
    }

    double[] getCoefficients() {
        return transform.toCoefficients(point);
    }
}
