package io.arimadb.model.estimator;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitPhase;
import io.arimadb.model.FitSums;
import io.arimadb.model.FittedModel;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.MaximumSearch.Maximum;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.optimizer.LikelihoodIteration;
import io.arimadb.model.optimizer.LikelihoodIteration.Outcome;
import io.arimadb.model.optimizer.LikelihoodIteration.Result;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.ReferenceSeries;
import io.arimadb.model.start.StartSeries;
import io.arimadb.model.start.SummaryLevels;
import io.arimadb.model.summary.SeriesChecks;
import io.arimadb.model.summary.SeriesSummary;

/**
 * Fits a series with missing readings, or any series by exact likelihood. The {@link MaximumSearch} runs on the reference chunks,
 * because a long path amplifies rounding errors until it ends at another maximum. Other chunks, and the sequential evaluator, continue
 * from its end. Thread-safe.
 */
final class LikelihoodEstimator {
    private final FitOptions options;
    private final MaximumSearch search;

    /** The summary of the filled series, and the coordinates of the optimizer. */
    record Summary(SeriesSummary filled, ParameterTransform transform) {}

    LikelihoodEstimator(FitOptions options) {
        this.options = options;
        search = new MaximumSearch(options);
    }

    FittedModel fitOrder(ChunkedSeries series, Order order, FitListener listener) {
        listener.onPhase(FitPhase.SUMMARIZING);
        ChunkedSeries reference = ReferenceSeries.of(series);
        Summary summary = summarizeSeries(reference, order, options);
        LikelihoodIteration iteration = Likelihoods.createIteration(
                passes -> Likelihoods.createChunked(series, order, options, passes),
                series,
                order,
                summary.transform(),
                options,
                listener);
        if (reference instanceof ReferenceSeries) {
            Maximum maximum = search.findMaximum(reference, order, FitListener.forwardPhases(listener));
            listener.onPhase(FitPhase.ITERATING);
            return createModel(reference, order, options, summary, maximum.confirmWith(iteration));
        }
        Maximum maximum = search.findMaximum(series, order, listener);
        if (maximum.listener() != listener) {
            // A larger order has run the search. One more evaluation gives the listener a pass to report.
            listener.onPhase(FitPhase.ITERATING);
            maximum.confirmWith(iteration);
        }
        return createModel(series, order, options, summary, maximum);
    }

    FittedModel fitOrderSequentially(ChunkedSeries series, Order order) {
        ChunkedSeries reference = ReferenceSeries.of(series);
        Summary summary = summarizeSeries(reference, order, options);
        LikelihoodIteration iteration = Likelihoods.createIteration(
                _ -> Likelihoods.createSequential(series, order, options),
                series,
                order,
                summary.transform(),
                options,
                FitListener.NONE);
        Maximum maximum = search.findMaximum(reference, order, FitListener.NONE);
        return createModel(reference, order, options, summary, maximum.confirmWith(iteration));
    }

    static Summary summarizeSeries(ChunkedSeries series, Order order, FitOptions options) {
        ModelSpec spec = options.getSpec(order);
        int longestLag = Math.max(order.getArLag(), order.getMaLag());
        Arguments.checkRowCount(
                "order " + order,
                series.getRowCount(),
                options.method() == FitOptions.Method.CSS
                        ? SeriesChecks.getRequiredRowCount(spec)
                        : order.getDifferencingLag() + Math.max(longestLag, spec.getCoefficientCount()) + 1L);
        Arguments.checkRowCount(
                "order " + order,
                series.getRowCount() - series.getFilledRowCount(),
                order.getConditioningRowCount() + 1L);
        SeriesSummary filled = new SummaryLevels(series, spec).getSummary();
        SeriesChecks.checkVariationForFit(filled, spec);
        return new Summary(
                filled,
                StartSeries.of(series, order, options.version())
                        .createLevels(spec)
                        .getTransform());
    }

    static FittedModel createModel(
            ChunkedSeries series, Order order, FitOptions options, Summary summary, Maximum maximum) {
        Result end = maximum.end();
        LikelihoodSums sums = end.sums();
        long readingCount = series.getRowCount() - series.getFilledRowCount();
        if (sums.residualCount() <= end.coefficients().length) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    ("too few rows: order %s needs more than %d readings after the lag rows of each segment, but the series has"
                                    + " %d of %d there; lower the order, or set on_gap => 'consecutive' if nothing is missing")
                            .formatted(
                                    order, end.coefficients().length, Math.max(0, sums.residualCount()), readingCount));
        }
        SeriesChecks.checkResidualVariation(
                summary.filled(),
                order,
                sums.getResidualVariance() * (double) summary.filled().getRowCount());
        if (end.outcome() == Outcome.FAILED) {
            throw SeriesChecks.createConvergenceFailure(order);
        }
        long observationCount = sums.residualCount() + countArLagReadings(series, order, options);
        return new FittedModel(
                order,
                end.coefficients(),
                StandardErrors.compute(end.expansion(), observationCount),
                readingCount,
                new FitSums(sums.sse().hi(), sums.logDeterminant().hi(), sums.residualCount(), observationCount),
                summary.transform().isAtBoundary(end.point()),
                end.stepCount(),
                maximum.getPassCount(),
                summary.filled().getLastValues(order.getConditioningRowCount()),
                new double[order.getMaLag()]);
    }

    /** Returns the readings that a stationary start would add to the likelihood. */
    private static int countArLagReadings(ChunkedSeries series, Order order, FitOptions options) {
        if (options.version().isAtLeast(EstimatorVersion.THIRD)) {
            return UndeterminedLags.countArLagReadings(series, UndeterminedLags.chooseSpec(series, order, options));
        }
        int rowCount = options.hasStationaryStart() ? 0 : order.getArLag();
        return rowCount == 0 ? 0 : rowCount - series.readRows(0, rowCount).countFilledRows();
    }
}
