package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.CoreMatrices.computeDot;
import static io.arimadb.model.likelihood.filter.CoreMatrices.multiplyColumn;
import static io.arimadb.model.likelihood.filter.CoreMatrices.multiplyRow;
import static io.arimadb.model.likelihood.filter.CoreMatrices.storeRow;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.ZERO;
import static io.arimadb.model.likelihood.filter.ResponseTables.CROSS_OFFSET;
import static io.arimadb.model.series.ChunkValues.SPECIES;
import static java.lang.Math.fma;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/** Runs the {@linkplain EventPlan jumps} of an {@link InformationFilter}, with the core of the state in registers. Not thread-safe. */
final class JumpFilter {
    /** A jump records its gain, its weight and the upper triangle of {@code M}. */
    static final int TAPE_LENGTH = 10;

    private final ResponseTables tables;
    private final ResidualBasis basis;
    private final int[] codes;
    private final int tapeLength;
    private final Pivots pivots;
    private final double[] tape;
    private final int size;
    private final int coreIndex;

    /** The index of the table's entry that is 0. Most jumps have it if the MA roots are fast. */
    private final int decayedIndex;

    private int tapeIndex;

    JumpFilter(ResponseTables tables, EventPlan plan, Pivots pivots, double[] tape) {
        this.tables = tables;
        this.pivots = pivots;
        this.tape = tape;
        basis = tables.basis;
        codes = plan.codes();
        tapeLength = plan.jumpCount() * TAPE_LENGTH;
        size = basis.size;
        coreIndex = basis.coreIndex;
        decayedIndex = tables.getJumpIndex(Integer.MAX_VALUE);
    }

    /** Prepares a sweep after the first. */
    void rewindTape(boolean isForward) {
        tapeIndex = isForward ? tapeLength : 0;
    }

    boolean isJump(int event) {
        return codes[event] >= 0;
    }

    /** Runs the consecutive jumps from {@code firstEvent} backward on {@code M} and {@code m}, and returns the next event. */
    int eliminateJumps(int firstEvent, double[] matrix, double[] score) {
        double[] jumps = tables.jumps;
        double h0 = basis.impulse[size - 3];
        double h1 = basis.impulse[size - 2];
        double h2 = basis.impulse[size - 1];
        double x0 = score[size - 3];
        double x1 = score[size - 2];
        double x2 = score[size - 1];
        double m00 = matrix[coreIndex];
        double m01 = matrix[coreIndex + 1];
        double m02 = matrix[coreIndex + 2];
        double m11 = matrix[coreIndex + WIDTH + 1];
        double m12 = matrix[coreIndex + WIDTH + 2];
        double m22 = matrix[coreIndex + 2 * WIDTH + 2];
        int event = firstEvent;
        int t = tapeIndex;
        for (; event < codes.length && isJump(event); event++, t += TAPE_LENGTH) {
            int a = tables.getJumpIndex(codes[event] >> 1);
            double mh0 = computeDot(m00, m01, m02, h0, h1, h2);
            double mh1 = computeDot(m01, m11, m12, h0, h1, h2);
            double mh2 = computeDot(m02, m12, m22, h0, h1, h2);
            double weight = 0;
            double solution = 0;
            if (isMissing(event)) {
                weight = 1 / (basis.variance - computeDot(mh0, mh1, mh2, h0, h1, h2));
                solution = weight * pivots.eliminateRow(weight, computeDot(x0, x1, x2, h0, h1, h2));
            }
            tape[t + 3] = weight;
            tape[t + 4] = m00;
            tape[t + 5] = m01;
            tape[t + 6] = m02;
            tape[t + 7] = m11;
            tape[t + 8] = m12;
            tape[t + 9] = m22;
            if (a == decayedIndex) {
                storeRow(tape, t, 0, 0, 0);
                m00 = m01 = m02 = m11 = m12 = m22 = 0;
                x0 = x1 = x2 = 0;
                continue;
            }
            double z0 = jumps[a + CROSS_OFFSET] - multiplyColumn(jumps, a, mh0, mh1, mh2);
            double z1 = jumps[a + CROSS_OFFSET + 1] - multiplyColumn(jumps, a + 1, mh0, mh1, mh2);
            double z2 = jumps[a + CROSS_OFFSET + 2] - multiplyColumn(jumps, a + 2, mh0, mh1, mh2);
            tape[t] = weight * z0;
            tape[t + 1] = weight * z1;
            tape[t + 2] = weight * z2;
            // p is M A^L.
            double p00 = multiplyColumn(jumps, a, m00, m01, m02);
            double p10 = multiplyColumn(jumps, a, m01, m11, m12);
            double p20 = multiplyColumn(jumps, a, m02, m12, m22);
            double p01 = multiplyColumn(jumps, a + 1, m00, m01, m02);
            double p11 = multiplyColumn(jumps, a + 1, m01, m11, m12);
            double p21 = multiplyColumn(jumps, a + 1, m02, m12, m22);
            double p02 = multiplyColumn(jumps, a + 2, m00, m01, m02);
            double p12 = multiplyColumn(jumps, a + 2, m01, m11, m12);
            double p22 = multiplyColumn(jumps, a + 2, m02, m12, m22);
            m00 = fma(weight, z0 * z0, multiplyColumn(jumps, a, p00, p10, p20));
            m01 = fma(weight, z0 * z1, multiplyColumn(jumps, a, p01, p11, p21));
            m02 = fma(weight, z0 * z2, multiplyColumn(jumps, a, p02, p12, p22));
            m11 = fma(weight, z1 * z1, multiplyColumn(jumps, a + 1, p01, p11, p21));
            m12 = fma(weight, z1 * z2, multiplyColumn(jumps, a + 1, p02, p12, p22));
            m22 = fma(weight, z2 * z2, multiplyColumn(jumps, a + 2, p02, p12, p22));
            double next0 = fma(solution, z0, multiplyColumn(jumps, a, x0, x1, x2));
            double next1 = fma(solution, z1, multiplyColumn(jumps, a + 1, x0, x1, x2));
            x2 = fma(solution, z2, multiplyColumn(jumps, a + 2, x0, x1, x2));
            x0 = next0;
            x1 = next1;
        }
        tapeIndex = t;
        storeCore(matrix, m00, m01, m02, m11, m12, m22);
        storeRow(score, size - 3, x0, x1, x2);
        return event;
    }

