package io.arimadb.worker.chunk;

import io.arimadb.common.Blocking;
import io.arimadb.common.MemoryBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Reuses the buffers of rows in transit. Newly allocated ones would live long enough for the garbage collector to copy
 * and promote them. Free buffers count as a cache in the memory budget, and are dropped with the free {@link Scratch}
 * once no redistribution runs. While some do, both are trimmed periodically, so that they do not stay at their all-time
 * peak. A leased buffer belongs to the reservation of its user. Thread-safe.
 */
final class BufferPool {
    static final int BUFFER_BYTES = 16 << 10;

    /** Far longer than a batch of a sort, which then allocates almost nothing again. */
    static final int IDLE_TIMEOUTS_PER_TRIM = 5;

    private final MemoryBudget.Reservation reservation;
    private final long maxBytes;
    private final Duration idleTimeout;
    private final Deque<byte[]> buffers = new ArrayDeque<>();
    private boolean isExpiring;
    private boolean wasUsed;

    /** The minimum size of {@code buffers} since the last trim. */
    private int unusedCount;

    private long timeoutCount;

    BufferPool(MemoryBudget budget, Duration idleTimeout) {
        this.reservation =
                budget.openCacheReservation("(caches)", "the buffers of a redistribution", _ -> evictBuffers());
        this.maxBytes = budget.getMaxShareBytes() / 3;
        this.idleTimeout = idleTimeout;
    }

    BufferLease openLease() {
        return openLease(_ -> {});
    }

    /** {@code sizeListener} receives the size of the rows before they are stored, and throws to refuse them. */
    BufferLease openLease(LongConsumer sizeListener) {
        return new BufferLease(this, sizeListener);
    }

    synchronized byte[] takeBuffer() {
        wasUsed = true;
        byte[] buffer = buffers.isEmpty() ? new byte[BUFFER_BYTES] : buffers.pop();
        unusedCount = Math.min(unusedCount, buffers.size());
        return buffer;
    }

    /** Keeps those of {@code returned} that the budget has room for. */
    synchronized void returnBuffers(List<byte[]> returned) {
        reservation.shrinkTo((long) buffers.size() * BUFFER_BYTES);
        int keptCount = (int) Math.min(returned.size(), maxBytes / BUFFER_BYTES - buffers.size());
        if (reservation.tryResize((long) (buffers.size() + keptCount) * BUFFER_BYTES)) {
            returned.subList(0, keptCount).forEach(buffers::push);
        }
        wasUsed = isExpiring;
        if (!isExpiring) {
            isExpiring = true;
            Thread.startVirtualThread(() -> {
                do {
                    Blocking.sleep(idleTimeout);
                } while (!handleIdleTimeout());
            });
        }
    }

    /** Returns whether the pool was unused since the last timeout, and is now empty. */
    synchronized boolean handleIdleTimeout() {
        if (clearIfUnused()) {
            return true;
        }
        if (++timeoutCount % IDLE_TIMEOUTS_PER_TRIM == 0) {
            trimBuffers();
        }
        return false;
    }

    /** Drops the buffers that were free ever since the last trim, and the free {@link Scratch}. */
    synchronized void trimBuffers() {
        for (int index = 0; index < unusedCount; index++) {
            buffers.removeLast();
        }
        unusedCount = buffers.size();
        reservation.shrinkTo((long) buffers.size() * BUFFER_BYTES);
        Scratch.discardAll();
    }

    private synchronized boolean clearIfUnused() {
        if (wasUsed) {
            wasUsed = false;
            return false;
        }
        evictBuffers();
        Scratch.discardAll();
        isExpiring = false;
        return true;
    }

    private synchronized void evictBuffers() {
        buffers.clear();
        unusedCount = 0;
        reservation.close();
    }
}
