package io.arimadb.model.series;

import java.util.List;

/**
 * A task with everything that it reads besides the chunk's own rows.
 *
 * @param firstRowIndex the index in the series of the chunk's first row
 * @param historyRows the {@code min(task.historyLength(), firstRowIndex)} rows before the chunk, oldest first
 * @param chunkInput this chunk's element of the list that was passed to {@link ChunkedSeries#runTask}
 */
public record TaskInput(ChunkTask task, long firstRowIndex, SeriesRows historyRows, double[] chunkInput) {
    /** For a task that reads only the values. */
    public TaskInput(ChunkTask task, long firstRowIndex, double[] history, double[] chunkInput) {
        this(task, firstRowIndex, SeriesRows.of(history), chunkInput);
    }

    /** Returns the values of {@link #historyRows}. */
    public double[] history() {
        return historyRows.values();
    }

    /** Returns the history followed by all rows of {@code chunk}. */
    public SeriesRows readRowsWithHistory(ChunkValues chunk) {
        SeriesRows rows = chunk.readRows(0, chunk.getRowCount());
        return historyRows.getRowCount() == 0 ? rows : SeriesRows.concat(List.of(historyRows, rows));
    }
}
