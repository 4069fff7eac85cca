package io.arimadb.model.optimizer;

import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;

/**
 * Stops a run of an order without MA terms that crawls along the bound without a measurable gain. Its SSE is convex, but with several
 * roots on the unit circle a long, curved way in the coordinates hardly changes the coefficients
 * (journal/bugs/estimator/periodic-ar-fits.md). Not thread-safe.
 */
final class StallCheck implements Predicate<Step> {
    /** A run on the bound ends as a ridge after this many steps that gain at most {@link #MIN_LIKELIHOOD_GAIN} in all. */
    private static final int STEP_COUNT = 40;

    static final double MIN_LIKELIHOOD_GAIN = 1e-6;

    /** On a cycle without noise, SSE and an eigenvalue of the lags' products are below these shares of the values' sum of squares. */
    private static final double MAX_CYCLE_RESIDUAL_SHARE = 1e-12;

    private static final double MAX_CYCLE_EIGENVALUE_SHARE = 1e-24;

    /** An integrated series can also have such shares, but has a higher lag-1 autocorrelation. */
    private static final double MAX_CYCLE_AUTOCORRELATION = 1 - 1e-5;

    private final ParameterTransform transform;
    private final long rowCount;
    private double referenceSumOfSquares = Double.POSITIVE_INFINITY;
    private int stalledStepCount;

    StallCheck(ParameterTransform transform, long rowCount) {
        this.transform = transform;
        this.rowCount = rowCount;
    }

    /** Returns false once the run has stalled. */
    @Override
    public boolean test(Step step) {
        double sumOfSquares = step.model().getSumOfSquares().value();
        if (transform.getPolynomials().size() > transform.getArPolynomials().size()
                || !transform.isAtBoundary(step.model().getPoint())
                || rowCount * (referenceSumOfSquares - sumOfSquares) > 2 * MIN_LIKELIHOOD_GAIN * sumOfSquares) {
            referenceSumOfSquares = sumOfSquares;
            stalledStepCount = 0;
        } else {
            stalledStepCount++;
        }
        return !isStalled();
    }

    /**
     * Returns whether {@code sumOfSquares}, of an order that {@link ArExpansion} supports, belongs to a cycle without noise that the model
     * reproduces. Its lags are linearly dependent, so many coefficients do that, and SSE approaches 0 without ever stalling.
     */
    boolean reproducesCycle(Quadratic sumOfSquares) {
        int degree = transform.getArPolynomials().getFirst().degree();
        DD[][] products = sumOfSquares
                .selectCoordinates(IntStream.range(0, degree).toArray())
                .preciseHessian();
        double diagonal = products[0][0].hi();
        return degree > 1
                && 2 * sumOfSquares.value() < MAX_CYCLE_RESIDUAL_SHARE * diagonal
                && products[0][1].hi()
                        < MAX_CYCLE_AUTOCORRELATION * Math.sqrt(diagonal) * Math.sqrt(products[1][1].hi())
                && !new Cholesky(products, -MAX_CYCLE_EIGENVALUE_SHARE * diagonal).isPositiveDefinite();
    }

    boolean isStalled() {
        return stalledStepCount >= STEP_COUNT;
    }
}
