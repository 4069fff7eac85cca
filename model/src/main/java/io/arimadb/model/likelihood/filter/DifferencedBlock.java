package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.DifferencedChunk;

/**
 * Caches one block of a chunk's differenced steps, so that sweeps that advance together decode it once. Each sweep changes the values of a tile in place,
 * and then restores them. Not thread-safe.
 */
final class DifferencedBlock {
    /** 128 KB, which stay in the L2 cache. */
    static final int LENGTH = 2048;

    /** The index in {@link #values} of a spare tile after the block. */
    static final int SPARE_INDEX = LENGTH * LANE_COUNT;

    private static final int TILE_ELEMENT_COUNT = CorrectedRows.TILE_LENGTH * LANE_COUNT;

    final double[] values = new double[SPARE_INDEX + TILE_ELEMENT_COUNT];
    /** Has room for the values that a sweep changes. */
    final double[] savedValues = new double[TILE_ELEMENT_COUNT];

    private final DifferencedChunk differences;
    private final int endStep;
    private int firstStep = -1;

    DifferencedBlock(DifferencedChunk differences, int rowCount) {
        this.differences = differences;
        endStep = getEndStep(rowCount);
    }

    static long estimateDoubleCount() {
        return SPARE_INDEX + 2L * TILE_ELEMENT_COUNT;
    }

    /** The last lane continues with the chunk's remaining rows. */
    static int getEndStep(int rowCount) {
        return rowCount - (LANE_COUNT - 1) * (rowCount / LANE_COUNT);
    }

    /** Returns the index in {@link #values} of {@code step}. They have the steps up to the next multiple of {@link #LENGTH}. */
    int loadStep(int step) {
        if (firstStep != step / LENGTH * LENGTH) {
            firstStep = step / LENGTH * LENGTH;
            differences.readSteps(firstStep, Math.min(LENGTH, endStep - firstStep), values);
        }
        return (step - firstStep) * LANE_COUNT;
    }
}
