package io.arimadb.model.optimizer;

import com.google.common.collect.Lists;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import java.util.List;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * The sums of a likelihood with the Hessian of its generalized sum of squares on all rows, from one pass in doubles. See journal/analytic-hessian.md.
 *
 * @param hessian null if the checks cannot vouch for it
 */
record RowExpansion(LikelihoodSums sums, DD @Nullable [][] hessian) {
    /** Bounds the estimated relative error of a variance in any direction. Next to canceling roots, the true one has been 14 times the estimate. */
    private static final double MAX_EXTRAPOLATION_ERROR = 2e-4;

    /** The largest sum of the variance inflation factors. The Hessian's elements are sums in doubles. */
    private static final double MAX_CONDITION = 1e9;

    /**
     * Returns empty, without a pass, if {@code likelihood} cannot {@linkplain Likelihood#evaluateNeighborhood do that}.
     *
     * @param coefficients doubles
     * @param approximation an expansion of a similar sum of squares of {@code rowCount} rows near {@code coefficients}, which chooses the directions of the differences
     */
    static Optional<RowExpansion> find(
            Likelihood likelihood,
            ParameterTransform transform,
            DD[] coefficients,
            Quadratic approximation,
            long rowCount) {
        LocalModel model = new LocalModel(transform, transform.toPoint(coefficients), approximation, false, false);
        if (!model.getObjective().isFinite()) {
            return Optional.empty();
        }
        double cancellation = new RoundingCheck(transform, rowCount, () -> 0).computeCancellation(model);
        DifferenceHessian differences =
                new DifferenceHessian(transform, model, coefficients, Precision.DOUBLE, cancellation, false);
        return likelihood
                .evaluateNeighborhood(coefficients, differences.getCandidates())
                .map(found -> new RowExpansion(found.center(), findHessian(found, differences)));
    }

    private static DD @Nullable [][] findHessian(Neighborhood neighborhood, DifferenceHessian differences) {
        if (neighborhood.neighbors().isEmpty()) {
            return null;
        }
        DifferenceHessian.Result result = computeHessian(differences, neighborhood.center(), neighborhood.neighbors());
        DD[][] hessian = result.hessian();
        DD[][] perturbed = computeHessian(differences, neighborhood.center(), neighborhood.perturbedNeighbors())
                .hessian();
        DD[][] inverse = DoubleDoubles.invertMatrix(hessian);
        double condition = 0;
        for (int i = 0; i < hessian.length; i++) {
            condition += Math.abs(inverse[i][i].hi() * hessian[i][i].hi());
        }
        return result.asymmetry() <= DifferenceHessian.MAX_ASYMMETRY
                        && condition <= MAX_CONDITION
                        && HessianEstimate.compareHessians(hessian, perturbed) <= MAX_EXTRAPOLATION_ERROR
                ? hessian
                : null;
    }

    private static DifferenceHessian.Result computeHessian(
            DifferenceHessian differences, LikelihoodSums center, List<LikelihoodSums> neighbors) {
        return differences.computeHessian(
                center.computeGeneralizedGradient(),
                Lists.transform(neighbors, LikelihoodSums::computeGeneralizedGradient));
    }
}
