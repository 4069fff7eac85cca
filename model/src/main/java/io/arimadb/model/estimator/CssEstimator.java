package io.arimadb.model.estimator;

import com.google.common.base.Suppliers;
import io.arimadb.common.Memo;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.FitPhase;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.Minimization.Outcome;
import io.arimadb.model.iteration.ChunkedObjective;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.optimizer.RowIteration;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.ReferenceSeries;
import io.arimadb.model.start.Start;
import io.arimadb.model.start.StartingRule;
import io.arimadb.model.start.Starts;
import io.arimadb.model.start.SummaryLevels;
import io.arimadb.model.summary.SeriesChecks;
import io.arimadb.model.summary.SeriesSummary;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * Fits ARIMA models by conditional sum of squares. Every fit summarizes the series, chooses its starts on the summary, and
 * iterates on the rows until they confirm a minimum (docs/estimator.md).
 *
 * <p>An instance serves the orders of one search on one series, which share the minima of nested orders. Thread-safe.
 */
final class CssEstimator {
    /** The starts of an order, the minima of its nested orders, and the passes that those took. */
    record Plan(Starts starts, Map<Order, Start> nestedMinima, Map<Order, Integer> passCounts) {
        int getPassCount() {
            return passCounts.values().stream().mapToInt(Integer::intValue).sum();
        }
    }

    /** What an order provides to the orders that contain it. {@code minimum} is null if it has none. */
    private record NestedResult(@Nullable Start minimum, Map<Order, Integer> passCounts) {}

    private final FitOptions options;

    /** Follows the path on a {@link ReferenceSeries}, for the orders whose own chunks could lead to another minimum. */
    private final Supplier<CssEstimator> referenceEstimator;

    private final StartingRule startingRule;
    private final Map<Order, Memo<Plan>> plans = new ConcurrentHashMap<>();
    private final Map<Order, Memo<Minimization>> minimizations = new ConcurrentHashMap<>();

    CssEstimator(FitOptions options) {
        this.options = options;
        startingRule = new StartingRule(options);
        referenceEstimator = Suppliers.memoize(() -> new CssEstimator(options));
    }

    FittedModel fitOrder(ChunkedSeries series, Order order, FitListener listener) {
        listener.onPhase(FitPhase.SUMMARIZING);
        SummaryLevels levels = summarizeSeries(series, order);
        // The zero start needs no summary.
        ChunkedSeries reference = options.initialValues() == InitialValues.ZERO ? series : ReferenceSeries.of(series);
        if (reference instanceof ReferenceSeries) {
            return fitFromReference(series, reference, order, listener);
        }
        explorePlan(series, order);
        Supplier<Minimization> minimization =
                Suppliers.memoize(() -> minimizeOnChunks(series, order, levels, listener));
        // Larger orders wait for this run. If one of them has run it already, it is repeated, so that the listener sees
        // its passes.
        getMemo(minimizations, order).get(() -> dropDerivatives(minimization.get()));
        if (dependsOnRounding(order, levels, minimization.get())
                && ReferenceSeries.of(series) instanceof ReferenceSeries rechunked) {
            return fitFromReference(series, rechunked, order, listener);
        }
        return createModel(series, order, levels, minimization.get());
    }

    /** Follows the path on {@code reference}, and iterates from its end on {@code series}. */
    private FittedModel fitFromReference(
            ChunkedSeries series, ChunkedSeries reference, Order order, FitListener listener) {
        // The coordinate of the mean refers to the summary's moments, whose last bits depend on the chunks.
        SummaryLevels levels = summarizeSeries(reference, order);
        CssEstimator estimator = referenceEstimator.get();
        estimator.explorePlan(reference, order);
        listener.onPhase(FitPhase.ITERATING);
        Minimization minimization = estimator
                .findMinimization(reference, order)
                .continueWith(createIteration(series, order, listener), levels);
        return estimator.createModel(reference, order, levels, minimization);
    }

    /** Returns whether a run from the zero start may have stalled, so that its end must come from the reference chunks. */
    private boolean dependsOnRounding(Order order, SummaryLevels levels, Minimization minimization) {
        return options.initialValues() == InitialValues.ZERO
                && order.getMaLag() == 0
                && (minimization.outcome() != Outcome.MINIMUM
                        || levels.getTransform().isAtBoundary(minimization.end().point()));
    }

    /**
     * Fits {@code values}, consecutive doubles in native byte order, with the scalar recurrence on one thread. A long path
     * amplifies rounding errors until it ends in another minimum, so the path runs on the reference chunks. The recurrence
     * continues from its end, and finishes in compensated arithmetic.
     *
     * @param chunks the same values, from {@link LocalSeries#ofChunks}
     */
    FittedModel fitOrderSequentially(MemorySegment values, ChunkedSeries chunks, Order order) {
        ChunkedSeries reference = ReferenceSeries.of(chunks);
        SummaryLevels levels = summarizeSeries(reference, order);
        RowIteration iteration = new RowIteration(
                _ -> new SequentialObjective(values, order), chunks.getRowCount(), FitListener.NONE, true);
        if (options.initialValues() == InitialValues.ZERO) {
            Minimization minimization = Minimization.run(
                    iteration, levels, findPlan(reference, order).starts());
            if (!dependsOnRounding(order, levels, minimization)) {
                return createModel(reference, order, levels, minimization);
            }
        }
        return createModel(
                reference, order, levels, findMinimization(reference, order).continueWith(iteration, levels));
    }

