package io.arimadb.model.optimizer;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order.Polynomial;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * Maps the optimizer's coordinates to a coefficient vector.
 *
 * <p>The coordinate of an AR or MA term is the inverse hyperbolic tangent of a partial autocorrelation, so the feasible
 * models form a box, and a step of fixed length changes the distance to the unit circle by a fixed ratio. A last
 * coordinate of 0 gives the polynomial of the next lower degree. The coordinate of the mean is its distance from the
 * sample mean in standard deviations.
 */
public final class ParameterTransform {
    /** Covers the rounding of a coordinate at its bound when it is converted to coefficients and back. */
    private static final double BOUND_TOLERANCE = 1e-5;

    /** The margins between a partial autocorrelation and 1 are in this range (journal/feasible-region.md). */
    private static final double MAX_MARGIN = 1e-3;

    private static final double MIN_MARGIN = 1e-14;

    /**
     * On a trending series the mean grows without limit as an AR root approaches 1. Beyond this many standard deviations,
     * rounding the stored coefficients to doubles would change the model's intercept.
     */
    private static final double MAX_MEAN_COORDINATE = 1e4;

    private final List<Polynomial> arPolynomials;
    private final List<Polynomial> maPolynomials;
    private final List<Polynomial> polynomials = new ArrayList<>();
    private final int meanIndex;
    private final double sampleMean;
    private final double standardDeviation;

    /** The limit on the absolute value of each coordinate. */
    private final double[] bounds;

    /** The factor from a polynomial's Durbin-Levinson coefficient, or the mean's coordinate, to the coefficient. */
    private final double[] scales;

    private ParameterTransform(ModelSpec spec, double sampleMean, double standardDeviation, long rowCount) {
        meanIndex = spec.getRegressorOffset();
        this.sampleMean = sampleMean;
        this.standardDeviation = standardDeviation;
        arPolynomials = spec.order().getArPolynomials();
        maPolynomials = spec.order().getMaPolynomials();
        polynomials.addAll(arPolynomials);
        polynomials.addAll(maPolynomials);
        scales = new double[spec.getCoefficientCount()];
        Arrays.fill(scales, 0, meanIndex, 1);
        Arrays.fill(scales, meanIndex, scales.length, standardDeviation);
        bounds = new double[scales.length];
        double margin = Math.min(1.0 / rowCount, MAX_MARGIN);
        Arrays.fill(bounds, 0, meanIndex, toBound(margin));
        Arrays.fill(bounds, meanIndex, bounds.length, MAX_MEAN_COORDINATE);
        // The lag-1 autocorrelation of a trending series is within about 1 / rowCount^2 of 1.
        arPolynomials.forEach(polynomial -> bounds[polynomial.offset()] = toBound(margin * margin));
        maPolynomials.forEach(polynomial -> Arrays.fill(scales, polynomial.offset(), polynomial.getEnd(), -1));
    }

    /** Creates the transform for a differenced series of {@code rowCount} rows with the given sample moments. */
    public static ParameterTransform create(
            ModelSpec spec, double sampleMean, double standardDeviation, long rowCount) {
        return new ParameterTransform(spec, sampleMean, standardDeviation, rowCount);
    }

    public int getDimension() {
        return scales.length;
    }

    public boolean isAtBoundary(double[] point) {
        return IntStream.range(0, point.length).anyMatch(index -> isAtBound(point, index));
    }

    public double[] toCoefficients(double[] point) {
        return DoubleDoubles.getHighParts(toPreciseCoefficients(point));
    }

    /** The inverse of {@link #toPreciseCoefficients}. A coordinate beyond its bound is put on the bound. */
    double[] toPoint(DD[] coefficients) {
        double[] point = new double[coefficients.length];
        for (Polynomial polynomial : polynomials) {
            DD[] unscaled = new DD[polynomial.degree()];
            Arrays.setAll(unscaled, i -> coefficients[polynomial.offset() + i].divide(scales[polynomial.offset() + i]));
            DD[] partials = PartialAutocorrelations.fromCoefficients(unscaled);
            for (int i = 0; i < partials.length; i++) {
                int index = polynomial.offset() + i;
                double coordinate = toCoordinate(partials[i]);
                boolean atBound = Math.abs(coordinate) > bounds[index] - BOUND_TOLERANCE;
                point[index] = atBound ? Math.copySign(bounds[index], coordinate) : coordinate;
            }
        }
        if (hasMean()) {
            point[meanIndex] = coefficients[meanIndex].subtract(sampleMean).hi() / standardDeviation;
        }
        return point;
    }

    DD[] toPreciseCoefficients(double[] point) {
        DD[] coefficients = new DD[point.length];
        for (Polynomial polynomial : polynomials) {
            DD[] unscaled = PartialAutocorrelations.toCoefficients(toPartials(point, polynomial));
            for (int i = 0; i < polynomial.degree(); i++) {
                coefficients[polynomial.offset() + i] = unscaled[i].multiply(scales[polynomial.offset() + i]);
            }
        }
        if (hasMean()) {
            coefficients[meanIndex] =
                    DD.ofProduct(point[meanIndex], standardDeviation).add(sampleMean);
        }
        return coefficients;
    }

