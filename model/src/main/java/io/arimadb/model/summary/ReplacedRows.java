package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import java.util.Arrays;

/** The rows of a chunk and of its history whose differences are replaced by one value. Those of the history have negative indexes. */
final class ReplacedRows {
    static final ReplacedRows NONE = new ReplacedRows(new int[0], 0);

    private final int[] rows;
    private final double value;

    /** @param rows ascending */
    ReplacedRows(int[] rows, double value) {
        this.rows = rows;
        this.value = value;
    }

    boolean isEmpty() {
        return rows.length == 0;
    }

    /** Returns {@code Integer.MAX_VALUE} if there is no row. */
    int getFirstRow() {
        return isEmpty() ? Integer.MAX_VALUE : rows[0];
    }

    /** {@code target} has the rows from {@code firstRow} on. */
    void replaceRows(int firstRow, double[] target) {
        replaceElements(firstRow, target.length, target, 0, 1);
    }

    /** {@code target} has {@code stepCount} steps of the interleaved lanes. */
    void replaceLanes(int laneLength, int firstStep, int stepCount, double[] target) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            replaceElements(lane * laneLength + firstStep, stepCount, target, lane, LANE_COUNT);
        }
    }

    private void replaceElements(int firstRow, int rowCount, double[] target, int offset, int stride) {
        int found = Arrays.binarySearch(rows, firstRow);
        for (int index = found >= 0 ? found : ~found;
                index < rows.length && rows[index] < firstRow + rowCount;
                index++) {
            target[offset + (rows[index] - firstRow) * stride] = value;
        }
    }
}
