package io.arimadb.model.draw;

import io.arimadb.common.Blocking;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * A least-squares autoregression with an intercept, on a subset of the lags.
 *
 * @param lags ascending from 0
 * @param weights one for each lag, the first being 1. A residual is the weighted sum of the values minus {@code intercept}
 * @param deviation the root mean square of the residuals. The error of the weights adds the variance that it lacks
 */
record Autoregression(int[] lags, double[] weights, double intercept, double deviation) {
    private static final int MIN_TOEPLITZ_LENGTH = 8;

    /** Requires the sums of nearly centered values, with more equations than lags. Overwrites their products. */
    static Autoregression fit(LaggedSums sums, int[] lags) {
        int equationCount = sums.equationCount();
        double[] means = new double[lags.length];
        for (int i = 0; i < lags.length; i++) {
            means[i] = sums.sums()[i] / equationCount;
        }
        double[][] covariances = sums.products();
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
        double sumOfSquares = covariances[0][0] - WindowSums.sumProducts(rightSide, 0, 0, rightSide.length);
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

    /**
     * Fits weights that are linear between adjacent {@code knots}, and 0 at the last.
     *
     * @param sums for all lags below the last knot
     * @param knots ascending lags, starting with 0 and 1
     */
    static Autoregression fitPiecewiseLinear(LaggedSums sums, int[] knots) {
        int lagCount = knots[knots.length - 1];
        double[][] basis = new double[knots.length][lagCount];
        for (int knot = 0; knot < knots.length - 1; knot++) {
            for (int lag = knots[knot]; lag < knots[knot + 1]; lag++) {
                basis[knot + 1][lag] = (double) (lag - knots[knot]) / (knots[knot + 1] - knots[knot]);
                basis[knot][lag] = 1 - basis[knot + 1][lag];
            }
        }
        Autoregression atKnots =
                fit(sums.combineLags(Arrays.copyOf(basis, knots.length - 1)), Arrays.copyOf(knots, knots.length - 1));
        double[] weights = new double[lagCount];
        for (int knot = 0; knot < atKnots.weights.length; knot++) {
            for (int lag = 0; lag < lagCount; lag++) {
                weights[lag] += atKnots.weights[knot] * basis[knot][lag];
            }
        }
        return new Autoregression(
                IntStream.range(0, lagCount).toArray(), weights, atKnots.intercept, atKnots.deviation);
    }

    private int getMaxLag() {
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

    /**
     * Replaces the values at {@code missingRows} with a draw from their distribution given the others among the first {@code count}.
     * The residuals are linear in those values, whose precision matrix is thus banded. The rows before the last lag keep their values.
     *
     * @param noise gives a standard normal value for each index of {@code missingRows}
     * @return the logarithm of that matrix's determinant
     */
    double redrawValues(double[] values, int count, int[] missingRows, IntToDoubleFunction noise) {
        int[] firstColumns = findFirstColumns(missingRows);
        return ProfileCholesky.callWithPrecisionMatrix(firstColumns, precision -> {
            double[] steps = drawSteps(values, count, missingRows, noise, firstColumns, precision);
            for (int i = 0; i < steps.length; i++) {
                values[missingRows[i]] += steps[i];
            }
            return precision.computeLogDeterminant();
        });
    }

    /**
     * Returns -2 times the log-likelihood of the readings from {@code firstRow} up to {@code count}, given the earlier values. The missing
     * values are integrated out, and a term that depends only on the number of readings is omitted.
     *
     * @param firstRow at least the last lag
     */
    double computeDeviance(double[] values, int firstRow, int count, int[] missingRows) {
        int offset = firstRow - getMaxLag();
        double[] means = Arrays.copyOfRange(values, offset, count);
        int[] rows = Arrays.stream(missingRows)
                .filter(row -> row >= firstRow)
                .map(row -> row - offset)
                .toArray();
        double logDeterminant = redrawValues(means, means.length, rows, _ -> 0);
        double[] residuals = computeResiduals(means, getMaxLag(), means.length);
        double sumOfSquares = WindowSums.sumProducts(residuals, 0, 0, residuals.length);
        return (residuals.length - rows.length) * StrictMath.log(sumOfSquares) + logDeterminant;
    }

    private double[] computeResiduals(double[] values, int start, int end) {
        double[] residuals = new double[end - start];
        Arrays.fill(residuals, -intercept);
        for (int i = 0; i < lags.length; i++) {
            int offset = start - lags[i];
            for (int row = 0; row < residuals.length; row++) {
                residuals[row] += weights[i] * values[offset + row];
            }
        }
        return residuals;
    }

    /** Returns what {@link #redrawValues} adds to each missing value. {@code precision} is a zero matrix with the profile {@code firstColumns}. */
    private double[] drawSteps(
            double[] values,
            int count,
            int[] missingRows,
            IntToDoubleFunction noise,
            int[] firstColumns,
            ProfileCholesky precision) {
        int maxLag = getMaxLag();
        double[] polynomial = getPolynomial(0);
        double[] weightProducts = new double[maxLag + 1];
        for (int i = 0; i < lags.length; i++) {
            for (int j = 0; j <= i; j++) {
                weightProducts[lags[i] - lags[j]] += weights[i] * weights[j];
            }
        }
        int[] distances = listNonzeroIndexes(weightProducts);
        double offset = intercept * WindowSums.sumRange(weights, 0, weights.length);
        double[] lastResiduals = computeResiduals(values, Math.max(maxLag, count - maxLag), count);
        double[] steps = new double[missingRows.length];
        for (int i = 0, toeplitzEnd = 0; i < steps.length; i++) {
            Blocking.checkInterrupted();
            int row = missingRows[i];
            if (row < maxLag) {
                continue;
            }
            int residualCount = count - row;
            steps[i] = residualCount > maxLag
                    ? offset - filterSymmetrically(values, row, weightProducts, distances)
                    : -computeLastGradient(lastResiduals, residualCount);
            if (firstColumns[i] == i) {
                toeplitzEnd = findToeplitzEnd(missingRows, i, count);
                if (toeplitzEnd > i) {
                    precision.factorizeToeplitz(i, toeplitzEnd, weightProducts);
                }
            }
            if (i < toeplitzEnd) {
                continue;
            }
            for (int j = i; j >= firstColumns[i] && missingRows[j] >= maxLag; j--) {
                int distance = row - missingRows[j];
                precision.addEntry(
                        i,
                        j,
                        residualCount > maxLag - distance
                                ? weightProducts[distance]
                                : WindowSums.sumProducts(polynomial, distance, 0, residualCount));
            }
            precision.factorizeRows(i, i + 1);
        }
        precision.solveLower(steps);
        for (int i = 0; i < steps.length; i++) {
            steps[i] += deviation * noise.applyAsDouble(i);
        }
        precision.solveUpper(steps);
        return steps;
    }

    /** {@code distances} lists the nonzero {@code taps}, the first of which is at distance 0. */
    private static double filterSymmetrically(double[] values, int row, double[] taps, int[] distances) {
        double sum = taps[0] * values[row];
        for (int i = 1; i < distances.length; i++) {
            sum += taps[distances[i]] * (values[row - distances[i]] + values[row + distances[i]]);
        }
        return sum;
    }

    /** Returns half the derivative of the sum of squares by a value that enters only the last {@code residualCount} residuals. */
    private double computeLastGradient(double[] lastResiduals, int residualCount) {
        double gradient = 0;
        for (int k = 0; k < lags.length && lags[k] < residualCount; k++) {
            gradient += weights[k] * lastResiduals[lastResiduals.length - residualCount + lags[k]];
        }
        return gradient;
    }

    /** Returns the end of the run of missing rows from index {@code start} that have all their residuals, if it is long enough to pay. */
    private int findToeplitzEnd(int[] missingRows, int start, int count) {
        int end = start;
        while (end < missingRows.length
                && missingRows[end] - missingRows[start] == end - start
                && count - missingRows[end] > getMaxLag()) {
            end++;
        }
        return end - start >= MIN_TOEPLITZ_LENGTH ? end : start;
    }

    private int[] findFirstColumns(int[] missingRows) {
        int[] firstColumns = new int[missingRows.length];
        for (int i = 0, column = 0; i < firstColumns.length; i++) {
            while (missingRows[i] - missingRows[column] > getMaxLag()) {
                column++;
            }
            firstColumns[i] = column;
        }
        return firstColumns;
    }

    private static int[] listNonzeroIndexes(double[] values) {
        int[] indexes = new int[values.length];
        int count = 0;
        for (int i = 0; i < values.length; i++) {
            if (values[i] != 0) {
                indexes[count++] = i;
            }
        }
        return Arrays.copyOf(indexes, count);
    }

    /** Given this model of a series' differences minus {@code center}, returns the same model of the series. */
    Autoregression integrate(int differenceCount, double center) {
        double[] polynomial = getPolynomial(differenceCount);
        for (int pass = 0; pass < differenceCount; pass++) {
            for (int lag = polynomial.length - 1; lag > 0; lag--) {
                polynomial[lag] -= polynomial[lag - 1];
            }
        }
        int[] levelLags = listNonzeroIndexes(polynomial);
        double[] levelWeights = new double[levelLags.length];
        Arrays.setAll(levelWeights, i -> polynomial[levelLags[i]]);
        return new Autoregression(
                levelLags,
                levelWeights,
                intercept + center * WindowSums.sumRange(weights, 0, weights.length),
                deviation);
    }
}
