package io.arimadb.coordinator.maintenance;

import java.util.HashMap;
import java.util.Map;

/**
 * Sizes the batches of a {@link RangeSortJob} so that there are few, and all workers finish together. A worker's
 * <em>share</em> of the unsorted bytes is in proportion to those that it has sorted. Sizes are estimated bytes of slices.
 * Not thread-safe.
 */
final class BatchSizer {
    /** Every batch costs a call to each source, which takes about as long as moving and sorting a third of this. */
    private static final long MIN_BYTES_PER_SOURCE = 256 << 10;

    private static final long MIN_BATCH_BYTES = 4 << 20;

    /** Two such batches fit in the memory budget of a heap of 1.2 GiB. */
    private static final long MAX_BATCH_BYTES = 64 << 20;

    /** While a worker's speed is unknown, a batch for each of its cores takes this part of its share. */
    private static final int FIRST_SHARE_DIVISOR = 8;

    /** Later, a batch for each core takes this part of the share that no running batch covers. */
    private static final int LATER_SHARE_DIVISOR = 2;

    /** From this cluster size, running batches are repeated on idle workers once three quarters of the workers are idle. */
    /** A batch takes at most this part of an equal share. A larger one hides its worker's progress, and delays its chunks' builds. */
    private static final int MAX_SHARE_DIVISOR = 4;

    /**
     * While most workers are busy, a helper ends with at most this many equal shares. Sending is a fixed cost, so a worker that computes 1.3
     * times as fast can sort 1.7 times as much, and every later pass would wait for it.
     */
    private static final double MAX_HELPER_SHARES = 1.2;

    private static final int MIN_SPECULATING_WORKER_COUNT = 8;

    private final long totalBytes;
    private final int workerCount;

    /**
     * The weight of the assumption that a worker is average. All workers send equally much, so their speeds differ less than
     * what they have sorted, and every later pass takes as long as the largest share.
     */
    private final double priorBytes;

    private final Map<Integer, Progress> progressByWorker = new HashMap<>();
    private long sortedBytes;
    private int busyWorkerCount;

    private static final class Progress {
        int runningCount;
        long runningBytes;
        long sortedBytes;
    }

    BatchSizer(long totalBytes, int workerCount) {
        this.totalBytes = totalBytes;
        this.workerCount = workerCount;
        priorBytes = 1 + (double) totalBytes / Math.max(1, workerCount);
    }

    /** Returns the size below which the calls to {@code sourceCount} sources would be much of a batch's time. */
    static long getMinBatchBytes(int sourceCount) {
        return Math.clamp(MIN_BYTES_PER_SOURCE * sourceCount, MIN_BATCH_BYTES, MAX_BATCH_BYTES / 2);
    }

    /** An idle worker always has room. A worker has more batches than cores, so that fetching overlaps sorting. */
    boolean hasRoom(int workerId, int coreCount) {
        Progress progress = getProgress(workerId);
        return progress.runningCount == 0
                || (progress.runningCount <= coreCount && progress.runningBytes < getShareBytes(progress));
    }

    long getBatchBytes(int workerId, int coreCount, int sourceCount) {
        Progress progress = getProgress(workerId);
        long byteCount = progress.sortedBytes == 0
                ? getEqualShareBytes() / FIRST_SHARE_DIVISOR
                : (getShareBytes(progress) - progress.runningBytes) / LATER_SHARE_DIVISOR;
        return Math.clamp(
                Math.min(byteCount / Math.max(1, coreCount), getEqualShareBytes() / MAX_SHARE_DIVISOR),
                getMinBatchBytes(sourceCount),
                MAX_BATCH_BYTES);
    }

    /** Returns a measure of the time that a worker needs for its running batches, and for {@code queuedBytes} more. */
    double estimateRemainingTime(int workerId, long queuedBytes) {
        Progress progress = getProgress(workerId);
        return (progress.runningBytes + queuedBytes) / getWeight(progress);
    }

    /**
     * Returns how many of another worker's {@code queuedBytes} a helper should take, so that both finish together. A helper
     * that is still busy takes none if that is too little for a batch.
     */
    long getHelpBytes(int helperId, int ownerId, long queuedBytes, int sourceCount) {
        double excessTime = estimateRemainingTime(ownerId, queuedBytes) - estimateRemainingTime(helperId, 0);
        Progress helper = getProgress(helperId);
        long byteCount = (long) (excessTime / (1 / getWeight(helper) + 1 / getWeight(getProgress(ownerId))));
        if (2 * busyWorkerCount > workerCount) {
            long allowedBytes =
                    (long) (MAX_HELPER_SHARES * getEqualShareBytes()) - helper.sortedBytes - helper.runningBytes;
            if (allowedBytes < getMinBatchBytes(sourceCount) / 2) {
                return 0;
            }
            byteCount = Math.min(byteCount, allowedBytes);
        }
        return helper.runningCount == 0
                ? Math.max(1, byteCount)
                : byteCount < getMinBatchBytes(sourceCount) ? 0 : byteCount;
    }

    /** Returns whether three quarters of the workers have no batch. Among a few workers, the slowest ends little after the others. */
    boolean areMostWorkersIdle() {
        return workerCount >= MIN_SPECULATING_WORKER_COUNT && 4 * busyWorkerCount <= workerCount;
    }

    /** Returns a measure of a worker's speed. */
    double getWeight(int workerId) {
        return getWeight(getProgress(workerId));
    }

    void startBatch(int workerId, long byteCount) {
        Progress progress = getProgress(workerId);
        busyWorkerCount += progress.runningCount++ == 0 ? 1 : 0;
        progress.runningBytes += byteCount;
    }

    /** {@code newBytes} are those of the batch's {@code byteCount} that it sorted before any other batch did. */
    void endBatch(int workerId, long byteCount, long newBytes) {
        Progress progress = getProgress(workerId);
        busyWorkerCount -= --progress.runningCount == 0 ? 1 : 0;
        progress.runningBytes -= byteCount;
        progress.sortedBytes += newBytes;
        sortedBytes += newBytes;
    }

    private long getEqualShareBytes() {
        return totalBytes / Math.max(1, workerCount);
    }

    private long getShareBytes(Progress progress) {
        return (long) ((totalBytes - sortedBytes) * getWeight(progress) / (sortedBytes + priorBytes * workerCount));
    }

    private double getWeight(Progress progress) {
        return progress.sortedBytes + priorBytes;
    }

    private Progress getProgress(int workerId) {
        return progressByWorker.computeIfAbsent(workerId, _ -> new Progress());
    }
}
