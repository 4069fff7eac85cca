package io.arimadb.storage.block;

import java.util.ArrayList;
import java.util.List;

/** The rows of a block from {@code startRow}, inclusive, to {@code endRow}, exclusive. */
record RowRange(int startRow, int endRow) {
    static int countRows(List<RowRange> ranges) {
        int rowCount = 0;
        for (RowRange range : ranges) {
            rowCount += range.endRow - range.startRow;
        }
        return rowCount;
    }

    /** Returns at most {@code count} rows from {@code offset} of the concatenation of {@code ranges}. */
    static List<RowRange> sliceRows(List<RowRange> ranges, int offset, int count) {
        List<RowRange> slices = new ArrayList<>();
        int precedingCount = 0;
        for (RowRange range : ranges) {
            int length = range.endRow - range.startRow;
            int start = Math.clamp((long) offset - precedingCount, 0, length);
            int end = Math.clamp((long) offset + count - precedingCount, 0, length);
            if (start < end) {
                slices.add(new RowRange(range.startRow + start, range.startRow + end));
            }
            precedingCount += length;
        }
        return slices;
    }
}
