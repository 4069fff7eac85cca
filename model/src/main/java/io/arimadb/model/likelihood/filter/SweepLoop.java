package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import io.arimadb.model.likelihood.filter.HessianSweep.Signal;
import java.util.List;

/** A generated loop over consecutive steps of a {@link BlockSweep} or a {@link HessianSweep}. The buffers have one <i>row</i> of all lanes for each step, lag or sum. */
interface SweepLoop {
    int MAX_P = 5;
    int MAX_Q = ResidualBasis.CORE_SIZE;

    // Indexes in the weights, which start with the negated AR and MA coefficients.
    int MA_WEIGHTS = MAX_P;
    int MEAN_WEIGHT = MA_WEIGHTS + MAX_Q;
    int WEIGHT_COUNT = MEAN_WEIGHT + 1;

    /** The state of a forward loop has the last centered values, and from this row on the last residuals. */
    int RESIDUAL_LAGS = MAX_P;

    // The state after BACKWARD_SUMS: e times e, u, then the centered values and e times the later u.
    int SQUARE_SUM = 0;
    int OUTPUT_SUM = 1;
    int AR_SUMS = 2;
    int MA_SUMS = AR_SUMS + MAX_P;
    int STATE_ROW_COUNT = MA_SUMS + MAX_Q;

    enum Operation {
        /** Writes the residuals {@code e} to the signals. Continues from the state, and updates it. */
        FORWARD,
        /** As {@link #FORWARD}, and adds the previous signals to the input of the MA filter. */
        FORWARD_WITH_INPUTS,
        /** Replaces the signals {@code e} by {@code u = e / theta(F)}. Continues from the signals at the end index. */
        BACKWARD,
        /** As {@link #BACKWARD}, and writes the sums to the state. */
        BACKWARD_SUMS,
        /** Writes the residuals, {@code y} and {@code z} to their {@link HessianSweep.Signal}s. Continues from the signals before the first index. */
        DERIVATIVES,
        /** As {@link #DERIVATIVES} without its stores. It reads and replaces only the lags of {@code y} and {@code z}, before the end index. */
        DERIVATIVE_LAGS,
        /** Adds the {@link LaggedProduct}s of {@code y} and {@code z} to the state. */
        FORWARD_PRODUCTS,
        /** The same for those with {@code u}. */
        OUTPUT_PRODUCTS;

        boolean sumsProducts() {
            return this == FORWARD_PRODUCTS || this == OUTPUT_PRODUCTS;
        }

        boolean isForward() {
            return this != BACKWARD && this != BACKWARD_SUMS;
        }
    }

    /** A loop with more terms gives the same bits if their weights are 0. */
    record Key(Operation operation, int p, int q, boolean hasMean) {
        /** AVX2 has 16 registers, and a step needs two for its temporaries. */
        private static final int MAX_LIVE_VECTOR_COUNT = 14;

        /** Omits the terms that {@code operation} does not use. The derivatives run in one pass of a fit, so two orders share each of their loops. */
        static Key of(Operation operation, int p, int q, boolean hasMean) {
            return switch (operation) {
                case FORWARD, FORWARD_WITH_INPUTS, BACKWARD_SUMS -> new Key(operation, p, q, hasMean);
                case BACKWARD -> new Key(operation, 0, q, false);
                case DERIVATIVES, DERIVATIVE_LAGS -> new Key(operation, p | 1, q, hasMean);
                case FORWARD_PRODUCTS, OUTPUT_PRODUCTS -> new Key(operation, p, q, false);
            };
        }

        /** Requires {@link Operation#sumsProducts}. */
        List<LaggedProduct> listProducts() {
            return LaggedProduct.listProducts(p, q).stream()
                    .filter(product -> (product.left() == Signal.U) == (operation == Operation.OUTPUT_PRODUCTS))
                    .toList();
        }

        /** Returns the lanes of one call. Several vectors hide the latency of each other's recurrence, if all stay in registers. */
        int getLaneCount() {
            int meanCount = hasMean ? 1 : 0;
            int weightCount = operation.sumsProducts() ? 0 : (operation.isForward() ? p : 0) + q + meanCount;
            int stateCount = switch (operation) {
                case FORWARD, FORWARD_WITH_INPUTS, BACKWARD -> p + q;
                case BACKWARD_SUMS -> Math.max(p, q) + 1 + p + q + meanCount;
                case DERIVATIVES, DERIVATIVE_LAGS -> Math.max(p, q) + q;
                case FORWARD_PRODUCTS, OUTPUT_PRODUCTS -> listProducts().size() + p + q;
            };
            int vectorCount = Integer.highestOneBit((MAX_LIVE_VECTOR_COUNT - weightCount) / Math.max(1, stateCount));
            return Math.clamp((long) vectorCount * SPECIES.length(), SPECIES.length(), LANE_COUNT);
        }
    }

    /**
     * Runs at least one step on {@link Key#getLaneCount} lanes.
     *
     * @param valueOffset the index of a value minus that of its signal
     * @param firstIndex in {@code signals}, of the first step and lane
     * @param endIndex in {@code signals}, of that lane after the last step
     */
    void runSteps(
            double[] weights,
            double[] values,
            int valueOffset,
            double[] signals,
            double[] state,
            int firstIndex,
            int endIndex);
}