    /** As above on the further right-hand sides of {@code products}. */
    int eliminateJumps(int firstEvent, ExplainedProducts products) {
        int endEvent = firstEvent;
        int valueIndex = products.valueIndex;
        for (int t = tapeIndex; endEvent < codes.length && isJump(endEvent); endEvent++, t += TAPE_LENGTH) {
            if (isMissing(endEvent)) {
                products.takeRow(tape[t + 3]);
            }
        }
        for (int column = 0; column < WIDTH; column += SPECIES.length()) {
            eliminateColumns(
                    firstEvent, endEvent, products.scores, valueIndex * WIDTH + column, products.stateScores, column);
        }
        tapeIndex += (endEvent - firstEvent) * TAPE_LENGTH;
        return endEvent;
    }

    /** Runs the consecutive jumps from {@code lastEvent} forward on a change of the {@code state}, and returns the next event. */
    int propagateState(int lastEvent, double[] state, boolean hasScores) {
        double[] jumps = tables.jumps;
        double[] impulse = basis.impulse;
        double x0 = state[size - 3];
        double x1 = state[size - 2];
        double x2 = state[size - 1];
        int event = lastEvent;
        int t = tapeIndex;
        for (; event >= 0 && isJump(event); event--) {
            t -= TAPE_LENGTH;
            int a = tables.getJumpIndex(codes[event] >> 1);
            double correction = -multiplyRow(tape, t, x0, x1, x2);
            if (hasScores && isMissing(event)) {
                correction = pivots.correctRow(correction);
            }
            double next0 = fma(correction, impulse[size - 3], multiplyRow(jumps, a, x0, x1, x2));
            double next1 = fma(correction, impulse[size - 2], multiplyRow(jumps, a + 3, x0, x1, x2));
            x2 = fma(correction, impulse[size - 1], multiplyRow(jumps, a + 6, x0, x1, x2));
            x0 = next0;
            x1 = next1;
        }
        tapeIndex = t;
        // The next cluster reads only the core.
        Arrays.fill(state, 0);
        storeRow(state, basis.lagCount, x0, x1, x2);
        return event;
    }

