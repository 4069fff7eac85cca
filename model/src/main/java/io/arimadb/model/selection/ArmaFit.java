package io.arimadb.model.selection;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.primitives.Doubles;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.optimizer.PartialAutocorrelations;
import io.arimadb.model.summary.LagSequences;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.CommonOps_DDRM;
import org.hipparchus.complex.Complex;
import org.hipparchus.util.MathArrays;

/**
 * Whittle's estimate of one ARMA factor on a {@link Spectrum}. It is accurate enough to compare orders, and is never a fit's result.
 *
 * @param ar with the signs of {@code 1 + ar[0] B + ...}; likewise {@code ma}
 * @param variance of the residuals
 */
record ArmaFit(double[] ar, double[] ma, double variance) {
    static final int MAX_DEGREE = 5;

    static final ArmaFit WHITE_NOISE = new ArmaFit(new double[0], new double[0], Double.NaN);

    private static final double MAX_AR_RADIUS = 0.9999;
    private static final double MAX_MA_RADIUS = 0.99;
    private static final int MAX_STEP_COUNT = 40;
    private static final int MAX_HALVING_COUNT = 6;

    /** A relative decrease of the variance, far below the penalty of a coefficient. */
    private static final double TOLERANCE = 1e-5;

    /** Keeps the step finite where an AR root cancels an MA root. */
    private static final double DAMPING = 1e-6;

    /** Returns a fit for each {@code p} and {@code q} within the limits. Each starts at the better of the two orders that it extends. */
    static List<ArmaFit> fitOrders(Spectrum spectrum, int maxP, int maxQ, int maxCoefficientCount) {
        Table<Integer, Integer, ArmaFit> fits = TreeBasedTable.create();
        for (int p = 0; p <= maxP; p++) {
            for (int q = 0; q <= Math.min(maxQ, maxCoefficientCount - p); q++) {
                ArmaFit nested = Stream.concat(
                                Stream.ofNullable(fits.get(p - 1, q)), Stream.ofNullable(fits.get(p, q - 1)))
                        .min(Comparator.comparingDouble(ArmaFit::variance))
                        .orElse(WHITE_NOISE);
                fits.put(p, q, minimizeVariance(spectrum, Arrays.copyOf(nested.ar, p), Arrays.copyOf(nested.ma, q)));
            }
        }
        return List.copyOf(fits.values());
    }

    int getCoefficientCount() {
        return ar.length + ma.length;
    }

    /** Returns the first {@code count} psi weights of this factor with {@code d} differences. */
    double[] computeImpulseResponse(int d, int count) {
        double[] response =
                LagSequences.filterRecursively(Arrays.copyOf(Doubles.concat(new double[] {1}, ma), count), ar, 1);
        for (int i = 0; i < d; i++) {
            response = LagSequences.filterRecursively(response, new double[] {-1}, 1);
        }
        return response;
    }

    /** Returns the largest modulus of an inverse AR root. */
    double computeArRadius() {
        return computeRadius(ar);
    }

    /** Returns the squared gain of the filter that gives the residuals, at each frequency. */
    double[] computeGains(FrequencyGrid grid) {
        double[][] arParts = grid.evaluatePolynomial(ar);
        double[][] maParts = grid.evaluatePolynomial(ma);
        double[] gains = new double[arParts[0].length];
        for (int j = 0; j < gains.length; j++) {
            gains[j] = (arParts[0][j] * arParts[0][j] + arParts[1][j] * arParts[1][j])
                    / (maParts[0][j] * maParts[0][j] + maParts[1][j] * maParts[1][j]);
        }
        return gains;
    }

    private static ArmaFit minimizeVariance(Spectrum spectrum, double[] ar, double[] ma) {
        FrequencyGrid grid = FrequencyGrid.forLength(spectrum.values().length);
        double[] weights = MathArrays.scale(1.0 / (spectrum.values().length - 1), spectrum.values());
        weights[0] /= 2;
        weights[weights.length - 1] /= 2;
        ArmaFit fit = evaluatePoint(grid, weights, ar, ma);
        for (int stepCount = 0; stepCount < MAX_STEP_COUNT && fit.getCoefficientCount() > 0; stepCount++) {
            ArmaFit next = fit.searchLine(grid, weights, fit.computeStep(grid, weights));
            if (!(next.variance < fit.variance * (1 - TOLERANCE))) {
                return next;
            }
            fit = next;
        }
        return fit;
    }

