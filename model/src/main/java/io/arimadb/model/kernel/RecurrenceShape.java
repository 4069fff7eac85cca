package io.arimadb.model.kernel;

import io.arimadb.model.Order;

/** Everything but the coefficients' values that determines a recurrence. */
record RecurrenceShape(Order order, boolean hasMean, DerivativeOrder derivativeOrder) {
    int getCoefficientCount() {
        return order.getCoefficientCount() + (hasMean ? 1 : 0);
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
