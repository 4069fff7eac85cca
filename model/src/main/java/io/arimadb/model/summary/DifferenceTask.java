package io.arimadb.model.summary;

import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.DerivingTask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskSize;

/** Runs {@code task} on a {@link DifferencedSeries}, which has {@code mean} where {@code differences} has no value. */
public record DifferenceTask(SegmentDifferences differences, double mean, ChunkTask task) implements DerivingTask {
    static SeriesRows fillDifferences(SegmentDifferences differences, double mean, SeriesRows rows) {
        double[] values = differences.computeDifferences(rows);
        for (int row = 0; row < values.length; row++) {
            values[row] = Double.isNaN(values[row]) ? mean : values[row];
        }
        return SeriesRows.of(values);
    }

    @Override
    public int historyLength() {
        return task.historyLength() + differences.historyLength();
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        TaskSize size = task.estimateSize(chunkCount, rowCount);
        return new TaskSize(
                size.sumBytes(),
                size.outputBytes(),
                size.workingBytes() + SegmentDifferences.estimateRowBytes((long) rowCount + historyLength()));
    }

    @Override
    public SeriesRows deriveRows(ChunkValues chunk, TaskInput input) {
        return fillDifferences(differences, mean, input.readRowsWithHistory(chunk));
    }
}
