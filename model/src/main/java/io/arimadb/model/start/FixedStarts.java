package io.arimadb.model.start;

import io.arimadb.model.Order;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The starts that do not depend on the series. The first is zero; journal/starting-rule.md tells how the others were chosen. */
final class FixedStarts {
    /** The optimizer's coordinates of the first two AR and the first two MA terms of the non-seasonal factor. */
    private static final double[][] PATTERNS = {
        {0, 0, 0, 0},
        {2.5, -1.5, 1.5, 0},
        {0, -1.5, 1.5, 0},
        {-1.5, -1.5, 1.5, -1.5},
        {1.5, -1.5, 1.5, -1.5},
        {1.5, -1.5, 1.5, 1.5},
        {2.5, -1.5, 0, -1.5},
        {0, -1, 0, -1},
    };

    /** An order with longer lags than this, in all, is slow to evaluate and uses only the first few patterns. */
    private static final int MAX_LAG_FOR_ALL_PATTERNS = 48;

    private static final int LONG_LAG_PATTERN_COUNT = 3;

    private FixedStarts() {}

    static List<double[]> listPoints(Order order, int dimension) {
        List<double[]> points = new ArrayList<>();
        if (NestedOrders.isVeryHigh(order)) {
            return points;
        }
        Order.Factor factor = order.factors().getFirst();
        boolean convex = order.getMaLag() == 0 && order.getArPolynomials().size() <= 1;
        int count = order.getArLag() + order.getMaLag() > MAX_LAG_FOR_ALL_PATTERNS
                ? LONG_LAG_PATTERN_COUNT
                : PATTERNS.length;
        for (double[] pattern : Arrays.copyOf(PATTERNS, convex ? 1 : count)) {
            double[] point = new double[dimension];
            System.arraycopy(pattern, 0, point, 0, Math.min(factor.p(), 2));
            System.arraycopy(pattern, 2, point, factor.p(), Math.min(factor.q(), 2));
            if (points.stream().noneMatch(earlier -> Arrays.equals(earlier, point))) {
                points.add(point);
            }
        }
        return points;
    }
}
