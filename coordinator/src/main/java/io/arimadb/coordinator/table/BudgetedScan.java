package io.arimadb.coordinator.table;

import com.google.common.math.LongMath;
import io.arimadb.common.IdleMemoryReclaimer;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.storage.RowBatch;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sizes a scan's pages to the memory budget, and suspends the scan while nobody reads it. */
final class BudgetedScan implements RowCursor {
    private static final int MAX_PAGE_DIVISOR = 16;
    private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(5);

    /** A suspended scan keeps a request and an offset for each block. */
    private static final long SUSPENDED_BYTES_PER_BLOCK = 512;

    private final PagedScan scan;
    private final MemoryBudget.Reservation reservation;
    private final IdleMemoryReclaimer.Timer idleTimer;
    /** Twice the size of all rows, since a column's array doubles when it grows. */
    private long maxUsefulBytes;

    private final long suspendedBytes;
    private final long maxRowCount;

    private int pageDivisor;
    private long lastBatchBytes;
    private boolean isSuspended;
    private boolean isClosed;

    /** Waits for memory, and starts fetching. */
    BudgetedScan(
            PagedScan scan,
            TableReader reader,
            ScanRequest request,
            MemoryBudget.Reservation reservation,
            IdleMemoryReclaimer reclaimer) {
        this.scan = scan;
        this.reservation = reservation;
        List<BlockEntry> blocks = reader.listBlocks();
        suspendedBytes = SUSPENDED_BYTES_PER_BLOCK * blocks.size();
        maxRowCount = blocks.stream()
                .mapToLong(block -> Math.min(block.rowCount(), request.limit()))
                .sum();
        maxUsefulBytes = suspendedBytes
                + blocks.stream()
                        .mapToLong(block -> 2
                                * BlockScan.computeMaxPageBytes(
                                        reader.getTable().schema(), block, request))
                        .sum();
        resumeScan();
        idleTimer = reclaimer.createTimer(this::suspendScan);
        idleTimer.start();
    }

    @Override
    public synchronized @Nullable RowBatch readBatch() {
        if (isClosed) {
            return null;
        }
        idleTimer.stop();
        if (isSuspended) {
            reservation.close();
            resumeScan();
            isSuspended = false;
        }
        RowBatch rows = scan.readBatch();
        if (rows == null) {
            close();
        } else {
            lastBatchBytes = rows.getByteSize();
            growReservation(Math.ceilDiv(lastBatchBytes, rows.getRowCount()));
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

    private void resumeScan() {
        pageDivisor = reservePages();
        scan.resume(pageDivisor);
    }

    /** Repeated texts can make {@code rowBytes} far larger than the estimate. Without room for their pages, the next read waits for memory. */
    private void growReservation(long rowBytes) {
        long usefulBytes = LongMath.saturatedMultiply(2 * rowBytes, maxRowCount);
        if (usefulBytes > maxUsefulBytes) {
            maxUsefulBytes = usefulBytes;
            if (!reservation.tryResizeOptional(Math.min(usefulBytes, scan.getMaxMemoryBytes() / pageDivisor))) {
                suspendScan();
            }
        }
    }

    /** The caller may still hold the last batch. */
    private synchronized void suspendScan() {
        isSuspended = true;
        scan.suspend();
        reservation.shrinkTo(suspendedBytes + 2 * lastBatchBytes);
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
