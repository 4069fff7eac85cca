package io.arimadb.model.likelihood.filter;

import io.arimadb.model.likelihood.filter.FilterKernel.Operation;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;

/** A generated loop over the steps of a tile, for one lane or those of one vector. */
interface TileLoop {
    record Key(FilterShape shape, int laneCount, Operation operation, Tier tier) {}

    /** As {@link FilterKernel#runTile} for the lanes from {@code firstLane}. */
    void runSteps(FilterBuffers buffers, int firstLane, int firstStep, int stepCount);
}
