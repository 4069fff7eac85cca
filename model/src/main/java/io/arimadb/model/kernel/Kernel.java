package io.arimadb.model.kernel;

/** Executes a {@link Program} on one tile. Lanes never mix, and all implementations give identical bits. */
interface Kernel {
    /**
     * Computes {@code stepCount} steps from the current step of {@code signals}.
     *
     * @param laneSums one total per product and lane, to which the tile's sum, accumulated from zero by fused
     *     multiply-add in step order, is added
     */
    void runTile(Program program, double[] weights, SignalBuffer signals, int stepCount, double[] laneSums);
}
