package io.arimadb.worker.chunk;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskSize;
import io.arimadb.rpc.chunk.ChunkLimits;
import java.math.RoundingMode;
import java.util.List;

/**
 * A bound on the worker's heap that one request of a pass takes.
 *
 * @param concurrency the number of chunks that may run at once
 */
record RequestSize(long byteCount, int concurrency) {
    /** A result exists as arrays, as a message and in the transport's buffers. */
    static final int COPY_COUNT = 3;

    /** What running chunks may add to a full response, which keeps it below the 64 MiB of a message. */
    private static final long MAX_OVERSHOOT_BYTES = 40 << 20;

    /** A chain of chunks holds back one result while it computes the next. */
    private static final int RESULTS_PER_CHAIN = 2;

    /**
     * Lowers the concurrency, down to 1, until the request takes at most {@code targetBytes} and its response fits a message.
     *
     * @param returnsResults false if the results stay on the worker
     */
    static RequestSize estimate(
            List<ChunkTask> tasks,
            int chunkCount,
            int rowCount,
            int maxConcurrency,
            long targetBytes,
            boolean returnsResults) {
        List<TaskSize> sizes =
                tasks.stream().map(task -> task.estimateSize(1, rowCount)).toList();
        long historyBytes = tasks.stream()
                .mapToLong(task -> (long) task.historyLength() * SeriesRows.BYTES_PER_ROW)
                .distinct()
                .sum();
        long sumBytes = sizes.stream().mapToLong(TaskSize::sumBytes).sum();
        long outputBytes = sizes.stream().mapToLong(TaskSize::outputBytes).sum();
        long responseBytes = COPY_COUNT * Math.min(ChunkLimits.TARGET_MESSAGE_BYTES, sumResultBytes(sizes, chunkCount));
        long chunkBytes = ChunkOperations.estimateWorkingBytes(tasks, rowCount)
                + 2 * historyBytes
                + COPY_COUNT * (sumBytes + outputBytes);
        long pendingBytes = returnsResults ? RESULTS_PER_CHAIN * (sumBytes + outputBytes) : 0;
        int concurrency = Math.clamp(
                Math.min(
                        (targetBytes - responseBytes) / Math.max(1, chunkBytes),
                        MAX_OVERSHOOT_BYTES / Math.max(1, pendingBytes)),
                1,
                Math.min(chunkCount, maxConcurrency));
        return new RequestSize(responseBytes + concurrency * chunkBytes, concurrency);
    }

    /** Returns the size of the results of {@code tasks} in the response for {@code chunkCount} chunks of {@code rowCount} rows. */
    static long estimateResponseBytes(List<ChunkTask> tasks, int chunkCount, int rowCount) {
        List<TaskSize> sizes = Lists.transform(tasks, task -> task.estimateSize(1, rowCount));
        // The result of a single chunk is a node too.
        return Math.min(
                ChunkLimits.TARGET_MESSAGE_BYTES + MAX_OVERSHOOT_BYTES, sumResultBytes(sizes, Math.max(2, chunkCount)));
    }

    private static long sumResultBytes(List<TaskSize> sizes, int chunkCount) {
        int maxNodeCount = Math.min(chunkCount, 2 * IntMath.log2(chunkCount, RoundingMode.CEILING));
        return sizes.stream()
                .mapToLong(size -> maxNodeCount * size.sumBytes() + chunkCount * size.outputBytes())
                .sum();
    }
}
