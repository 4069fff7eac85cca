package io.arimadb.model.kernel;

/** Executes one {@link Program} on a tile. Lanes never mix, and all implementations of a precision give identical bits. */
interface Kernel {
    /** Returns a kernel that needs no generated code, and that stores every value of every signal. */
    static Kernel createGeneric(Program program, int laneCount) {
        return laneCount == 1 ? new ScalarKernel(program) : new VectorKernel(program);
    }

    /**
     * Computes {@code stepCount} steps from the current step of {@code signals}. Afterwards {@code signals} holds at least
     * the lagged values that the next tile reads.
     *
     * @param laneSums one total per product and lane, to which the tile's sum, accumulated from zero in step
     *     order, is added
     */
    void runTile(double[] weights, SignalBuffer signals, int stepCount, double[] laneSums);
}
