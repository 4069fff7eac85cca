package io.arimadb.coordinator.pass;

import io.arimadb.model.series.ChunkTask;
import java.util.List;

/** The arguments of one {@code ChunkedSeries.runTask} call. */
public record PassTask(ChunkTask task, List<double[]> chunkInputs) {
    double[] getChunkInput(int chunkIndex) {
        return chunkInputs.isEmpty() ? new double[0] : chunkInputs.get(chunkIndex);
    }
}
