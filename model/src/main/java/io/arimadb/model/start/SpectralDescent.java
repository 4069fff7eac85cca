package io.arimadb.model.start;

import io.arimadb.common.Blocking;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import java.util.ArrayList;
import java.util.List;
import org.hipparchus.util.MathArrays;
import org.jspecify.annotations.Nullable;

/**
 * Trust-region Newton runs on a {@link WhittleObjective}, in the coordinates of the optimizer. They only have to find the neighborhood of
 * a minimum, so they use doubles: a step of the optimizer itself takes three times as long as an evaluation. Not thread-safe.
 */
final class SpectralDescent {
    private static final int MAX_STEP_COUNT = 100;
    private static final double INITIAL_RADIUS = 0.5;
    private static final double MAX_RADIUS = 1;

    /** A run ends once its step would lower {@code ln(SSE) / 2} by less than this. */
    private static final double MIN_DECREASE = 1e-7;

    private static final double MIN_SHIFT = 1e-9;
    private static final int MAX_FACTORIZATION_COUNT = 40;

    private final WhittleObjective objective;
    private final List<Polynomial> arPolynomials;
    private final List<Polynomial> polynomials;
    private final int dimension;
    private final double bound;

    /** A point with its sum of squares, and the derivatives of {@code ln(SSE) / 2} by the coordinates. */
    record Sample(double[] point, double sumOfSquares, double[] gradient, double[][] hessian) {
        boolean isNear(Sample other) {
            return MathArrays.distanceInf(point, other.point) < Descent.SAME_MINIMUM_DISTANCE;
        }
    }

    /** No partial autocorrelation comes closer to 1 than {@code 1 / rowCount}, which is about the periodogram's resolution. */
    SpectralDescent(BinnedSpectrum spectrum, Order order, long rowCount) {
        objective = new WhittleObjective(spectrum, order);
        arPolynomials = order.getArPolynomials();
        polynomials = new ArrayList<>(arPolynomials);
        polynomials.addAll(order.getMaPolynomials());
        dimension = order.getCoefficientCount();
        bound = StrictMath.log(2.0 * rowCount) / 2;
    }

    /** Returns the end of the run from {@code start}, which is one of {@code knownEnds} if it leads there. */
    Sample findMinimum(double[] start, List<Sample> knownEnds) {
        Blocking.checkInterrupted();
        Sample current = evaluatePoint(start);
        double radius = INITIAL_RADIUS;
        for (int stepCount = 0; stepCount < MAX_STEP_COUNT; stepCount++) {
            double[] step = computeStep(current, radius);
            double[] target = new double[dimension];
            for (int i = 0; i < dimension; i++) {
                target[i] = Math.clamp(current.point[i] + step[i], -bound, bound);
            }
            double predictedDecrease = predictDecrease(current, step);
            if (!(predictedDecrease > MIN_DECREASE)) {
                break;
            }
            for (Sample known : knownEnds) {
                if (known.sumOfSquares < current.sumOfSquares
                        && MathArrays.distanceInf(target, known.point) < Descent.SAME_MINIMUM_DISTANCE) {
                    return known;
                }
            }
            Sample trial = evaluatePoint(target);
            double gainRatio = StrictMath.log(current.sumOfSquares / trial.sumOfSquares) / 2 / predictedDecrease;
            double length = Math.sqrt(dot(step, step));
            radius = gainRatio > 0.75
                    ? Math.clamp(2 * length, radius, MAX_RADIUS)
                    : gainRatio > 0.25 ? radius : length / 4;
            current = gainRatio > 0 ? trial : current;
        }
        return current;
    }

    /** The Hessian omits the second derivatives of the Durbin-Levinson map, whose weights are zero at a minimum. */
    private Sample evaluatePoint(double[] point) {
        double[] partials = new double[dimension];
        double[] coefficients = new double[dimension];
        double[][] jacobian = new double[dimension][dimension];
        for (Polynomial polynomial : polynomials) {
            expandPolynomial(polynomial, point, partials, coefficients, jacobian);
        }
        double[] slopes = new double[dimension];
        double[][] curvatures = new double[dimension][dimension];
        double value = objective.evaluate(coefficients, slopes, curvatures);
        double[] gradient = new double[dimension];
        double[][] hessian = new double[dimension][dimension];
        double[] product = new double[dimension];
        for (int i = 0; i < dimension; i++) {
            gradient[i] = dot(jacobian[i], slopes) / (2 * value);
            for (int j = 0; j < dimension; j++) {
                product[j] = dot(curvatures[j], jacobian[i]);
            }
            for (int j = 0; j <= i; j++) {
                hessian[i][j] = dot(jacobian[j], product) / (2 * value) - 2 * gradient[i] * gradient[j];
                hessian[j][i] = hessian[i][j];
            }
            hessian[i][i] -= 2 * partials[i] * gradient[i];
        }
        return new Sample(point, value, gradient, hessian);
    }

