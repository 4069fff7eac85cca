package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;

import io.arimadb.model.series.ChunkValues;
import java.lang.foreign.MemorySegment;

/** A chunk's values, preceded at negative row indexes by its history, and before that by zeros. */
record ChunkRows(ChunkValues values, double[] history) {
    /** Reads the rows as one lane; a {@link Sweep.Source}. */
    void readRows(long firstRow, int rowCount, double[] target, int targetIndex) {
        int historyCount = Math.clamp(-firstRow, 0, rowCount);
        for (int i = 0; i < historyCount; i++) {
            int historyIndex = history.length + (int) firstRow + i;
            target[targetIndex + i] = historyIndex < 0 ? 0 : history[historyIndex];
        }
        if (historyCount < rowCount) {
            double[] rows = values.readValues((int) firstRow + historyCount, rowCount - historyCount);
            System.arraycopy(rows, 0, target, targetIndex + historyCount, rows.length);
        }
    }

    /** Reads the chunk's interleaved lanes; a {@link Sweep.Source}. */
    void readLanes(long firstStep, int stepCount, double[] target, int targetIndex) {
        if (firstStep >= 0) {
            long offset = firstStep * LANE_COUNT * Double.BYTES;
            MemorySegment.copy(
                    values.getSegment(), JAVA_DOUBLE_UNALIGNED, offset, target, targetIndex, stepCount * LANE_COUNT);
            return;
        }
        double[] rows = new double[stepCount];
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            readRows((long) lane * values.getLaneLength() + firstStep, stepCount, rows, 0);
            for (int i = 0; i < stepCount; i++) {
                target[targetIndex + i * LANE_COUNT + lane] = rows[i];
            }
        }
    }
}
