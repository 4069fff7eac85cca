package io.arimadb.model.series;

/**
 * A task with everything that it reads besides the chunk's own values.
 *
 * @param firstRowIndex the index in the series of the chunk's first value
 * @param history the {@code min(task.historyLength(), firstRowIndex)} values before the chunk, oldest first
 * @param chunkInput this chunk's element of the list that was passed to {@link ChunkedSeries#runTask}
 */
public record TaskInput(ChunkTask task, long firstRowIndex, double[] history, double[] chunkInput) {}
