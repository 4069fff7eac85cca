package io.arimadb.model.regression;

import static com.google.common.base.Preconditions.checkState;

import io.arimadb.model.series.ChunkGroups;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkWriter;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatefulTask;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.lang.foreign.Arena;
import java.util.List;

/** Runs {@code task}, which is any task of an ordinary series, on the errors of a regression series. */
public record ErrorTask(RegressionErrors errors, ChunkTask task) implements StatefulTask {
    /** The errors exist as tiles, joined, without their history, and as a chunk. */
    private static final int COPY_COUNT = 4;

    @Override
    public int historyLength() {
        return task.historyLength() + errors.getContextLength();
    }

    @Override
    public ChunkGroups groups() {
        return task.groups();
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
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        int firstRow = input.historyRows().getRowCount();
        SeriesRows rows = errors.computeErrors(input.historyRows(), chunk);
        checkState(rows.isReading(rows.getRowCount() - 1), "a gap must be in the chunk of the reading that ends it");
        errors.fillGaps(rows);
        SeriesRows history = rows.slice(Math.max(0, firstRow - task.historyLength()), firstRow);
        SeriesRows chunkRows = rows.slice(firstRow, rows.getRowCount());
        // The kernels are compiled for native memory.
        try (Arena arena = Arena.ofConfined()) {
            ChunkValues values = ChunkWriter.ofDoubles(chunkRows).write(arena);
            return ChunkOperations.execute(
                            values, List.of(new TaskInput(task, input.firstRowIndex(), history, input.chunkInput())))
                    .getFirst();
        }
    }

    @Override
    public double[] getEndState(double[] chunkOutput) {
        return ((StatefulTask) task).getEndState(chunkOutput);
    }

    @Override
    public void addOutputSums(double[] earlierOutput, double[] chunkOutput) {
        ((StatefulTask) task).addOutputSums(earlierOutput, chunkOutput);
    }
}
