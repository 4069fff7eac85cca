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

    WorkingMemory(long capacityBytes) {
        capacityMib = Math.toIntExact(capacityBytes >> MIB_SHIFT);
        freeMib = new Semaphore(capacityMib, true);
    }

    /**
     * Runs {@code computation}, which must not wait for other work, once {@code byteCount} is free. One under 1 MiB never queues,
     * and one beyond the capacity runs alone.
     */
    public <T> T callWithBytes(long byteCount, Supplier<T> computation) {
        int mib = Math.clamp(byteCount >> MIB_SHIFT, 0, capacityMib);
        if (mib == 0) {
            return computation.get();
        }
        Blocking.acquire(freeMib, mib);
        try {
            return computation.get();
        } finally {
            freeMib.release(mib);
        }
    }
}