    /** As {@link #propagateState} on {@code sign} times the smoothed covariance {@code W}. Adds as many times the derivatives. */
    int propagateCovariance(int lastEvent, double[] covariance, int sign, BasisDerivatives derivatives) {
        double[] jumps = tables.jumps;
        double[] byJumps = tables.byJumps;
        double h0 = basis.impulse[size - 3];
        double h1 = basis.impulse[size - 2];
        double h2 = basis.impulse[size - 1];
        double w00 = covariance[coreIndex];
        double w01 = covariance[coreIndex + 1];
        double w02 = covariance[coreIndex + 2];
        double w11 = covariance[coreIndex + WIDTH + 1];
        double w12 = covariance[coreIndex + WIDTH + 2];
        double w22 = covariance[coreIndex + 2 * WIDTH + 2];
        double byH0 = 0;
        double byH1 = 0;
        double byH2 = 0;
        double totalVariance = 0;
        int event = lastEvent;
        int t = tapeIndex;
        for (; event >= 0 && isJump(event); event--) {
            t -= TAPE_LENGTH;
            int a = tables.getJumpIndex(codes[event] >> 1);
            if (a == decayedIndex) {
                double variance = sign * tape[t + 3];
                double c0 = h0 * variance;
                double c1 = h1 * variance;
                double c2 = h2 * variance;
                byH0 += computeDot(tape[t + 4], tape[t + 5], tape[t + 6], c0, c1, c2);
                byH1 += computeDot(tape[t + 5], tape[t + 7], tape[t + 8], c0, c1, c2);
                byH2 += computeDot(tape[t + 6], tape[t + 8], tape[t + 9], c0, c1, c2);
                totalVariance += variance;
                w00 = c0 * h0;
                w01 = c0 * h1;
                w02 = c0 * h2;
                w11 = c1 * h1;
                w12 = c1 * h2;
                w22 = c2 * h2;
                continue;
            }
            double wk0 = multiplyRow(tape, t, w00, w01, w02);
            double wk1 = multiplyRow(tape, t, w01, w11, w12);
            double wk2 = multiplyRow(tape, t, w02, w12, w22);
            double variance = fma(sign, tape[t + 3], multiplyRow(tape, t, wk0, wk1, wk2));
            // The next state has the covariance g with this one, and c with the correction.
            double g00 = fma(-h0, wk0, multiplyRow(jumps, a, w00, w01, w02));
            double g01 = fma(-h0, wk1, multiplyRow(jumps, a, w01, w11, w12));
            double g02 = fma(-h0, wk2, multiplyRow(jumps, a, w02, w12, w22));
            double g10 = fma(-h1, wk0, multiplyRow(jumps, a + 3, w00, w01, w02));
            double g11 = fma(-h1, wk1, multiplyRow(jumps, a + 3, w01, w11, w12));
            double g12 = fma(-h1, wk2, multiplyRow(jumps, a + 3, w02, w12, w22));
            double g20 = fma(-h2, wk0, multiplyRow(jumps, a + 6, w00, w01, w02));
            double g21 = fma(-h2, wk1, multiplyRow(jumps, a + 6, w01, w11, w12));
            double g22 = fma(-h2, wk2, multiplyRow(jumps, a + 6, w02, w12, w22));
            double c0 = fma(h0, variance, -multiplyRow(jumps, a, wk0, wk1, wk2));
            double c1 = fma(h1, variance, -multiplyRow(jumps, a + 3, wk0, wk1, wk2));
            double c2 = fma(h2, variance, -multiplyRow(jumps, a + 6, wk0, wk1, wk2));
            addJumpDerivatives(byJumps, a, t, g00, g10, g20, wk0);
            addJumpDerivatives(byJumps, a + 1, t, g01, g11, g21, wk1);
            addJumpDerivatives(byJumps, a + 2, t, g02, g12, g22, wk2);
            byH0 += computeDot(tape[t + 4], tape[t + 5], tape[t + 6], c0, c1, c2);
            byH1 += computeDot(tape[t + 5], tape[t + 7], tape[t + 8], c0, c1, c2);
            byH2 += computeDot(tape[t + 6], tape[t + 8], tape[t + 9], c0, c1, c2);
            totalVariance += variance;
            w00 = fma(c0, h0, multiplyRow(jumps, a, g00, g01, g02));
            w01 = fma(c0, h1, multiplyRow(jumps, a + 3, g00, g01, g02));
            w02 = fma(c0, h2, multiplyRow(jumps, a + 6, g00, g01, g02));
            w11 = fma(c1, h1, multiplyRow(jumps, a + 3, g10, g11, g12));
            w12 = fma(c1, h2, multiplyRow(jumps, a + 6, g10, g11, g12));
            w22 = fma(c2, h2, multiplyRow(jumps, a + 6, g20, g21, g22));
        }
        tapeIndex = t;
        derivatives.byVariance += totalVariance;
        derivatives.byStep[(size - 3) * WIDTH + size] += byH0;
        derivatives.byStep[(size - 2) * WIDTH + size] += byH1;
        derivatives.byStep[(size - 1) * WIDTH + size] += byH2;
        System.arraycopy(ZERO, 0, covariance, 0, covariance.length);
        storeCore(covariance, w00, w01, w02, w11, w12, w22);
        return event;
    }

