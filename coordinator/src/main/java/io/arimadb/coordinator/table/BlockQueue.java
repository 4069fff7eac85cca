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
 * pages are prefetched. The prefetch window grows with each block taken, which keeps a small LIMIT cheap. It holds more
 * blocks if they are smaller than a page, so that one slow call does not leave the other workers idle.
 */
final class BlockQueue {
    /** The size of the window, in full first pages. */
    static final int MAX_PREFETCH_COUNT = 64;

    /** A block takes at least this fraction of a page, which covers its thread and its call. */
    private static final int SHARES_PER_PAGE = 8;

    private final Iterator<BlockEntry> unstarted;
    private final Function<BlockEntry, BlockScan> scanFactory;
    private final Deque<StartedScan> started = new ArrayDeque<>();

    /** The scans between {@link #started} and {@link #unstarted}. */
    private final Deque<BlockScan> suspended = new ArrayDeque<>();

    private int firstPageBytes;

    /** The sum of the shares of {@link #started}. */
    private int usedShareCount;

    private record StartedScan(BlockScan scan, int shareCount) {}

    BlockQueue(List<BlockEntry> blocks, Function<BlockEntry, BlockScan> scanFactory) {
        this.unstarted = blocks.iterator();
        this.scanFactory = scanFactory;
    }

    /** Starts prefetching, which must precede {@link #peek} in a new or suspended queue. */
    void resume(int pageBytes) {
        firstPageBytes = pageBytes;
        startScans(Math.max(1, suspended.size()));
    }

    @Nullable
    BlockScan peek() {
        return started.isEmpty() ? null : started.element().scan;
    }

    /** Removes the first scan, which the caller must read to its end or suspend. */
    BlockScan remove() {
        StartedScan first = started.remove();
        usedShareCount -= first.shareCount;
        startScans(started.size() + 2);
        return first.scan;
    }

    /** As {@link #remove()}. The scans that start from now on have first pages of {@code pageBytes}. */
    BlockScan remove(int pageBytes) {
        firstPageBytes = pageBytes;
        return remove();
    }

    void suspend() {
        while (!started.isEmpty()) {
            suspended.addFirst(started.removeLast().scan);
            suspended.element().suspend(0);
        }
        usedShareCount = 0;
    }

    private void startScans(int scanCount) {
        while (started.size() < scanCount
                && usedShareCount <= (MAX_PREFETCH_COUNT - 1) * SHARES_PER_PAGE
                && (!suspended.isEmpty() || unstarted.hasNext())) {
            BlockScan scan = suspended.isEmpty() ? scanFactory.apply(unstarted.next()) : suspended.remove();
            scan.prefetchPage(firstPageBytes);
            int shareCount = Math.clamp(
                    Math.ceilDiv(SHARES_PER_PAGE * scan.getMaxPageBytes(), Math.max(1, firstPageBytes)),
                    1,
                    SHARES_PER_PAGE);
            started.add(new StartedScan(scan, shareCount));
            usedShareCount += shareCount;
        }
    }
}
