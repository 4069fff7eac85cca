package io.arimadb.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.hipparchus.linear.MatrixUtils;

/**
 * The likelihood of docs/estimator.md by dense linear algebra, without a Kalman filter and without any code of the product. The
 * whitened residuals of a segment are linear in its missing readings, which generalized least squares integrates out.
 */
public final class LikelihoodOracle {
    private static final Pattern FACTOR = Pattern.compile("\\((\\d+),(\\d+),(\\d+)\\)(?:\\[(\\d+)])?");
    private static final double LAG_VARIANCE = 1e6;
    /** A column of small integers that keeps less is a combination of the earlier ones. */
    private static final double MIN_SQUARE = 1e-18;

    private static final int IMPULSE_RESPONSE_LENGTH = 4000;

    private record Factor(int p, int d, int q, int period) {}

    /** The terms of the likelihood. {@code observationCount} includes the readings that serve only as AR lags. */
    public record Sums(double sumOfSquares, double logDeterminant, int residualCount, int observationCount) {
        public double getResidualVariance() {
            return sumOfSquares / residualCount;
        }

        public double getLogLikelihood() {
            return -0.5 * (observationCount * (1 + Math.log(2 * Math.PI * getResidualVariance())) + logDeterminant);
        }

        /** Returns what a fit minimizes, per residual. */
        public double getLoss() {
            return 0.5 * (Math.log(sumOfSquares) + logDeterminant / residualCount);
        }
    }

    /** The end of a Newton step, and the standard errors from its Hessian. */
    public record Estimate(double[] coefficients, double[] standardErrors) {}

    private final List<Factor> factors = new ArrayList<>();
    private final List<double[]> segments = new ArrayList<>();
    private final boolean isExact;

    /** {@code readings} has NaN for each missing reading. {@code isExact} gives the first segment a stationary start too. */
    public LikelihoodOracle(double[] readings, String order, boolean isExact) {
        this.isExact = isExact;
        for (Matcher matcher = FACTOR.matcher(order); matcher.find(); ) {
            factors.add(new Factor(
                    Integer.parseInt(matcher.group(1)),
                    Integer.parseInt(matcher.group(2)),
                    Integer.parseInt(matcher.group(3)),
                    matcher.group(4) == null ? 1 : Integer.parseInt(matcher.group(4))));
        }
        int maxGapLength = Math.max(
                factors.stream().mapToInt(Factor::d).sum() < 3 ? 256 : 64,
                8 * factors.getLast().period());
        int start = 0;
        for (int row = 1, previous = 0; row < readings.length; row++) {
            if (!Double.isNaN(readings[row])) {
                if (row - previous - 1 > maxGapLength) {
                    segments.add(Arrays.copyOfRange(readings, start, previous + 1));
                    start = row;
                }
                previous = row;
            }
        }
        segments.add(Arrays.copyOfRange(readings, start, readings.length));
    }

    public Sums computeSums(double[] coefficients) {
        List<Sums> parts = IntStream.range(0, segments.size())
                .mapToObj(index -> sumSegment(segments.get(index), coefficients, isExact || index > 0))
                .toList();
        return new Sums(
                parts.stream().mapToDouble(Sums::sumOfSquares).sum(),
                parts.stream().mapToDouble(Sums::logDeterminant).sum(),
                parts.stream().mapToInt(Sums::residualCount).sum(),
                parts.stream().mapToInt(Sums::observationCount).sum());
    }

    /** Takes one Newton step from {@code coefficients}, with derivatives from central differences over {@code delta}. */
    public Estimate stepFrom(double[] coefficients, double delta) {
        int dimension = coefficients.length;
        Sums center = computeSums(coefficients);
        double[] gradient = new double[dimension];
        double[] curvatures = new double[dimension];
        double[][] hessian = new double[dimension][dimension];
        for (int i = 0; i < dimension; i++) {
            double above = computeLoss(coefficients, i, i, delta / 2);
            double below = computeLoss(coefficients, i, i, -delta / 2);
            double outerChange = computeLoss(coefficients, i, i, delta) - computeLoss(coefficients, i, i, -delta);
            gradient[i] = (8 * (above - below) - outerChange) / (12 * delta);
            curvatures[i] = above + below - 2 * center.getLoss();
            hessian[i][i] = curvatures[i] / (delta * delta);
            for (int j = 0; j < i; j++) {
                double diagonal = computeLoss(coefficients, i, j, delta)
                        + computeLoss(coefficients, i, j, -delta)
                        - 2 * center.getLoss();
                hessian[i][j] = (diagonal - curvatures[i] - curvatures[j]) / (2 * delta * delta);
                hessian[j][i] = hessian[i][j];
            }
        }
        var inverse = MatrixUtils.inverse(MatrixUtils.createRealMatrix(hessian));
        double[] step = inverse.operate(gradient);
        return new Estimate(
                IntStream.range(0, dimension)
                        .mapToDouble(i -> coefficients[i] - step[i])
                        .toArray(),
                IntStream.range(0, dimension)
                        .mapToDouble(i -> Math.sqrt(inverse.getEntry(i, i) / center.observationCount))
                        .toArray());
    }

