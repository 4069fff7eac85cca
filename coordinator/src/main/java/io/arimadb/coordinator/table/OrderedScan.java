package io.arimadb.coordinator.table;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.block.BlockCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges the sorted blocks by key. A block joins the merge only when the merge reaches its first key, and the blocks
 * in the merge share one memory budget. A rank is a key, complemented in a descending scan, so ranks always ascend.
 */
final class OrderedScan implements PagedScan {
    /** For the current pages of all blocks, and as much again for their prefetched pages. */
    private static final int MAX_MEMORY_BYTES = 96 << 20;

    private static final int FIRST_PAGE_BYTES = 4 << 10;
    private static final int PAGE_GROWTH_FACTOR = 4;
    private static final int BATCH_BYTES = 256 << 10;

    /** The first pages of the unreached blocks take at most this fraction of the memory for prefetched pages. */
    private static final int FIRST_PAGE_MEMORY_DIVISOR = 4;

    private final KeyRange range;
    private final boolean isDescending;
    /** Pages have the requested columns, then the keys unless one of them has those. */
    private final int requestedColumnCount;

    private final int keyColumnIndex;

    private final RowBatch.Builder output;
    private final BlockQueue unreachedBlocks;
    private final PriorityQueue<Head> heads = new PriorityQueue<>(Comparator.comparingLong(head -> head.rank));
    /** The blocks that were in the merge when the scan was suspended, and have not rejoined it. */
    private final Deque<BlockScan> suspendedBlocks = new ArrayDeque<>();

    private int bufferBytes;
    private int firstPageBytes = FIRST_PAGE_BYTES;
    private long remainingLimit;

    OrderedScan(TableReader reader, ScanRequest request, BlockScan.Permits permits) {
        range = reader.getRange();
        isDescending = request.order() == ScanRequest.RowOrder.DESCENDING;
        requestedColumnCount = request.columnIndexes().size();
        remainingLimit = request.limit();
        TableSchema schema = reader.getTable().schema();
        List<Integer> columnIndexes = new ArrayList<>(request.columnIndexes());
        int sortColumnIndex = !schema.hasSeriesColumn() && columnIndexes.contains(schema.timeColumnIndex())
                ? schema.timeColumnIndex()
                : BlockCursor.KEY_COLUMN;
        if (!columnIndexes.contains(sortColumnIndex)) {
            columnIndexes.add(sortColumnIndex);
        }
        keyColumnIndex = columnIndexes.indexOf(sortColumnIndex);
        List<ColumnType> storedTypes = schema.getColumnTypes();
        output = RowBatch.builder(
                Lists.transform(columnIndexes, index -> BlockCursor.getColumnType(storedTypes, index)));
        var pageRequest = new ScanRequest(
                request.tableName(), columnIndexes, range, request.filters(), request.order(), request.limit());
        unreachedBlocks = new BlockQueue(
                ImmutableList.sortedCopyOf(Comparator.comparingLong(this::getFirstRank), reader.listBlocks()),
                block -> new BlockScan(reader, block, pageRequest, permits));
    }

    @Override
    public long getMaxMemoryBytes() {
        return MAX_MEMORY_BYTES;
    }

    @Override
    public void resume(int pageDivisor) {
        bufferBytes = MAX_MEMORY_BYTES / 2 / pageDivisor;
        firstPageBytes = Math.min(firstPageBytes, getMaxFirstPageBytes());
        suspendedBlocks.forEach(scan -> scan.prefetchPage(FIRST_PAGE_BYTES));
        unreachedBlocks.resume(firstPageBytes);
    }

    @Override
    public @Nullable RowBatch readBatch() {
        while (!suspendedBlocks.isEmpty()) {
            addNextPage(suspendedBlocks.remove(), FIRST_PAGE_BYTES);
        }
        while (remainingLimit > 0 && output.getByteSize() < BATCH_BYTES && addReachedBlocks()) {
            copyRun(heads.remove());
        }
        RowBatch rows = output.build();
        return rows.getRowCount() == 0 ? null : rows.sliceColumns(0, requestedColumnCount);
    }

    @Override
    public void suspend() {
        suspendedBlocks.forEach(scan -> scan.suspend(0));
        for (Head head : heads) {
            head.scan.suspend(head.page.getRowCount() - head.rowIndex);
            suspendedBlocks.add(head.scan);
        }
        heads.clear();
        unreachedBlocks.suspend();
    }

    /** Adds every block that could hold the next row, and returns whether there is a next row. */
    private boolean addReachedBlocks() {
        while (unreachedBlocks.peek() != null && (heads.isEmpty() || getUnreachedRank() < heads.element().rank)) {
            // Blocks that do not overlap are read one at a time, so each later page of theirs is a sequential round
            // trip.
            firstPageBytes = heads.isEmpty()
                    ? Math.min(PAGE_GROWTH_FACTOR * firstPageBytes, getMaxFirstPageBytes())
                    : FIRST_PAGE_BYTES;
            addNextPage(unreachedBlocks.remove(firstPageBytes), firstPageBytes);
        }
        return !heads.isEmpty();
    }

    private int getMaxFirstPageBytes() {
        return Math.max(FIRST_PAGE_BYTES, bufferBytes / FIRST_PAGE_MEMORY_DIVISOR / BlockQueue.MAX_PREFETCH_COUNT);
    }

    /** Copies the rows of {@code head}'s page that no row of another block precedes. */
    private void copyRun(Head head) {
        long maxRank = Math.min(getUnreachedRank(), heads.isEmpty() ? Long.MAX_VALUE : heads.element().rank);
        long maxCount = Math.min(head.page.getRowCount() - head.rowIndex, remainingLimit);
        int count = 1;
        while (count < maxCount && getRank(head.page, head.rowIndex + count) <= maxRank) {
            count++;
        }
        output.appendRows(head.page, head.rowIndex, count);
        remainingLimit -= count;
        int rowIndex = head.rowIndex + count;
        if (rowIndex < head.page.getRowCount()) {
            heads.add(new Head(head.scan, head.pageByteCount, head.page, rowIndex, getRank(head.page, rowIndex)));
        } else {
            addNextPage(head.scan, head.pageByteCount);
        }
    }

    private void addNextPage(BlockScan scan, int pageByteCount) {
        int nextByteCount = Math.min(PAGE_GROWTH_FACTOR * pageByteCount, bufferBytes / (heads.size() + 1));
        RowBatch page = scan.readPage(nextByteCount);
        if (page != null) {
            heads.add(new Head(scan, nextByteCount, page, 0, getRank(page, 0)));
        }
    }

    private long getRank(RowBatch page, int rowIndex) {
        long key = page.getLong(keyColumnIndex, rowIndex);
        return isDescending ? ~key : key;
    }

    /** Returns a lower bound of the ranks in the blocks that have not joined the merge. */
    private long getUnreachedRank() {
        BlockScan scan = unreachedBlocks.peek();
        return scan == null ? Long.MAX_VALUE : getFirstRank(scan.getBlock());
    }

    private long getFirstRank(BlockEntry block) {
        return isDescending
                ? ~Math.min(block.keyRange().lastKey(), range.lastKey())
                : Math.max(block.keyRange().firstKey(), range.firstKey());
    }

    /** The next row of a block in the merge. */
    private record Head(BlockScan scan, int pageByteCount, RowBatch page, int rowIndex, long rank) {}
}
