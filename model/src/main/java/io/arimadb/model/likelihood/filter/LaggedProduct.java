package io.arimadb.model.likelihood.filter;

import static com.google.common.base.Preconditions.checkArgument;

import io.arimadb.model.likelihood.filter.HessianSweep.Signal;
import java.util.ArrayList;
import java.util.List;

/** A sum of a {@link HessianSweep}, of the products in which {@code right} lags {@code left} by {@code distance} steps. */
record LaggedProduct(Signal left, Signal right, int distance) {
    /** The second derivatives of the residuals have at least this lag. */
    private static final int MIN_OUTPUT_DISTANCE = 2;

    private static final List<LaggedProduct> ALL = listProducts(SweepLoop.MAX_P, SweepLoop.MAX_Q);
    static final int ROW_COUNT = ALL.size();

    /** Returns those that the Hessian of an order needs. They include those of every smaller order. */
    static List<LaggedProduct> listProducts(int p, int q) {
        List<LaggedProduct> products = new ArrayList<>();
        addProducts(products, Signal.Y, Signal.Y, 0, p);
        addProducts(products, Signal.Z, Signal.Z, 0, q);
        addProducts(products, Signal.U, Signal.Z, MIN_OUTPUT_DISTANCE, 2 * q + 1);
        if (p > 0 && q > 0) {
            addProducts(products, Signal.Z, Signal.Y, 1 - q, p);
            addProducts(products, Signal.U, Signal.Y, MIN_OUTPUT_DISTANCE, p + q + 1);
        }
        return products;
    }

    /** Returns the row of this sum in the state of a {@link SweepLoop}. */
    int getRow() {
        int row = ALL.indexOf(this);
        checkArgument(row >= 0, "no loop sums %s", this);
        return row;
    }

    /** Returns the step of the left factor, relative to that of the loop. Only {@code u} has later steps, and only the other signals earlier ones. */
    int getLeftStep() {
        return left == Signal.U ? distance : Math.min(0, distance);
    }

    int getRightStep() {
        return getLeftStep() - distance;
    }

    private static void addProducts(
            List<LaggedProduct> products, Signal left, Signal right, int firstDistance, int endDistance) {
        for (int distance = firstDistance; distance < endDistance; distance++) {
            products.add(new LaggedProduct(left, right, distance));
        }
    }
}
