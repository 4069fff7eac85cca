package io.arimadb.model.start;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.Memo;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.start.Descent.End;
import io.arimadb.model.start.SpectralDescent.Sample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Runs the starts of the {@link StartingRule} on the {@link WhittleObjective}. Most of them end at the same few points, from which
 * the exact sum of squares then takes few steps (journal/spectral-starts.md).
 *
 * <p>An instance serves one search on one series. Thread-safe.
 */
final class SpectralRuns {
    /** The approximation is assumed to rank no two minima wrongly whose sums of squares differ by this share. */
    private static final double MARGIN = 0.02;

    /** Where an exact run went further in a plain coordinate, the approximation often had other minima. */
    private static final double MAX_CONFIRMED_DISTANCE = 1;

    /** The first rows of a slow seasonal MA root add about a tenth to the sum of squares. */
    private static final double MAX_CONFIRMED_DIFFERENCE = 0.2;

    private final FitOptions options;
    private final Map<Order, Memo<Runs>> runs = new ConcurrentHashMap<>();

    /** The ends of an order's runs, and the lowest sum of squares that was found for each of its nested orders. */
    private record Runs(List<Sample> ends, Map<Order, Double> nestedSums) {}

    SpectralRuns(FitOptions options) {
        this.options = options;
    }

    /** Returns the distinct ends that may be the lowest, in the sequence of their starts. The mean is that of the sample. */
    List<double[]> listPoints(ChunkedSeries series, Order order) {
        double limit = (1 + MARGIN) * findBestEnd(series, order).sumOfSquares();
        List<Sample> distinct = new ArrayList<>();
        for (Sample end : findRuns(series, order).ends) {
            if (!(end.sumOfSquares() > limit) && distinct.stream().noneMatch(other -> other.isNear(end))) {
                distinct.add(end);
            }
        }
        int dimension = options.getSpec(order).getCoefficientCount();
        return distinct.stream()
                .map(end -> Arrays.copyOf(end.point(), dimension))
                .toList();
    }

    /** Returns whether {@code exact}, the best run from {@link #listPoints}, ended about where the approximation predicted. */
    boolean isConfirmedBy(ChunkedSeries series, Order order, End exact) {
        Sample best = findBestEnd(series, order);
        Order.Factor plain = order.factors().getFirst();
        return exact.isMinimum()
                && Math.abs(exact.sumOfSquares() / best.sumOfSquares() - 1) < MAX_CONFIRMED_DIFFERENCE
                && IntStream.range(0, plain.p() + plain.q())
                        .allMatch(i -> Math.abs(exact.point()[i] - best.point()[i]) < MAX_CONFIRMED_DISTANCE);
    }

    /** Returns whether {@code nested} is so far above {@code order}, whose best run is {@code exact}, that it need not be fitted. */
    boolean isClearlyWorse(ChunkedSeries series, Order order, End exact, Order nested) {
        // The omitted terms usually raise a sum of squares, so the approximation is nearly a lower bound.
        double reference = Math.max(findBestEnd(series, order).sumOfSquares(), exact.sumOfSquares());
        return requireNonNull(findRuns(series, order).nestedSums.get(nested)) > (1 + MARGIN) * reference
                && isConfirmedBy(series, order, exact);
    }

    private Sample findBestEnd(ChunkedSeries series, Order order) {
        return selectBest(findRuns(series, order).ends);
    }

    private Runs findRuns(ChunkedSeries series, Order order) {
        return runs.computeIfAbsent(order, _ -> new Memo<>()).get(() -> computeRuns(series, order));
    }

    private Runs computeRuns(ChunkedSeries series, Order order) {
        Runs result = new Runs(new ArrayList<>(), new HashMap<>());
        List<double[]> starts = FixedStarts.listSpectralPoints(order);
        for (Order nested : NestedOrders.listExplored(order)) {
            if (givesStart(nested, order)) {
                Sample end = findBestEnd(series, nested);
                result.nestedSums.put(nested, end.sumOfSquares());
                starts.add(NestedOrders.embedPoint(end.point(), nested, order));
            }
        }
        SpectralDescent descent = createDescent(series, order);
        starts.forEach(start -> result.ends.add(descent.findMinimum(start, result.ends)));
        FixedStarts.listSeasonalVariants(order, selectBest(result.ends).point())
                .forEach(start -> result.ends.add(descent.findMinimum(start, result.ends)));
        for (Order nested : NestedOrders.listExplored(order)) {
            if (!givesStart(nested, order)) {
                double[] start =
                        NestedOrders.projectPoint(selectBest(result.ends).point(), order, nested);
                result.nestedSums.put(
                        nested,
                        createDescent(series, nested)
                                .findMinimum(start, List.of())
                                .sumOfSquares());
            }
        }
        return result;
    }

    /**
     * Returns false if {@code nested} lacks an MA term of a seasonal factor without AR terms. No root cancels there, so it leads to
     * no other minimum, and one run from the best end of {@code order} replaces all of its own.
     */
    private static boolean givesStart(Order nested, Order order) {
        return order.factors().stream()
                .noneMatch(factor -> factor.period() > 1
                        && factor.p() == 0
                        && !nested.factors().contains(factor));
    }

    private SpectralDescent createDescent(ChunkedSeries series, Order order) {
        return new SpectralDescent(BinnedSpectrum.of(series, options.getSpec(order)), order, series.getRowCount());
    }

    private static Sample selectBest(List<Sample> ends) {
        return Collections.min(ends, Comparator.comparingDouble(Sample::sumOfSquares));
    }
}
