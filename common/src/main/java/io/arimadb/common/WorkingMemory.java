package io.arimadb.common;

import com.google.common.collect.MapMaker;
import io.arimadb.common.MemoryLimit.Lease;
import java.util.List;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;

/**
 * Bounds what computations that are already on a compute thread allocate together, however many cores there are. They cannot wait
 * for the {@link MemoryBudget}, whose holders may be waiting for their threads. Thread-safe.
 */
public final class WorkingMemory {
    /** A sixth of the heap, beside the budget. */
    public static final WorkingMemory PROCESS =
            new WorkingMemory(Runtime.getRuntime().maxMemory() / 6);

    private final long capacityBytes;
    private final MemoryLimit totalLimit;

    /** An entry is strongly reachable only from the grants that hold it or queue for it. */
    private final ConcurrentMap<Object, MemoryLimit> limitsByQueueKey =
            new MapMaker().weakValues().makeMap();

    private final ScopedValue<Grant> currentGrant = ScopedValue.newInstance();

    public WorkingMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        totalLimit = new MemoryLimit(capacityBytes);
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
        return callWithinLimits(List.of(totalLimit.createLease(false)), byteCount, computation);
    }

    /**
     * Runs a long computation as an outermost {@link #callWithBytes} of 0 bytes. Its nested calls also count against the quota of the
     * current {@link FairExecutor} queue key, which is half of the capacity. One beyond the quota runs alone among those of its key.
     *
     * <p>While it waits for the quota, it holds nothing and is not in the common queue, so it delays no other key.
     */
    public <T> T callWithinQuota(Supplier<T> computation) {
        MemoryLimit quota = limitsByQueueKey.computeIfAbsent(
                FairExecutor.getCurrentQueueKey(), _ -> new MemoryLimit(capacityBytes / 2));
        return callWithinLimits(List.of(quota.createLease(true), totalLimit.createLease(true)), 0, computation);
    }

    /** Acquires {@code leases} in order. That of {@link #totalLimit} must be last, so that its holders never wait for a limit. */
    private <T> T callWithinLimits(List<Lease> leases, long byteCount, Supplier<T> computation) {
        if (currentGrant.isBound()) {
            currentGrant.get().addBytes(byteCount);
            return computation.get();
        }
        Grant grant = new Grant(leases);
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

    /** The memory of one outermost call. */
    private static final class Grant {
        private final List<Lease> leases;
        private long usedBytes;

        Grant(List<Lease> leases) {
            this.leases = leases;
        }

        void addBytes(long byteCount) {
            usedBytes += byteCount;
            for (Lease lease : leases) {
                if (!lease.tryGrowToBytes(usedBytes)) {
                    throw new GrantExceededException();
                }
            }
        }
    }

    private static final class GrantExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }
}
