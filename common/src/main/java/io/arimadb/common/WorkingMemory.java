package io.arimadb.common;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds what computations that are already on a compute thread allocate together, however many cores there are. They cannot wait
 * for the {@link MemoryBudget}, whose holders may be waiting for their threads. Thread-safe.
 */
public final class WorkingMemory {
    /** A sixth of the heap, beside the budget. */
    public static final WorkingMemory PROCESS =
            new WorkingMemory(Runtime.getRuntime().maxMemory() / 6);

    private static final int MIB_SHIFT = 20;

    private final int capacityMib;
    private final Semaphore freeMib;
    private final ScopedValue<Grant> currentGrant = ScopedValue.newInstance();

    public WorkingMemory(long capacityBytes) {
        capacityMib = Math.toIntExact(capacityBytes >> MIB_SHIFT);
        freeMib = new Semaphore(capacityMib, true);
    }

    /**
     * Runs {@code computation}, which must not wait for other work, once {@code byteCount} is free. One under 1 MiB never queues,
     * and one beyond the capacity runs alone.
     *
     * <p>A nested call adds its bytes to those of the outermost call. It never waits while they are held: if its bytes are not
     * free, the outermost computation is aborted, queues for the sum and runs again. So that one must have no side effect
     * before a nested call.
     */
    public <T> T callWithBytes(long byteCount, Supplier<T> computation) {
        if (currentGrant.isBound()) {
            currentGrant.get().addBytes(byteCount);
            return computation.get();
        }
        Grant grant = new Grant();
        for (long requiredBytes = byteCount; ; requiredBytes = grant.usedBytes) {
            grant.usedBytes = byteCount;
            grant.heldMib = toMib(requiredBytes);
            if (grant.heldMib > 0) {
                Blocking.acquire(freeMib, grant.heldMib);
            }
            try {
                return ScopedValue.where(currentGrant, grant).call(computation::get);
            } catch (GrantExceededException _) {
                // The next iteration queues for grant.usedBytes.
            } finally {
                freeMib.release(grant.heldMib);
            }
        }
    }

    private int toMib(long byteCount) {
        return Math.clamp(byteCount >> MIB_SHIFT, 0, capacityMib);
    }

    /** The memory of one outermost call. */
    private final class Grant {
        private long usedBytes;
        private int heldMib;

        void addBytes(long byteCount) {
            usedBytes += byteCount;
            int missingMib = Math.max(0, toMib(usedBytes) - heldMib);
            // A call that holds nothing must not overtake the queue, which could starve it.
            if (missingMib > 0 && ((heldMib == 0 && freeMib.hasQueuedThreads()) || !freeMib.tryAcquire(missingMib))) {
                throw new GrantExceededException();
            }
            heldMib += missingMib;
        }
    }

    private static final class GrantExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }
}
