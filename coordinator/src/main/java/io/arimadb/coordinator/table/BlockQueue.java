package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.BlockEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that a scan has not reached. A narrow range of a shuffled table has a few rows in every block, so first
 * pages are prefetched. The prefetch window grows with each block taken, which keeps a small LIMIT cheap.
 */
final class BlockQueue {
    static final int MAX_PREFETCH_COUNT = 64;

    private final Iterator<BlockEntry> unstarted;
    private final Function<BlockEntry, BlockScan> scanFactory;
    private final Deque<BlockScan> started = new ArrayDeque<>();
    private int firstPageBytes;

    BlockQueue(List<BlockEntry> blocks, Function<BlockEntry, BlockScan> scanFactory) {
        this.unstarted = blocks.iterator();
        this.scanFactory = scanFactory;
    }

    /** Starts prefetching, which must precede {@link #peek} in a new or suspended queue. */
    void resume(int pageBytes) {
        firstPageBytes = pageBytes;
        started.forEach(scan -> scan.prefetchPage(firstPageBytes));
        startScans(1);
    }

    @Nullable
    BlockScan peek() {
        return started.peek();
    }

    /** Removes the first scan, which the caller must read to its end or suspend. */
    BlockScan remove() {
        BlockScan first = started.remove();
        startScans(Math.min(started.size() + 2, MAX_PREFETCH_COUNT));
        return first;
    }

    /** As {@link #remove()}. The scans that start from now on have first pages of {@code pageBytes}. */
    BlockScan remove(int pageBytes) {
        firstPageBytes = pageBytes;
        return remove();
    }

    void suspend() {
        started.forEach(scan -> scan.suspend(0));
    }

    private void startScans(int scanCount) {
        while (started.size() < scanCount && unstarted.hasNext()) {
            started.add(scanFactory.apply(unstarted.next()));
            started.getLast().prefetchPage(firstPageBytes);
        }
    }
}
