package io.arimadb.model.optimizer;

import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Maps the optimizer's coordinates to a coefficient vector.
 *
 * <p>The coordinate of an AR or MA term is the inverse hyperbolic tangent of a partial autocorrelation, so the feasible
 * models form a box, and a step of fixed length changes the distance to the unit circle by a fixed ratio. The
 * coordinate of the mean is its distance from the sample mean in standard deviations.
 */
public final class ParameterTransform {
    /** Covers the rounding of a coordinate at its bound when it is converted to coefficients and back. */
    private static final double BOUND_TOLERANCE = 1e-5;

    private final List<Polynomial> polynomials = new ArrayList<>();
    private final int meanIndex;
    private final double sampleMean;

    /** The limit on the absolute value of each coordinate. */
    private final double[] bounds;

    /** The factor from a polynomial's Durbin-Levinson coefficient, or the mean's coordinate, to the coefficient. */
    private final double[] scales;

    /**
     * The feasible region.
     *
     * @param arMargin the least distance of an AR partial autocorrelation from -1 and 1
     * @param maMargin the same for the MA polynomials
     * @param maRootRadius shrinks the MA polynomials' inverse roots into a disc of this radius; 1 leaves them unchanged
     */
    public record Region(double arMargin, double maMargin, double maRootRadius) {}

    public ParameterTransform(
            Order order, boolean includeMean, double sampleMean, double standardDeviation, Region region) {
        this.meanIndex = order.getCoefficientCount();
        this.sampleMean = sampleMean;
        this.scales = new double[meanIndex + (includeMean ? 1 : 0)];
        Arrays.fill(scales, 0, meanIndex, 1);
        Arrays.fill(scales, meanIndex, scales.length, standardDeviation);
        this.bounds = new double[scales.length];
        Arrays.fill(bounds, 0, meanIndex, toCoordinate(1 - region.arMargin()));
        Arrays.fill(bounds, meanIndex, bounds.length, Double.POSITIVE_INFINITY);
        polynomials.addAll(order.getArPolynomials());
        for (Polynomial polynomial : order.getMaPolynomials()) {
            polynomials.add(polynomial);
            for (int i = polynomial.offset(); i < polynomial.getEnd(); i++) {
                bounds[i] = toCoordinate(1 - region.maMargin());
                scales[i] = -StrictMath.pow(region.maRootRadius(), polynomial.getLag(i));
            }
        }
    }

    public int getDimension() {
        return scales.length;
    }

    boolean isMean(int index) {
        return index == meanIndex;
    }

    boolean isAtBound(double[] point, int index) {
        return Math.abs(point[index]) >= bounds[index];
    }

    /** Returns the point of the box that is closest to {@code point}. */
    double[] clampToBox(double[] point) {
        double[] clamped = new double[point.length];
        Arrays.setAll(clamped, i -> Math.clamp(point[i], -bounds[i], bounds[i]));
        return clamped;
    }

    /** Returns the magnitude against which the absolute error of a coefficient is measured. */
    double getUnit(int index) {
        return Math.abs(scales[index]);
    }

    public boolean isAtBoundary(double[] point) {
        return IntStream.range(0, meanIndex).anyMatch(index -> isAtBound(point, index));
    }

    /** Returns whether {@code step} in coordinate {@code index} is smaller than the spacing of doubles at the mean. */
    boolean isBelowMeanResolution(int index, double step, double[] coefficients) {
        return isMean(index) && Math.abs(step * scales[index]) < Math.ulp(coefficients[index]);
    }

    public double[] toCoefficients(double[] point) {
        double[] coefficients = new double[point.length];
        for (Polynomial polynomial : polynomials) {
            double[] unscaled = new PartialAutocorrelations(toPartials(point, polynomial)).getCoefficients();
            for (int i = 0; i < polynomial.degree(); i++) {
                coefficients[polynomial.offset() + i] = unscaled[i] * scales[polynomial.offset() + i];
            }
        }
        if (meanIndex < point.length) {
            coefficients[meanIndex] = sampleMean + point[meanIndex] * scales[meanIndex];
        }
        return coefficients;
    }

    /** The inverse of {@link #toCoefficients}, for a model inside the region. */
    public double[] toPoint(double[] coefficients) {
        double[] point = new double[coefficients.length];
        for (Polynomial polynomial : polynomials) {
            double[] unscaled = new double[polynomial.degree()];
            Arrays.setAll(unscaled, i -> coefficients[polynomial.offset() + i] / scales[polynomial.offset() + i]);
            double[] partials = PartialAutocorrelations.fromCoefficients(unscaled);
            for (int i = 0; i < partials.length; i++) {
                int index = polynomial.offset() + i;
                double coordinate = toCoordinate(Math.clamp(partials[i], -1, 1));
                boolean atBound = Math.abs(coordinate) > bounds[index] - BOUND_TOLERANCE;
                point[index] = atBound ? Math.copySign(bounds[index], coordinate) : coordinate;
            }
        }
        if (meanIndex < point.length) {
            point[meanIndex] = (coefficients[meanIndex] - sampleMean) / scales[meanIndex];
        }
        return point;
    }

