package io.arimadb.model.likelihood.filter;

import io.arimadb.model.likelihood.filter.FilterShape.Tier;

/** Runs the steps of a tile in all lanes. {@link ScalarFilterKernel} has the formulas. */
interface FilterKernel {
    enum Operation {
        /** Advances the state, and writes the tape. */
        FILTER,
        /** Reads the tape backward, moves the adjoint to the start of the tile, and adds to the sums. */
        SMOOTH,
        /** Reads the tape, advances the transition, and adds the tile's part to the adjoint at the transition's start. */
        TRANSFER
    }

    /** Runs {@code stepCount} steps, at least one, from {@code firstStep} of the block in {@code buffers}. */
    void runTile(Operation operation, Tier tier, FilterBuffers buffers, int firstStep, int stepCount);
}
