package io.arimadb.model.optimizer;

import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Maps the optimizer's coordinates to a coefficient vector.
 *
 * <p>The coordinate of an AR or MA term is the inverse hyperbolic tangent of a partial autocorrelation, so the feasible
 * models form a box, and a step of fixed length changes the distance to the unit circle by a fixed ratio. The
 * coordinate of the mean is its distance from the sample mean in standard deviations.
 */
public final class ParameterTransform {
    private final List<Polynomial> polynomials = new ArrayList<>();
    private final int meanIndex;
    private final double sampleMean;
    private final double bound;

    /** The factor from a polynomial's Durbin-Levinson coefficient, or the mean's coordinate, to the coefficient. */
    private final double[] scales;

    /**
     * The feasible region.
     *
     * @param margin the least distance of a partial autocorrelation from -1 and 1
     * @param maRootRadius shrinks the MA polynomials' inverse roots into a disc of this radius; 1 leaves them unchanged
     */
    public record Region(double margin, double maRootRadius) {}

    public ParameterTransform(
            Order order, boolean includeMean, double sampleMean, double standardDeviation, Region region) {
        this.meanIndex = order.getCoefficientCount();
        this.sampleMean = sampleMean;
        this.bound = 0.5 * StrictMath.log(2 / region.margin() - 1);
        this.scales = new double[meanIndex + (includeMean ? 1 : 0)];
        Arrays.fill(scales, 0, meanIndex, 1);
        Arrays.fill(scales, meanIndex, scales.length, standardDeviation);
        polynomials.addAll(order.getArPolynomials());
        for (Polynomial polynomial : order.getMaPolynomials()) {
            polynomials.add(polynomial);
            for (int i = polynomial.offset(); i < polynomial.getEnd(); i++) {
                scales[i] = -StrictMath.pow(region.maRootRadius(), polynomial.getLag(i));
            }
        }
    }

    public int getDimension() {
        return scales.length;
    }

    /** Returns the limit on the absolute value of a coordinate. */
    double getBound(int index) {
        return index == meanIndex ? Double.POSITIVE_INFINITY : bound;
    }

    /** Returns the magnitude against which the absolute error of a coefficient is measured. */
    double getUnit(int index) {
        return Math.abs(scales[index]);
    }

    public boolean isAtBoundary(double[] point) {
        return Arrays.stream(point, 0, meanIndex).anyMatch(coordinate -> Math.abs(coordinate) >= bound);
    }

    /** Returns whether {@code step} in coordinate {@code index} is smaller than the spacing of doubles at the mean. */
    boolean isBelowMeanResolution(int index, double step, double[] coefficients) {
        return index == meanIndex && Math.abs(step * scales[index]) < Math.ulp(coefficients[index]);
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
                double partial = Math.clamp(partials[i], -1, 1);
                point[polynomial.offset() + i] = Math.clamp(0.5 * StrictMath.log((1 + partial) / (1 - partial)), -bound, bound);
            }
        }
        if (meanIndex < point.length) {
            point[meanIndex] = (coefficients[meanIndex] - sampleMean) / scales[meanIndex];
        }
        return point;
    }

    /** Converts the expansion of the sum of squares in coefficients to that of {@code ln(SSE) / 2} in coordinates. */
    Quadratic toLogObjective(double[] point, Quadratic sumOfSquares) {
        int dimension = point.length;
        double[][] jacobian = new double[dimension][dimension];
        double[][] hessian = new double[dimension][dimension];
        for (Polynomial polynomial : polynomials) {
            differentiatePolynomial(point, polynomial, sumOfSquares.gradient(), jacobian, hessian);
        }
        if (meanIndex < dimension) {
            jacobian[meanIndex][meanIndex] = scales[meanIndex];
        }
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
     * Fills one polynomial's block of {@code jacobian} (a row per coordinate) and of {@code curvature}, the second
     * derivatives of its coefficients weighted by {@code gradient}.
     */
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