    /**
     * Returns the point whose coefficients are those of {@code target} under the transform linearized at {@code point}.
     * Coordinates of {@code target} that are at their bound stay there.
     */
    double[] followTangent(double[] point, double[] target) {
        double[][] jacobian = computeJacobian(point, new double[point.length], new double[point.length][point.length]);
        double[] coefficients = toCoefficients(point);
        for (int i = 0; i < point.length; i++) {
            for (int j = 0; j < point.length; j++) {
                coefficients[j] += jacobian[i][j] * (target[i] - point[i]);
            }
        }
        double[] result = toPoint(coefficients);
        Arrays.setAll(result, i -> isAtBound(target, i) ? target[i] : result[i]);
        return result;
    }

    /**
     * Converts the expansion of the sum of squares in coefficients to that of {@code ln(SSE) / 2} in coordinates.
     *
     * @param linearized whether to omit the curvature of the transform, for steps that {@link #followTangent}
     */
    Quadratic toLogObjective(double[] point, Quadratic sumOfSquares, boolean linearized) {
        int dimension = point.length;
        double[][] hessian = new double[dimension][dimension];
        double[][] jacobian =
                computeJacobian(point, linearized ? new double[dimension] : sumOfSquares.gradient(), hessian);
        double factor = 0.5 / sumOfSquares.value();
        double[] gradient = multiply(jacobian, sumOfSquares.gradient(), factor);
        for (int i = 0; i < dimension; i++) {
            double[] row = multiply(jacobian, multiply(sumOfSquares.hessian(), jacobian[i], factor), 1);
            for (int j = 0; j <= i; j++) {
                hessian[i][j] = row[j] + factor * hessian[i][j] - 2 * gradient[i] * gradient[j];
                hessian[j][i] = hessian[i][j];
            }
        }
        return new Quadratic(0.5 * StrictMath.log(sumOfSquares.value()), gradient, hessian);
    }

    /**
     * Returns the derivatives of the coefficients, a row per coordinate, and fills {@code curvature} with their second
     * derivatives weighted by {@code gradient}.
     */
    double[][] computeJacobian(double[] point, double[] gradient, double[][] curvature) {
        double[][] jacobian = new double[point.length][point.length];
        for (Polynomial polynomial : polynomials) {
            differentiatePolynomial(point, polynomial, gradient, jacobian, curvature);
        }
        if (meanIndex < point.length) {
            jacobian[meanIndex][meanIndex] = scales[meanIndex];
        }
        return jacobian;
    }

    private void differentiatePolynomial(
            double[] point, Polynomial polynomial, double[] gradient, double[][] jacobian, double[][] curvature) {
        int offset = polynomial.offset();
        double[] partials = toPartials(point, polynomial);
        PartialAutocorrelations map = new PartialAutocorrelations(partials);
        double[] weights = new double[polynomial.degree()];
        double[] slopes = new double[polynomial.degree()];
        for (int i = 0; i < polynomial.degree(); i++) {
            weights[i] = gradient[offset + i] * scales[offset + i];
            slopes[i] = (1 - partials[i]) * (1 + partials[i]);
        }
        double[][] weightedHessian = map.computeWeightedHessian(weights);
        for (int i = 0; i < polynomial.degree(); i++) {
            double directionalDerivative = 0;
            for (int j = 0; j < polynomial.degree(); j++) {
                double derivative = map.getDerivative(i)[j] * slopes[i];
                jacobian[offset + i][offset + j] = derivative * scales[offset + j];
                curvature[offset + i][offset + j] = weightedHessian[i][j] * slopes[i] * slopes[j];
                directionalDerivative += derivative * weights[j];
            }
            curvature[offset + i][offset + i] = -2 * partials[i] * directionalDerivative;
        }
    }

    /** The inverse hyperbolic tangent. */
    static double toCoordinate(double partial) {
        return 0.5 * StrictMath.log1p(2 * partial / (1 - partial));
    }

    private static double[] toPartials(double[] point, Polynomial polynomial) {
        double[] partials = new double[polynomial.degree()];
        for (int i = 0; i < partials.length; i++) {
            partials[i] = StrictMath.tanh(point[polynomial.offset() + i]);
        }
        return partials;
    }

    private static double[] multiply(double[][] matrix, double[] vector, double factor) {
        double[] product = new double[vector.length];
        for (int i = 0; i < vector.length; i++) {
            double sum = 0;
            for (int j = 0; j < vector.length; j++) {
                sum += matrix[i][j] * vector[j];
            }
            product[i] = sum * factor;
        }
        return product;
    }
}
