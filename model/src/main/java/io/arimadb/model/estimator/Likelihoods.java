package io.arimadb.model.estimator;

import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.ChunkedFilter;
import io.arimadb.model.likelihood.filter.SequentialFilter;
import io.arimadb.model.likelihood.solver.GapSolver;
import io.arimadb.model.series.ChunkedSeries;

/** Selects the evaluator of an order's likelihood. */
final class Likelihoods {
    private Likelihoods() {}

    static LikelihoodSpec getSpec(Order order, FitOptions options) {
        return new LikelihoodSpec(order, options.hasStationaryStart());
    }

    /** The gap solver has no compensated form, and the filter that replaces it takes milliseconds a row for a weekly order. */
    static Precision getMaxPrecision(Order order) {
        return order.isSeasonal() ? Precision.DOUBLE : Precision.COMPENSATED;
    }

    static Likelihood createChunked(
            ChunkedSeries series, LikelihoodSpec spec, FitOptions options, PassListener listener) {
        return spec.order().isSeasonal()
                ? GapSolver.createChunked(series, spec, options, listener)
                : new ChunkedFilter(series, spec, options, listener);
    }

    static Likelihood createSequential(ChunkedSeries series, LikelihoodSpec spec) {
        return spec.order().isSeasonal()
                ? GapSolver.createSequential(series, spec)
                : new SequentialFilter(series, spec);
    }
}
