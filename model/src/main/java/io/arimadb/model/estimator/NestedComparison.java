package io.arimadb.model.estimator;

import static java.util.Objects.requireNonNull;

import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.CssEstimator.Plan;
import io.arimadb.model.optimizer.LikelihoodIteration.Outcome;
import io.arimadb.model.optimizer.LikelihoodIteration.Result;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.optimizer.Surrogate;
import io.arimadb.model.start.NestedOrders;
import io.arimadb.model.start.Start;
import io.arimadb.model.start.StartSeries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides which nested orders may have a higher maximum than an order's first run, so that they must be fitted too. Not thread-safe. */
final class NestedComparison {
    /** The first rows alone can change a difference between two log-likelihoods by about this much. */
    private static final double MIN_MISLEADING_GAIN = 10;

    /** An approximation is assumed to err for a nested order by at most this multiple of its error for the order. */
    private static final double MAX_ERROR_RATIO = 4;

    /** Two models are assumed to differ on an unsampled gap by at most this multiple of their relative difference on a chunk's sample, which averages many. */
    private static final double MAX_UNSAMPLED_DISSIMILARITY = 30;

    /** A relative change of a Hessian below 1 leaves it positive definite. This leaves a part of that to the gaps. */
    private static final double MAX_CONVEX_HESSIAN_CHANGE = 0.75;

    /** The gaps of load have changed SSE by at most their share of the rows. So the filled series alone usually excludes an order that loses more. */
    private static final double MAX_SAMPLED_LOSS_PER_FILLED_SHARE = 5;

    private final Order order;
    private final StartSeries starts;
    private final Function<Order, Plan> plans;
    private final long rowCount;
    private final double filledValue;

    /** The filled minima of the nested orders that are known so far. */
    private final Map<Order, Start> minima = new LinkedHashMap<>();

    /**
     * The relative change of the Hessian up to each of those that lie in a convex region around the order's own minimum. A run from there would end at the
     * same maximum.
     */
    private final Map<Order, Double> convexChanges = new HashMap<>();

    /** At the order's own filled minimum. Null while {@link #convexChanges} must be empty. */
    private @Nullable Quadratic ownExpansion;

    private Map<Order, SampledMaximum> sampled = Map.of();

    /** @param plans gives the plans of nested orders */
    NestedComparison(Order order, StartSeries starts, Plan plan, Function<Order, Plan> plans) {
        this.order = order;
        this.starts = starts;
        this.plans = plans;
        rowCount = starts.rows().getRowCount();
        filledValue = plan.starts().candidates().getFirst().sumOfSquares();
        addMinima(order, plan);
    }

    /** Excludes the nested orders in the convex region around {@code minimum}, and returns the largest ones outside it that are worth sampling. */
    List<FilledMinimum> excludeConvexRegion(FilledMinimum minimum, FitOptions options, double filledShare) {
        ownExpansion = minimum.expansion();
        List<FilledMinimum> outside = new ArrayList<>();
        List<Order> pending = new ArrayList<>(minima.keySet());
        while (!pending.isEmpty()) {
            Order nested = pending.removeFirst();
            Start start = requireNonNull(minima.get(nested));
            double[] point = NestedOrders.embedPoint(start.point(), nested, order);
            Quadratic expansion =
                    minimum.summary().findExpansion(minimum.transform().toCoefficients(point));
            double change = start.isMinimum() && expansion != null ? measureChange(expansion) : Double.NaN;
            if (change <= MAX_CONVEX_HESSIAN_CHANGE) {
                convexChanges.put(nested, change);
                pending.addAll(addMinima(nested, plans.apply(nested)));
            } else if (start.sumOfSquares() < (1 + MAX_SAMPLED_LOSS_PER_FILLED_SHARE * filledShare) * filledValue) {
                FilledMinimum.of(nested, starts.createLevels(options.getSpec(nested)), start)
                        .ifPresent(outside::add);
            }
        }
        return outside;
    }

    /** @param maxima those of the order and of nested orders, or none */
    void setSampledMaxima(Map<Order, SampledMaximum> maxima) {
        sampled = maxima;
    }

    List<Order> listCompetingOrders(Result firstRun) {
        return NestedOrders.listWithSmallerQ(order).stream()
                .filter(nested -> competes(nested, firstRun))
                .toList();
    }

    private boolean competes(Order nested, Result firstRun) {
        Double change = convexChanges.get(nested);
        if (change != null
                && firstRun.outcome() == Outcome.MAXIMUM
                && change + measureChange(firstRun.expansion()) < 1) {
            return NestedOrders.listWithSmallerQ(nested).stream().anyMatch(smaller -> competes(smaller, firstRun));
        }
        if (!minima.containsKey(nested)) {
            return false;
        }
        double value = firstRun.expansion().value();
        SampledMaximum ownSample = sampled.get(order);
        SampledMaximum nestedSample = sampled.get(nested);
        if (ownSample != null && nestedSample != null) {
            return !excludesOrder(ownSample, nestedSample, firstRun);
        }
        double gapEffect = order.isSeasonal() ? 0 : Math.abs(computeLoss(filledValue, value));
        double gain = computeLoss(firstRun.startValue(), value) + (ownSample == null ? 0 : ownSample.gain());
        return computeLoss(minima.get(nested).sumOfSquares(), filledValue)
                <= MIN_MISLEADING_GAIN + 2 * gain + MAX_ERROR_RATIO * gapEffect;
    }

    /** Returns whether the loss of {@code nested} exceeds the sample's errors, which {@code firstRun} has measured on all rows. */
    private boolean excludesOrder(SampledMaximum own, SampledMaximum nested, Result firstRun) {
        double value = firstRun.expansion().value();
        double valueError = Math.abs(computeLoss(own.expansion().value(), value));
        // Similar models share most of that error.
        double unsharedPart = Math.min(1, MAX_UNSAMPLED_DISSIMILARITY * nested.error() / own.error());
        // A wrong gradient changes a loss by twice the geometric mean of that loss and this gain.
        double missedGain = computeLoss(firstRun.startValue(), value);
        return computeLoss(nested.expansion().value(), own.expansion().value())
                > MIN_MISLEADING_GAIN
                        + nested.gain()
                        + MAX_ERROR_RATIO * (nested.error() + unsharedPart * valueError + MAX_ERROR_RATIO * missedGain);
    }

    /** Returns the orders that it adds. */
    private List<Order> addMinima(Order parent, Plan plan) {
        List<Order> added = new ArrayList<>();
        for (Order nested : NestedOrders.listWithSmallerQ(parent)) {
            Start minimum = plan.nestedMinima().get(starts.convertOrder(nested));
            if (minimum != null && minima.putIfAbsent(nested, minimum) == null) {
                added.add(nested);
            }
        }
        return added;
    }

    private double measureChange(Quadratic expansion) {
        return Surrogate.compareHessians(requireNonNull(ownExpansion), expansion);
    }

    private double computeLoss(double sumOfSquares, double lowerSumOfSquares) {
        return Start.computeGain(sumOfSquares, lowerSumOfSquares, rowCount);
    }
}
