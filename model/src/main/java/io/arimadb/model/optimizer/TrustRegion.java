package io.arimadb.model.optimizer;

import static io.arimadb.model.DoubleDoubles.computeDot;

import io.arimadb.model.DoubleDoubles;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * Minimizes a quadratic within a radius, by the method of More and Sorensen: it searches for the shift of the Hessian's
 * diagonal at which the Newton step is as long as the radius.
 */
final class TrustRegion {
    private static final int MAX_FACTORIZATION_COUNT = 100;
    private static final int INVERSE_ITERATION_COUNT = 3;

    /** The relative tolerance of a step's length and of its decrease. */
    private static final double TOLERANCE = 1e-2;

    private static final double MIN_SHIFT = 1e-60;

    /**
     * The minimum within the radius.
     *
     * @param isNewton whether {@code step} is the unconstrained minimum
     * @param factorization of the shifted Hessian that gave {@code step}
     */
    record Solution(double[] step, boolean isNewton, Cholesky factorization) {}

    private TrustRegion() {}

    static Solution solveSubproblem(Quadratic model, double radius) {
        double lowerShift = 0;
        double upperShift = boundShift(model, radius);
        double growth = 2;
        double shift = 0;
        for (int count = 0; count < MAX_FACTORIZATION_COUNT; count++) {
            Cholesky factorization = new Cholesky(model.preciseHessian(), shift);
            if (!factorization.isPositiveDefinite()) {
                lowerShift = Math.max(MIN_SHIFT, shift - factorization.boundLowestEigenvalue());
                growth *= growth;
                shift = Math.sqrt(lowerShift * Math.min(upperShift, growth * lowerShift));
                continue;
            }
            DD[] ascent = factorization.solveSystem(model.preciseGradient());
            double[] step = MathArrays.scale(-1, DoubleDoubles.getHighParts(ascent));
            double length = MathArrays.safeNorm(step);
            boolean isNewton = shift == 0 && length <= radius;
            if (isNewton || Math.abs(length - radius) <= TOLERANCE * radius) {
                return new Solution(step, isNewton, factorization);
            }
            // Newton's method on the reciprocal length converges monotonically from below.
            double nextShift = shift
                    + (length / radius - 1)
                            * length
                            * length
                            / computeDot(ascent, factorization.solveSystem(ascent))
                                    .hi();
            if (length > radius) {
                lowerShift = shift;
            } else {
                // The "hard case": the gradient may be too small along the lowest eigenvector to reach the radius.
                Eigenpair lowest = findLowestEigenpair(factorization, step.length);
                double distance = computeDistanceToRadius(step, lowest.vector(), radius);
                double decreaseBound =
                        computeDot(ascent, model.preciseGradient()).hi() + shift * radius * radius;
                if (distance * distance * lowest.value() <= TOLERANCE * decreaseBound) {
                    return new Solution(
                            MathArrays.ebeAdd(step, MathArrays.scale(distance, lowest.vector())), false, factorization);
                }
                upperShift = shift;
                lowerShift = Math.max(lowerShift, shift - lowest.value());
            }
            shift = nextShift > lowerShift ? nextShift : lowerShift + 5 * TOLERANCE * (upperShift - lowerShift);
        }
        Cholesky factorization = new Cholesky(model.preciseHessian(), boundShift(model, radius));
        double[] ascent = DoubleDoubles.getHighParts(factorization.solveSystem(model.preciseGradient()));
        return new Solution(MathArrays.scale(-1, ascent), false, factorization);
    }

    /** Returns a shift at which, by Gershgorin's theorem, the Hessian is positive definite and the step is too short. */
    private static double boundShift(Quadratic model, double radius) {
        double deficit = MIN_SHIFT;
        for (int i = 0; i < model.getDimension(); i++) {
            double rowDeficit = 0;
            for (int j = 0; j < model.getDimension(); j++) {
                double element = model.preciseHessian()[i][j].hi();
                rowDeficit += i == j ? -element + TOLERANCE * Math.abs(element) : Math.abs(element);
            }
            deficit = Math.max(deficit, rowDeficit);
        }
        return 2 * deficit + MathArrays.safeNorm(model.gradient()) / radius;
    }

    /** An approximate unit eigenvector and its Rayleigh quotient. */
    private record Eigenpair(double[] vector, double value) {}

    private static Eigenpair findLowestEigenpair(Cholesky factorization, int dimension) {
        double[] vector = new double[dimension];
        // Any start without symmetry will do.
        Arrays.setAll(vector, i -> 1 / Math.sqrt(i + 2));
        double value = 0;
        for (int i = 0; i < INVERSE_ITERATION_COUNT; i++) {
            double[] next = DoubleDoubles.getHighParts(factorization.solveSystem(DoubleDoubles.fromDoubles(vector)));
            double norm = MathArrays.safeNorm(next);
            value = MathArrays.linearCombination(vector, next) / norm / norm;
            vector = MathArrays.scale(1 / norm, next);
        }
        return new Eigenpair(vector, value);
    }

    /** Returns the multiple of the unit vector {@code direction} of least magnitude that takes {@code step} to the radius. */
    private static double computeDistanceToRadius(double[] step, double[] direction, double radius) {
        double projection = MathArrays.linearCombination(step, direction);
        double remainder = radius * radius - MathArrays.linearCombination(step, step);
        return remainder / (projection + Math.copySign(Math.sqrt(projection * projection + remainder), projection));
    }
}
