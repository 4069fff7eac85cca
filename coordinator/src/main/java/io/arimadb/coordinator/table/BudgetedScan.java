package io.arimadb.coordinator.table;

import io.arimadb.common.IdleMemoryReclaimer;
import io.arimadb.common.MemoryBudget;
import io.arimadb.storage.RowBatch;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Sizes a scan's pages to the memory budget, and suspends the scan while nobody reads it. */
final class BudgetedScan implements RowCursor {
    private static final int MAX_PAGE_DIVISOR = 16;
    private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(5);

    private final PagedScan scan;
    private final MemoryBudget.Reservation reservation;
    private final IdleMemoryReclaimer.Timer idleTimer;
    /** Twice the size of all rows, since a column's array doubles when it grows. */
    private final long maxUsefulBytes;

    private long lastBatchBytes;
    private boolean isSuspended;
    private boolean isClosed;

    /** Waits for memory, and starts fetching. */
    BudgetedScan(
PagedScan scan, long rowBytes, MemoryBudget.Reservation reservation, IdleMemoryReclaimer reclaimer) {
        this.scan = scan;
        this.reservation = reservation;
        maxUsefulBytes = 2 * rowBytes;
        scan.resume(reservePages());
        idleTimer = reclaimer.createTimer(this::suspendScan);
        idleTimer.start();
    }

    /** Returns the size of all rows that {@code request} can fetch. */
    static long estimateRowBytes(TableReader reader, ScanRequest request) {
        return reader.listBlocks().stream()
                .mapToLong(block ->
                        Math.min(block.rowCount(), request.limit()) * BlockScan.estimateRowBytes(block, request))
                .sum();
    }

    @Override
    public synchronized @Nullable RowBatch readBatch() {
        if (isClosed) {
            return null;
        }
        idleTimer.stop();
        if (isSuspended) {
            reservation.close();
            scan.resume(reservePages());
            isSuspended = false;
        }
        RowBatch rows = scan.readBatch();
        if (rows == null) {
            close();
        } else {
            lastBatchBytes = rows.getByteSize();
            idleTimer.start();
        }
        return rows;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        idleTimer.stop();
        scan.suspend();
        reservation.close();
    }

    /** The caller may still hold the last batch. */
    private synchronized void suspendScan() {
        isSuspended = true;
        scan.suspend();
        reservation.shrinkTo(2 * lastBatchBytes);
    }

    /** Returns the divisor of the page sizes that fit. */
    private int reservePages() {
        for (int divisor = 1; divisor < MAX_PAGE_DIVISOR; divisor *= 2) {
            if (reservation.tryResizeOptional(Math.min(maxUsefulBytes, scan.getMaxMemoryBytes() / divisor))) {
                return divisor;
            }
        }
        reservation.resize(Math.min(maxUsefulBytes, scan.getMaxMemoryBytes() / MAX_PAGE_DIVISOR), MEMORY_TIMEOUT);
        return MAX_PAGE_DIVISOR;
    }
}
