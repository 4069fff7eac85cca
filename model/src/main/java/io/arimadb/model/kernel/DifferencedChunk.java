package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.FilterGraph.MAX_TILE_LENGTH;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.Ints;
import io.arimadb.model.series.ChunkValues;
import java.util.List;

/** Reads a chunk's differenced values for operations other than the recurrence. Negative indexes reach its history. */
public final class DifferencedChunk {
    /** Up to this lag, reading the lags again for each tile costs less than copying from a shared block. */
    private static final int MAX_REREAD_LAG = 4;

    private static final int REREAD_TILE_LENGTH = 272;

    private final ChunkRows chunkRows;
    private final int[] differenceLags;
    private final int totalLag;
    private final double[] tile;
    private final DifferencedRows lanes;
    private final DifferencedRows rows;

    public DifferencedChunk(ChunkValues values, double[] history, List<Integer> differenceLags) {
        chunkRows = new ChunkRows(values, history);
        DifferencedRows.Format format = new DifferencedRows.Format(differenceLags, Precision.DOUBLE);
        this.differenceLags = Ints.toArray(differenceLags);
        totalLag = format.getTotalLag();
        tile = new double[totalLag <= MAX_REREAD_LAG ? (REREAD_TILE_LENGTH + totalLag) * LANE_COUNT : 0];
        lanes = chunkRows.getLanes(format);
        rows = chunkRows.createSingleLane(format);
    }

    /** Writes {@code stepCount} steps of the interleaved lanes to the start of {@code target}. */
    public void readLanes(int firstStep, int stepCount, double[] target) {
        if (totalLag > MAX_REREAD_LAG) {
            copySteps(lanes, firstStep, stepCount, target);
        } else if (totalLag == 0) {
            chunkRows.readLanes(firstStep, stepCount, target);
        } else {
            for (int step = 0; step < stepCount; step += REREAD_TILE_LENGTH) {
                differenceTile(
                        firstStep + step, Math.min(REREAD_TILE_LENGTH, stepCount - step), target, step * LANE_COUNT);
            }
        }
    }

    /** As {@link #readLanes}. After the lanes' length, the last lane continues with the chunk's remaining rows, and the others are not written. */
    public void readSteps(int firstStep, int stepCount, double[] target) {
        int laneLength = chunkRows.getLaneLength();
        int laneStepCount = Math.clamp((long) laneLength - firstStep, 0, stepCount);
        if (laneStepCount > 0) {
            readLanes(firstStep, laneStepCount, target);
        }
        if (laneStepCount < stepCount) {
            double[] remaining =
                    readRows((LANE_COUNT - 1) * laneLength + firstStep + laneStepCount, stepCount - laneStepCount);
            for (int i = 0; i < remaining.length; i++) {
                target[(laneStepCount + i + 1) * LANE_COUNT - 1] = remaining[i];
            }
        }
    }

    public double[] readRows(int firstRow, int rowCount) {
        double[] values = new double[rowCount];
        copySteps(rows, firstRow, rowCount, values);
        return values;
    }

    private void differenceTile(int firstStep, int stepCount, double[] target, int targetIndex) {
        chunkRows.readLanes(firstStep - totalLag, totalLag + stepCount, tile);
        int count = (totalLag + stepCount) * LANE_COUNT;
        for (int i = 0; i < differenceLags.length; i++) {
            boolean isLast = i == differenceLags.length - 1;
            count -= differenceLags[i] * LANE_COUNT;
            Differences.subtractLag(
                    tile, 0, differenceLags[i] * LANE_COUNT, isLast ? target : tile, isLast ? targetIndex : 0, count);
        }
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
