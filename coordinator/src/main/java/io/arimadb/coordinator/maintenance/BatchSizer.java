package io.arimadb.coordinator.maintenance;

import java.util.HashMap;
import java.util.Map;

/**
 * Sizes the batches of a {@link RangeSortJob} so that all workers finish together. A worker's <em>share</em> of the
 * unsorted bytes is in proportion to those that it has sorted. Sizes are decoded bytes. Not thread-safe.
 */
final class BatchSizer {
    /** Every batch costs a call to each source, whatever its size. */
    private static final long MIN_BATCH_BYTES = 16 << 20;

    /** Two such batches fit in the memory budget of a heap of 1 GiB. */
    private static final long MAX_BATCH_BYTES = 64 << 20;

    /** The limit while a worker's speed is unknown, and the weight of the assumption that it is average. */
    private static final long FIRST_BATCH_BYTES = 32 << 20;

    private static final int BATCHES_PER_SHARE = 3;

    private final long totalBytes;
    private final int workerCount;
    private final Map<Integer, Progress> progressByWorker = new HashMap<>();
    private long sortedBytes;

    private static final class Progress {
        int runningCount;
        long runningBytes;
        long sortedBytes;
    }

    BatchSizer(long totalBytes, int workerCount) {
        this.totalBytes = totalBytes;
        this.workerCount = workerCount;
    }

    /** An idle worker always has room. A worker has more batches than cores, so that fetching overlaps sorting. */
    boolean hasRoom(int workerId, int coreCount) {
        Progress progress = getProgress(workerId);
        return progress.runningCount == 0
                || (progress.runningCount <= coreCount && progress.runningBytes < getShareBytes(progress));
    }

    long getBatchBytes(int workerId) {
        Progress progress = getProgress(workerId);
        return Math.clamp(
                getShareBytes(progress) / BATCHES_PER_SHARE,
                MIN_BATCH_BYTES,
                progress.sortedBytes == 0 ? FIRST_BATCH_BYTES : MAX_BATCH_BYTES);
    }

    void startBatch(int workerId, long byteCount) {
        Progress progress = getProgress(workerId);
        progress.runningCount++;
        progress.runningBytes += byteCount;
    }

    /** {@code newBytes} are those of the batch's {@code byteCount} that it sorted before any other batch did. */
    void endBatch(int workerId, long byteCount, long newBytes) {
        Progress progress = getProgress(workerId);
        progress.runningCount--;
        progress.runningBytes -= byteCount;
        progress.sortedBytes += newBytes;
        sortedBytes += newBytes;
    }

    private long getShareBytes(Progress progress) {
        double weight = (double) progress.sortedBytes + FIRST_BATCH_BYTES;
        return (long) ((totalBytes - sortedBytes) * weight / (sortedBytes + FIRST_BATCH_BYTES * workerCount));
    }

    private Progress getProgress(int workerId) {
        return progressByWorker.computeIfAbsent(workerId, _ -> new Progress());
    }
}
