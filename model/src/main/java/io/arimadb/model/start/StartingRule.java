package io.arimadb.model.start;

import com.google.common.collect.Iterables;
import io.arimadb.common.Memo;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.ChunkedObjective;
import io.arimadb.model.optimizer.RowIteration;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.start.Candidates.Run;
import io.arimadb.model.summary.SeriesSummary;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Chooses the local minimum. Runs from the minima of nested orders and from a fixed list of points are compared on the
 * summary, and the best is refined. Every number comes from the canonical tiles, so the result is a function of the rows
 * and the order alone, bit for bit.
 *
 * <p>An instance serves one search on one series. Thread-safe.
 */
public final class StartingRule {
    /** Far above the error of an exploring run. */
    private static final double MIN_NESTED_MARGIN = 1e-5;

    /** Sums of squares are equal if their log-likelihoods differ by less. */
    private static final double MIN_LIKELIHOOD_GAIN = 1e-6;

    private final FitOptions options;
    private final Map<Order, Memo<Run>> runs = new ConcurrentHashMap<>();
    private final Map<Order, Memo<Start>> starts = new ConcurrentHashMap<>();
    private final Map<Order, Memo<Start>> minima = new ConcurrentHashMap<>();

    public StartingRule(FitOptions options) {
        this.options = options;
    }

    /** Returns the best point that the summary gives. {@code tiles} is the canonical series, in all methods. */
    public Start findStart(ChunkedSeries tiles, Order order) {
        return starts.computeIfAbsent(order, _ -> new Memo<>()).get(() -> chooseStart(tiles, order));
    }

    /** Returns the point at which the iteration on the tiles ends, which is exact if it is a minimum. */
    public Start iterateOnTiles(ChunkedSeries tiles, Order order) {
        return minima.computeIfAbsent(order, _ -> new Memo<>()).get(() -> {
            Start start = findStart(tiles, order);
            SummaryLevels levels = new SummaryLevels(tiles, order, options.includesMean(order));
            RowIteration.Result result = RowIteration.minimize(
                    passListener -> new ChunkedObjective(tiles, order, FitOptions.DEFAULT, passListener),
                    tiles.getRowCount(),
                    levels.getTransform(),
                    start.point(),
                    levels.getHessianSource(start),
                    FitListener.NONE);
            Map<Order, Integer> passCounts = new HashMap<>(start.passCounts());
            passCounts.put(order, result.passCount());
            double sumOfSquares = result.sumOfSquares().value();
            boolean isTied = start.isTied() && !isMeasurablyLower(tiles, sumOfSquares, start.sumOfSquares());
            // Newton's method cannot converge on a ridge. The nested order's minimum is the simplest point of it.
            return isTied && !result.converged()
                    ? new Start(start.point(), start.sumOfSquares(), start.lagCount(), true, true, passCounts)
                    : new Start(result.point(), sumOfSquares, start.lagCount(), result.converged(), isTied, passCounts);
        });
    }

    /** Refines the best run, or the lowest minimum of the orders with one MA term less if that is not lower. */
    private Start chooseStart(ChunkedSeries tiles, Order order) {
        SummaryLevels levels = new SummaryLevels(tiles, order, options.includesMean(order));
        Candidates candidates = new Candidates(levels);
        candidates.add(findBestRun(tiles, order));
        Map<Order, Integer> passCounts = new HashMap<>();
        Start lowestNested = null;
        for (Order nested : NestedOrders.listWithSmallerQ(order)) {
            if (isClearlyWorse(tiles, order, nested)) {
                continue;
            }
            Start start = findStart(tiles, nested);
            Start minimum = start.isExact() ? start : iterateOnTiles(tiles, nested);
            passCounts.putAll(minimum.passCounts());
            double[] point = NestedOrders.embedPoint(minimum.point(), nested, order);
            if (!findBestRun(tiles, nested).end().isNear(minimum.point())) {
                candidates.explore(point, minimum.lagCount());
            }
            if (lowestNested == null || minimum.sumOfSquares() < lowestNested.sumOfSquares()) {
                lowestNested = new Start(
                        point, minimum.sumOfSquares(), minimum.lagCount(), false, minimum.isExact(), Map.of());
            }
        }
        Start start = levels.refine(
                candidates.getBest().end().point(), candidates.getBest().lagCount());
        if (lowestNested != null && !(start.sumOfSquares() <= lowestNested.sumOfSquares())) {
            start = levels.refine(lowestNested.point(), levels.raiseToFirstLevel(lowestNested.lagCount()));
        }
        if (lowestNested != null
                && lowestNested.isTied()
                && !isMeasurablyLower(tiles, start.sumOfSquares(), lowestNested.sumOfSquares())) {
            start = lowestNested;
        }
        return start.withPassCounts(passCounts);
    }

    private static boolean isMeasurablyLower(ChunkedSeries tiles, double sumOfSquares, double reference) {
        return tiles.getRowCount() * (reference - sumOfSquares) > 2 * MIN_LIKELIHOOD_GAIN * reference;
    }

    /**
     * Returns whether the best run of {@code nested} is so far above that of {@code order} that refining it, which is slow with
     * long lags, cannot close the gap. The margin bounds the share of the edge terms that both runs omit.
     */
    private boolean isClearlyWorse(ChunkedSeries tiles, Order order, Order nested) {
        if (!SummaryLevels.exploresWithoutEdges(tiles, order)) {
            return false;
        }
        Descent.End best = findBestRun(tiles, order).end();
        Descent.End nestedBest = findBestRun(tiles, nested).end();
        double margin = MIN_NESTED_MARGIN + (double) SeriesSummary.LEVELS.getLast() / tiles.getRowCount();
        return best.isMinimum()
                && nestedBest.isMinimum()
                && nestedBest.sumOfSquares() > best.sumOfSquares() * (1 + margin);
    }

    /** Compares runs on the first level of the summary, from the nested orders' best runs and from fixed points. */
    private Run findBestRun(ChunkedSeries tiles, Order order) {
        return runs.computeIfAbsent(order, _ -> new Memo<>()).get(() -> {
            SummaryLevels levels = new SummaryLevels(tiles, order, options.includesMean(order));
            Candidates candidates = new Candidates(levels);
            for (double[] point :
                    FixedStarts.listPoints(order, levels.getTransform().getDimension())) {
                candidates.explore(point, 0);
            }
            for (Order nested :
                    Iterables.concat(NestedOrders.listWithSmallerQ(order), NestedOrders.listWithSmallerP(order))) {
                candidates.explore(
                        NestedOrders.embedPoint(findBestRun(tiles, nested).end().point(), nested, order), 0);
            }
            return candidates.getBest();
        });
    }
}
