package io.arimadb.benchmarks.survey;

import io.arimadb.model.Order;
import java.util.Arrays;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.util.MathArrays;

/**
 * A textbook Kalman filter of several columns with the same missing rows, for the {@link SurveyOracle}. It uses no arithmetic of the estimator.
 * As in R's {@code arima}, the state is that of the differenced process in Harvey's form, followed by the last values, newest first.
 */
final class OracleFilter {
    /** This many squarings sum the stationary covariance over 2^40 rows. */
    private static final int DOUBLING_COUNT = 40;

    /** Subnormal numbers are slow. */
    private static final double MIN_MAGNITUDE = 1e-100;

    private final double[] ar;
    private final double[] ma;
    private final double[] differencing;
    private final int armaSize;
    private final int size;

    /** The sums of a segment: the products of the columns' standardized errors, the logarithms of their variances, and their count. */
    record Sums(RealMatrix products, double logDeterminant, int count) {}

    OracleFilter(Order order, double[] coefficients) {
        double[] arProduct = {1};
        double[] maProduct = {1};
        double[] differenceProduct = {1};
        int offset = 0;
        for (Order.Factor factor : order.factors()) {
            int period = factor.period();
            arProduct = multiplyFactor(
                    arProduct, Arrays.copyOfRange(coefficients, offset, offset + factor.p()), -1, period);
            offset += factor.p();
            maProduct =
                    multiplyFactor(maProduct, Arrays.copyOfRange(coefficients, offset, offset + factor.q()), 1, period);
            offset += factor.q();
            for (int i = 0; i < factor.d(); i++) {
                differenceProduct = multiplyFactor(differenceProduct, new double[] {1}, -1, period);
            }
        }
        armaSize = Math.max(arProduct.length - 1, maProduct.length);
        ar = Arrays.copyOf(arProduct, armaSize + 1);
        ma = Arrays.copyOf(maProduct, armaSize);
        differencing = differenceProduct;
        size = armaSize + differencing.length - 1;
    }

    /** Returns the values whose residuals are {@code noise}. */
    double[] simulateValues(double[] noise) {
        double[] state = new double[size];
        double[] values = new double[noise.length];
        for (int row = 0; row < values.length; row++) {
            for (int i = 0; i < armaSize; i++) {
                state[i] += ma[i] * noise[row];
            }
            values[row] = predictValue(state, 0);
            advanceState(state, 0);
        }
        return values;
    }

    /**
     * Filters the rows from {@code lagCount} on. The earlier ones are lags. The state holds only the distances from the columns' values, whose
     * differences act as an input, so that the level of an integrated series costs no digits.
     *
     * @param columns each is 0 after its last element
     * @param means of each column's differences
     */
    Sums filterSegment(boolean[] isReading, double[][] columns, double[] means, int lagCount, boolean isStationary) {
        double[][] states = new double[columns.length][];
        Arrays.setAll(states, column -> computeStartState(columns[column], means[column], lagCount));
        double[][] covariance = isStationary ? computeStationaryCovariance() : addNoise(new double[size][size]);
        double[][] products = new double[columns.length][columns.length];
        double[] errors = new double[columns.length];
        double[] inputs = new double[columns.length];
        double[] gain = new double[size];
        double logDeterminant = 0;
        int count = 0;
        for (int row = lagCount; row < isReading.length; row++) {
            for (int column = 0; column < columns.length; column++) {
                inputs[column] = means[column] - computeDifference(columns[column], row);
            }
            if (isReading[row]) {
                Arrays.setAll(gain, i -> predictValue(covariance[i], 0));
                double variance = predictValue(gain, 0);
                for (int column = 0; column < columns.length; column++) {
                    errors[column] = -predictValue(states[column], inputs[column]);
                    addMultiple(states[column], errors[column] / variance, gain);
                }
                for (int column = 0; column < columns.length; column++) {
                    addMultiple(products[column], errors[column] / variance, errors);
                }
                for (int i = 0; i < size; i++) {
                    addMultiple(covariance[i], -gain[i] / variance, gain);
                }
                logDeterminant += Math.log(variance);
                count++;
            }
            for (int column = 0; column < columns.length; column++) {
                advanceState(states[column], inputs[column]);
            }
            advanceCovariance(covariance);
        }
        return new Sums(MatrixUtils.createRealMatrix(products), logDeterminant, count);
    }

    /** The lags beyond those of the differencing are AR lags, with residuals of 0. */
    private double[] computeStartState(double[] values, double mean, int lagCount) {
        double[] state = new double[size];
        for (int row = differencing.length - 1; row < lagCount; row++) {
            state[0] = computeDifference(values, row) - mean;
            advanceState(state, -state[0]);
        }
        return state;
    }

    private double computeDifference(double[] values, int row) {
        double difference = 0;
        for (int lag = Math.max(0, row + 1 - values.length); lag < differencing.length; lag++) {
            difference += differencing[lag] * values[row - lag];
        }
        return difference;
    }

    private double[][] computeStationaryCovariance() {
        RealMatrix power = MatrixUtils.createRealMatrix(size, size);
        for (int i = 0; i < armaSize; i++) {
            power.setEntry(i, 0, -ar[i + 1]);
            if (i + 1 < armaSize) {
                power.setEntry(i, i + 1, 1);
            }
        }
        RealMatrix sum = MatrixUtils.createRealMatrix(addNoise(new double[size][size]));
        for (int i = 0; i < DOUBLING_COUNT && power.getNorm1() > MIN_MAGNITUDE; i++) {
            sum = sum.add(power.multiply(sum).multiplyTransposed(power));
            power = power.multiply(power);
        }
        return sum.getData();
    }

    private double predictValue(double[] state, double mean) {
        double value = state[0] + mean;
        for (int lag = 1; lag < differencing.length; lag++) {
            value -= differencing[lag] * state[armaSize + lag - 1];
        }
        return value;
    }

    private void advanceState(double[] state, double mean) {
        double value = predictValue(state, mean);
        double difference = state[0];
        for (int i = 0; i < armaSize; i++) {
            state[i] = (i + 1 < armaSize ? state[i + 1] : 0) - ar[i + 1] * difference;
        }
        if (size > armaSize) {
            System.arraycopy(state, armaSize, state, armaSize + 1, size - armaSize - 1);
            state[armaSize] = value;
        }
    }

    private void advanceCovariance(double[][] covariance) {
        for (int side = 0; side < 2; side++) {
            for (int i = 0; i < size; i++) {
                advanceState(covariance[i], 0);
            }
            for (int i = 0; i < size; i++) {
                for (int j = 0; j < i; j++) {
                    double upper = covariance[j][i];
                    covariance[j][i] = side == 0 ? covariance[i][j] : upper;
                    covariance[i][j] = upper;
                }
            }
        }
        addNoise(covariance);
    }

    private double[][] addNoise(double[][] covariance) {
        for (int i = 0; i < armaSize; i++) {
            addMultiple(covariance[i], ma[i], ma);
        }
        return covariance;
    }

    private static void addMultiple(double[] target, double factor, double[] source) {
        for (int i = 0; i < source.length; i++) {
            double sum = target[i] + factor * source[i];
            target[i] = Math.abs(sum) < MIN_MAGNITUDE ? 0 : sum;
        }
    }

    private static double[] multiplyFactor(double[] polynomial, double[] terms, int sign, int period) {
        double[] factor = new double[1 + terms.length * period];
        Arrays.setAll(factor, lag -> lag == 0 ? 1 : lag % period == 0 ? sign * terms[lag / period - 1] : 0);
        return MathArrays.convolve(polynomial, factor);
    }
}
