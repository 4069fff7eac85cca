package io.arimadb.model.estimator;

import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.ChunkedFilter;
import io.arimadb.model.likelihood.filter.SequentialFilter;
import io.arimadb.model.likelihood.solver.GapSolver;
import io.arimadb.model.optimizer.LikelihoodIteration;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.series.ChunkedSeries;

/** Selects the evaluator of an order's likelihood. */
final class Likelihoods {
    private Likelihoods() {}

    static LikelihoodSpec getSpec(Order order, FitOptions options) {
        return new LikelihoodSpec(order, options.hasStationaryStart());
    }

    static LikelihoodIteration createChunkedIteration(
            ChunkedSeries series, Order order, FitOptions options, ParameterTransform transform, FitListener listener) {
        LikelihoodSpec spec = getSpec(order, options);
        return new LikelihoodIteration(
                passes -> order.isSeasonal()
                        ? GapSolver.createChunked(series, spec, options, passes)
                        : new ChunkedFilter(series, spec, options, passes),
                transform,
                getMaxPrecision(order),
                listener);
    }

    static LikelihoodIteration createSequentialIteration(
            ChunkedSeries series, Order order, FitOptions options, ParameterTransform transform) {
        LikelihoodSpec spec = getSpec(order, options);
        return new LikelihoodIteration(
                _ -> order.isSeasonal() ? GapSolver.createSequential(series, spec) : new SequentialFilter(series, spec),
                transform,
                getMaxPrecision(order),
                FitListener.NONE);
    }

    /** The gap solver has no compensated form, and the filter that replaces it takes milliseconds a row for a weekly order. */
    private static Precision getMaxPrecision(Order order) {
        return order.isSeasonal() ? Precision.DOUBLE : Precision.COMPENSATED;
    }
}
