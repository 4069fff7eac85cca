package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.Order;
import io.arimadb.model.kernel.KernelWarmUp.IdleWait;
import io.arimadb.model.likelihood.filter.FilterKernel.Operation;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;

/** Compiles the vector loops of the common plain orders before a fit needs them. Other loops are compiled once they are hot. */
public final class FilterWarmUp {
    private static final int MAX_P = 5;
    private static final int MAX_Q = 3;

    /** The most frequent first. */
    private static final int[] DIFFERENCE_COUNTS = {1, 0, 2};

    private FilterWarmUp() {}

    /** Compiles the sparse solver's loops without a mean. {@code idleWait} is called before each loop. */
    public static void compileSparseLoops(IdleWait idleWait) throws InterruptedException {
        SweepKernel.compileLoops(false, idleWait);
    }

    /**
     * Compiles the other loops. They take over a minute of processor time, so it first waits until this process has filtered a long series.
     *
     * @param idleWait is called before each loop
     */
    public static void compileLoops(IdleWait idleWait) throws InterruptedException {
        GeneratedFilterKernel.awaitHotVectorLoop();
        SweepKernel.compileLoops(true, idleWait);
        for (int d : DIFFERENCE_COUNTS) {
            for (int p = 0; p <= MAX_P; p++) {
                for (int q = 0; q <= MAX_Q; q++) {
                    compileShape(FilterShape.of(Order.of(p, d, q)), idleWait);
                }
            }
        }
    }

    private static void compileShape(FilterShape shape, IdleWait idleWait) throws InterruptedException {
        for (Operation operation : Operation.values()) {
            for (Tier tier : Tier.values()) {
                idleWait.waitUntilIdle();
                GeneratedFilterKernel.compileLoop(new TileLoop.Key(shape, LANE_COUNT, operation, tier));
            }
        }
    }
}
