package io.arimadb.model.estimator;

import static java.util.Objects.requireNonNull;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitPhase;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.MaximumSearch.Maximum;
import io.arimadb.model.optimizer.LikelihoodIteration;
import io.arimadb.model.optimizer.LikelihoodIteration.Outcome;
import io.arimadb.model.optimizer.LikelihoodIteration.Result;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.regression.CorrectedProfile;
import io.arimadb.model.regression.ErrorSeries;
import io.arimadb.model.regression.ProfileLikelihood.Problem;
import io.arimadb.model.regression.RegressionSeries;
import io.arimadb.model.regression.SummaryProfile;
import io.arimadb.model.start.StartSeries;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Approaches the joint fit of a long series in a few passes: it chooses the maximum on an approximate summary, and follows it on a {@link CorrectedProfile}. An
 * instance serves the orders with one differencing. Thread-safe.
 */
final class CorrectedSearch {
    /** On fewer rows the exact products cost little. */
    private static final long MIN_ROW_COUNT = 1 << 17;

    private static final int MIN_ROWS_PER_FILLED_ROW = 20;

    private final SummaryProfile summary;
    private final FitOptions options;
    private final MaximumSearch search;

    /**
     * The end of a search on the reference chunks.
     *
     * @param profile its evaluator; null if the summary is exact at {@code maximum}, so that nothing was corrected
     */
    record End(Maximum maximum, @Nullable CorrectedProfile profile) {}

    CorrectedSearch(SummaryProfile summary, FitOptions options) {
        this.summary = summary;
        this.options = options;
        search = new MaximumSearch(options, false);
    }

    /** Returns nothing where the summary is too far from the rows. {@code pilotErrors} gives the starts. */
    Optional<End> findMaximum(
            Problem problem, ErrorSeries pilotErrors, ParameterTransform transform, FitListener listener) {
        RegressionSeries reference = problem.reference();
        Order order = problem.spec().order();
        long rowCount = reference.rows().getRowCount();
        if (rowCount < MIN_ROW_COUNT
                || reference.rows().getFilledRowCount() > rowCount / MIN_ROWS_PER_FILLED_ROW
                || !CorrectedProfile.supportsOrder(reference, order, options)
                // The summary's differences would cross a long gap, and could select another maximum.
                || StartSeries.of(pilotErrors, order, options.version()).differences() != null) {
            return Optional.empty();
        }
        Maximum approximate = search.findMaximum(
                pilotErrors,
                order,
                FitListener.NONE,
                (nested, _) -> summary.createApproximateLikelihood(reference, nested));
        Result start = approximate.end();
        Optional<List<double[]>> deviations = StandardErrors.factorCovariance(start.expansion(), rowCount);
        if (start.outcome() == Outcome.FAILED || deviations.isEmpty()) {
            return Optional.empty();
        }
        if (options.version().isAtLeast(EstimatorVersion.THIRD)
                && start.outcome() == Outcome.MAXIMUM
                && problem.summary() != null
                && summary.isExact(reference, order, start.coefficients())) {
            return Optional.of(new End(approximate, null));
        }
        listener.onPhase(FitPhase.ITERATING);
        LikelihoodIteration summaryIteration = Likelihoods.createIteration(
                _ -> summary.createApproximateLikelihood(reference, order),
                pilotErrors,
                order,
                transform,
                options,
                FitListener.NONE);
        AtomicReference<CorrectedProfile> profile = new AtomicReference<>();
        LikelihoodIteration iteration = Likelihoods.createIteration(
                passes -> profile.updateAndGet(
                        _ -> new CorrectedProfile(problem, summary, deviations.get(), options, passes)),
                pilotErrors,
                order,
                transform,
                options,
                listener);
        Result end = iteration.maximizeFromMinimum(
                start.point(),
                coefficients -> Arrays.equals(coefficients, start.coefficients())
                        ? start.expansion()
                        : summaryIteration.findExpansion(coefficients),
                true,
                false);
        return end.outcome() == Outcome.MAXIMUM
                ? Optional.of(new End(
                        new Maximum(
                                end, Map.of(order, iteration.getPassCount()), approximate.otherPassCount(), listener),
                        requireNonNull(profile.get())))
                : Optional.empty();
    }
}
