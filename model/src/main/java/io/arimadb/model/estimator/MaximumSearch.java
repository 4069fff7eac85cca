package io.arimadb.model.estimator;

import io.arimadb.common.Memo;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitPhase;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.CssEstimator.Plan;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.optimizer.LikelihoodIteration;
import io.arimadb.model.optimizer.LikelihoodIteration.Outcome;
import io.arimadb.model.optimizer.LikelihoodIteration.Result;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.RoundingCheck;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.start.NestedOrders;
import io.arimadb.model.start.Start;
import io.arimadb.model.start.StartSeries;
import io.arimadb.model.start.Starts;
import io.arimadb.model.start.SummaryLevels;
import io.arimadb.model.summary.SegmentDifferences;
import io.arimadb.model.summary.SeriesChecks;
import io.arimadb.model.summary.SeriesSummary;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Chooses the local maximum of a likelihood. The first run starts at the CSS minimum of the {@link StartSeries}. The result is a function
 * of the chunks, the order and the options alone, bit for bit.
 *
 * <p>An instance serves one search on the same chunks. Thread-safe.
 */
final class MaximumSearch {
    /**
     * The end of the best run.
     *
     * @param passCounts the passes that evaluated a likelihood, by this order and the nested ones that it needed
     * @param otherPassCount the passes for the start and for a confirmation
     * @param listener has received the passes of this order
     */
    record Maximum(Result end, Map<Order, Integer> passCounts, int otherPassCount, FitListener listener) {
        Maximum confirmWith(LikelihoodIteration iteration) {
            return withEnd(iteration.confirm(end), iteration);
        }

        /** Returns this search with the {@code result} and the passes of a further {@code iteration}. */
        Maximum withEnd(Result result, LikelihoodIteration iteration) {
            return new Maximum(result, passCounts, otherPassCount + iteration.getPassCount(), listener);
        }

        int getPassCount() {
            return passCounts.values().stream().reduce(otherPassCount, Integer::sum);
        }
    }

    private final FitOptions options;
    /** One for each {@link StartSeries}, by its differences. */
    private final Map<Optional<SegmentDifferences>, CssEstimator> startEstimators = new ConcurrentHashMap<>();

    private final boolean hasHessiansOfSeries;
    private final Map<Order, Memo<Maximum>> maxima = new ConcurrentHashMap<>();

    MaximumSearch(FitOptions options) {
        this(options, true);
    }

    /** @param hasHessiansOfSeries whether the likelihoods differ from the series' sums of squares only by its gaps */
    MaximumSearch(FitOptions options, boolean hasHessiansOfSeries) {
        this.hasHessiansOfSeries = hasHessiansOfSeries;
        this.options = options;
    }

    /** {@code listener} receives the passes unless an earlier call has found this maximum. */
    Maximum findMaximum(ChunkedSeries series, Order order, FitListener listener) {
        return findMaximum(
                series,
                order,
                listener,
                (nested, passes) -> Likelihoods.createChunked(series, nested, options, passes));
    }

    /** As above for the likelihoods of {@code factory}, to which {@code series} gives only the starts and the coordinates. */
    Maximum findMaximum(
            ChunkedSeries series,
            Order order,
            FitListener listener,
            BiFunction<Order, PassListener, Likelihood> factory) {
        return maxima.computeIfAbsent(order, _ -> new Memo<>())
                .get(() -> searchMaximum(series, order, listener, factory));
    }

