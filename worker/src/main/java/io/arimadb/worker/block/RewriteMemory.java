package io.arimadb.worker.block;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Counts the heap that a sort or a merge really allocates, which no estimate bounds: rows differ in width, and sorting
 * changes how they compress. The reservation grows with the count, evicts caches and never waits. Thread-safe.
 */
public final class RewriteMemory implements AutoCloseable {
    /** The encoder's growing buffer, its copy of the pages, and the file. */
    public static final int BYTES_PER_ENCODED_BYTE = 3;

    private static final long MIB = 1 << 20;

    private final MemoryBudget.Reservation reservation;
    private final long maxBytes;
    private long usedBytes;
    private @Nullable ArimadbException refusal;
    private boolean isClosed;

    /** Takes ownership of {@code reservation}, which is of {@code budget}. */
    public RewriteMemory(MemoryBudget budget, MemoryBudget.Reservation reservation) {
        this.reservation = reservation;
        // The index of blocks keeps a worker from ever granting the largest share.
        maxBytes = budget.getMaxShareBytes() / 4 * 3;
    }

    /**
     * Counts bytes that are about to be allocated. After one refusal every call fails, which stops all threads of the work.
     *
     * @throws ArimadbException {@code LIMIT_EXCEEDED} if they never fit this heap, or else {@code OUT_OF_MEMORY}
     */
    public synchronized void addBytes(long byteCount) {
        if (isClosed) {
            // A hedged fetch can outlive the work.
            throw new ArimadbException(ErrorCode.QUERY_CANCELED, "the compaction has ended");
        }
        usedBytes += byteCount;
        if (refusal == null && usedBytes > reservation.getByteCount() && !tryGrow()) {
            refusal = new ArimadbException(
                    usedBytes > maxBytes ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OUT_OF_MEMORY,
                    "a compaction needs at least %d MiB of a worker's heap, and could reserve %d MiB of at most %d MiB"
                            .formatted(Math.ceilDiv(usedBytes, MIB), reservation.getByteCount() / MIB, maxBytes / MIB));
        }
        if (refusal != null) {
            throw refusal;
        }
    }

    /** Makes room for other allocations of the same work. The reservation keeps its size. */
    public synchronized void removeBytes(long byteCount) {
        usedBytes -= byteCount;
    }

    /** Returns the refusal, which a transport may have reported as another failure. */
    public synchronized Optional<ArimadbException> findRefusal() {
        return Optional.ofNullable(refusal);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        reservation.close();
    }

    private boolean tryGrow() {
        return usedBytes <= maxBytes && reservation.tryResizeByEviction(Math.ceilDiv(usedBytes, MIB) * MIB);
    }
}
