package io.arimadb.worker.chunk;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap memory for chunks, in slabs that are reused and not returned to the operating system. On a virtual machine
 * the first write to a page can cost more than sorting the rows in it, so an idle pool also touches a reserve ahead of
 * time. Thread-safe.
 */
final class MemoryPool implements AutoCloseable {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int RESERVE_DIVISOR = 3;

    /** A third of a large machine's budget would take longer to touch than most searches need. */
    private static final long MAX_RESERVE_BYTES = 512 << 20;
    /** Eight chunks of the default size, with their keys. */
    private static final long MAX_SLAB_BYTES = 65 << 20;

    private final Arena arena = Arena.ofShared();
    private final long budgetBytes;

    private final long slabBytes;
    private final List<Slab> slabs = new CopyOnWriteArrayList<>();
    private final AtomicLong usedBytes = new AtomicLong();

    /** {@code release} is run exactly once, after the last use of {@code memory}. */
    record Allocation(MemorySegment memory, Runnable release) {}

    MemoryPool(long budgetBytes) {
        this.budgetBytes = budgetBytes;

        this.slabBytes = Math.min(MAX_SLAB_BYTES, budgetBytes);
    }

    /** Returns memory with arbitrary contents that is aligned to a cache line. The budget is the caller's to enforce. */
    Allocation allocate(long byteCount) {

        for (Slab slab : slabs) {
            Allocation allocation = slab.allocate(byteCount);
            if (allocation != null) {

                return allocation;
            }
        }
        Slab slab = new Slab(Math.max(slabBytes, roundUp(byteCount)));
        Allocation allocation = Objects.requireNonNull(slab.allocate(byteCount));
        slabs.add(slab);
        return allocation;
    }

    /** Adds one slab and returns true, unless the reserve or the budget is full. */
    boolean growReserve() {
        long totalBytes =
                slabs.stream().mapToLong(slab -> slab.memory.byteSize()).sum();
        return totalBytes - usedBytes.get() < Math.min(MAX_RESERVE_BYTES, budgetBytes / RESERVE_DIVISOR)
                && totalBytes + slabBytes <= budgetBytes
                && slabs.add(new Slab(slabBytes));
    }

    @Override
    public void close() {
        arena.close();
    }

    private static long roundUp(long byteCount) {
        return Math.ceilDiv(Math.max(1, byteCount), CACHE_LINE_BYTES) * CACHE_LINE_BYTES;
    }

    private final class Slab {
        final MemorySegment memory;
        final RangeSet<Long> freeRanges = TreeRangeSet.create();

        Slab(long byteCount) {
            memory = arena.allocate(byteCount, CACHE_LINE_BYTES);
            freeRanges.add(Range.closedOpen(0L, byteCount));
        }

        synchronized @Nullable Allocation allocate(long byteCount) {
            long size = roundUp(byteCount);
            for (Range<Long> free : freeRanges.asRanges()) {
                long offset = free.lowerEndpoint();
                if (free.upperEndpoint() - offset >= size) {
                    freeRanges.remove(Range.closedOpen(offset, offset + size));
                    usedBytes.addAndGet(size);
                    return new Allocation(memory.asSlice(offset, byteCount), () -> release(offset, size));
                }
            }
            return null;
        }

        private synchronized void release(long offset, long size) {
            freeRanges.add(Range.closedOpen(offset, offset + size));
            usedBytes.addAndGet(-size);
        }
    }
}
