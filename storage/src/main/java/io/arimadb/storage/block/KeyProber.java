package io.arimadb.storage.block;

import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import java.util.List;

/** Finds keys in a block. It decodes only the key pages that can hold them. */
public final class KeyProber {
    private final List<RowRange> visibleRows;
    private int rangeIndex;
    /** The rows of the ranges before {@code rangeIndex}. */
    private int precedingRowCount;

    private KeyProber(List<RowRange> visibleRows) {
        this.visibleRows = visibleRows;
    }

    /**
     * Returns two columns with a row for each of the ascending, distinct {@code keys}: the number of visible rows that have
     * the key, and the number between the preceding key and this one, which is 0 for the first.
     */
    public static RowBatch countRows(Block block, KeyRangeSet deletedKeys, long[] keys) {
        BlockReader reader = new BlockReader();
        KeyProber prober =
                new KeyProber(reader.findVisibleRows(block, new KeyRange(keys[0], keys[keys.length - 1]), deletedKeys));
        long[] matchCounts = new long[keys.length];
        long[] gapCounts = new long[keys.length];
        int previousEnd = 0;
        for (int index = 0; index < keys.length; index++) {
            int start = prober.countVisibleRowsBefore(reader.countRowsBelow(block, keys[index]));
            int end = prober.countVisibleRowsBefore(reader.countRowsUpTo(block, keys[index]));
            matchCounts[index] = end - start;
            gapCounts[index] = start - previousEnd;
            previousEnd = end;
        }
        return RowBatch.ofLongs(matchCounts, gapCounts);
    }

    /** {@code row} must not decrease from call to call. */
    private int countVisibleRowsBefore(int row) {
        for (; rangeIndex < visibleRows.size(); rangeIndex++) {
            RowRange range = visibleRows.get(rangeIndex);
            if (row < range.endRow()) {
                return precedingRowCount + Math.max(0, row - range.startRow());
            }
            precedingRowCount += range.endRow() - range.startRow();
        }
        return precedingRowCount;
    }
}
