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

    /** Further starts on the spectrum, where a run is cheap. Their MA roots are near 1 or -1, which the others rarely reach there. */
    private static final double[][] SLOW_ROOT_PATTERNS = {{2.5, -1, 4, -2}, {1.5, 0, 3, 0}, {0, 0, -3, 0}};

    private static final double CANCELING_AR_COORDINATE = 2.5;
    private static final double CANCELING_MA_COORDINATE = 1.5;

    /** An order with longer lags than this, in all, is slow to evaluate and uses only the first few patterns. */
    private static final int MAX_LAG_FOR_ALL_PATTERNS = 48;

    private static final int LONG_LAG_PATTERN_COUNT = 3;

    private FixedStarts() {}

    static List<double[]> listPoints(Order order, int dimension) {
        if (NestedOrders.isVeryHigh(order)) {
            return new ArrayList<>();
        }
        boolean convex = order.getMaLag() == 0 && order.getArPolynomials().size() <= 1;
        int count = order.getArLag() + order.getMaLag() > MAX_LAG_FOR_ALL_PATTERNS
                ? LONG_LAG_PATTERN_COUNT
                : PATTERNS.length;
        return addPoints(new ArrayList<>(), Arrays.copyOf(PATTERNS, convex ? 1 : count), order, dimension);
    }

    /** Returns the starts on the spectrum, which have no mean. */
    static List<double[]> listSpectralPoints(Order order) {
        Order.Factor factor = order.factors().getFirst();
        List<double[]> points = listPoints(order, order.getCoefficientCount());
        return factor.q() > 0 && factor.p() + factor.q() > 3
                ? addPoints(points, SLOW_ROOT_PATTERNS, order, order.getCoefficientCount())
                : points;
    }

    /** Returns {@code point} with AR and MA roots that nearly cancel next to 1, or to -1, in one seasonal factor at a time. */
    static List<double[]> listSeasonalVariants(Order order, double[] point) {
        List<double[]> variants = new ArrayList<>();
        for (int index = 1; index < order.factors().size(); index++) {
            Order.Factor factor = order.factors().get(index);
            for (int sign = -1; sign <= 1 && Math.min(factor.p(), factor.q()) > 0; sign += 2) {
                double[] variant = point.clone();
                Arrays.fill(variant, order.getArOffset(index), order.getArOffset(index + 1), 0);
                variant[order.getArOffset(index)] = sign * CANCELING_AR_COORDINATE;
                variant[order.getMaOffset(index)] = sign * CANCELING_MA_COORDINATE;
                variants.add(variant);
            }
        }
        return variants;
    }

    private static List<double[]> addPoints(List<double[]> points, double[][] patterns, Order order, int dimension) {
        Order.Factor factor = order.factors().getFirst();
        for (double[] pattern : patterns) {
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
