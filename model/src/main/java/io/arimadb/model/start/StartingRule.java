package io.arimadb.model.start;

import com.google.common.collect.Iterables;
import io.arimadb.common.Memo;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.start.Candidates.Run;
import io.arimadb.model.summary.SeriesSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Chooses the local minimum. Runs from the minima of nested orders and from a fixed list of points are compared on the
 * summary, and the best is refined. The result is a function of the chunks and the order alone, bit for bit.
 *
 * <p>An instance serves one search on one series. Thread-safe.
 */
public final class StartingRule {
    /** Far above the error of an exploring run. */
    private static final double MIN_NESTED_MARGIN = 1e-5;

    private final FitOptions options;
    private final Map<Order, Memo<Run>> runs = new ConcurrentHashMap<>();

    public StartingRule(FitOptions options) {
        this.options = options;
    }

    /** Returns the orders with a smaller q whose minima {@link #chooseStarts} needs. */
    public List<Order> listNestedOrders(ChunkedSeries series, Order order) {
        return options.initialValues() == InitialValues.ZERO
                ? List.of()
                : NestedOrders.listWithSmallerQ(order).stream()
                        .filter(nested -> !isClearlyWorse(series, order, nested))
                        .toList();
    }

    /**
     * Returns the best point of the summary, unless it ties with a nested minimum; then the lowest nested minimum; then zero.
     *
     * @param nestedMinima by the orders of {@link #listNestedOrders}, in that sequence and in their own coordinates
     */
    public Starts chooseStarts(ChunkedSeries series, Order order, Map<Order, Start> nestedMinima) {
        SummaryLevels levels = new SummaryLevels(series, order, options.includesMean(order));
        Start zero = Start.ofZero(levels.getTransform().getDimension());
        if (options.initialValues() == InitialValues.ZERO) {
            return new Starts(List.of(zero), null);
        }
        Candidates candidates = new Candidates(levels);
        candidates.add(findBestRun(series, order));
        Start lowestNested = null;
        for (Map.Entry<Order, Start> entry : nestedMinima.entrySet()) {
            Start minimum = entry.getValue();
            double[] point = NestedOrders.embedPoint(minimum.point(), entry.getKey(), order);
            if (!findBestRun(series, entry.getKey()).end().isNear(minimum.point())) {
                candidates.explore(point, minimum.lagCount());
            }
            if (lowestNested == null || minimum.sumOfSquares() < lowestNested.sumOfSquares()) {
                lowestNested =
                        new Start(point, minimum.sumOfSquares(), levels.raiseToFirstLevel(minimum.lagCount()), false);
            }
        }
        Start best = levels.refine(
                candidates.getBest().end().point(), candidates.getBest().lagCount());
        if (lowestNested != null && !(best.sumOfSquares() <= lowestNested.sumOfSquares())) {
            best = levels.refine(lowestNested.point(), lowestNested.lagCount());
        }
        List<Start> starts = new ArrayList<>();
        if (lowestNested == null || lowestNested.isMeasurablyAbove(best.sumOfSquares(), series.getRowCount())) {
            starts.add(best);
        }
        if (lowestNested != null) {
            starts.add(lowestNested);
        }
        if (starts.stream().noneMatch(start -> Arrays.equals(start.point(), zero.point()))) {
            starts.add(zero);
        }
        return new Starts(List.copyOf(starts), lowestNested);
    }

    /**
     * Returns whether the best run of {@code nested} is so far above that of {@code order} that refining it, which is slow with
     * long lags, cannot close the gap. The margin bounds the share of the edge terms that both runs omit.
     */
    private boolean isClearlyWorse(ChunkedSeries series, Order order, Order nested) {
        if (!SummaryLevels.exploresWithoutEdges(series, order)) {
            return false;
        }
        Descent.End best = findBestRun(series, order).end();
        Descent.End nestedBest = findBestRun(series, nested).end();
        double margin = MIN_NESTED_MARGIN + (double) SeriesSummary.LEVELS.getLast() / series.getRowCount();
        return best.isMinimum()
                && nestedBest.isMinimum()
                && nestedBest.sumOfSquares() > best.sumOfSquares() * (1 + margin);
    }

    /** Compares runs on the first level of the summary, from the nested orders' best runs and from fixed points. */
    private Run findBestRun(ChunkedSeries series, Order order) {
        return runs.computeIfAbsent(order, _ -> new Memo<>()).get(() -> {
            SummaryLevels levels = new SummaryLevels(series, order, options.includesMean(order));
            Candidates candidates = new Candidates(levels);
            for (double[] point :
                    FixedStarts.listPoints(order, levels.getTransform().getDimension())) {
                candidates.explore(point, 0);
            }
            for (Order nested :
                    Iterables.concat(NestedOrders.listWithSmallerQ(order), NestedOrders.listWithSmallerP(order))) {
                candidates.explore(
                        NestedOrders.embedPoint(
                                findBestRun(series, nested).end().point(), nested, order),
                        0);
            }
            return candidates.getBest();
        });
    }
}
