package io.arimadb.model.optimizer;

import java.util.function.Predicate;

/**
 * Stops a run of an order without MA terms that crawls along the bound without a measurable gain. Its SSE is convex, but with several
 * roots on the unit circle a long, curved way in the coordinates hardly changes the coefficients
 * (journal/bug-periodic-ar-fits.md). Not thread-safe.
 */
final class StallCheck implements Predicate<Step> {
    private static final int STEP_COUNT = 40;
    private static final double MIN_LIKELIHOOD_GAIN = 1e-6;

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

    boolean isStalled() {
        return stalledStepCount >= STEP_COUNT;
    }
}
