package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.likelihood.filter.WindowLayout.Range;
import java.util.Arrays;

/**
 * The differenced rows of a range with the corrections of its missing rows, in tiles of consecutive steps. The range starts in the history and ends with
 * it or with the chunk. The lanes are those of a {@link WindowLayout}: only the first has negative steps, and only the last has the remaining rows.
 */
final class CorrectedRows {
    /** Keeps the signals of a {@link HessianSweep} near the size of the L1 cache. */
    static final int TILE_LENGTH = 256;

    final DifferencedBlock block;
    final Range range;
    final int[] missingRows;
    /** 0 if the range ends with the history. */
    final int laneLength;

    private final double[] history;
    private final double[] differencing;
    private final double[] corrections;
    /** The first step of each tile, and the end of the last. */
    private final int[] steps;
    /** For each element of {@link #steps} and each lane, the index of the first missing row from there on. */
    private final int[] missingIndexes;

    /**
     * @param history the differenced rows from the first of {@code range} up to the chunk
     * @param differencing the coefficients of the differencing polynomial
     * @param corrections one for each of {@code missingRows}
     */
    CorrectedRows(
            DifferencedBlock block,
            double[] history,
            double[] differencing,
            Range range,
            int[] missingRows,
            double[] corrections) {
        this.block = block;
        this.history = history;
        this.differencing = differencing;
        this.range = range;
        this.missingRows = missingRows;
        this.corrections = corrections;
        laneLength = range.endRow() / LANE_COUNT;
        ImmutableIntArray.Builder cuts = ImmutableIntArray.builder();
        int step = range.firstRow();
        for (int end : new int[] {0, laneLength, DifferencedBlock.getEndStep(range.endRow())}) {
            for (; step < end; step = Math.min(end, (Math.floorDiv(step, TILE_LENGTH) + 1) * TILE_LENGTH)) {
                cuts.add(step);
            }
        }
        steps = cuts.add(step).build().toArray();
        missingIndexes = new int[steps.length * LANE_COUNT];
        for (int lane = 0, index = 0; lane < LANE_COUNT; lane++) {
            for (int tile = 0; tile < steps.length; tile++) {
                int row = lane * laneLength
                        + Math.clamp(steps[tile], lane == 0 ? steps[0] : 0, lane == LANE_COUNT - 1 ? step : laneLength);
                while (index < missingRows.length && missingRows[index] < row) {
                    index++;
                }
                missingIndexes[tile * LANE_COUNT + lane] = index;
            }
        }
    }

    int getTileCount() {
        return steps.length - 1;
    }

    /** {@code tile} may be the tile count. */
    int getFirstStep(int tile) {
        return steps[tile];
    }

    int getStepCount(int tile) {
        return steps[tile + 1] - steps[tile];
    }

    /** Returns the index of the first tile that starts at {@code step} or later. */
    int findTile(int step) {
        int index = Arrays.binarySearch(steps, step);
        return index >= 0 ? index : ~index;
    }

    /** Returns the index of the first missing row of {@code lane} in {@code tile}, which may be the tile count, or after it. */
    int getMissingIndex(int lane, int tile) {
        return missingIndexes[tile * LANE_COUNT + lane];
    }

    /** Returns the index of {@code row}, which is in {@code lane}, among the elements of {@code tile}. */
    int getElement(int tile, int lane, int row) {
        return (row - lane * laneLength - steps[tile]) * LANE_COUNT + lane;
    }

    /** Returns the index of {@code tile} in the values of the block, which the caller must restore. A lane without rows there has {@code filler}. */
    int loadTile(int tile, double filler) {
        int firstStep = steps[tile];
        boolean hasAllLanes = firstStep >= 0 && firstStep < laneLength;
        int firstIndex = hasAllLanes ? block.loadStep(firstStep) : DifferencedBlock.SPARE_INDEX;
        int firstLane = firstStep < laneLength ? 0 : LANE_COUNT - 1;
        if (!hasAllLanes) {
            Arrays.fill(block.values, firstIndex, block.values.length, filler);
            for (int step = firstStep; step < steps[tile + 1]; step++) {
                block.values[firstIndex + (step - firstStep) * LANE_COUNT + firstLane] =
                        step < 0 ? history[step - steps[0]] : block.values[block.loadStep(step) + firstLane];
            }
        }
        for (int lane = firstLane; lane < (firstStep < 0 ? 1 : LANE_COUNT); lane++) {
            // The differences also have the corrections of the last rows before the tile.
            int index = getMissingIndex(lane, tile);
            int minRow = lane * laneLength + firstStep + 1 - differencing.length;
            while (index > missingIndexes[0] && missingRows[index - 1] >= minRow) {
                index--;
            }
            for (; index < getMissingIndex(lane, tile + 1); index++) {
                addCorrection(tile, getElement(tile, lane, missingRows[index]), corrections[index], firstIndex);
            }
        }
        return firstIndex;
    }

    private void addCorrection(int tile, int firstElement, double correction, int firstIndex) {
        for (int lag = 0, element = firstElement; lag < differencing.length; lag++, element += LANE_COUNT) {
            if (element >= 0 && element < getStepCount(tile) * LANE_COUNT) {
                block.addTerm(firstIndex + element, differencing[lag] * correction);
            }
        }
    }
}
