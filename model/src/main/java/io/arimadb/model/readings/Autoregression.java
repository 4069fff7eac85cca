package io.arimadb.model.readings;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A least-squares autoregression with an intercept, on a subset of the lags.
 *
 * @param lags ascending from 0
 * @param weights one for each lag, the first being 1. A residual is the weighted sum of the values minus {@code intercept}
 * @param deviation the root mean square of the residuals. The error of the weights adds the variance that it lacks
 */
record Autoregression(int[] lags, double[] weights, double intercept, double deviation) {
    /** Requires {@code values} to be centered, and to outnumber the last lag and the number of lags together. */
    static Autoregression fit(double[] values, int[] lags) {
        int maxLag = lags[lags.length - 1];
        int equationCount = values.length - maxLag;
        double total = sumRange(values, 0, values.length);
        double[] means = Arrays.stream(lags)
                .mapToDouble(lag -> (total
                                - sumRange(values, 0, maxLag - lag)
                                - sumRange(values, values.length - lag, values.length))
                        / equationCount)
                .toArray();
        double[][] covariances = computeProducts(values, lags);
        ProfileCholesky normalEquations = new ProfileCholesky(new int[lags.length - 1]);
        double[] rightSide = new double[lags.length - 1];
        for (int i = 0; i < lags.length; i++) {
            for (int j = 0; j <= i; j++) {
                covariances[i][j] -= equationCount * means[i] * means[j];
                if (j > 0) {
                    normalEquations.addEntry(i - 1, j - 1, covariances[i][j]);
                } else if (i > 0) {
                    rightSide[i - 1] = -covariances[i][0];
                }
            }
        }
        normalEquations.factorize();
        normalEquations.solveLower(rightSide);
        double sumOfSquares = covariances[0][0] - sumProducts(rightSide, 0, 0, rightSide.length);
        normalEquations.solveUpper(rightSide);
        double[] weights = new double[lags.length];
        weights[0] = 1;
        System.arraycopy(rightSide, 0, weights, 1, rightSide.length);
        double intercept = 0;
        for (int i = 0; i < lags.length; i++) {
            intercept += weights[i] * means[i];
        }
        return new Autoregression(lags, weights, intercept, Math.sqrt(Math.max(0, sumOfSquares) / equationCount));
    }

    int getMaxLag() {
        return lags[lags.length - 1];
    }

    /** Returns the weight of every lag, followed by {@code paddingLength} zeros. */
    double[] getPolynomial(int paddingLength) {
        double[] polynomial = new double[getMaxLag() + paddingLength + 1];
        for (int i = 0; i < lags.length; i++) {
            polynomial[lags[i]] = weights[i];
        }
        return polynomial;
    }

    /** Writes the residuals of the rows from {@code start} to at least {@code end}, and returns the row after the last. */
    int computeResiduals(double[] values, int start, int end, double[] residuals) {
        int row = start;
        for (; row < end && row + 4 <= values.length; row += 4) {
            double sum0 = -intercept;
            double sum1 = -intercept;
            double sum2 = -intercept;
            double sum3 = -intercept;
            for (int i = 0; i < lags.length; i++) {
                int first = row - lags[i];
                sum0 += weights[i] * values[first];
                sum1 += weights[i] * values[first + 1];
                sum2 += weights[i] * values[first + 2];
                sum3 += weights[i] * values[first + 3];
            }
            residuals[row] = sum0;
            residuals[row + 1] = sum1;
            residuals[row + 2] = sum2;
            residuals[row + 3] = sum3;
        }
        for (; row < end; row++) {
            residuals[row] = -intercept;
            for (int i = 0; i < lags.length; i++) {
                residuals[row] += weights[i] * values[row - lags[i]];
            }
        }
        return row;
    }

    /** Given this model of a series' differences minus {@code center}, returns the same model of the series. */
    Autoregression integrate(int differenceCount, double center) {
        double[] polynomial = getPolynomial(differenceCount);
        for (int pass = 0; pass < differenceCount; pass++) {
            for (int lag = polynomial.length - 1; lag > 0; lag--) {
                polynomial[lag] -= polynomial[lag - 1];
            }
        }
        int[] levelLags = IntStream.range(0, polynomial.length)
                .filter(lag -> polynomial[lag] != 0)
                .toArray();
        return new Autoregression(
                levelLags,
                Arrays.stream(levelLags).mapToDouble(lag -> polynomial[lag]).toArray(),
                intercept + center * sumRange(weights, 0, weights.length),
                deviation);
    }

    /** Returns the lower triangle of the products of the lagged columns. Pairs at one distance share a scan of the values. */
    private static double[][] computeProducts(double[] values, int[] lags) {
        int maxLag = lags[lags.length - 1];
        double[] totals = new double[maxLag + 4];
        boolean[] isSummed = new boolean[maxLag / 4 + 1];
        double[][] products = new double[lags.length][lags.length];
        for (int i = 0; i < lags.length; i++) {
            for (int j = 0; j <= i; j++) {
                int distance = lags[i] - lags[j];
                if (!isSummed[distance / 4]) {
                    isSummed[distance / 4] = true;
                    sumFourDistances(values, distance / 4 * 4, totals);
                }
                products[i][j] = totals[distance]
                        - sumProducts(values, distance, 0, maxLag - lags[i])
                        - sumProducts(values, distance, values.length - lags[i], values.length - distance);
            }
        }
        return products;
    }

    /** Four independent sums hide the latency of an addition. */
    private static void sumFourDistances(double[] values, int firstDistance, double[] totals) {
        int end = Math.max(0, values.length - firstDistance - 3);
        double sum0 = 0;
        double sum1 = 0;
        double sum2 = 0;
        double sum3 = 0;
        for (int i = 0; i < end; i++) {
            double value = values[i];
            sum0 += value * values[i + firstDistance];
            sum1 += value * values[i + firstDistance + 1];
            sum2 += value * values[i + firstDistance + 2];
            sum3 += value * values[i + firstDistance + 3];
        }
        double[] sums = {sum0, sum1, sum2, sum3};
        for (int distance = firstDistance; distance < firstDistance + 4; distance++) {
            totals[distance] =
                    sums[distance - firstDistance] + sumProducts(values, distance, end, values.length - distance);
        }
    }

    static double sumProducts(double[] values, int distance, int start, int end) {
        double evenSum = 0;
        double oddSum = 0;
        int i = start;
        for (; i + 1 < end; i += 2) {
            evenSum += values[i] * values[i + distance];
            oddSum += values[i + 1] * values[i + 1 + distance];
        }
        return evenSum + oddSum + (i < end ? values[i] * values[i + distance] : 0);
    }

    static double sumRange(double[] values, int start, int end) {
        double evenSum = 0;
        double oddSum = 0;
        int i = start;
        for (; i + 1 < end; i += 2) {
            evenSum += values[i];
            oddSum += values[i + 1];
        }
        return evenSum + oddSum + (i < end ? values[i] : 0);
    }
}