    private double computeLoss(double[] coefficients, int firstIndex, int secondIndex, double change) {
        double[] moved = coefficients.clone();
        moved[firstIndex] += change;
        moved[secondIndex] += change;
        return computeSums(moved).getLoss();
    }

    private Sums sumSegment(double[] readings, double[] coefficients, boolean isStationary) {
        double[] ar = {1};
        double[] ma = {1};
        double[] differences = {1};
        int offset = 0;
        for (Factor factor : factors) {
            ar = multiplyFactor(ar, Arrays.copyOfRange(coefficients, offset, offset + factor.p), -1, factor.period);
            offset += factor.p;
            ma = multiplyFactor(ma, Arrays.copyOfRange(coefficients, offset, offset + factor.q), 1, factor.period);
            offset += factor.q;
            for (int i = 0; i < factor.d; i++) {
                differences = multiplyFactor(differences, new double[] {1}, -1, factor.period);
            }
        }
        int arLagCount = isStationary ? 0 : ar.length - 1;
        int lagCount = arLagCount + differences.length - 1;
        int length = readings.length - lagCount;
        if (length <= 0) {
            return new Sums(0, 0, 0, isStationary ? 0 : sumSegment(readings, coefficients, true).residualCount);
        }
        int[] unknownRows = IntStream.range(arLagCount, readings.length)
                .filter(row -> Double.isNaN(readings[row]))
                .toArray();
        double[][] columns = new double[unknownRows.length + 1][];
        for (int i = 0; i < unknownRows.length; i++) {
            double[] indicator = new double[readings.length];
            indicator[unknownRows[i]] = 1;
            columns[i] = applyFilter(differences, indicator);
        }
        int undeterminedCount = countDependentColumns(Arrays.copyOf(columns, unknownRows.length), arLagCount);
        if (undeterminedCount > 0 && !isStationary) {
            return sumSegment(readings, coefficients, true);
        }
        double mean = offset < coefficients.length ? coefficients[offset] : 0;
        columns[unknownRows.length] = Arrays.stream(applyFilter(differences, interpolateGaps(readings)))
                .map(value -> value - mean)
                .toArray();
        double logDeterminant = undeterminedCount * Math.log(LAG_VARIANCE);
        if (isStationary) {
            logDeterminant += whitenColumns(columns, computeAutocovariances(ar, ma, length));
        } else {
            for (int i = 0; i < columns.length; i++) {
                columns[i] = applyInverseFilter(ma, applyFilter(ar, columns[i]));
            }
        }
        for (int i = 0; i < columns.length; i++) {
            columns[i] = Arrays.copyOf(columns[i], length + lagCount);
            if (i < unknownRows.length && unknownRows[i] < lagCount) {
                columns[i][length + unknownRows[i]] = 1 / Math.sqrt(LAG_VARIANCE);
            }
        }
        double[] squares = orthogonalizeColumns(columns);
        int residualCount = length - unknownRows.length + undeterminedCount;
        return new Sums(
                squares[unknownRows.length],
                logDeterminant
                        + Arrays.stream(squares, 0, unknownRows.length)
                                .map(Math::log)
                                .sum(),
                residualCount,
                residualCount
                        + (int) Arrays.stream(readings, 0, arLagCount)
                                .filter(Double::isFinite)
                                .count());
    }

