package io.arimadb.model.series;

/**
 * Bounds on the heap that a task takes on some chunks, known before it runs.
 *
 * @param sumBytes the sums of one node of the merge tree
 * @param outputBytes the outputs of all the chunks
 * @param workingBytes what the task allocates while it runs on one chunk
 */
public record TaskSize(long sumBytes, long outputBytes, long workingBytes) {
    /** The messages and list elements that a pass needs for each chunk, whatever its task. */
    public static final long BYTES_PER_CHUNK = 512;

    /** Returns the size of a task that outputs a residual for each row. They are written to blocks, one chunk at a time. */
    public static TaskSize ofResiduals(int rowCount, long historyLength) {
        return ofDoubles(0, 0, 6 * (rowCount + historyLength));
    }

    /** Takes the same three sizes as numbers of doubles. */
    public static TaskSize ofDoubles(long sumCount, long outputCount, long workingCount) {
        return new TaskSize(sumCount * Double.BYTES, outputCount * Double.BYTES, workingCount * Double.BYTES);
    }
}
