package io.arimadb.rpc.chunk;

import io.arimadb.model.Order;
import io.arimadb.rpc.proto.FactorMessage;
import java.util.List;

/** Converts between an order and the messages of its factors. */
final class OrderMessages {
    private OrderMessages() {}

    static List<FactorMessage> toMessages(Order order) {
        return order.factors().stream()
                .map(factor -> FactorMessage.newBuilder()
                        .setP(factor.p())
                        .setD(factor.d())
                        .setQ(factor.q())
                        .setPeriod(factor.period())
                        .build())
                .toList();
    }

    static Order toOrder(List<FactorMessage> factors) {
        return new Order(factors.stream()
                .map(factor -> new Order.Factor(factor.getP(), factor.getD(), factor.getQ(), factor.getPeriod()))
                .toList());
    }
}
