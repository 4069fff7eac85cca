package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.ZERO;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.addMultiple;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.multiplyAdd;
import static java.lang.Math.fma;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the {@linkplain EventPlan clusters} of an {@link InformationFilter}, row by row. The matrices do not depend on the values. So the clusters
 * of one pattern share them where no other missing row is within the decay length, as missing days usually do. Not thread-safe.
 */
final class ClusterFilter {
    /** A matrix with a smaller trace is lost in the rounding errors of the next elimination. */
    private static final double NEGLIGIBLE_TRACE = 1e-17;

    private final ResidualBasis basis;
    private final List<boolean[]> patterns;
    private final Pivots pivots;
    private final double[] tape;
    private final int size;
    private final int rowTapeLength;
    /** For each cluster, where its rows start on the tape. */
    private final int[] tapeIndexes;

    private final Map<Integer, Elimination> eliminationsByPattern = new HashMap<>();
    private final Map<Integer, Smoothing> smoothingsByPattern = new HashMap<>();
    private final double[] product = new double[WIDTH * WIDTH];
    private final double[] gain = new double[WIDTH];
    private final double[] row = new double[WIDTH];
    private int tapeLength;

    /** A pattern's rows on the tape and its last {@code M}, from an {@code M} of 0. */
    private record Elimination(int tapeIndex, double[] matrix) {}

    /** The last covariance and the derivatives that follow from an {@link Elimination} and a covariance of 0. */
    private record Smoothing(double[] covariance, BasisDerivatives derivatives) {}

    /** The jumps have the start of {@code tape}. */
    ClusterFilter(ResidualBasis basis, EventPlan plan, Pivots pivots, double[] tape) {
        this.basis = basis;
        this.pivots = pivots;
        this.tape = tape;
        patterns = plan.patterns();
        size = basis.size;
        rowTapeLength = getTapeLength(size);
        tapeIndexes = new int[plan.clusterCount()];
        tapeLength = plan.jumpCount() * JumpFilter.TAPE_LENGTH;
    }

    /** A row records its gain, whose last element is the weight, and then {@code M} times the step. */
    static int getTapeLength(int size) {
        return (size + 1) * WIDTH;
    }

    /** Runs cluster {@code index}, of the pattern {@code patternIndex}, backward on {@code M} and {@code m}. */
    void eliminateCluster(int index, int patternIndex, double[] matrix, double[] score) {
        boolean[] pattern = patterns.get(patternIndex);
        if (PaddedMatrices.computeTrace(matrix, size) < NEGLIGIBLE_TRACE) {
            Elimination shared = eliminationsByPattern.computeIfAbsent(patternIndex, _ -> {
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
        for (int i = 0, t = tapeIndexes[index]; i < pattern.length; i++, t += rowTapeLength) {
            multiplyAdd(later, 1, basis.step, ZERO, earlier);
            if (pattern[i]) {
                addMultiple(earlier, 0, pivots.eliminateRow(tape[t + size], earlier[size]), tape, t);
            }
            later = earlier;
            earlier = later == row ? score : row;
        }
        System.arraycopy(later, 0, score, 0, size);
    }

    /** Runs a cluster forward on a change of the {@code state}. */
    void propagateState(int index, int patternIndex, double[] state, boolean hasScores) {
        boolean[] pattern = patterns.get(patternIndex);
        double[] earlier = state;
        double[] later = row;
        for (int i = pattern.length - 1; i >= 0; i--) {
            if (pattern[i]) {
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
    void propagateCovariance(int index, int patternIndex, double[] covariance, int sign, BasisDerivatives derivatives) {
        boolean[] pattern = patterns.get(patternIndex);
        Elimination elimination = eliminationsByPattern.get(patternIndex);
        if (elimination == null
                || elimination.tapeIndex != tapeIndexes[index]
                || !(PaddedMatrices.computeTrace(covariance, size) < NEGLIGIBLE_TRACE)) {
            smoothRows(pattern, tapeIndexes[index], covariance, sign, derivatives);
            return;
        }
        Smoothing shared = smoothingsByPattern.computeIfAbsent(patternIndex, _ -> {
            Smoothing own = new Smoothing(new double[covariance.length], new BasisDerivatives());
            smoothRows(pattern, elimination.tapeIndex, own.covariance, sign, own.derivatives);
            return own;
        });
        System.arraycopy(shared.covariance, 0, covariance, 0, covariance.length);
        derivatives.add(shared.derivatives);
    }

    /** Returns the index of the rows on the tape. */
    private int eliminateMatrix(boolean[] pattern, double[] matrix) {
        int firstIndex = tapeLength;
        int lastRowIndex = size * WIDTH;
        for (boolean isMissing : pattern) {
            multiplyAdd(matrix, size, basis.step, ZERO, product);
            multiplyAdd(basis.transposedStep, size + 1, product, ZERO, matrix);
            System.arraycopy(product, 0, tape, tapeLength + WIDTH, lastRowIndex);
            if (isMissing) {
                double weight = 1 / (basis.variance - matrix[lastRowIndex + size]);
                System.arraycopy(basis.cross, 0, row, 0, WIDTH);
                addMultiple(row, 0, -1, matrix, lastRowIndex);
                for (int i = 0; i < WIDTH; i++) {
                    tape[tapeLength + i] = i == size ? weight : weight * row[i];
                }
                for (int i = 0; i < size; i++) {
                    addMultiple(matrix, i * WIDTH, tape[tapeLength + i], row, 0);
                }
            }
            tapeLength += rowTapeLength;
        }
        return firstIndex;
    }

    /** Extends the covariance by the correction, whose row and column are 0 between the rows. */
    private void smoothRows(
            boolean[] pattern, int firstIndex, double[] covariance, int sign, BasisDerivatives derivatives) {
        int lastRowIndex = size * WIDTH;
        for (int i = pattern.length - 1; i >= 0; i--) {
            int t = firstIndex + i * rowTapeLength;
            if (pattern[i]) {
                System.arraycopy(tape, t, gain, 0, size);
                multiplyAdd(gain, 1, covariance, ZERO, row);
                double variance = fma(sign, tape[t + size], PaddedMatrices.computeDot(gain, 0, row));
                derivatives.byVariance += variance;
                addMultiple(derivatives.byCross, 0, 1, row, 0);
                addMultiple(covariance, lastRowIndex, -1, row, 0);
                for (int j = 0; j <= size; j++) {
                    covariance[j * WIDTH + size] = j < size ? -row[j] : variance;
                }
            }
            System.arraycopy(tape, t + WIDTH, product, 0, lastRowIndex);
            multiplyAdd(product, size, covariance, derivatives.byStep, derivatives.byStep);
            multiplyAdd(basis.step, size, covariance, ZERO, product);
            multiplyAdd(product, size, basis.transposedStep, ZERO, covariance);
            System.arraycopy(ZERO, 0, covariance, lastRowIndex, WIDTH);
        }
    }
}
