package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.ZERO;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.addMultiple;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.multiplyAdd;

import io.arimadb.model.likelihood.filter.EventPlan.Pattern;
import java.util.HashMap;
import java.util.Map;

/**
 * Runs the {@linkplain EventPlan clusters} of an {@link InformationFilter} that have no {@link PatternFilter}, row by row. The matrices do not depend on
 * the values. So the clusters of one pattern share them where no other missing row is within the decay length. Not thread-safe.
 */
final class ClusterFilter {
    /** A matrix with a smaller trace is lost in the rounding errors of the next elimination. */
    static final double NEGLIGIBLE_TRACE = 1e-17;

    private final ResidualBasis basis;
    private final ClusterRows rows;
    private final Pivots pivots;
    private final double[] tape;
    private final int size;
    private final int rowTapeLength;
    /** For each cluster, where its rows start on the tape. */
    private final int[] tapeIndexes;

    private final Map<Pattern, Elimination> eliminationsByPattern = new HashMap<>();
    private final Map<Pattern, Smoothing> smoothingsByPattern = new HashMap<>();
    private final double[] row = new double[WIDTH];
    private int tapeLength;

    /** A pattern's rows on the tape and its last {@code M}, from an {@code M} of 0. */
    private record Elimination(int tapeIndex, double[] matrix) {}

    /** The last covariance and the derivatives that follow from an {@link Elimination} and a covariance of 0. */
    private record Smoothing(double[] covariance, BasisDerivatives derivatives) {}

    /** Uses {@code tape} from {@code tapeIndex} on. */
    ClusterFilter(ResidualBasis basis, int clusterCount, Pivots pivots, double[] tape, int tapeIndex) {
        this.basis = basis;
        this.pivots = pivots;
        this.tape = tape;
        rows = new ClusterRows(basis, tape);
        size = basis.size;
        rowTapeLength = ClusterRows.getTapeLength(size);
        tapeIndexes = new int[clusterCount];
        tapeLength = tapeIndex;
    }

    /** Runs cluster {@code index} backward on {@code M} and {@code m}. */
    void eliminateCluster(int index, Pattern pattern, double[] matrix, double[] score) {
        if (PaddedMatrices.computeTrace(matrix, size) < NEGLIGIBLE_TRACE) {
            Elimination shared = eliminationsByPattern.computeIfAbsent(pattern, _ -> {
                double[] own = new double[matrix.length];
                return new Elimination(eliminateMatrix(pattern, own), own);
            });
            tapeIndexes[index] = shared.tapeIndex;
            System.arraycopy(shared.matrix, 0, matrix, 0, matrix.length);
        } else {
            tapeIndexes[index] = eliminateMatrix(pattern, matrix);
        }
        double[] earlier = row;
        double[] later = score;
        for (int i = 0, t = tapeIndexes[index]; i < pattern.rowCount(); i++, t += rowTapeLength) {
            multiplyAdd(later, 1, basis.step, ZERO, earlier);
            if (pattern.isMissing(i)) {
                addMultiple(earlier, 0, pivots.eliminateRow(tape[t + size], earlier[size]), tape, t);
            }
            later = earlier;
            earlier = later == row ? score : row;
        }
        System.arraycopy(later, 0, score, 0, size);
    }

    /** Runs cluster {@code index} backward on the further right-hand sides of {@code products}. */
    void eliminateCluster(int index, Pattern pattern, ExplainedProducts products) {
        double[] earlier = products.getTile(WIDTH * WIDTH);
        for (int i = 0, t = tapeIndexes[index]; i < pattern.rowCount(); i++, t += rowTapeLength) {
            multiplyAdd(basis.transposedStep, size + 1, products.stateScores, ZERO, earlier);
            if (pattern.isMissing(i)) {
                int scoreIndex = products.takeRow(tape[t + size]);
                addMultiple(products.scores, scoreIndex, -1, earlier, size * WIDTH);
                for (int j = 0; j < size; j++) {
                    addMultiple(earlier, j * WIDTH, tape[t + j], products.scores, scoreIndex);
                }
            }
            System.arraycopy(earlier, 0, products.stateScores, 0, size * WIDTH);
        }
    }

    /** Runs a cluster forward on a change of the {@code state}. */
    void propagateState(int index, Pattern pattern, double[] state, boolean hasScores) {
        double[] earlier = state;
        double[] later = row;
        for (int i = pattern.rowCount() - 1; i >= 0; i--) {
            if (pattern.isMissing(i)) {
                // The element at size is 0 here.
                double change = -PaddedMatrices.computeDot(tape, tapeIndexes[index] + i * rowTapeLength, earlier);
                earlier[size] = hasScores ? pivots.correctRow(change) : change;
            }
            multiplyAdd(earlier, 1, basis.transposedStep, ZERO, later);
            earlier = later;
            later = earlier == row ? state : row;
        }
        System.arraycopy(earlier, 0, state, 0, WIDTH);
    }

    /** Runs a cluster forward on {@code sign} times the smoothed {@code covariance}, and adds as many times its {@code derivatives}. */
    void propagateCovariance(int index, Pattern pattern, double[] covariance, int sign, BasisDerivatives derivatives) {
        Elimination elimination = eliminationsByPattern.get(pattern);
        if (elimination == null
                || elimination.tapeIndex != tapeIndexes[index]
                || !(PaddedMatrices.computeTrace(covariance, size) < NEGLIGIBLE_TRACE)) {
            smoothRows(pattern, tapeIndexes[index], covariance, sign, derivatives);
            return;
        }
        Smoothing shared = smoothingsByPattern.computeIfAbsent(pattern, _ -> {
            Smoothing own = new Smoothing(new double[covariance.length], new BasisDerivatives());
            smoothRows(pattern, elimination.tapeIndex, own.covariance, sign, own.derivatives);
            return own;
        });
        System.arraycopy(shared.covariance, 0, covariance, 0, covariance.length);
        derivatives.addMultiple(1, shared.derivatives);
    }

    /** Returns the index of the rows on the tape. */
    private int eliminateMatrix(Pattern pattern, double[] matrix) {
        int firstIndex = tapeLength;
        for (int i = 0; i < pattern.rowCount(); i++, tapeLength += rowTapeLength) {
            rows.eliminateRow(tapeLength, pattern.isMissing(i), matrix);
        }
        return firstIndex;
    }

    private void smoothRows(
            Pattern pattern, int firstIndex, double[] covariance, int sign, BasisDerivatives derivatives) {
        for (int i = pattern.rowCount() - 1; i >= 0; i--) {
            int t = firstIndex + i * rowTapeLength;
            if (pattern.isMissing(i)) {
                rows.extendCovariance(t, covariance, sign, ZERO, 0, derivatives);
            }
            rows.propagateCovariance(t, covariance, derivatives);
        }
    }
}
