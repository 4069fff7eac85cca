package io.arimadb.benchmarks.search;

import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The order lists of analysts who vary their searches. */
public final class RandomOrders {
    static final String CANDIDATES = "(0..5,0..2,0..3)";
    private static final int ORDER_COUNT = 12;

    private RandomOrders() {}

    public static String drawList(RandomGenerator random) {
        List<Order> orders = new ArrayList<>(OrderList.parse(CANDIDATES));
        Collections.shuffle(orders, random);
        return orders.stream().limit(ORDER_COUNT).map(Order::toString).collect(Collectors.joining(";"));
    }
}
