package io.arimadb.model.likelihood.filter;

/**
 * The arrays that the evaluations of a batch use one after another, between their sweeps. They stay in the processor's cache, so that writing a
 * table again is faster than reading one that was kept. Not thread-safe.
 */
final class SolverBuffers {
    enum Buffer {
        TAPE,
        PATTERN_ROWS,
        IMPULSES,
        CROSSES,
        JUMPS,
        BY_JUMPS
    }

    private final double[][] arrays = new double[Buffer.values().length][0];

    /** Returns at least {@code length} elements, with any contents. */
    double[] getArray(Buffer buffer, int length) {
        if (arrays[buffer.ordinal()].length < length) {
            arrays[buffer.ordinal()] = new double[length];
        }
        return arrays[buffer.ordinal()];
    }
}