    /** Returns the starts of {@code order}. An instance must get the same chunks in all calls. */
    Plan explorePlan(ChunkedSeries series, Order order) {
        return startingRule.callWhileExploring(series, order, () -> findPlan(series, order));
    }

    private SummaryLevels summarizeSeries(ChunkedSeries series, Order order) {
        SeriesChecks.checkRowCount(series.getRowCount(), options.getSpec(order));
        SummaryLevels levels = new SummaryLevels(series, options.getSpec(order));
        SeriesChecks.checkVariationForFit(levels.getSummary(), options.getSpec(order));
        return levels;
    }

    private Plan findPlan(ChunkedSeries series, Order order) {
        return getMemo(plans, order).get(() -> {
            Map<Order, Start> nestedMinima = new LinkedHashMap<>();
            Map<Order, Integer> passCounts = new HashMap<>();
            for (Order nested : startingRule.listNestedOrders(series, order)) {
                NestedResult result = findNestedResult(series, nested);
                passCounts.putAll(result.passCounts());
                if (result.minimum() != null) {
                    nestedMinima.put(nested, result.minimum());
                }
            }
            return new Plan(startingRule.chooseStarts(series, order, nestedMinima), nestedMinima, passCounts);
        });
    }

    /** Reads the rows only if the summary does not give the minimum. An order that fails provides its own nested minimum. */
    private NestedResult findNestedResult(ChunkedSeries series, Order order) {
        Plan plan = findPlan(series, order);
        Start best = plan.starts().candidates().getFirst();
        if (best.isMinimum()) {
            return new NestedResult(best, plan.passCounts());
        }
        Minimization minimization = findMinimization(series, order);
        Map<Order, Integer> passCounts = new HashMap<>(plan.passCounts());
        passCounts.put(order, minimization.passCount());
        return new NestedResult(
                minimization.outcome() == Outcome.FAILED ? plan.starts().nestedMinimum() : minimization.toMinimum(),
                passCounts);
    }

    private Minimization findMinimization(ChunkedSeries series, Order order) {
        return getMemo(minimizations, order)
                .get(() -> dropDerivatives(minimizeOnChunks(
                        series, order, new SummaryLevels(series, options.getSpec(order)), FitListener.NONE)));
    }

    /** A search keeps hundreds of minimizations as starts, and a Hessian takes up to 600 KB. */
    private static Minimization dropDerivatives(Minimization minimization) {
        RowIteration.Result end = minimization.end();
        return new Minimization(
                minimization.outcome(),
                minimization.start(),
                new RowIteration.Result(
                        end.point(),
                        end.coefficients(),
                        new Quadratic(end.sumOfSquares().preciseValue(), new DD[0], new DD[0][]),
                        new double[0],
                        end.stepCount(),
                        end.passCount(),
                        end.converged(),
                        end.isStalled()),
                minimization.passCount());
    }

    private Minimization minimizeOnChunks(
            ChunkedSeries series, Order order, SummaryLevels levels, FitListener listener) {
        Starts starts = findPlan(series, order).starts();
        listener.onPhase(FitPhase.ITERATING);
        return Minimization.run(createIteration(series, order, listener), levels, starts);
    }

    private RowIteration createIteration(ChunkedSeries series, Order order, FitListener listener) {
        return new RowIteration(
                passes -> new ChunkedObjective(series, order, options, passes), series.getRowCount(), listener);
    }

    private static <T> Memo<T> getMemo(Map<Order, Memo<T>> memos, Order order) {
        return memos.computeIfAbsent(order, _ -> new Memo<>());
    }

    private FittedModel createModel(
            ChunkedSeries series, Order order, SummaryLevels levels, Minimization minimization) {
        SeriesSummary summary = levels.getSummary();
        RowIteration.Result end = minimization.end();
        SeriesChecks.checkResidualVariation(summary, order, end.sumOfSquares().value());
        if (minimization.outcome() == Outcome.FAILED) {
            throw SeriesChecks.createConvergenceFailure(order);
        }
        return new FittedModel(
                order,
                end.coefficients(),
                StandardErrors.compute(end.sumOfSquares(), summary.getRowCount()),
                series.getRowCount(),
                end.sumOfSquares().value(),
                levels.getTransform().isAtBoundary(end.point()),
                end.stepCount(),
                minimization.passCount() + findPlan(series, order).getPassCount(),
                summary.getLastValues(order.getConditioningRowCount()),
                end.lastResiduals());
    }
}
