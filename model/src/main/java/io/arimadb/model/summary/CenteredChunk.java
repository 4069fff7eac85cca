package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.summary.BatchedFft.SPECIES;

import com.google.common.primitives.Ints;
import io.arimadb.model.kernel.DifferencedChunk;
import io.arimadb.model.series.ChunkValues;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/** A chunk's differenced values minus a center. Rows before {@link #getFirstRow} read as zero. */
final class CenteredChunk {

    /** Both fit in the level 1 cache. */
    private static final int TILE_LENGTH = 256;

    private static final int ROW_BATCH_LENGTH = TILE_LENGTH * LANE_COUNT;

    private final DifferencedChunk differenced;
    private final int endRow;
    private final int laneLength;
    private final int firstRow;
    private final double center;
    private final ReplacedRows replaced;

    CenteredChunk(ChunkValues values, double[] history, Differencing differencing, double center) {
        this(values, history, differencing, center, ReplacedRows.NONE);
    }

    /** @param replaced can also give values to the rows that the differencing consumes */
    CenteredChunk(
            ChunkValues values, double[] history, Differencing differencing, double center, ReplacedRows replaced) {
        this.replaced = replaced;
        differenced = new DifferencedChunk(values, history, differencing.periods());
        endRow = values.getRowCount();
        laneLength = values.getLaneLength();
        firstRow = Ints.min(differencing.getLag() - history.length, replaced.getFirstRow(), endRow);
        this.center = center;
    }

    /** Returns the first row that has a differenced value; it is negative if the history has some. */
    int getFirstRow() {
        return firstRow;
    }

    int getEndRow() {
        return endRow;
    }

    int getLaneLength() {
        return laneLength;
    }

    /** Returns the rows from {@code start} up to {@code end}. */
    double[] readRows(int start, int end) {
        double[] values = differenced.readRows(start, end - start);
        replaced.replaceRows(start, values);
        for (int i = 0; i < values.length; i++) {
            values[i] -= center;
        }
        Arrays.fill(values, 0, Math.clamp((long) firstRow - start, 0, values.length), 0);
        return values;
    }

    /** Writes {@code length} values to {@code rows} in row order: {@code historyCount} rows of history, the chunk's rows, and zeros. */
    void readAllRows(int historyCount, int length, double[] rows) {
        Arrays.fill(rows, 0, historyCount + Math.clamp(firstRow, -historyCount, 0), 0);
        Arrays.fill(rows, historyCount + endRow, length, 0);
        copyRows(Math.max(-historyCount, firstRow), 0, rows, historyCount);
        double[] tile = new double[Math.min(TILE_LENGTH, laneLength) * LANE_COUNT];
        for (int step = 0; step < laneLength; step += TILE_LENGTH) {
            int stepCount = Math.min(TILE_LENGTH, laneLength - step);
            readLanes(step, stepCount, tile);
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                copyLane(tile, lane, stepCount, rows, historyCount + lane * laneLength + step);
            }
        }
        copyRows(laneLength * LANE_COUNT, endRow, rows, historyCount);
    }

    /** Writes {@code stepCount} steps of the interleaved lanes to the start of {@code target}. */
    void readLanes(int firstStep, int stepCount, double[] target) {
        readUncenteredLanes(firstStep, stepCount, target);
        for (int i = 0; i < stepCount * LANE_COUNT; i += SPECIES.length()) {
            subtractCenter(target, i);
        }
    }

    private void copyRows(int start, int end, double[] target, int offset) {
        for (int row = start; row < end; row += ROW_BATCH_LENGTH) {
            double[] values = readRows(row, Math.min(end, row + ROW_BATCH_LENGTH));
            System.arraycopy(values, 0, target, offset + row, values.length);
        }
    }

    private static void copyLane(double[] tile, int lane, int stepCount, double[] target, int targetIndex) {
        for (int step = 0; step < stepCount; step++) {
            target[targetIndex + step] = tile[step * LANE_COUNT + lane];
        }
    }

    private void readUncenteredLanes(int firstStep, int stepCount, double[] target) {
        differenced.readLanes(firstStep, stepCount, target);
        replaced.replaceLanes(laneLength, firstStep, stepCount, target);
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            for (int step = 0; step < Math.min(stepCount, firstRow - lane * laneLength - firstStep); step++) {
                target[step * LANE_COUNT + lane] = center;
            }
        }
    }

    private void subtractCenter(double[] values, int index) {
        DoubleVector.fromArray(SPECIES, values, index).sub(center).intoArray(values, index);
    }
}
