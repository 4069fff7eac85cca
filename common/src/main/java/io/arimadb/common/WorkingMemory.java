package io.arimadb.common;

import com.google.common.collect.MapMaker;
import java.util.List;
import java.util.concurrent.ConcurrentMap;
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

    private final Limit totalLimit;

    /** An entry is strongly reachable only from the grants that hold it or queue for it. */
    private final ConcurrentMap<Object, Limit> limitsByQueueKey =
            new MapMaker().weakValues().makeMap();

    private final ScopedValue<Grant> currentGrant = ScopedValue.newInstance();

    public WorkingMemory(long capacityBytes) {
        totalLimit = new Limit(Math.toIntExact(capacityBytes >> MIB_SHIFT));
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
        return callWithinLimits(List.of(totalLimit), byteCount, computation);
    }

    /**
     * Runs a long computation as an outermost {@link #callWithBytes} of 0 bytes. Its nested calls also count against the quota of the
     * current {@link FairExecutor} queue key, which is half of the capacity. One beyond the quota runs alone among those of its key.
     *
     * <p>While it waits for the quota, it holds nothing and is not in the common queue, so it delays no other key.
     */
    public <T> T callWithinQuota(Supplier<T> computation) {
        Limit quota = limitsByQueueKey.computeIfAbsent(
                FairExecutor.getCurrentQueueKey(), _ -> new Limit(totalLimit.capacityMib / 2));
        return callWithinLimits(List.of(quota, totalLimit), 0, computation);
    }

    /** Acquires {@code limits} in order. {@link #totalLimit} must be last, so that its holders never wait for a limit. */
    private <T> T callWithinLimits(List<Limit> limits, long byteCount, Supplier<T> computation) {
        if (currentGrant.isBound()) {
            currentGrant.get().addBytes(byteCount);
            return computation.get();
        }
        Grant grant = new Grant(limits);
        for (long requiredBytes = byteCount; ; requiredBytes = grant.usedBytes) {
            grant.usedBytes = byteCount;
            try {
                for (Lease lease : grant.leases) {
                    lease.acquireBytes(requiredBytes);
                }
                return ScopedValue.where(currentGrant, grant).call(computation::get);
            } catch (GrantExceededException _) {
                // The next iteration queues for grant.usedBytes.
            } finally {
                grant.leases.reversed().forEach(Lease::releaseBytes);
            }
        }
    }

    private record Limit(int capacityMib, Semaphore freeMib) {
        Limit(int capacityMib) {
            this(capacityMib, new Semaphore(capacityMib, true));
        }

        int toMib(long byteCount) {
            return Math.clamp(byteCount >> MIB_SHIFT, 0, capacityMib);
        }
    }

    /** The memory of one outermost call. */
    private static final class Grant {
        private final List<Lease> leases;
        private long usedBytes;

        Grant(List<Limit> limits) {
            leases = limits.stream().map(Lease::new).toList();
        }

        void addBytes(long byteCount) {
            usedBytes += byteCount;
            leases.forEach(lease -> lease.growToBytes(usedBytes));
        }
    }

    /** The permits that one grant holds of one limit. */
    private static final class Lease {
        private final Limit limit;
        private int heldMib;

        Lease(Limit limit) {
            this.limit = limit;
        }

        void acquireBytes(long byteCount) {
            int requiredMib = limit.toMib(byteCount);
            if (requiredMib > 0) {
                Blocking.acquire(limit.freeMib, requiredMib);
                heldMib = requiredMib;
            }
        }

        void growToBytes(long byteCount) {
            Semaphore freeMib = limit.freeMib;
            int missingMib = Math.max(0, limit.toMib(byteCount) - heldMib);
            // A call that holds nothing must not overtake the queue, which could starve it.
            if (missingMib > 0 && ((heldMib == 0 && freeMib.hasQueuedThreads()) || !freeMib.tryAcquire(missingMib))) {
                throw new GrantExceededException();
            }
            heldMib += missingMib;
        }

        void releaseBytes() {
            limit.freeMib.release(heldMib);
            heldMib = 0;
        }
    }

    private static final class GrantExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }
}
