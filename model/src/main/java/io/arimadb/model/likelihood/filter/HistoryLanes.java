package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.DifferencedChunk;

/** The rows before a chunk as {@code count} consecutive lanes, each at the steps from {@code -length} up to 0. Rows count from the chunk's first. */
record HistoryLanes(int count, int length) {
    /** Returns the shortest lanes that cover the rows from {@code firstRow} up to 0. */
    static HistoryLanes cover(int firstRow, int laneCount) {
        return new HistoryLanes(laneCount, Math.ceilDiv(Math.max(0, -firstRow), laneCount));
    }

    int getLane(int row) {
        return count + Math.floorDiv(row, length);
    }

    int getStep(int row) {
        return Math.floorMod(row, length) - length;
    }

    /** Writes {@code stepCount} steps of the interleaved lanes to the start of {@code target}. Other lanes are not written. */
    void readSteps(DifferencedChunk differences, int firstStep, int stepCount, double[] target) {
        for (int lane = 0; lane < count; lane++) {
            double[] rows = differences.readRows(firstStep - (count - 1 - lane) * length, stepCount);
            for (int step = 0; step < stepCount; step++) {
                target[step * LANE_COUNT + lane] = rows[step];
            }
        }
    }
}