    private static ArmaFit evaluatePoint(FrequencyGrid grid, double[] weights, double[] ar, double[] ma) {
        double[] gains = new ArmaFit(ar, ma, Double.NaN).computeGains(grid);
        return new ArmaFit(ar, ma, LagSequences.dot(weights, 0, gains, 0, gains.length));
    }

    /** Returns this fit if no part of {@code step} lowers the variance. */
    private ArmaFit searchLine(FrequencyGrid grid, double[] weights, double[] step) {
        for (int halvingCount = 0;
                halvingCount <= MAX_HALVING_COUNT && Arrays.stream(step).allMatch(Double::isFinite);
                halvingCount++) {
            double[] point =
                    MathArrays.ebeAdd(Doubles.concat(ar, ma), MathArrays.scale(Math.scalb(1.0, -halvingCount), step));
            ArmaFit next = evaluatePoint(
                    grid,
                    weights,
                    limitRadius(Arrays.copyOf(point, ar.length), MAX_AR_RADIUS),
                    limitRadius(Arrays.copyOfRange(point, ar.length, point.length), MAX_MA_RADIUS));
            if (next.variance < variance) {
                return next;
            }
        }
        return this;
    }

    /** Returns the Gauss-Newton step, from the derivatives of the logarithm of the gain. */
    private double[] computeStep(FrequencyGrid grid, double[] weights) {
        double[] power = MathArrays.ebeMultiply(weights, computeGains(grid));
        List<double[]> slopes = new ArrayList<>(computeSlopes(grid, ar, 2));
        slopes.addAll(computeSlopes(grid, ma, -2));
        DMatrixRMaj hessian = new DMatrixRMaj(slopes.size(), slopes.size());
        DMatrixRMaj descent = new DMatrixRMaj(slopes.size(), 1);
        for (int i = 0; i < slopes.size(); i++) {
            double[] weighted = MathArrays.ebeMultiply(power, slopes.get(i));
            descent.set(i, -LagSequences.dot(power, 0, slopes.get(i), 0, power.length) / variance);
            for (int j = 0; j <= i; j++) {
                double curvature = LagSequences.dot(weighted, 0, slopes.get(j), 0, power.length) / variance;
                hessian.set(i, j, curvature + (i == j ? DAMPING : 0));
                hessian.set(j, i, hessian.get(i, j));
            }
        }
        DMatrixRMaj step = new DMatrixRMaj(slopes.size(), 1);
        CommonOps_DDRM.solve(hessian, descent, step);
        return step.getData();
    }

    private static List<double[]> computeSlopes(FrequencyGrid grid, double[] coefficients, double factor) {
        double[][] parts = grid.evaluatePolynomial(coefficients);
        double[] real = parts[0];
        double[] imaginary = parts[1];
        for (int j = 0; j < real.length; j++) {
            double scale = factor / (real[j] * real[j] + imaginary[j] * imaginary[j]);
            real[j] *= scale;
            imaginary[j] *= scale;
        }
        return IntStream.rangeClosed(1, coefficients.length)
                .mapToObj(lag -> MathArrays.ebeAdd(
                        MathArrays.ebeMultiply(grid.cosines()[lag], real),
                        MathArrays.ebeMultiply(grid.sines()[lag], imaginary)))
                .toList();
    }

    /** Scales all inverse roots alike, so that none exceeds {@code maxRadius}. */
    private static double[] limitRadius(double[] coefficients, double maxRadius) {
        if (PartialAutocorrelations.hasInverseRootsWithin(MathArrays.scale(-1, coefficients), maxRadius)) {
            return coefficients;
        }
        double scale = maxRadius / computeRadius(coefficients);
        return IntStream.range(0, coefficients.length)
                .mapToDouble(i -> coefficients[i] * StrictMath.pow(scale, i + 1))
                .toArray();
    }

    private static double computeRadius(double[] coefficients) {
        return LagPolynomials.findInverseRoots(coefficients).stream()
                .mapToDouble(Complex::norm)
                .max()
                .orElse(0);
    }
}
