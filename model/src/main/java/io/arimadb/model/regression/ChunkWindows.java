package io.arimadb.model.regression;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import java.util.List;

/** Reads ranges of a chunk that may begin in its history. */
record ChunkWindows(ChunkValues chunk, SeriesRows history) {
    /** Returns the rows from {@code start} up to {@code end}, which count from the chunk's first row. The history may end before {@code start}. */
    SeriesRows readRows(int start, int end) {
        int historyLength = history.getRowCount();
        SeriesRows rows = chunk.readRows(Math.max(0, start), Math.max(0, end) - Math.max(0, start));
        return start >= 0 || historyLength == 0
                ? rows
                : SeriesRows.concat(List.of(
                        history.slice(Math.max(0, historyLength + start), historyLength + Math.min(0, end)), rows));
    }

    /**
     * Writes the steps of all lanes of a column from {@code startStep} up to {@code endStep}, which is positive, to the start of {@code target}.
     * The negative steps of a lane are the rows before it; a lane and the history must have that many.
     */
    void readLanes(int column, int startStep, int endStep, double[] target) {
        int earlyCount = Math.max(0, -startStep);
        if (earlyCount > 0) {
            chunk.getColumn(column)
                    .readElements(
                            (long) (chunk.getLaneLength() - earlyCount) * LANE_COUNT,
                            target,
                            1,
                            earlyCount * LANE_COUNT);
            double[] earlierRows = history.columns().get(column);
            for (int step = 0; step < earlyCount; step++) {
                target[step * LANE_COUNT] = earlierRows[earlierRows.length - earlyCount + step];
            }
        }
        int firstStep = startStep + earlyCount;
        chunk.getColumn(column)
                .readElements(
                        (long) firstStep * LANE_COUNT,
                        target,
                        earlyCount * LANE_COUNT,
                        (endStep - firstStep) * LANE_COUNT);
    }
}
