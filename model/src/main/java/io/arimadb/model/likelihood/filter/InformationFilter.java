package io.arimadb.model.likelihood.filter;

import java.util.Arrays;
import org.hipparchus.util.MathArrays;

/**
 * Solves for the corrections of a range's missing rows, in a time that is proportional to their number. In a {@link ResidualBasis}, endless
 * readings have the identity as their information about the state. The filter runs backward, and keeps what the later missing rows take from that
 * information, {@code M}, and from the score, {@code m}. A step over {@code L} rows, whose last has the score {@code g}, is:
 *
 * <pre>
 * w = 1 / (variance - h'M h), or 0 for a reading        k = w (A'^(L-1) cross - A'^L M h)        s = w (g - h'm)
 * next M = A'^L M A^L + k k' / w                        next m = A'^L m + k s / w                correction = -s - k'x
 * </pre>
 *
 * Not thread-safe.
 */
final class InformationFilter {
    /** Keeps a decaying change out of the subnormal range, where some processors are very slow. */
    private static final double NEGLIGIBLE_CHANGE = 1e-30;

    private final ResponseTables tables;
    private final EventPlan plan;
    private final int[] codes;
    private final Pivots pivots;
    private final JumpFilter jumps;
    private final ClusterFilter clusters;
    private final BasisDerivatives derivatives = new BasisDerivatives();

    /** @param values has the scores of the range's missing rows before {@code endValueIndex} */
    InformationFilter(ResponseTables tables, EventPlan plan, double[] tape, double[] values, int endValueIndex) {
        this.tables = tables;
        this.plan = plan;
        codes = plan.codes();
        pivots = new Pivots(values, endValueIndex);
        jumps = new JumpFilter(tables, plan, pivots, tape);
        clusters = new ClusterFilter(tables.basis, plan, pivots, tape);
    }

    /** Replaces {@code M} and {@code m} at the end of the range by those at its start. */
    void eliminateCorrections(double[] matrix, double[] score) {
        for (int event = 0, cluster = 0; event < codes.length; ) {
            if (jumps.isJump(event)) {
                event = jumps.eliminateJumps(event, matrix, score);
            } else {
                clusters.eliminateCluster(cluster++, ~codes[event++], matrix, score);
            }
        }
    }

    /** Replaces the scores by the corrections, and the change of the {@code state} at the start by that at the end. */
    void solveCorrections(double[] state) {
        propagateState(state, true);
    }

    /** Replaces a change of the {@code state} at the start by what remains of it at the end, after the corrections have adapted. */
    void propagateChange(double[] state) {
        propagateState(state, false);
    }

    /** Replaces the smoothed {@code covariance} at the start by that at the end, and adds {@code sign} times the log determinant's derivatives to the tables. */
    void propagateCovariance(double[] covariance, int sign) {
        MathArrays.scaleInPlace(sign, covariance);
        double[] start = covariance.clone();
        jumps.rewindTape();
        for (int event = codes.length - 1, cluster = plan.clusterCount(); event >= 0; ) {
            if (jumps.isJump(event)) {
                event = jumps.propagateCovariance(event, covariance, sign, derivatives);
            } else {
                clusters.propagateCovariance(--cluster, ~codes[event--], covariance, sign, derivatives);
            }
        }
        Arrays.setAll(derivatives.byGram, index -> start[index] - covariance[index]);
        tables.derivatives.add(derivatives);
        MathArrays.scaleInPlace(sign, covariance);
    }

    double getLogDeterminant() {
        return pivots.getLogDeterminant();
    }

    /** Returns what the corrections subtract from the sum of squares. */
    double getExplainedSse() {
        return pivots.explainedSse;
    }

    /** Estimates the error of the log determinant, since each pivot has that of an ulp of the variance. */
    double estimateRoundingError() {
        return Math.ulp(1.0) * tables.basis.variance * Math.abs(derivatives.byVariance);
    }

    private void propagateState(double[] state, boolean hasScores) {
        jumps.rewindTape();
        for (int event = codes.length - 1, cluster = plan.clusterCount(); event >= 0; ) {
            if (jumps.isJump(event)) {
                event = jumps.propagateState(event, state, hasScores);
            } else if (hasScores
                    || PaddedMatrices.computeDot(state, 0, state) > NEGLIGIBLE_CHANGE * NEGLIGIBLE_CHANGE) {
                clusters.propagateState(--cluster, ~codes[event--], state, hasScores);
            } else {
                return;
            }
        }
    }
}
