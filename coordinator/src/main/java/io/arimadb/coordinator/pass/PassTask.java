package io.arimadb.coordinator.pass;

import io.arimadb.model.series.ChunkTask;
import java.util.List;

/**
 * The arguments of one {@code ChunkedSeries.runTask} call.
 *
 * @param windowLength {@link PassSize#windowLength}
 */
public record PassTask(ChunkTask task, List<double[]> chunkInputs, int windowLength) {
    private static final double[] EMPTY = {};

    public PassTask(ChunkTask task, List<double[]> chunkInputs) {
        this(task, chunkInputs, Integer.MAX_VALUE);
    }

    double[] getChunkInput(int chunkIndex) {
        return chunkInputs.isEmpty() ? EMPTY : chunkInputs.get(chunkIndex);
    }
}
