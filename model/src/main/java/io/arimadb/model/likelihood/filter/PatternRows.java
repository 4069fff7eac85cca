package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.ZERO;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.addMultiple;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.multiplyAdd;
import static io.arimadb.model.likelihood.filter.PatternTree.ROOT;
import static io.arimadb.model.likelihood.filter.ResidualBasis.CORE_SIZE;
import static java.lang.Math.fma;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Eliminates the rows of a {@link PatternTree} for the {@link PatternTransfer}s of its patterns, and differentiates those. Thread-safe. */
final class PatternRows {
    // A node's record starts with its gains for PatternLanes. The other parts hold for the rows from the node's on.
    private static final int COVARIANCE_OFFSET = PatternLanes.GAIN_COUNT;
    private static final int LOG_DETERMINANT_OFFSET = COVARIANCE_OFFSET + CoreMatrices.LENGTH;
    /** The record of {@link ClusterRows}. */
    private static final int ROW_OFFSET = LOG_DETERMINANT_OFFSET + 1;

    final PatternLanes lanes;

    private final ResidualBasis basis;
    private final PatternTree tree;
    private final double[] tape;
    private final int size;
    private final int recordLength;
    /** {@code M}. */
    private final int matrixOffset;
    /** The derivative of {@code y} by the state, with a row for each element of the state. */
    private final int responseOffset;

    /** Those of a cluster of the last pattern, if no other missing row is within the decay length. */
    private final Supplier<BasisDerivatives> isolatedDerivatives = Suppliers.memoize(this::smoothIsolatedCluster);

    /** The sums over the clusters of one pattern of the smoothed covariances of their {@code x} and {@code z}, as {@link CoreMatrices}. */
    record Covariances(double[] state, double[] multiplierByState, double[] multiplier) {
        static Covariances createZero() {
            return new Covariances(
                    new double[CoreMatrices.LENGTH], new double[CoreMatrices.LENGTH], new double[CoreMatrices.LENGTH]);
        }

        boolean isNegligible() {
            double trace = 0;
            for (int index = 0; index < CoreMatrices.LENGTH; index += CORE_SIZE + 1) {
                trace += Math.abs(state[index]) + Math.abs(multiplier[index]);
            }
            return trace < ClusterFilter.NEGLIGIBLE_TRACE;
        }
    }

    /** The clusters whose first row is {@code node}, with {@code sign} times their covariances. */
    record Clusters(int node, int count, Covariances covariances) {}

    /** Overwrites {@link #getTapeLength} elements of {@code tape}, and keeps it. */
    PatternRows(ResidualBasis basis, PatternTree tree, double[] tape) {
        this.basis = basis;
        this.tree = tree;
        this.tape = tape;
        size = basis.size;
        recordLength = getTapeLength(1, size);
        matrixOffset = ROW_OFFSET + ClusterRows.getTapeLength(size);
        responseOffset = matrixOffset + size * WIDTH;
        lanes = new PatternLanes(basis, tape, recordLength);
        eliminateRows();
    }

    static int getTapeLength(int nodeCount, int size) {
        return nodeCount * (ROW_OFFSET + ClusterRows.getTapeLength(size) + 2 * size * WIDTH);
    }

    /** Returns that of the pattern whose first row is {@code node}. */
    PatternTransfer getTransfer(int node) {
        int t = node * recordLength;
        PatternTransfer transfer = new PatternTransfer(
                new double[CoreMatrices.LENGTH],
                new double[CoreMatrices.LENGTH],
                new double[CoreMatrices.LENGTH],
                Arrays.copyOfRange(tape, t + COVARIANCE_OFFSET, t + LOG_DETERMINANT_OFFSET),
                tape[t + LOG_DETERMINANT_OFFSET]);
        CoreMatrices.readBlock(tape, t + matrixOffset + basis.coreIndex, transfer.information());
        CoreMatrices.readBlock(tape, t + responseOffset + basis.lagCount * WIDTH, transfer.transposedTransition());
        CoreMatrices.transpose(transfer.transposedTransition(), transfer.transition());
        return transfer;
    }

