package io.arimadb.model.start;

import io.arimadb.common.Memo;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.start.Candidates.Run;
import io.arimadb.model.start.Descent.End;
import io.arimadb.model.summary.SeriesSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Chooses the local minimum. Runs from the minima of nested orders and from a fixed list of points are compared on the
 * summary, and the best is refined. The result is a function of the chunks and the order alone, bit for bit.
 *
 * <p>An instance serves one search on one series. Thread-safe.
 */
public final class StartingRule {
    /** Far above the error of an exploring run. */
    private static final double MIN_NESTED_MARGIN = 1e-5;

    /** A root that moves from the summary's limit to the unit circle gains a few percent of SSE. */
    private static final double UNFINISHED_MARGIN = 0.1;

    /** Ten times the error of an {@link ExtrapolatedFold} with edge terms on the shortest series that use it. */
    private static final double EXTRAPOLATION_MARGIN = 2e-3;

    private static final int EXPLORER_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());
    private static final int EXPLORER_IDLE_MILLIS = 20;

    /** @param first the run from zero, if the order has fixed starts */
    private record Exploration(Run best, Run first) {}

    private final FitOptions options;
    private final SpectralRuns spectralRuns;
    private final Map<Order, Memo<Exploration>> runs = new ConcurrentHashMap<>();
    private final Map<Order, Memo<End>> approximateMinima = new ConcurrentHashMap<>();

    /** Platform threads, since an exploration computes for milliseconds. They end when they are idle. */
    private final ThreadPoolExecutor explorers = new ThreadPoolExecutor(
            EXPLORER_COUNT,
            EXPLORER_COUNT,
            EXPLORER_IDLE_MILLIS,
            TimeUnit.MILLISECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("fit-explorer").factory());

    public StartingRule(FitOptions options) {
        this.options = options;
        spectralRuns = new SpectralRuns(options);
        explorers.allowCoreThreadTimeOut(true);
    }

    /**
     * Calls {@code action}, which chooses the starts of {@code order}, while other threads explore the orders that it contains.
     * One thread would explore them in turn, and a search waits for its largest order.
     */
    public <T> T callWhileExploring(ChunkedSeries series, Order order, Supplier<T> action) {
        List<Future<?>> explorations = new ArrayList<>();
        if (options.initialValues() != InitialValues.ZERO
                && series.allowsHelperThreads()
                && !BinnedSpectrum.supportsOrder(series, order)) {
            for (Order nested : NestedOrders.listAllCheap(order)) {
                if (runs.putIfAbsent(nested, new Memo<>()) == null) {
                    explorations.add(explorers.submit(() -> findBestRun(series, nested)));
                }
            }
        }
        try {
            // If an exploration fails, the action repeats it and throws its exception.
            return action.get();
        } finally {
            explorations.forEach(exploration -> exploration.cancel(true));
        }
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
        SummaryLevels levels = new SummaryLevels(series, options.getSpec(order));
        Start zero = Start.ofZero(levels.getTransform().getDimension());
        if (options.initialValues() == InitialValues.ZERO) {
            return new Starts(List.of(zero), null);
        }
        Start lowestNested = nestedMinima.entrySet().stream()
                .map(entry -> new Start(
                        NestedOrders.embedPoint(entry.getValue().point(), entry.getKey(), order),
                        entry.getValue().sumOfSquares(),
                        levels.raiseToFirstLevel(entry.getValue().lagCount()),
                        false))
                .min(Comparator.comparingDouble(Start::sumOfSquares))
                .orElse(null);
        List<Start> starts = new ArrayList<>();
        if (isExtrapolated(series, order)) {
            // Only the rows can compare it with the nested minimum.
            End end = approximateMinimum(series, order);
            starts.add(new Start(end.point(), end.sumOfSquares(), SeriesSummary.LEVELS.getLast(), false));
        } else {
            Start best = refineBestRun(series, order, levels, nestedMinima);
            if (lowestNested != null && !(best.sumOfSquares() <= lowestNested.sumOfSquares())) {
                best = levels.refine(lowestNested.point(), lowestNested.lagCount());
            }
            if (lowestNested == null || lowestNested.isMeasurablyAbove(best.sumOfSquares(), series.getRowCount())) {
                starts.add(best);
            }
        }
        if (lowestNested != null) {
            starts.add(lowestNested);
        }
        if (starts.stream().noneMatch(start -> Arrays.equals(start.point(), zero.point()))) {
            starts.add(zero);
        }
        return new Starts(List.copyOf(starts), lowestNested);
    }

    /** Also continues the run from zero, and explores from the nested minima that differ from their orders' best runs. */
    private Start refineBestRun(
            ChunkedSeries series, Order order, SummaryLevels levels, Map<Order, Start> nestedMinima) {
        Candidates candidates = new Candidates(levels);
        Exploration exploration = findExploration(series, order);
        candidates.add(exploration.best());
        if (levels.hasShortLags()
                && !exploration.first().end().isNear(exploration.best().end().point())) {
            candidates.continueRun(exploration.first());
        }
        nestedMinima.forEach((nested, minimum) -> {
            if (!findBestRun(series, nested).end().isNear(minimum.point())) {
                candidates.explore(NestedOrders.embedPoint(minimum.point(), nested, order), minimum.lagCount());
            }
        });
        Run best = candidates.getBest();
        return levels.refine(best.end().point(), best.lagCount(), best.end().rowExpansion());
    }

    /** Returns whether {@code nested} is so far above {@code order} that it need not be fitted, which is slow with long lags. */
    private boolean isClearlyWorse(ChunkedSeries series, Order order, Order nested) {
        if (order.isSeasonal() && BinnedSpectrum.supportsOrder(series, order)) {
            return spectralRuns.isClearlyWorse(
                    series, order, findBestRun(series, order).end(), nested);
        }
        if (!SummaryLevels.exploresWithoutEdges(series, order)) {
            return false;
        }
        if (isExtrapolated(series, order)) {
            End approximate = approximateMinimum(series, order);
            return isFarAbove(series, nested, approximate)
                    || (isExtrapolated(series, nested)
                            && isAbove(approximateMinimum(series, nested), approximate, EXTRAPOLATION_MARGIN));
        }
        End best = findBestRun(series, order).end();
        return isFarAbove(series, nested, best)
                || isAbove(findBestRun(series, nested).end(), best, MIN_NESTED_MARGIN + boundEdgeShare(series));
    }

    /** Unlike {@link #isAbove}, this also holds for a run that stopped at the limit of the summary. */
    private boolean isFarAbove(ChunkedSeries series, Order nested, End reference) {
        double sumOfSquares = findBestRun(series, nested).end().sumOfSquares();
        return Double.isFinite(sumOfSquares)
                && sumOfSquares > reference.sumOfSquares() * (1 + UNFINISHED_MARGIN + boundEdgeShare(series));
    }

    /** Bounds the share of SSE that runs omit, if their roots decay within the lags. */
    private static double boundEdgeShare(ChunkedSeries series) {
        return (double) SeriesSummary.LEVELS.getLast() / series.getRowCount();
    }

    private static boolean isAbove(End end, End reference, double margin) {
        return end.isMinimum() && reference.isMinimum() && end.sumOfSquares() > reference.sumOfSquares() * (1 + margin);
    }

    /** Returns whether the first start has a root that only an {@link ExtrapolatedFold} reaches, and so needs steps on the rows. */
    private boolean isExtrapolated(ChunkedSeries series, Order order) {
        return options.initialValues() != InitialValues.ZERO
                && findBestRun(series, order).isExtrapolated();
    }

    /**
     * Refines the best run of an extrapolated order, or a nested order's result if that is lower. The edge terms that the runs omit
     * are large at such a root, and can reverse their ranking.
     */
    private End approximateMinimum(ChunkedSeries series, Order order) {
        return approximateMinima.computeIfAbsent(order, _ -> new Memo<>()).get(() -> {
            SummaryLevels levels = new SummaryLevels(series, options.getSpec(order));
            End best =
                    levels.approximateMinimum(findBestRun(series, order).end().point());
            for (Order nested : NestedOrders.listWithSmallerQ(order)) {
                if (isExtrapolated(series, nested) && !isFarAbove(series, nested, best)) {
                    End nestedEnd = approximateMinimum(series, nested);
                    if (!(best.sumOfSquares() <= nestedEnd.sumOfSquares())) {
                        best = levels.approximateMinimum(NestedOrders.embedPoint(nestedEnd.point(), nested, order));
                    }
                }
            }
            return best;
        });
    }

    private Run findBestRun(ChunkedSeries series, Order order) {
        return findExploration(series, order).best();
    }

    /**
     * Compares runs on the first level of the summary. They start at the minima of the spectrum, and unless the best run confirms that
     * approximation, at fixed points and at the nested orders' best runs.
     */
    private Exploration findExploration(ChunkedSeries series, Order order) {
        return runs.computeIfAbsent(order, _ -> new Memo<>()).get(() -> {
            SummaryLevels levels = new SummaryLevels(series, options.getSpec(order));
            Candidates spectral = new Candidates(levels);
            if (BinnedSpectrum.supportsOrder(series, order)) {
                spectralRuns.listPoints(series, order).forEach(point -> spectral.explore(point, 0));
                if (spectralRuns.isConfirmedBy(series, order, spectral.getBest().end())) {
                    return new Exploration(spectral.getBest(), spectral.getFirst());
                }
            }
            Candidates candidates = new Candidates(levels);
            for (double[] point :
                    FixedStarts.listPoints(order, levels.getTransform().getDimension())) {
                candidates.explore(point, 0);
            }
            for (Order nested : NestedOrders.listExplored(order)) {
                candidates.explore(
                        NestedOrders.embedPoint(
                                findBestRun(series, nested).end().point(), nested, order),
                        0);
            }
            if (BinnedSpectrum.supportsOrder(series, order)) {
                candidates.add(spectral.getBest());
            }
            return new Exploration(candidates.getBest(), candidates.getFirst());
        });
    }
}