    /** Writes one polynomial's partial autocorrelations and coefficients, and the latter's derivatives by each coordinate. */
    private void expandPolynomial(
            Polynomial polynomial, double[] point, double[] partials, double[] coefficients, double[][] jacobian) {
        int first = polynomial.offset();
        double sign = arPolynomials.contains(polynomial) ? 1 : -1;
        for (int last = first; last < polynomial.getEnd(); last++) {
            partials[last] = StrictMath.tanh(point[last]);
            double slope = (1 - partials[last]) * (1 + partials[last]);
            for (int i = first; i < last; i++) {
                jacobian[last][i] = -slope * coefficients[first + last - 1 - i];
                subtractReversed(jacobian[i], first, last, partials[last]);
            }
            jacobian[last][last] = sign * slope;
            subtractReversed(coefficients, first, last, partials[last]);
            coefficients[last] = sign * partials[last];
        }
    }

    /** Returns about the minimum of the model within {@code radius}. It holds the coordinates that the gradient pushes beyond their bound. */
    private double[] computeStep(Sample sample, double radius) {
        boolean[] isHeld = new boolean[dimension];
        double[] descent = new double[dimension];
        for (int i = 0; i < dimension; i++) {
            isHeld[i] = Math.abs(sample.point[i]) >= bound && sample.gradient[i] * sample.point[i] < 0;
            descent[i] = isHeld[i] ? 0 : -sample.gradient[i];
        }
        double shift = 0;
        for (int count = 0; count < MAX_FACTORIZATION_COUNT; count++) {
            double[][] factor = factorize(sample.hessian, shift, isHeld);
            if (factor == null) {
                shift = Math.max(2 * shift, Math.max(MIN_SHIFT, Math.sqrt(dot(descent, descent)) / radius / 4));
                continue;
            }
            double[] step = solveUpper(factor, solveLower(factor, descent));
            double length = Math.sqrt(dot(step, step));
            if (length <= 1.1 * radius) {
                return step;
            }
            // Newton's method on the reciprocal length, which converges from below.
            double[] slope = solveLower(factor, step);
            shift += (length / radius - 1) * length * length / dot(slope, slope);
        }
        return new double[dimension];
    }

    /** Returns the lower Cholesky factor of {@code matrix + shift I} with unit rows where {@code isHeld}, or null if there is none. */
    private double @Nullable [][] factorize(double[][] matrix, double shift, boolean[] isHeld) {
        double[][] factor = new double[dimension][dimension];
        for (int i = 0; i < dimension; i++) {
            for (int j = 0; j < i; j++) {
                factor[i][j] = isHeld[i] || isHeld[j] ? 0 : (matrix[i][j] - dot(factor[i], factor[j])) / factor[j][j];
            }
            double pivot = isHeld[i] ? 1 : matrix[i][i] + shift - dot(factor[i], factor[i]);
            if (!(pivot > 0)) {
                return null;
            }
            factor[i][i] = Math.sqrt(pivot);
        }
        return factor;
    }

    private static double[] solveLower(double[][] factor, double[] rightSide) {
        double[] solution = new double[rightSide.length];
        for (int i = 0; i < solution.length; i++) {
            solution[i] = (rightSide[i] - dot(factor[i], solution)) / factor[i][i];
        }
        return solution;
    }

    /** Solves with the transpose of {@code factor}, in place. */
    private static double[] solveUpper(double[][] factor, double[] vector) {
        for (int i = vector.length - 1; i >= 0; i--) {
            vector[i] /= factor[i][i];
            for (int j = 0; j < i; j++) {
                vector[j] -= factor[i][j] * vector[i];
            }
        }
        return vector;
    }

    private static double predictDecrease(Sample sample, double[] step) {
        double decrease = 0;
        for (int i = 0; i < step.length; i++) {
            decrease -= step[i] * (sample.gradient[i] + dot(sample.hessian[i], step) / 2);
        }
        return decrease;
    }

    /** Subtracts {@code factor} times the reversed elements from {@code first} up to {@code end} from them. */
    private static void subtractReversed(double[] vector, int first, int end, double factor) {
        for (int low = first, high = end - 1; low <= high; low++, high--) {
            double lowValue = vector[low];
            double highValue = vector[high];
            vector[low] = lowValue - factor * highValue;
            vector[high] = highValue - factor * lowValue;
        }
    }

    private static double dot(double[] left, double[] right) {
        double sum = 0;
        for (int i = 0; i < left.length; i++) {
            sum += left[i] * right[i];
        }
        return sum;
    }
}
