package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.ZERO;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.addMultiple;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.multiplyAdd;
import static io.arimadb.model.likelihood.filter.ResidualBasis.CORE_SIZE;
import static java.lang.Math.fma;

import io.arimadb.model.likelihood.filter.EventPlan.Pattern;

/**
 * The elimination of an interior cluster from an {@code M} of 0, which determines that from any other. The state is extended by a constant
 * <i>multiplier</i> {@code z}, which stands for {@code M y + m} at the cluster's end state {@code y}. With the core {@code x} of the start state:
 *
 * <pre>
 * y = transition x + covariance z + offset        start M = information + transition' P transition        P = (I - M covariance)^-1 M
 * </pre>
 *
 * Only the offset depends on the scores. Immutable: callers must not write to its arrays.
 */
final class PatternTransfer {
    static final int DOUBLES_PER_ROW = 2 * WIDTH * WIDTH + CORE_SIZE + PatternLanes.ROW_LENGTH;

    // As CoreMatrices.
    final double[] information = new double[CoreMatrices.LENGTH];
    final double[] transition = new double[CoreMatrices.LENGTH];
    final double[] transposedTransition = new double[CoreMatrices.LENGTH];
    final double[] covariance = new double[CoreMatrices.LENGTH];

    final double logDeterminant;
    final PatternLanes lanes;

    private final ResidualBasis basis;
    private final Pattern pattern;
    private final int size;
    private final int rowTapeLength;
    /** For each row its record of {@link ClusterRows}, and then the derivative of {@code y} by the state after it, with a row for each element of that. */
    private final double[] tape;

    /** For each row, the gain of the multiplier. */
    private final double[] multiplierGains;

    /** Those of a cluster with no other missing row within the decay length. */
    private final BasisDerivatives isolatedDerivatives = new BasisDerivatives();

    /** The sums over clusters of the smoothed covariances of their {@code x} and {@code z}, as {@link CoreMatrices}. */
    record Covariances(double[] state, double[] multiplierByState, double[] multiplier) {
        static Covariances createZero() {
            return new Covariances(
                    new double[CoreMatrices.LENGTH], new double[CoreMatrices.LENGTH], new double[CoreMatrices.LENGTH]);
        }
    }

    PatternTransfer(ResidualBasis basis, Pattern pattern) {
        this.basis = basis;
        this.pattern = pattern;
        size = basis.size;
        rowTapeLength = ClusterRows.getTapeLength(size) + size * WIDTH;
        tape = new double[pattern.rowCount() * rowTapeLength];
        multiplierGains = new double[pattern.rowCount() * CORE_SIZE];
        lanes = new PatternLanes(basis, pattern);
        logDeterminant = eliminateRows();
        CoreMatrices.transpose(transposedTransition, transition);
        smoothRows(Covariances.createZero(), 1, isolatedDerivatives);
    }

    /** Includes the buffers of a {@link PatternFilter}. */
    static long estimateDoubleCount(int rowCount) {
        return (rowCount + 4L) * DOUBLES_PER_ROW;
    }

    /** Adds the derivatives of the log determinant for clusters whose signs and {@code covariances} have the sums given. */
    void addDerivatives(Covariances covariances, int signSum, BasisDerivatives derivatives) {
        double trace = 0;
        for (int index = 0; index < CoreMatrices.LENGTH; index += CORE_SIZE + 1) {
            trace += Math.abs(covariances.state[index]) + Math.abs(covariances.multiplier[index]);
        }
        if (trace < ClusterFilter.NEGLIGIBLE_TRACE) {
            derivatives.addMultiple(signSum, isolatedDerivatives);
        } else {
            smoothRows(covariances, signSum, derivatives);
        }
    }