    /** Adds {@code sign} times the derivatives of the log determinant. {@code patterns} has one element for each pattern of the tree. */
    void addDerivatives(List<Clusters> patterns, int sign, BasisDerivatives derivatives) {
        if (patterns.size() == 1 && patterns.getFirst().covariances.isNegligible()) {
            derivatives.addMultiple(sign * patterns.getFirst().count, isolatedDerivatives.get());
        } else {
            smoothRows(patterns, sign, derivatives);
        }
    }

    private void eliminateRows() {
        Arrays.fill(tape, 0, recordLength, 0);
        for (int i = 0; i < CORE_SIZE; i++) {
            tape[responseOffset + (basis.lagCount + i) * WIDTH + i] = 1;
        }
        ClusterRows rows = new ClusterRows(basis, tape);
        double[] matrix = new double[WIDTH * WIDTH];
        double[] laterResponse = new double[WIDTH * WIDTH];
        // Its row at size is the response to the correction.
        double[] response = new double[WIDTH * WIDTH];
        for (int node = ROOT + 1; node < tree.getNodeCount(); node++) {
            int t = node * recordLength;
            int parentIndex = tree.getParent(node) * recordLength;
            System.arraycopy(tape, parentIndex + matrixOffset, matrix, 0, size * WIDTH);
            System.arraycopy(tape, parentIndex + responseOffset, laterResponse, 0, size * WIDTH);
            System.arraycopy(
                    tape, parentIndex + COVARIANCE_OFFSET, tape, t + COVARIANCE_OFFSET, ROW_OFFSET - COVARIANCE_OFFSET);
            Arrays.fill(tape, t, t + PatternLanes.GAIN_COUNT, 0);
            rows.eliminateRow(t + ROW_OFFSET, tree.isMissing(node), matrix);
            multiplyAdd(basis.transposedStep, size + 1, laterResponse, ZERO, response);
            if (tree.isMissing(node)) {
                eliminateCorrection(t, response);
            }
            System.arraycopy(matrix, 0, tape, t + matrixOffset, size * WIDTH);
            System.arraycopy(response, 0, tape, t + responseOffset, size * WIDTH);
        }
    }

    private void eliminateCorrection(int t, double[] response) {
        double weight = tape[t + ROW_OFFSET + size];
        int lastRowIndex = size * WIDTH;
        tape[t + LOG_DETERMINANT_OFFSET] -= StrictMath.log(weight);
        tape[t + PatternLanes.WEIGHT_OFFSET] = weight;
        for (int i = 0; i < size; i++) {
            tape[t + PatternLanes.MULTIPLIER_OFFSET - size + i] = tape[t + ROW_OFFSET + i];
            addMultiple(response, i * WIDTH, -tape[t + ROW_OFFSET + i], response, lastRowIndex);
        }
        for (int i = 0; i < CORE_SIZE; i++) {
            tape[t + PatternLanes.MULTIPLIER_OFFSET + i] = -weight * response[lastRowIndex + i];
            for (int j = 0; j < CORE_SIZE; j++) {
                tape[t + COVARIANCE_OFFSET + i * CORE_SIZE + j] +=
                        weight * (response[lastRowIndex + i] * response[lastRowIndex + j]);
            }
        }
    }

    private BasisDerivatives smoothIsolatedCluster() {
        BasisDerivatives derivatives = new BasisDerivatives();
        smoothRows(List.of(new Clusters(tree.getNodeCount() - 1, 1, Covariances.createZero())), 1, derivatives);
        return derivatives;
    }