    List<Polynomial> getPolynomials() {
        return polynomials;
    }

    List<Polynomial> getArPolynomials() {
        return arPolynomials;
    }

    boolean hasMean() {
        return meanIndex < scales.length;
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

    /** Returns the factor from a Durbin-Levinson coefficient, or the mean's coordinate, to the coefficient. */
    double getScale(int index) {
        return scales[index];
    }

    /** Returns the product of the AR polynomials at 1, by which they multiply a constant. */
    DD computeArGain(double[] point) {
        DD gain = DD.ONE;
        for (Polynomial polynomial : arPolynomials) {
            for (DD partial : toPartials(point, polynomial)) {
                gain = gain.multiply(DD.ONE.subtract(partial));
            }
        }
        return gain;
    }

    /** Returns about how much the inverse MA polynomials multiply the standard deviation of white noise. */
    double computeMaNoiseGain(double[] point) {
        double gain = 1;
        for (Polynomial polynomial : maPolynomials) {
            for (double coordinate : polynomial.copyFrom(point)) {
                gain *= StrictMath.cosh(coordinate);
            }
        }
        return gain;
    }

    /** Returns the product of the MA filters' gains, each at the frequency 0 or pi, where it is larger. */
    double computeMaPeakGain(double[] point) {
        double[] coefficients = toCoefficients(point);
        double gain = 1;
        for (Polynomial polynomial : maPolynomials) {
            double[] theta = polynomial.copyFrom(coefficients);
            double valueAtOne = 1;
            double valueAtMinusOne = 1;
            for (int i = 0; i < theta.length; i++) {
                valueAtOne += theta[i];
                valueAtMinusOne += i % 2 == 0 ? -theta[i] : theta[i];
            }
            gain /= Math.min(Math.abs(valueAtOne), Math.abs(valueAtMinusOne));
        }
        return gain;
    }

    /**
     * Returns the memory of the second slowest AR or MA root, relative to that of the slowest MA root, or 1 if that is more.
     * It is also 1 with a mean, whose derivative is slower than any root, and with seasonal terms, whose roots are many.
     */
    double computeMemoryRatio(double[] point, long rowCount) {
        if (hasMean()
                || maPolynomials.stream().allMatch(polynomial -> polynomial.degree() == 0)
                || polynomials.stream().anyMatch(polynomial -> polynomial.degree() > 0 && polynomial.period() > 1)) {
            return 1;
        }
        double[] coefficients = toCoefficients(point);
        double[] maMemories = streamMemories(maPolynomials, 1, coefficients, rowCount)
                .sorted()
                .toArray();
        double secondMemory = DoubleStream.concat(
                        Arrays.stream(maMemories, 0, maMemories.length - 1),
                        streamMemories(arPolynomials, -1, coefficients, rowCount))
                .reduce(1, Math::max);
        return Math.min(1, secondMemory / maMemories[maMemories.length - 1]);
    }

    /** Returns the spacing of doubles at the mean of the model at {@code point}, or 0 without a mean. */
    double computeMeanUlp(double[] point) {
        return hasMean() ? Math.ulp(sampleMean + point[meanIndex] * standardDeviation) : 0;
    }

    /** Returns the root mean square of the differenced series minus the mean of the model at {@code point}. */
    double computeCenteredMagnitude(double[] point) {
        return StrictMath.hypot(standardDeviation, hasMean() ? point[meanIndex] * standardDeviation : sampleMean);
    }

    /** The inverse hyperbolic tangent, which is infinite outside (-1, 1). */
    static double toCoordinate(DD partial) {
        double margin = Math.max(0, DD.ONE.subtract(partial.abs()).hi());
        return Math.copySign(0.5 * StrictMath.log1p(2 * Math.abs(partial.hi()) / margin), partial.hi());
    }

    /** Returns the hyperbolic tangents, whose distances from 0 and from 1 both have full precision. */
    static DD[] toPartials(double[] point, Polynomial polynomial) {
        DD[] partials = new DD[polynomial.degree()];
        for (int i = 0; i < partials.length; i++) {
            double coordinate = point[polynomial.offset() + i];
            double growth = StrictMath.expm1(2 * Math.abs(coordinate));
            DD magnitude = DD.of(growth).divide(DD.ofSum(growth, 2));
            partials[i] = coordinate < 0 ? magnitude.negate() : magnitude;
        }
        return partials;
    }

    /** A root's memory is its time constant in rows, up to {@code rowCount}. */
    private static DoubleStream streamMemories(
            List<Polynomial> polynomials, int sign, double[] coefficients, long rowCount) {
        return polynomials.stream()
                .flatMap(polynomial ->
                        LagPolynomials.findInverseRoots(MathArrays.scale(sign, polynomial.copyFrom(coefficients)))
                                .stream())
                .mapToDouble(root -> 1 / Math.max(1 - root.norm(), 1.0 / rowCount));
    }

    private static double toBound(double margin) {
        return toCoordinate(DD.ONE.subtract(Math.max(margin, MIN_MARGIN)));
    }
}
