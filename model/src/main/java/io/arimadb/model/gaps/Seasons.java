package io.arimadb.model.gaps;

import io.arimadb.model.Order;
import java.util.List;

/**
 * The seasons that filled rows reproduce.
 *
 * @param periods distinct, above 1 and ascending
 * @param isDifferenced whether a seasonal difference makes the fit independent of a fixed seasonal shape
 */
public record Seasons(List<Integer> periods, boolean isDifferenced) {
    public static final Seasons NONE = new Seasons(List.of(), false);

    public static Seasons of(Order order) {
        List<Integer> periods = order.factors().stream()
                .map(Order.Factor::period)
                .filter(period -> period > 1)
                .distinct()
                .sorted()
                .toList();
        return new Seasons(
                periods, !periods.isEmpty() && order.listDifferencePeriods().contains(periods.getLast()));
    }
}
