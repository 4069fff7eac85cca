package io.arimadb.model.estimator;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.ChunkedFilter;
import io.arimadb.model.likelihood.filter.SegmentLikelihood;
import io.arimadb.model.likelihood.filter.SequentialFilter;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.likelihood.solver.GapSolver;
import io.arimadb.model.optimizer.LikelihoodIteration;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.series.ChunkedSeries;
import java.util.function.Function;

/** Selects the evaluator of an order's likelihood. */
final class Likelihoods {
    /** The updates of covariance elements that the compensated row filter does in about half a second. */
    private static final long MAX_FILTER_WORK = 1 << 25;

    /** An element of the state takes as long as this many of the covariance (journal/estimator-checks.md). */
    private static final int STATE_ELEMENT_WORK = 6;

    private Likelihoods() {}

    static Likelihood createChunked(ChunkedSeries series, Order order, FitOptions options, PassListener passes) {
        LikelihoodSpec spec = UndeterminedLags.chooseSpec(series, order, options);
        UndeterminedLags lags = UndeterminedLags.find(series, spec, options.version());
        Likelihood general = order.isSeasonal()
                ? GapSolver.createChunked(series, spec, lags, options, passes)
                : new ChunkedFilter(series, spec, options, passes);
        return lags.correctSums(SegmentLikelihood.wrapIfSupported(series, spec, general, passes));
    }

    static Likelihood createSequential(ChunkedSeries series, Order order, FitOptions options) {
        LikelihoodSpec spec = UndeterminedLags.chooseSpec(series, order, options);
        UndeterminedLags lags = UndeterminedLags.find(series, spec, options.version());
        return lags.correctSums(
                order.isSeasonal()
                        ? GapSolver.createSequential(series, spec, lags, options.version())
                        : new SequentialFilter(series, spec));
    }

    static LikelihoodIteration createIteration(
            Function<PassListener, Likelihood> factory,
            ChunkedSeries series,
            Order order,
            ParameterTransform transform,
            FitOptions options,
            FitListener listener) {
        Precision maxPrecision = getMaxPrecision(series, order, options);
        boolean affordsFilter = estimateFilterWork(series, order, options.version()) <= MAX_FILTER_WORK;
        return new LikelihoodIteration(
                factory,
                transform,
                maxPrecision,
                affordsFilter ? Precision.COMPENSATED : maxPrecision,
                options.version().isAtLeast(EstimatorVersion.THIRD),
                listener);
    }

    /** The filter updates its whole covariance only for about two state sizes after a missing reading, and otherwise at most its MA block. */
    private static double estimateFilterWork(ChunkedSeries series, Order order, EstimatorVersion version) {
        double stateSize = ExpandedModel.getStateSize(order);
        double rowCount = (double) series.getRowCount();
        double fullWork = rowCount * stateSize * stateSize;
        if (!version.isAtLeast(EstimatorVersion.THIRD)) {
            return fullWork;
        }
        double fullRowCount = 2 * stateSize * (double) (series.getFilledRowCount() + 1);
        double maLag = order.getMaLag();
        return Math.min(
                fullWork,
                fullRowCount * stateSize * stateSize + rowCount * (STATE_ELEMENT_WORK * stateSize + maLag * maLag));
    }

    /** The gap solver has no compensated form, and the filter that replaces it takes milliseconds a row for a weekly order. */
    private static Precision getMaxPrecision(ChunkedSeries series, Order order, FitOptions options) {
        boolean hasCompensatedKernel = options.isSumOfSquares(series.getFilledRowCount());
        return order.isSeasonal() && !hasCompensatedKernel ? Precision.DOUBLE : Precision.COMPENSATED;
    }
}
