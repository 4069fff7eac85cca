package io.arimadb.model.draw;

import io.arimadb.model.Order;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Approximates the Fisher information that gaps take from a model's coefficients. Scattered gaps act like added white noise, which fills in
 * the spectrum where it is near 0. Those frequencies hold most of the information about a slow MA root.
 */
final class GapInformation {
    /** A prime above {@link Order#MAX_LAG}, so that the frequencies sample a polynomial of any period evenly. */
    private static final int CIRCLE_POINT_COUNT = 8191;

    /** The spectrum is symmetric, and infinite at frequency 0 if the order has a difference. */
    private static final int FREQUENCY_COUNT = CIRCLE_POINT_COUNT / 2;

    private static final double[] COSINES = IntStream.range(0, CIRCLE_POINT_COUNT)
            .mapToDouble(i -> StrictMath.cos(2 * Math.PI * i / CIRCLE_POINT_COUNT))
            .toArray();
    private static final double[] SINES = IntStream.range(0, CIRCLE_POINT_COUNT)
            .mapToDouble(i -> StrictMath.sin(2 * Math.PI * i / CIRCLE_POINT_COUNT))
            .toArray();

    private static final double MAX_LOG_NOISE_VARIANCE = 128;
    private static final int BISECTION_COUNT = 44;

    private final double[] spectrum = new double[FREQUENCY_COUNT];

    /** The derivatives of the spectrum's logarithm by each coefficient and last by the variance, up to constant factors. */
    private final double[][] scores;

    private GapInformation(Order order, double[] coefficients) {
        scores = new double[order.getCoefficientCount() + 1][FREQUENCY_COUNT];
        Arrays.fill(scores[scores.length - 1], 1);
        Arrays.fill(spectrum, 1);
        for (int period : order.listDifferencePeriods()) {
            Arrays.setAll(spectrum, i -> spectrum[i] / (2 - 2 * COSINES[getPointIndex(i, period)]));
        }
        order.getArPolynomials().forEach(polynomial -> addPolynomial(polynomial, coefficients, -1));
        order.getMaPolynomials().forEach(polynomial -> addPolynomial(polynomial, coefficients, 1));
    }

    /**
     * Returns, for each of {@code coefficients}, by what factor {@code gapsPerRow} raises its standard error beyond that of a
     * coefficient of white noise. The factor is at least 1, and exactly 1 for the mean and in an order without MA terms.
     */
    static double[] computeErrorFactors(Order order, double[] coefficients, double gapsPerRow) {
        double[] factors = new double[coefficients.length];
        Arrays.fill(factors, 1);
        if (order.getMaLag() == 0) {
            return factors;
        }
        GapInformation information = new GapInformation(order, coefficients);
        double[] completeVariances = information.computeVariances(0);
        double[] gappedVariances = information.computeVariances(information.findNoiseVariance(gapsPerRow));
        for (int i = 0; i < order.getCoefficientCount(); i++) {
            double factor = (1 - gapsPerRow) * Math.sqrt(gappedVariances[i] / completeVariances[i]);
            factors[i] = Double.isFinite(factor) ? Math.max(1, factor) : 1;
        }
        return factors;
    }

    /** {@code sign} is 1 for an MA polynomial, and -1 for an AR polynomial. */
    private void addPolynomial(Order.Polynomial polynomial, double[] coefficients, int sign) {
        for (int i = 0; i < FREQUENCY_COUNT; i++) {
            double real = 1;
            double imaginary = 0;
            for (int index = polynomial.offset(); index < polynomial.getEnd(); index++) {
                int point = getPointIndex(i, polynomial.getLag(index));
                real += sign * coefficients[index] * COSINES[point];
                imaginary += sign * coefficients[index] * SINES[point];
            }
            double gain = real * real + imaginary * imaginary;
            spectrum[i] *= sign > 0 ? gain : 1 / gain;
            for (int index = polynomial.offset(); index < polynomial.getEnd(); index++) {
                int point = getPointIndex(i, polynomial.getLag(index));
                scores[index][i] = (real * COSINES[point] + imaginary * SINES[point]) / gain;
            }
        }
    }

    private static int getPointIndex(int frequencyIndex, int lag) {
        return (frequencyIndex + 1) * lag % CIRCLE_POINT_COUNT;
    }

    /** Returns the variance of the white noise whose mean share of the spectrum is {@code gapsPerRow}. */
    private double findNoiseVariance(double gapsPerRow) {
        double logVariance = 0;
        double step = MAX_LOG_NOISE_VARIANCE;
        for (int i = 0; i < BISECTION_COUNT; i++) {
            double variance = StrictMath.exp(logVariance);
            double shareSum = 0;
            for (double density : spectrum) {
                shareSum += variance / (density + variance);
            }
            step /= 2;
            logVariance += shareSum < gapsPerRow * FREQUENCY_COUNT ? step : -step;
        }
        return StrictMath.exp(logVariance);
    }

    /** Returns the diagonal of the inverse information matrix, up to a constant factor. */
    private double[] computeVariances(double noiseVariance) {
        int count = scores.length;
        double[] weightedScores = new double[count * FREQUENCY_COUNT];
        // The equivalent noise depends on the coefficients too, which adds a term of rank one.
        double[] noiseScores = new double[count];
        for (int index = 0; index < count; index++) {
            for (int i = 0; i < FREQUENCY_COUNT; i++) {
                double noiseShare = noiseVariance / (spectrum[i] + noiseVariance);
                weightedScores[index * FREQUENCY_COUNT + i] = (1 - noiseShare) * scores[index][i];
                noiseScores[index] += noiseShare * (1 - noiseShare) * scores[index][i];
            }
        }
        ProfileCholesky matrix = new ProfileCholesky(new int[count]);
        for (int row = 0; row < count; row++) {
            for (int column = 0; column <= row; column++) {
                matrix.addEntry(
                        row,
                        column,
                        WindowSums.sumProducts(
                                        weightedScores,
                                        (row - column) * FREQUENCY_COUNT,
                                        column * FREQUENCY_COUNT,
                                        (column + 1) * FREQUENCY_COUNT)
                                + (noiseVariance == 0
                                        ? 0
                                        : noiseScores[row] * noiseScores[column] / noiseScores[count - 1]));
            }
        }
        matrix.factorize();
        double[] variances = new double[count];
        for (int index = 0; index < count; index++) {
            double[] vector = new double[count];
            vector[index] = 1;
            matrix.solveLower(vector);
            variances[index] = WindowSums.sumProducts(vector, 0, 0, count);
        }
        return variances;
    }
}
