package io.arimadb.model.likelihood.filter;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.likelihood.filter.EventPlan.Group;
import io.arimadb.model.likelihood.filter.EventPlan.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.hipparchus.util.MathArrays;
import org.jspecify.annotations.Nullable;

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
    /** For each group of the plan, or null where its clusters run row by row. */
    private final @Nullable PatternFilter[] filtersByGroup;

    private final Supplier<PatternRows> patternRows;
    private final List<PatternFilter> patternFilters = new ArrayList<>();
    private final BasisDerivatives derivatives = new BasisDerivatives();

    /** @param values has the scores of the range's missing rows before {@code endValueIndex} */
    InformationFilter(
            ResponseTables tables,
            EventPlan rangePlan,
            EstimatorVersion version,
            SolverBuffers buffers,
            double[] values,
            int endValueIndex) {
        this.tables = tables;
        plan = version.isAtLeast(EstimatorVersion.THIRD)
                ? rangePlan.joinJumps(tables.basis.getDecayLength(Integer.MAX_VALUE))
                : rangePlan;
        codes = plan.codes();
        pivots = new Pivots(values, endValueIndex);
        double[] tape =
                buffers.getArray(SolverBuffers.Buffer.TAPE, (int) plan.getTapeLength(tables.basis.size, version));
        jumps = new JumpFilter(tables, plan, pivots, tape);
        patternRows = Suppliers.memoize(() -> tables.basis.memo.getRows(plan.tree(), buffers));
        filtersByGroup = new PatternFilter[plan.groups().size()];
        int tapeIndex = plan.jumpCount() * JumpFilter.TAPE_LENGTH;
        for (int index = 0; index < filtersByGroup.length; index++) {
            Group group = plan.groups().get(index);
            if (group.usesTransfer(version)) {
                PatternFilter filter =
                        new PatternFilter(tables.basis, patternRows.get(), group, pivots, tape, tapeIndex);
                filtersByGroup[index] = filter;
                patternFilters.add(filter);
                tapeIndex += PatternFilter.getTapeLength(group);
            }
        }
        clusters = new ClusterFilter(tables.basis, plan.clusterCount(), pivots, tape, tapeIndex);
    }

    /** Replaces {@code M} and {@code m} at the end of the range by those at its start. */
    void eliminateCorrections(double[] matrix, double[] score) {
        patternFilters.forEach(PatternFilter::eliminateScores);
        for (int event = 0, cluster = 0; event < codes.length; ) {
            if (jumps.isJump(event)) {
                event = jumps.eliminateJumps(event, matrix, score);
                continue;
            }
            if (filtersByGroup[~codes[event]] instanceof PatternFilter filter) {
                filter.eliminateCluster(matrix, score);
            } else {
                clusters.eliminateCluster(cluster, getPattern(event), matrix, score);
            }
            cluster++;
            event++;
        }
    }

    /**
     * Returns the padded matrix {@code R' G^-1 R}, where {@code G} is the information about the corrections. Requires {@link #eliminateCorrections}.
     *
     * @param scores {@code R}, with a padded row for each index of the values; it is overwritten
     */
    double[] computeExplainedProducts(double[] scores) {
        ExplainedProducts products = new ExplainedProducts(scores, pivots.endIndex);
        rewindTapes(false);
        for (int event = 0, cluster = 0; event < codes.length; ) {
            if (jumps.isJump(event)) {
                event = jumps.eliminateJumps(event, products);
                continue;
            }
            if (filtersByGroup[~codes[event]] instanceof PatternFilter filter) {
                filter.eliminateCluster(products);
            } else {
                clusters.eliminateCluster(cluster, getPattern(event), products);
            }
            cluster++;
            event++;
        }
        return products.sumProducts();
    }

    /** Replaces the scores by the corrections, and the change of the {@code state} at the start by that at the end. */
    void solveCorrections(double[] state) {
        propagateState(state, true);
        patternFilters.forEach(PatternFilter::solveCorrections);
    }

    /** Replaces a change of the {@code state} at the start by what remains of it at the end, after the corrections have adapted. */
    void propagateChange(double[] state) {
        propagateState(state, false);
    }

    /** Replaces the smoothed {@code covariance} at the start by that at the end, and adds {@code sign} times the log determinant's derivatives to the tables. */
    void propagateCovariance(double[] covariance, int sign) {
        MathArrays.scaleInPlace(sign, covariance);
        double[] start = covariance.clone();
        rewindTapes(true);
        for (int event = codes.length - 1, cluster = plan.clusterCount() - 1; event >= 0; ) {
            if (jumps.isJump(event)) {
                event = jumps.propagateCovariance(event, covariance, sign, derivatives);
                continue;
            }
            if (filtersByGroup[~codes[event]] instanceof PatternFilter filter) {
                filter.propagateCovariance(covariance, sign);
            } else {
                clusters.propagateCovariance(cluster, getPattern(event), covariance, sign, derivatives);
            }
            cluster--;
            event--;
        }
        if (!patternFilters.isEmpty()) {
            patternRows
                    .get()
                    .addDerivatives(Lists.transform(patternFilters, PatternFilter::getClusters), sign, derivatives);
        }
        Arrays.setAll(derivatives.byGram, index -> start[index] - covariance[index]);
        tables.derivatives.addMultiple(1, derivatives);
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
        rewindTapes(true);
        for (int event = codes.length - 1, cluster = plan.clusterCount() - 1; event >= 0; ) {
            if (jumps.isJump(event)) {
                event = jumps.propagateState(event, state, hasScores);
                continue;
            }
            if (!hasScores && !(PaddedMatrices.computeDot(state, 0, state) > NEGLIGIBLE_CHANGE * NEGLIGIBLE_CHANGE)) {
                return;
            }
            if (filtersByGroup[~codes[event]] instanceof PatternFilter filter) {
                filter.propagateState(state, hasScores);
            } else {
                clusters.propagateState(cluster, getPattern(event), state, hasScores);
            }
            cluster--;
            event--;
        }
    }

    private void rewindTapes(boolean isForward) {
        jumps.rewindTape(isForward);
        patternFilters.forEach(filter -> filter.rewindClusters(isForward));
    }

    private Pattern getPattern(int event) {
        return plan.groups().get(~codes[event]).pattern();
    }
}
