package io.arimadb.benchmarks.survey;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.SequentialFilter;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/** The expansion of a fit's objective at its coefficients, from scalar passes in compensated arithmetic. */
final class ReferenceExpansion {
    /** Compensated gradients keep about 15 digits of a difference over this step. */
    private static final double RELATIVE_STEP = 1e-13;

    /** The filter's work for each row is the square of its state size. A case with more work would take minutes. */
    private static final long MAX_FILTER_WORK = 20_000_000;

    private ReferenceExpansion() {}

    static boolean isAffordable(FittedModel model, SeriesRows rows, FitOptions options) {
        long stateSize = ExpandedModel.getStateSize(model.order());
        return options.isSumOfSquares(rows.countFilledRows())
                || stateSize * stateSize * rows.getRowCount() <= MAX_FILTER_WORK;
    }

    /** Returns the expansion of SSE, or for a likelihood that of the generalized sum of squares over its value. */
    static Quadratic compute(FittedModel model, SeriesRows rows, FitOptions options) {
        DD[] coefficients = DoubleDoubles.fromDoubles(model.coefficients());
        if (options.isSumOfSquares(rows.countFilledRows())) {
            Evaluation sums = new SequentialObjective(MemorySegment.ofArray(rows.values()), model.order())
                    .evaluate(coefficients, DerivativeOrder.HESSIAN, Precision.COMPENSATED);
            return new Quadratic(sums.preciseSse(), sums.preciseGradient(), sums.preciseHessian());
        }
        Likelihood likelihood = new SequentialFilter(
                LocalSeries.of(rows, 1), new LikelihoodSpec(model.order(), options.hasStationaryStart()));
        DD[][] hessian = new DD[coefficients.length][];
        for (int i = 0; i < coefficients.length; i++) {
            double step = RELATIVE_STEP * (1 + Math.abs(coefficients[i].hi()));
            DD[] above = coefficients.clone();
            DD[] below = coefficients.clone();
            above[i] = above[i].add(step);
            below[i] = below[i].subtract(step);
            hessian[i] = DoubleDoubles.scaleVector(
                    DoubleDoubles.subtractVectors(
                            computeLogGradient(likelihood, above), computeLogGradient(likelihood, below)),
                    DD.of(2 * step).reciprocal());
        }
        return new Quadratic(DD.ONE, computeLogGradient(likelihood, coefficients), hessian);
    }

    private static DD[] computeLogGradient(Likelihood likelihood, DD[] coefficients) {
        LikelihoodSums sums = likelihood.evaluate(coefficients, Precision.COMPENSATED);
        DD[] gradient = new DD[coefficients.length];
        Arrays.setAll(
                gradient,
                i -> sums.sseGradient()[i].divide(sums.sse()).add(sums.logDeterminantGradient()[i].divide((double)
                        sums.residualCount())));
        return gradient;
    }
}