    /** Replaces one vector of columns of the {@code scores} before {@code endScoreIndex} by the innovations. */
    private void eliminateColumns(
            int firstEvent, int endEvent, double[] scores, int endScoreIndex, double[] stateScores, int column) {
        double[] jumps = tables.jumps;
        int index = basis.lagCount * WIDTH + column;
        DoubleVector h0 = DoubleVector.broadcast(SPECIES, basis.impulse[size - 3]);
        DoubleVector h1 = DoubleVector.broadcast(SPECIES, basis.impulse[size - 2]);
        DoubleVector h2 = DoubleVector.broadcast(SPECIES, basis.impulse[size - 1]);
        DoubleVector x0 = DoubleVector.fromArray(SPECIES, stateScores, index);
        DoubleVector x1 = DoubleVector.fromArray(SPECIES, stateScores, index + WIDTH);
        DoubleVector x2 = DoubleVector.fromArray(SPECIES, stateScores, index + 2 * WIDTH);
        for (int event = firstEvent, t = tapeIndex, scoreIndex = endScoreIndex;
                event < endEvent;
                event++, t += TAPE_LENGTH) {
            int a = tables.getJumpIndex(codes[event] >> 1);
            DoubleVector next0 = DoubleVector.broadcast(SPECIES, jumps[a + 6]).mul(x2);
            next0 = DoubleVector.broadcast(SPECIES, jumps[a + 3]).fma(x1, next0);
            next0 = DoubleVector.broadcast(SPECIES, jumps[a]).fma(x0, next0);
            DoubleVector next1 = DoubleVector.broadcast(SPECIES, jumps[a + 7]).mul(x2);
            next1 = DoubleVector.broadcast(SPECIES, jumps[a + 4]).fma(x1, next1);
            next1 = DoubleVector.broadcast(SPECIES, jumps[a + 1]).fma(x0, next1);
            DoubleVector next2 = DoubleVector.broadcast(SPECIES, jumps[a + 8]).mul(x2);
            next2 = DoubleVector.broadcast(SPECIES, jumps[a + 5]).fma(x1, next2);
            next2 = DoubleVector.broadcast(SPECIES, jumps[a + 2]).fma(x0, next2);
            if (isMissing(event)) {
                scoreIndex -= WIDTH;
                DoubleVector innovation =
                        DoubleVector.fromArray(SPECIES, scores, scoreIndex).sub(h0.fma(x0, h1.fma(x1, h2.mul(x2))));
                innovation.intoArray(scores, scoreIndex);
                next0 = DoubleVector.broadcast(SPECIES, tape[t]).fma(innovation, next0);
                next1 = DoubleVector.broadcast(SPECIES, tape[t + 1]).fma(innovation, next1);
                next2 = DoubleVector.broadcast(SPECIES, tape[t + 2]).fma(innovation, next2);
            }
            x0 = next0;
            x1 = next1;
            x2 = next2;
        }
        x0.intoArray(stateScores, index);
        x1.intoArray(stateScores, index + WIDTH);
        x2.intoArray(stateScores, index + 2 * WIDTH);
    }

    /** Adds one column of {@code M g}, and one element of {@code W k}. */
    private void addJumpDerivatives(double[] byJumps, int index, int t, double g0, double g1, double g2, double wk) {
        byJumps[index] += computeDot(tape[t + 4], tape[t + 5], tape[t + 6], g0, g1, g2);
        byJumps[index + 3] += computeDot(tape[t + 5], tape[t + 7], tape[t + 8], g0, g1, g2);
        byJumps[index + 6] += computeDot(tape[t + 6], tape[t + 8], tape[t + 9], g0, g1, g2);
        byJumps[index + CROSS_OFFSET] += wk;
    }

    private boolean isMissing(int event) {
        return (codes[event] & 1) == 1;
    }

    private void storeCore(double[] matrix, double m00, double m01, double m02, double m11, double m12, double m22) {
        storeRow(matrix, coreIndex, m00, m01, m02);
        storeRow(matrix, coreIndex + WIDTH, m01, m11, m12);
        storeRow(matrix, coreIndex + 2 * WIDTH, m02, m12, m22);
    }
}
