package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Returns the blocks one after another, in the order in which they were written unless the request shuffles them. */
final class UnorderedScan implements PagedScan {
    private static final int FIRST_PAGE_BYTES = 256 << 10;
    private static final int PAGE_BYTES = 4 << 20;

    /** The prefetched first pages, the current page, and the next one both encoded and decoded. */
    private static final int MAX_MEMORY_BYTES = BlockQueue.MAX_PREFETCH_COUNT * FIRST_PAGE_BYTES + 3 * PAGE_BYTES;

    private final BlockQueue blocks;
    private int pageBytes;
    private long remainingLimit;

    UnorderedScan(TableReader reader, ScanRequest request, BlockScan.Permits permits) {
        List<BlockEntry> entries = new ArrayList<>(reader.listBlocks());
        if (request.order() == ScanRequest.RowOrder.SHUFFLED) {
            Collections.shuffle(entries, new Random(0));
        }
        blocks = new BlockQueue(entries, block -> new BlockScan(reader, block, request, permits));
        remainingLimit = request.limit();
    }

    @Override
    public long getMaxMemoryBytes() {
        return MAX_MEMORY_BYTES;
    }

    @Override
    public void resume(int pageDivisor) {
        pageBytes = PAGE_BYTES / pageDivisor;
        blocks.resume(FIRST_PAGE_BYTES / pageDivisor);
    }

    @Override
    public @Nullable RowBatch readBatch() {
        for (BlockScan scan = blocks.peek(); scan != null && remainingLimit > 0; scan = blocks.peek()) {
            RowBatch rows = scan.readPage(pageBytes);
            if (rows != null) {
                int rowCount = (int) Math.min(remainingLimit, rows.getRowCount());
                remainingLimit -= rowCount;
                return rowCount == rows.getRowCount()
                        ? rows
                        : rows.selectRows(IntStream.range(0, rowCount).toArray());
            }
            blocks.remove().suspend(0);
        }
        return null;
    }

    @Override
    public void suspend() {
        blocks.suspend();
    }
}
