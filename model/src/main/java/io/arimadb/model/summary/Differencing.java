package io.arimadb.model.summary;

import io.arimadb.model.Order;
import java.util.Arrays;
import java.util.List;

/**
 * The differencing of an order. Orders with equal differencing share a summary.
 *
 * @param periods the period of each single difference
 */
public record Differencing(List<Integer> periods) {
    public static final Differencing NONE = new Differencing(List.of());

    public static Differencing of(Order order) {
        return new Differencing(order.listDifferencePeriods());
    }

    /** Returns the number of rows that the differencing consumes. */
    public int getLag() {
        int lag = 0;
        for (int period : periods) {
            lag += period;
        }
        return lag;
    }

    /** Returns the differenced values, {@link #getLag} fewer than {@code values}, which it overwrites. */
    public double[] apply(double[] values) {
        int length = values.length;
        for (int period : periods) {
            length = Math.max(length - period, 0);
            for (int i = 0; i < length; i++) {
                values[i] = values[i + period] - values[i];
            }
        }
        return Arrays.copyOf(values, length);
    }
}
