package io.arimadb.model.series;

/** A task whose chunk input is the state in which the preceding chunk ended. */
public interface StatefulTask extends ChunkTask {
    /** Returns the state in a chunk's output. An empty output gives an empty state, which stands for zero. */
    double[] getEndState(double[] chunkOutput);

    /** Adds the sums in {@code earlierOutput}, if it has any, to those in {@code chunkOutput}. */
    void addOutputSums(double[] earlierOutput, double[] chunkOutput);
}
