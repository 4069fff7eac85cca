package io.arimadb.coordinator.table;

import io.arimadb.common.MemoryBudget;
import java.time.Duration;

/** Sizes one scan's pages to the memory budget. */
record ScanMemory(MemoryBudget.Reservation reservation, TableReader reader, ScanRequest request)
        implements AutoCloseable {
    private static final int MAX_DIVISOR = 16;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Reserves {@code maxByteCount}, or less if the rows or the budget are smaller. Returns the divisor of page sizes. */
    int reserveBuffers(long maxByteCount) {
        long rowBytes = reader.listBlocks().stream()
                .mapToLong(block ->
                        Math.min(block.rowCount(), request.limit()) * BlockScan.estimateRowBytes(block, request))
                .sum();
        for (int divisor = 1; divisor < MAX_DIVISOR; divisor *= 2) {
            if (reservation.tryResize(Math.min(2 * rowBytes, maxByteCount / divisor))) {
                return divisor;
            }
        }
        reservation.resize(Math.min(2 * rowBytes, maxByteCount / MAX_DIVISOR), TIMEOUT);
        return MAX_DIVISOR;
    }

    @Override
    public void close() {
        reservation.close();
    }
}
