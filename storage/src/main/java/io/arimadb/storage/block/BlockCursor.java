package io.arimadb.storage.block;

import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.PageCodec;
import java.util.List;

/** Iterates in small batches over the rows of a block whose keys are in a range and not deleted. Not thread-safe. */
public final class BlockCursor {
    private static final int FIXED_WIDTH_BATCH_ROW_COUNT = 16 * PageCodec.PAGE_ROW_COUNT;

    private final BlockReader reader = new BlockReader();
    private final Block block;
    private final List<Integer> columnIndexes;
    private final List<RowRange> visibleRows;
    private final boolean isDescending;
    private final int visibleRowCount;
    private final int batchRowCount;
    private int remainingRowCount;

    /** The descending order is the exact reverse of the ascending one, also among equal keys. */
    public BlockCursor(
            Block block, List<Integer> columnIndexes, KeyRange range, KeyRangeSet deletedKeys, boolean isDescending) {
        this.block = block;
        this.columnIndexes = List.copyOf(columnIndexes);
        this.isDescending = isDescending;
        visibleRows = reader.findVisibleRows(block, range, deletedKeys);
        visibleRowCount = RowRange.countRows(visibleRows);
        remainingRowCount = visibleRowCount;
        boolean hasText = getColumnTypes().stream().anyMatch(ColumnType::isStoredAsText);
        batchRowCount = hasText ? PageCodec.PAGE_ROW_COUNT : FIXED_WIDTH_BATCH_ROW_COUNT;
    }

    public List<ColumnType> getColumnTypes() {
        return columnIndexes.stream().map(block.getColumnTypes()::get).toList();
    }

    public int getRemainingRowCount() {
        return remainingRowCount;
    }

    /** Skips up to {@code count} rows without decoding them. */
    public void skipRows(int count) {
        remainingRowCount -= Math.min(count, remainingRowCount);
    }

    /** Returns the next rows: at most {@code maxRowCount}, and at least one unless none remain. */
    public RowBatch readBatch(int maxRowCount) {
        int count = Math.min(Math.min(maxRowCount, batchRowCount), remainingRowCount);
        int offset = isDescending ? remainingRowCount - count : visibleRowCount - remainingRowCount;
        RowBatch batch = reader.readRows(block, columnIndexes, RowRange.sliceRows(visibleRows, offset, count));
        remainingRowCount -= count;
        return isDescending ? batch.reverseRows() : batch;
    }
}
