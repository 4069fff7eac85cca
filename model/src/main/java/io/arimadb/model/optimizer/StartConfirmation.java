package io.arimadb.model.optimizer;

import java.util.stream.IntStream;

/**
 * Tests whether the rows confirm a minimum that another method computed. If two independent computations agree, both are
 * accurate, even where a {@link RoundingCheck} cannot prove that of either (journal/compensated-arithmetic.md).
 *
 * @param expectedSumOfSquares the other method's sum of squares at its minimum
 */
public record StartConfirmation(ParameterTransform transform, double expectedSumOfSquares) {
    /** Two errors that exceed ten times the step tolerance rarely cancel to within this fraction of it. */
    private static final double MAX_TOLERANCE_FRACTION = 0.1;

    /** The rows must give the other method's sum of squares to this relative difference. */
    private static final double MAX_RELATIVE_SUM_DIFFERENCE = 1e-9;

    /** Rounding errors in doubles gave steps below 1e-7, and starts that were not minima gave steps above 1e-4. */
    private static final double MAX_ROUNDING_STEP_LENGTH = 1e-6;

    /** Returns whether {@code step}, the first one in doubles, may consist of rounding errors alone. */
    boolean isPlausibleAfter(Step step) {
        return step.isNewton() && step.getLength() <= MAX_ROUNDING_STEP_LENGTH;
    }

    /** Returns whether {@code step}, the first one from that minimum, confirms it. The optimizer then converges at once. */
    public boolean isConfirmedBy(Step step) {
        double[] target = step.findTarget(transform);
        double[] coefficients = transform.toCoefficients(step.model().getPoint());
        double[] targetCoefficients = transform.toCoefficients(target);
        return step.isNewton()
                && step.getLength() <= MAX_TOLERANCE_FRACTION * NewtonOptimizer.MAX_NEGLIGIBLE_STEP_LENGTH
                && step.predictDecrease(target) < NewtonOptimizer.SUMMATION_ERROR
                && Math.abs(step.model().getSumOfSquares().value() / expectedSumOfSquares - 1)
                        <= MAX_RELATIVE_SUM_DIFFERENCE
                && IntStream.range(0, coefficients.length)
                        .allMatch(i -> Math.abs(targetCoefficients[i] - coefficients[i])
                                <= MAX_TOLERANCE_FRACTION
                                        * NewtonOptimizer.getStepTolerance(coefficients[i], transform.getScale(i)));
    }
}