    /** Returns the log determinant. */
    private double eliminateRows() {
        ClusterRows rows = new ClusterRows(basis, tape);
        double[] matrix = new double[WIDTH * WIDTH];
        double[] response = new double[WIDTH * WIDTH];
        double[] earlierResponse = new double[WIDTH * WIDTH];
        for (int i = 0; i < CORE_SIZE; i++) {
            response[(basis.lagCount + i) * WIDTH + i] = 1;
        }
        double sum = 0;
        for (int row = 0, t = 0; row < pattern.rowCount(); row++, t += rowTapeLength) {
            rows.eliminateRow(t, pattern.isMissing(row), matrix);
            System.arraycopy(response, 0, tape, t + ClusterRows.getTapeLength(size), size * WIDTH);
            // The row at size is the response to the correction.
            multiplyAdd(basis.transposedStep, size + 1, response, ZERO, earlierResponse);
            if (pattern.isMissing(row)) {
                double weight = tape[t + size];
                sum -= StrictMath.log(weight);
                for (int i = 0; i < size; i++) {
                    addMultiple(earlierResponse, i * WIDTH, -tape[t + i], earlierResponse, size * WIDTH);
                }
                for (int i = 0; i < CORE_SIZE; i++) {
                    multiplierGains[row * CORE_SIZE + i] = -weight * earlierResponse[size * WIDTH + i];
                    for (int j = 0; j < CORE_SIZE; j++) {
                        covariance[i * CORE_SIZE + j] +=
                                weight * (earlierResponse[size * WIDTH + i] * earlierResponse[size * WIDTH + j]);
                    }
                }
                lanes.setGains(row, tape, t, multiplierGains);
            }
            System.arraycopy(earlierResponse, 0, response, 0, size * WIDTH);
        }
        CoreMatrices.readBlock(matrix, basis.coreIndex, information);
        CoreMatrices.readBlock(response, basis.lagCount * WIDTH, transposedTransition);
        return sum;
    }

    private void smoothRows(Covariances covariances, int signSum, BasisDerivatives derivatives) {
        ClusterRows rows = new ClusterRows(basis, tape);
        double[] stateCovariance = new double[WIDTH * WIDTH];
        CoreMatrices.writeBlock(covariances.state, stateCovariance, basis.coreIndex);
        // The covariance of the multiplier with the state, and with the correction in the column at size.
        double[] crossCovariance = new double[WIDTH * WIDTH];
        CoreMatrices.writeBlock(covariances.multiplierByState, crossCovariance, basis.lagCount);
        double[] next = new double[WIDTH * WIDTH];
        double[] gain = new double[WIDTH];
        double[] stateProducts = new double[WIDTH];
        double[] multiplierProducts = new double[CORE_SIZE];
        for (int row = pattern.rowCount() - 1; row >= 0; row--) {
            int t = row * rowTapeLength;
            if (pattern.isMissing(row)) {
                System.arraycopy(multiplierGains, row * CORE_SIZE, gain, 0, CORE_SIZE);
                multiplyAdd(gain, 1, crossCovariance, ZERO, stateProducts);
                CoreMatrices.transformVector(covariances.multiplier, gain, ZERO, multiplierProducts);
                double variance = 0;
                for (int i = 0; i < CORE_SIZE; i++) {
                    double product =
                            multiplierProducts[i] + PaddedMatrices.computeDot(tape, t, crossCovariance, i * WIDTH);
                    crossCovariance[i * WIDTH + size] = -product;
                    variance = fma(gain[i], product, variance);
                }
                rows.extendCovariance(t, stateCovariance, signSum, stateProducts, variance, derivatives);
            }
            rows.propagateCovariance(t, stateCovariance, derivatives);
            multiplyAdd(
                    tape,
                    t + ClusterRows.getTapeLength(size),
                    size,
                    crossCovariance,
                    derivatives.byStep,
                    0,
                    derivatives.byStep,
                    0);
            multiplyAdd(crossCovariance, CORE_SIZE, basis.transposedStep, ZERO, next);
            double[] previous = crossCovariance;
            crossCovariance = next;
            next = previous;
        }
    }
}
