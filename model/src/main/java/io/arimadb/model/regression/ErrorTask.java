package io.arimadb.model.regression;

import static com.google.common.base.Preconditions.checkState;

import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.DerivingTask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskSize;

/** Runs {@code task}, which is any task of an ordinary series, on the errors of a regression series. */
public record ErrorTask(RegressionErrors errors, ChunkTask task) implements DerivingTask {
    /** The errors exist as tiles, joined, without their history, and as a chunk. */
    private static final int COPY_COUNT = 4;

    @Override
    public int historyLength() {
        return task.historyLength() + errors.getContextLength();
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        TaskSize size = task.estimateSize(chunkCount, rowCount);
        long sourceValueCount =
                (long) errors.design().getSeriesColumnCount() * (historyLength() + DesignReader.TILE_ROW_COUNT);
        return new TaskSize(
                size.sumBytes(),
                size.outputBytes(),
                size.workingBytes()
                        + errors.design().estimateBytes()
                        + (long) COPY_COUNT * SeriesRows.BYTES_PER_ROW * (rowCount + historyLength())
                        + 2 * Double.BYTES * sourceValueCount);
    }

    @Override
    public SeriesRows deriveRows(ChunkValues chunk, TaskInput input) {
        SeriesRows rows = errors.computeErrors(input.historyRows(), chunk);
        checkState(rows.isReading(rows.getRowCount() - 1), "a gap must be in the chunk of the reading that ends it");
        errors.fillGaps(rows);
        return rows;
    }
}
