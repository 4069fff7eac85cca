package io.arimadb.model.kernel;

import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Factor;
import java.util.List;

/** Everything but the coefficients' values that determines a recurrence. */
record RecurrenceShape(ModelSpec spec, DerivativeOrder derivativeOrder) {
    static final int MAX_COMMON_P = 5;
    static final int MAX_COMMON_Q = 3;

    Order order() {
        return spec.order();
    }

    /** Returns whether {@link KernelWarmUp} compiles this shape's vector loops ahead of time. */
    boolean isCommon() {
        Factor factor = order().factors().getFirst();
        return derivativeOrder == DerivativeOrder.GRADIENT
                && order().factors().size() == 1
                && factor.p() <= MAX_COMMON_P
                && factor.q() <= MAX_COMMON_Q;
    }

    /** Returns whether this shape's vector loops are those that all seasonal orders share (journal/seasonal-seeding.md). */
    boolean isSeasonalGradient() {
        return derivativeOrder == DerivativeOrder.GRADIENT && order().isSeasonal();
    }

    RecurrenceShape withoutDifferencing() {
        List<Factor> factors = order().factors().stream()
                .map(factor -> new Factor(factor.p(), 0, factor.q(), factor.period()))
                .toList();
        return new RecurrenceShape(spec.withOrder(new Order(factors)), derivativeOrder);
    }

    int getCoefficientCount() {
        return spec.getCoefficientCount();
    }

    /** Returns the number of sums: the SSE, then the gradient, then the Hessian's lower triangle by rows. */
    int getSumCount() {
        int count = getCoefficientCount();
        return switch (derivativeOrder) {
            case VALUE -> 1;
            case GRADIENT -> 1 + count;
            case HESSIAN -> 1 + count + count * (count + 1) / 2;
        };
    }
}
