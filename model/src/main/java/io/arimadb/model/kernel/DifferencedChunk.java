package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.FilterGraph.MAX_TILE_LENGTH;

import io.arimadb.model.series.ChunkValues;
import java.util.List;

/** Reads a chunk's differenced values for operations other than the recurrence. Negative indexes reach its history. */
public final class DifferencedChunk {
    private final DifferencedRows lanes;
    private final DifferencedRows rows;

    public DifferencedChunk(ChunkValues values, double[] history, List<Integer> differenceLags) {
        ChunkRows chunkRows = new ChunkRows(values, history);
        DifferencedRows.Format format = new DifferencedRows.Format(differenceLags, Precision.DOUBLE);
        lanes = chunkRows.getLanes(format);
        rows = chunkRows.createSingleLane(format);
    }

    /** Writes {@code stepCount} steps of the interleaved lanes to the start of {@code target}. */
    public void readLanes(int firstStep, int stepCount, double[] target) {
        copySteps(lanes, firstStep, stepCount, target);
    }

    public double[] readRows(int firstRow, int rowCount) {
        double[] values = new double[rowCount];
        copySteps(rows, firstRow, rowCount, values);
        return values;
    }

    private static void copySteps(DifferencedRows source, int firstStep, int stepCount, double[] target) {
        int laneCount = source.getLaneCount();
        for (int copiedCount = 0; copiedCount < stepCount; ) {
            int step = firstStep + copiedCount;
            int tileLength = Math.min(stepCount - copiedCount, MAX_TILE_LENGTH - Math.floorMod(step, MAX_TILE_LENGTH));
            int index = source.loadTile(step, tileLength, 0);
            System.arraycopy(source.getElements(), index, target, copiedCount * laneCount, tileLength * laneCount);
            copiedCount += tileLength;
        }
    }
}
