package io.arimadb.model.start;

import io.arimadb.model.Order;
import io.arimadb.model.Order.Factor;
import java.util.ArrayList;
import java.util.List;

/** The orders that an order contains, whose minima are among its starts. */
public final class NestedOrders {
    /** Above this degree, fitting every lower one would cost too much. */
    private static final int MAX_STEPWISE_DEGREE = 8;

    /** Above this many coefficients, one run of the optimizer takes seconds. */
    private static final int MAX_ORDINARY_COEFFICIENT_COUNT = 40;

    private NestedOrders() {}

    /** Returns whether {@code order} starts only from the orders that lack one of its MA polynomials altogether. */
    static boolean isVeryHigh(Order order) {
        return order.getCoefficientCount() > MAX_ORDINARY_COEFFICIENT_COUNT
                && order.factors().stream().anyMatch(factor -> factor.q() > MAX_STEPWISE_DEGREE);
    }

    /** Returns one order for each MA polynomial. Each has the conditioning rows of {@code order}. */
    public static List<Order> listWithSmallerQ(Order order) {
        List<Order> nested = new ArrayList<>();
        for (int i = 0; i < order.factors().size(); i++) {
            Factor factor = order.factors().get(i);
            if (factor.q() > 0) {
                int q = isVeryHigh(order) ? 0 : factor.q() > MAX_STEPWISE_DEGREE ? factor.q() / 2 : factor.q() - 1;
                nested.add(replaceDegrees(order, i, factor.p(), q));
            }
        }
        return nested;
    }

    /** Returns the orders from whose best runs {@code order} is explored. */
    static List<Order> listExplored(Order order) {
        List<Order> nested = listWithSmallerQ(order);
        nested.addAll(listWithSmallerP(order));
        return nested;
    }

    /** Returns nothing for an order that is convex or slow to evaluate. */
    private static List<Order> listWithSmallerP(Order order) {
        Factor factor = order.factors().getFirst();
        return order.isSeasonal()
                        || Math.min(factor.p(), factor.q()) == 0
                        || Math.max(factor.p(), factor.q()) > MAX_STEPWISE_DEGREE
                ? List.of()
                : List.of(replaceDegrees(order, 0, factor.p() - 1, factor.q()));
    }

    /**
     * Returns the orders with MA terms whose best runs that of {@code order} needs, and {@code order} itself, the smallest first; or
     * nothing for an order that is convex or slow to evaluate.
     */
    static List<Order> listAllCheap(Order order) {
        List<Order> orders = new ArrayList<>();
        if (!listWithSmallerP(order).isEmpty()) {
            Factor factor = order.factors().getFirst();
            for (int q = 1; q <= factor.q(); q++) {
                for (int p = 0; p <= factor.p(); p++) {
                    orders.add(replaceDegrees(order, 0, p, q));
                }
            }
        }
        return orders;
    }

    /** Returns the same model as a point of {@code order}: a partial autocorrelation of 0 adds nothing to a polynomial. */
    public static double[] embedPoint(double[] point, Order nested, Order order) {
        return convertPoint(point, nested, order, nested);
    }

    /** Returns a point of {@code order} without the coordinates that {@code nested} lacks. */
    static double[] projectPoint(double[] point, Order order, Order nested) {
        return convertPoint(point, order, nested, nested);
    }

    private static double[] convertPoint(double[] point, Order source, Order target, Order common) {
        int meanCount = point.length - source.getCoefficientCount();
        double[] converted = new double[target.getCoefficientCount() + meanCount];
        for (int i = 0; i < target.factors().size(); i++) {
            Factor factor = common.factors().get(i);
            System.arraycopy(point, source.getArOffset(i), converted, target.getArOffset(i), factor.p());
            System.arraycopy(point, source.getMaOffset(i), converted, target.getMaOffset(i), factor.q());
        }
        System.arraycopy(point, source.getCoefficientCount(), converted, target.getCoefficientCount(), meanCount);
        return converted;
    }

    private static Order replaceDegrees(Order order, int factorIndex, int p, int q) {
        List<Factor> factors = new ArrayList<>(order.factors());
        Factor factor = factors.get(factorIndex);
        factors.set(factorIndex, new Factor(p, factor.d(), q, factor.period()));
        return new Order(factors);
    }
}
