package io.arimadb.model.start;

import io.arimadb.model.Order;
import java.util.Map;

/**
 * Where the iteration on the rows starts.
 *
 * @param point in the coordinates of {@link SummaryLevels#getTransform}
 * @param lagCount the level of the summary on which it was found
 * @param isExact whether it is known to be a minimum of the rows, with that {@code sumOfSquares}
 * @param isTied whether its sum of squares equals a nested order's minimum, as on a ridge of cancelling AR and MA roots
 * @param passCounts the passes over the canonical tiles that led to it, by the order that they fitted
 */
public record Start(
        double[] point,
        double sumOfSquares,
        int lagCount,
        boolean isExact,
        boolean isTied,
        Map<Order, Integer> passCounts) {
    public int getPassCount() {
        return passCounts.values().stream().mapToInt(Integer::intValue).sum();
    }

    Start withPassCounts(Map<Order, Integer> counts) {
        return new Start(point, sumOfSquares, lagCount, isExact, isTied, Map.copyOf(counts));
    }
}
