package io.arimadb.coordinator.pass;

import io.arimadb.model.series.ChunkTask;
import java.util.List;

/** The arguments of one {@code ChunkedSeries.runTask} call. */
public record PassTask(ChunkTask task, List<double[]> chunkInputs) {
    private static final double[] EMPTY = {};

    double[] getChunkInput(int chunkIndex) {
        return chunkInputs.isEmpty() ? EMPTY : chunkInputs.get(chunkIndex);
    }
}
