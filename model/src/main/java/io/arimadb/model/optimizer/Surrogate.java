package io.arimadb.model.optimizer;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.optimizer.RowIteration.HessianSource;
import java.util.Arrays;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * Approximates a generalized sum of squares without reading rows: a multiple of the filled series' sum of squares, plus the quadratic function that makes its
 * expansion exact at one point. Unlike a Newton step, its minimum allows for the higher derivatives, which the gaps hardly change. See journal/gap-sample.md.
 */
public final class Surrogate {
    private static final int MAX_STEP_COUNT = 10;

    /** The longest move of a coordinate. A longer one might leave the basin of the start. */
    private static final double MAX_DISTANCE = 0.25;

    /** @param point in the coordinates of the transform */
    public record Minimum(double[] point, Quadratic expansion) {}

    private Surrogate() {}

    /** Returns the expansion with the value and the gradient of {@code sums}, and the scaled Hessian of {@code similar}. */
    public static Quadratic expandSums(LikelihoodSums sums, Quadratic similar) {
        DD value = sums.computeGeneralizedSse();
        return new Quadratic(value, sums.computeGeneralizedGradient(), HessianEstimate.scaleHessian(similar, value));
    }

    /** Returns the minimum of the surrogate that has {@code expansion} at {@code start}, if it is near and the summary is accurate on the way. */
    public static Optional<Minimum> findMinimum(
            HessianSource filledSeries, ParameterTransform transform, double[] start, Quadratic expansion) {
        double[] center = transform.toCoefficients(start);
        Quadratic filledStart = filledSeries.findExpansion(center);
        if (filledStart == null || !(expansion.value() > 0)) {
            return Optional.empty();
        }
        DD factor = expansion.preciseValue().divide(filledStart.preciseValue());
        Quadratic correction = expansion.subtract(scale(filledStart, factor));
        NewtonOptimizer.Function surrogate = coefficients -> {
            Quadratic filled = filledSeries.findExpansion(coefficients);
            return filled == null
                    ? scale(correction, DD.of(Double.NaN))
                    : scale(filled, factor).add(correction.moveBy(MathArrays.ebeSubtract(coefficients, center)));
        };
        NewtonOptimizer.Result end = NewtonOptimizer.minimize(surrogate, transform, start, MAX_STEP_COUNT);
        double[] point = end.refinedPoint();
        if (!end.converged() || MathArrays.distanceInf(start, point) > MAX_DISTANCE) {
            return Optional.empty();
        }
        double[] lastStep = MathArrays.ebeSubtract(transform.toCoefficients(point), end.coefficients());
        return Optional.of(new Minimum(point, end.sumOfSquares().moveBy(lastStep)));
    }

    /** Returns the relative difference between two Hessians in the norm of the first, in which steep and flat directions count alike; infinite unless that is positive definite. */
    public static double compareHessians(Quadratic reference, Quadratic other) {
        return new Cholesky(reference.preciseHessian(), 0).isPositiveDefinite()
                ? HessianEstimate.compareHessians(reference.preciseHessian(), other.preciseHessian())
                : Double.POSITIVE_INFINITY;
    }

    private static Quadratic scale(Quadratic expansion, DD factor) {
        DD value = expansion.preciseValue().multiply(factor);
        return new Quadratic(
                value,
                DoubleDoubles.scaleVector(expansion.preciseGradient(), factor),
                Arrays.stream(expansion.preciseHessian())
                        .map(row -> DoubleDoubles.scaleVector(row, factor))
                        .toArray(DD[][]::new));
    }
}