    private Maximum searchMaximum(
            ChunkedSeries series,
            Order order,
            FitListener listener,
            BiFunction<Order, PassListener, Likelihood> factory) {
        ModelSpec spec = options.getSpec(order);
        StartSeries starts = StartSeries.of(series, order, options.version());
        SummaryLevels levels = starts.createLevels(spec);
        Start zero = Start.ofZero(spec.getCoefficientCount());
        Function<Order, Plan> plans = nested -> series.getRowCount() < SeriesChecks.getRequiredRowCount(spec)
                ? new Plan(new Starts(List.of(zero), null), Map.of(), Map.of())
                : getStartEstimator(starts, spec).explorePlan(starts.rows(), starts.convertOrder(nested));
        Plan plan = plans.apply(order);
        listener.onPhase(FitPhase.ITERATING);
        LikelihoodIteration iteration = Likelihoods.createIteration(
                passes -> factory.apply(order, passes), series, order, levels.getTransform(), options, listener);
        Start first = plan.starts().candidates().getFirst();
        boolean acceptsEstimate =
                series.getFilledRowCount() == 0 || !options.version().isAtLeast(EstimatorVersion.THIRD);
        NestedComparison comparison = new NestedComparison(order, starts, plan, plans);
        boolean usesSurrogate = hasHessiansOfSeries
                && !acceptsEstimate
                && isLong(series.getRowCount())
                && !predictsFailure(first, levels);
        Result best = (usesSurrogate ? FilledMinimum.of(order, levels, first) : Optional.<FilledMinimum>empty())
                .map(minimum -> iterateFromSample(series, minimum, iteration, comparison))
                .orElseGet(() -> iterateFrom(first, iteration, levels, acceptsEstimate));
        Map<Order, Integer> passCounts = new HashMap<>();
        for (Order nested : listCompetingOrders(order, starts, first, best, comparison)) {
            Maximum maximum = findMaximum(series, nested, FitListener.NONE, factory);
            passCounts.putAll(maximum.passCounts);
            if (maximum.end.outcome() != Outcome.FAILED && !isMeasurablyBetter(best, maximum.end)) {
                double[] point = NestedOrders.embedPoint(maximum.end.point(), nested, order);
                Result next = iteration.maximize(point, null, maximum.end.precision() == Precision.COMPENSATED);
                best = isMeasurablyBetter(best, next) ? best : next;
            }
        }
        boolean isShort = SeriesSummary.isHeldWhole(series.getRowCount(), SeriesSummary.LEVELS.getFirst());
        if ((isShort || best.outcome() == Outcome.FAILED) && !Arrays.equals(first.point(), zero.point())) {
            Result next = iterateFrom(zero, iteration, levels, false);
            best = isMeasurablyBetter(next, best) ? next : best;
        }
        passCounts.put(order, iteration.getPassCount());
        return new Maximum(best, passCounts, plan.getPassCount(), listener);
    }

    private CssEstimator getStartEstimator(StartSeries starts, ModelSpec spec) {
        return startEstimators.computeIfAbsent(
                Optional.ofNullable(starts.differences()),
                differences ->
                        new CssEstimator(differences.isEmpty() ? options : options.withIncludeMean(spec.hasMean())));
    }

    /** Returns the nested orders whose maxima bound that of {@code order}. Where they are slow to fit, it omits those that {@code comparison} excludes. */
    private List<Order> listCompetingOrders(
            Order order, StartSeries starts, Start first, Result firstRun, NestedComparison comparison) {
        if (options.initialValues() == FitOptions.InitialValues.ZERO) {
            return List.of();
        }
        return (order.isSeasonal() || isLong(starts.rows().getRowCount()))
                        && firstRun.outcome() != Outcome.FAILED
                        && Double.isFinite(first.sumOfSquares())
                ? comparison.listCompetingOrders(firstRun)
                : NestedOrders.listWithSmallerQ(order);
    }

    /** Gives the sample's maxima to {@code comparison}. Starts at {@code minimum} if there are none. */
    private Result iterateFromSample(
            ChunkedSeries series, FilledMinimum minimum, LikelihoodIteration iteration, NestedComparison comparison) {
        double filledShare = (double) series.getFilledRowCount() / series.getRowCount();
        Map<Order, SampledMaximum> maxima =
                SampledMaximum.findAll(series, minimum, comparison.excludeConvexRegion(minimum, options, filledShare));
        comparison.setSampledMaxima(maxima);
        SampledMaximum own = maxima.get(minimum.order());
        return iteration.maximizeWithSurrogate(
                own == null ? minimum.point() : own.point(), minimum.summary(), series.getRowCount());
    }

    private static boolean predictsFailure(Start start, SummaryLevels levels) {
        return RoundingCheck.predictsFailure(
                levels.getTransform(), levels.getSummary().getRowCount(), start.point(), start.sumOfSquares());
    }

    /** @param acceptsEstimate as in {@link LikelihoodIteration#maximizeFromMinimum} */
    private Result iterateFrom(
            Start start, LikelihoodIteration iteration, SummaryLevels levels, boolean acceptsEstimate) {
        ParameterTransform transform = levels.getTransform();
        boolean needsCompensation = predictsFailure(start, levels);
        // On a short series the differences cost little, and are more accurate.
        if (hasHessiansOfSeries
                && start.isMinimum()
                && isLong(levels.getSummary().getRowCount())) {
            return iteration.maximizeFromMinimum(
                    start.point(), levels.getHessianSource(start), acceptsEstimate, needsCompensation);
        }
        return iteration.maximize(
                start.point(),
                levels.getHessianSource(start).findExpansion(transform.toCoefficients(start.point())),
                needsCompensation);
    }

    private static boolean isLong(long rowCount) {
        return rowCount > ChunkBoundaries.DEFAULT_CHUNK_ROWS;
    }

    /** Any estimate is better than none. */
    private static boolean isMeasurablyBetter(Result result, Result other) {
        return result.outcome() != Outcome.FAILED
                && (other.outcome() == Outcome.FAILED
                        || new Start(other.point(), other.expansion().value(), 0, false)
                                .isMeasurablyAbove(
                                        result.expansion().value(),
                                        result.sums().residualCount()));
    }
}