    /** Returns the number of combinations of the missing readings that change no difference from {@code firstRow} on. */
    private static int countDependentColumns(double[][] columns, int firstRow) {
        double[][] rows = Arrays.stream(columns)
                .map(column -> Arrays.copyOfRange(column, firstRow, column.length))
                .toArray(double[][]::new);
        return (int) Arrays.stream(orthogonalizeColumns(rows))
                .filter(square -> square < MIN_SQUARE)
                .count();
    }

    /** Multiplies each column by the inverse Cholesky factor of a Toeplitz covariance, and returns its log determinant. */
    private static double whitenColumns(double[][] columns, double[] autocovariances) {
        int length = autocovariances.length;
        double[][] lower = new double[length][];
        double logDeterminant = 0;
        for (int i = 0; i < length; i++) {
            lower[i] = new double[i + 1];
            for (int j = 0; j <= i; j++) {
                double remainder = autocovariances[i - j] - computeDot(lower[i], lower[j], j);
                lower[i][j] = j < i ? remainder / lower[j][j] : Math.sqrt(remainder);
            }
            logDeterminant += 2 * Math.log(lower[i][i]);
            for (double[] column : columns) {
                column[i] = (column[i] - computeDot(lower[i], column, i)) / lower[i][i];
            }
        }
        return logDeterminant;
    }

    /** Modified Gram-Schmidt. Returns the squared length of each column after the projection on the earlier ones is removed. */
    private static double[] orthogonalizeColumns(double[][] columns) {
        double[] squares = new double[columns.length];
        for (int i = 0; i < columns.length; i++) {
            double[] column = columns[i];
            for (int j = 0; j < i; j++) {
                double weight =
                        squares[j] < MIN_SQUARE ? 0 : computeDot(column, columns[j], column.length) / squares[j];
                for (int row = 0; row < column.length; row++) {
                    column[row] -= weight * columns[j][row];
                }
            }
            squares[i] = Arrays.stream(column).map(value -> value * value).sum();
        }
        return squares;
    }

    private static double[] computeAutocovariances(double[] ar, double[] ma, int lagCount) {
        double[] response = applyInverseFilter(ar, Arrays.copyOf(ma, IMPULSE_RESPONSE_LENGTH + lagCount));
        return IntStream.range(0, lagCount)
                .mapToDouble(lag -> computeDot(
                        response, Arrays.copyOfRange(response, lag, response.length), IMPULSE_RESPONSE_LENGTH))
                .toArray();
    }

    private static double[] interpolateGaps(double[] readings) {
        double[] values = readings.clone();
        for (int row = 1, previous = 0; row < values.length; row++) {
            if (!Double.isNaN(readings[row])) {
                for (int gapRow = previous + 1; gapRow < row; gapRow++) {
                    double weight = (double) (gapRow - previous) / (row - previous);
                    values[gapRow] = (1 - weight) * readings[previous] + weight * readings[row];
                }
                previous = row;
            }
        }
        return values;
    }

    private static double[] multiplyFactor(double[] polynomial, double[] terms, int sign, int period) {
        double[] product = Arrays.copyOf(polynomial, polynomial.length + terms.length * period);
        for (int term = 0; term < terms.length; term++) {
            for (int lag = 0; lag < polynomial.length; lag++) {
                product[lag + (term + 1) * period] += sign * terms[term] * polynomial[lag];
            }
        }
        return product;
    }

    /** Omits the rows that lack a lag. */
    private static double[] applyFilter(double[] polynomial, double[] input) {
        double[] output = new double[input.length - polynomial.length + 1];
        for (int lag = 0; lag < polynomial.length; lag++) {
            for (int row = 0; row < output.length; row++) {
                output[row] += polynomial[lag] * input[row + polynomial.length - 1 - lag];
            }
        }
        return output;
    }

    /** Flushes subnormal numbers, whose arithmetic is slow, to 0. */
    private static double[] applyInverseFilter(double[] polynomial, double[] input) {
        double[] output = input.clone();
        for (int row = 0; row < output.length; row++) {
            for (int lag = 1; lag < polynomial.length && lag <= row; lag++) {
                output[row] -= polynomial[lag] * output[row - lag];
            }
            output[row] = Math.abs(output[row]) < 1e-100 ? 0 : output[row];
        }
        return output;
    }

    private static double computeDot(double[] left, double[] right, int length) {
        double sum = 0;
        for (int i = 0; i < length; i++) {
            sum += left[i] * right[i];
        }
        return sum;
    }
}
