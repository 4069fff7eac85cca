package io.arimadb.worker.fragment.operator;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * The reservation of one execution of a task. It starts at an estimate, and grows with the measured heap of the task's parts, so it
 * always covers that. It never waits while it holds bytes. Not thread-safe.
 */
public final class TaskMemory implements AutoCloseable {
    /** Growing arrays, hash slots, sort indexes and encoded copies multiply the size of buffered rows. */
    public static final int BUFFER_FACTOR = 3;

    /** The timeout restarts whenever another task ends. */
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static final long MIB = 1 << 20;

    private final MemoryBudget budget;
    private final MemoryBudget.Reservation reservation;

    /** A task that gets this much runs alone, and other work holds at most a sixteenth of the budget, such as the indexes of spools. */
    private final long exclusiveBytes;

    /** What the budget then has left for the task. */
    private final long maxBytes;

    private long usedBytes;
    private boolean isClosed;

    /** Other work holds the memory that a running task needs. The task must release its own, and start again. */
    public static final class ShortageException extends ArimadbException {
        private static final long serialVersionUID = 1;

        private final long requestedBytes;

        private ShortageException(long requestedBytes) {
            super(
                    ErrorCode.OUT_OF_MEMORY,
                    "a part of a statement needs %d MiB of a worker's memory budget, which other work holds; retry later"
                            .formatted(Math.ceilDiv(requestedBytes, MIB)));
            this.requestedBytes = requestedBytes;
        }

        public long getRequestedBytes() {
            return requestedBytes;
        }
    }

    public TaskMemory(MemoryBudget budget, Object workKey) {
        this.budget = budget;
        reservation = budget.openReservation(workKey, "a part of a statement");
        exclusiveBytes = budget.getMaxShareBytes() / 16 * 15;
        maxBytes = budget.getCapacityBytes() / 16 * 15;
    }

    /** Returns the largest input that a task can buffer, within a share, with a quarter left for its later operators and its output. */
    public static long getMaxInputBytes(MemoryBudget budget) {
        return budget.getMaxShareBytes() / (BUFFER_FACTOR + 1);
    }

    /**
     * Waits for the memory with which the task starts.
     *
     * @param estimatedBytes assumes that all buffers fill. Only the part that leaves room for broadcasts is reserved in advance
     * @param requiredBytes what the task certainly needs
     */
    public void reserveInitialBytes(long estimatedBytes, long requiredBytes) {
        checkLimit(requiredBytes);
        long byteCount = Math.max(requiredBytes, Math.min(estimatedBytes, budget.getMaxShareBytes() / 8 * 5));
        reservation.resize(Math.min(byteCount, exclusiveBytes), TIMEOUT);
        reservation.forceResize(byteCount);
    }

    /**
     * Counts {@code byteCount}, which is negative for a release.
     *
     * @throws ArimadbException {@code LIMIT_EXCEEDED} if the budget can never hold the task, or a {@link ShortageException}
     */
    public void addBytes(long byteCount) {
        usedBytes += byteCount;
        if (usedBytes > reservation.getByteCount()) {
            growReservation();
        }
    }

    /** Returns a listener for the size of a buffer's rows. It counts the largest, since a buffer's output outlives its rows. */
    public LongConsumer trackBuffer() {
        return new LongConsumer() {
            private long maxRowBytes;

            @Override
            public void accept(long rowBytes) {
                if (rowBytes > maxRowBytes) {
                    addBytes(BUFFER_FACTOR * (rowBytes - maxRowBytes));
                    maxRowBytes = rowBytes;
                }
            }
        };
    }

    /** May be called from another thread than {@link #addBytes}, since a canceled task can outlive its call by one step. */
    @Override
    public synchronized void close() {
        isClosed = true;
        reservation.close();
    }

    private synchronized void growReservation() {
        checkLimit(usedBytes);
        long byteCount = Math.min(usedBytes + usedBytes / 8, maxBytes);
        long heldBytes = reservation.getByteCount();
        boolean isGranted = !isClosed
                && (heldBytes < exclusiveBytes
                        ? reservation.tryResizeByEviction(Math.min(byteCount, exclusiveBytes))
                        : budget.getReservedBytes() - heldBytes + byteCount <= budget.getCapacityBytes());
        if (!isGranted) {
            throw new ShortageException(Math.max(byteCount, Math.min(2 * usedBytes, exclusiveBytes)));
        }
        reservation.forceResize(byteCount);
    }

    private void checkLimit(long byteCount) {
        if (byteCount > maxBytes) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    ("a part of a statement needs more than %d MiB, which is the limit for one task in a worker's memory budget;"
                                    + " give the workers a larger heap, or SET min_fragment_rows = -1")
                            .formatted(maxBytes / MIB));
        }
    }
}
