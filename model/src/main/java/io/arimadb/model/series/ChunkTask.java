package io.arimadb.model.series;

/**
 * A pure function of one chunk, in a form that the transport carries without interpreting it.
 *
 * @param operation selects the function in {@code ChunkOperations}
 * @param historyLength how many of the values that precede a chunk the function reads
 * @param parameters the arguments that all chunks share
 */
public record ChunkTask(int operation, int historyLength, double[] parameters) {}
