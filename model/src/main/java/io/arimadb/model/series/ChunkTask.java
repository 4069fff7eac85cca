package io.arimadb.model.series;

/**
 * A pure function of one chunk, in a form that the transport carries without interpreting it.
 *
 * @param operation selects the function in {@code ChunkOperations}
 * @param historyLength how many of the values that precede a chunk the function reads
 * @param parameters the arguments that all chunks share
 * @param groups only the output of the last chunk of each group is defined in a result
 */
public record ChunkTask(int operation, int historyLength, double[] parameters, ChunkGroups groups) {
    public ChunkTask(int operation, int historyLength, double[] parameters) {
        this(operation, historyLength, parameters, ChunkGroups.NONE);
    }

    public ChunkTask withGroups(ChunkGroups value) {
        return new ChunkTask(operation, historyLength, parameters, value);
    }
}