    /** The steps are linear in the covariances, so a row that patterns share runs once, on their sum. */
    private void smoothRows(List<Clusters> patterns, int sign, BasisDerivatives derivatives) {
        @Nullable Smoothing[] smoothings = new Smoothing[tree.getNodeCount()];
        for (Clusters clusters : patterns) {
            smoothings[clusters.node] = new Smoothing(clusters.covariances, sign * clusters.count);
        }
        RowSmoother smoother = new RowSmoother(derivatives);
        PaddedMatrices.prefetchRows(tape, 0, tree.getNodeCount() * recordLength, smoother.stateProducts);
        for (int node = smoothings.length - 1; node > ROOT; node--) {
            Smoothing smoothing = smoothings[node];
            if (smoothing != null) {
                smoother.smoothRow(node, smoothing);
                Smoothing sibling = smoothings[tree.getParent(node)];
                smoothings[tree.getParent(node)] = sibling == null ? smoothing : sibling.add(smoothing);
            }
        }
    }

    /** The sums of the smoothed covariances and of the signs of the clusters that pass through a node. */
    private final class Smoothing {
        final double[] state = new double[WIDTH * WIDTH];
        /** The covariance of the multiplier with the state, and with the correction in the column at size. */
        final double[] cross = new double[WIDTH * WIDTH];

        final double[] multiplier;
        int signSum;

        Smoothing(Covariances covariances, int signSum) {
            this.signSum = signSum;
            CoreMatrices.writeBlock(covariances.state, state, basis.coreIndex);
            CoreMatrices.writeBlock(covariances.multiplierByState, cross, basis.lagCount);
            multiplier = covariances.multiplier.clone();
        }

        /** Returns this. */
        Smoothing add(Smoothing other) {
            for (int index = 0; index < size * WIDTH; index += WIDTH) {
                addMultiple(state, index, 1, other.state, index);
                addMultiple(cross, index, 1, other.cross, index);
            }
            CoreMatrices.addMultiple(multiplier, 1, other.multiplier);
            signSum += other.signSum;
            return this;
        }
    }

    /** Has the buffers of one sweep. */
    private final class RowSmoother {
        final BasisDerivatives derivatives;
        final ClusterRows rows = new ClusterRows(basis, tape);
        final double[] nextCross = new double[CORE_SIZE * WIDTH];
        final double[] gain = new double[WIDTH];
        final double[] stateProducts = new double[WIDTH];
        final double[] multiplierProducts = new double[CORE_SIZE];

        RowSmoother(BasisDerivatives derivatives) {
            this.derivatives = derivatives;
        }

        /** Replaces the {@code smoothing} before the row of {@code node} by that after it. */
        void smoothRow(int node, Smoothing smoothing) {
            int t = node * recordLength;
            double[] cross = smoothing.cross;
            if (tree.isMissing(node)) {
                System.arraycopy(tape, t + PatternLanes.MULTIPLIER_OFFSET, gain, 0, CORE_SIZE);
                multiplyAdd(gain, 1, cross, ZERO, stateProducts);
                CoreMatrices.transformVector(smoothing.multiplier, gain, ZERO, multiplierProducts);
                double variance = 0;
                for (int i = 0; i < CORE_SIZE; i++) {
                    double product =
                            multiplierProducts[i] + PaddedMatrices.computeDot(tape, t + ROW_OFFSET, cross, i * WIDTH);
                    cross[i * WIDTH + size] = -product;
                    variance = fma(gain[i], product, variance);
                }
                rows.extendCovariance(
                        t + ROW_OFFSET, smoothing.state, smoothing.signSum, stateProducts, variance, derivatives);
            }
            rows.propagateCovariance(t + ROW_OFFSET, smoothing.state, derivatives);
            int responseIndex = tree.getParent(node) * recordLength + responseOffset;
            multiplyAdd(tape, responseIndex, size, cross, derivatives.byStep, 0, derivatives.byStep, 0);
            multiplyAdd(cross, CORE_SIZE, basis.transposedStep, ZERO, nextCross);
            System.arraycopy(nextCross, 0, cross, 0, nextCross.length);
        }
    }
}
