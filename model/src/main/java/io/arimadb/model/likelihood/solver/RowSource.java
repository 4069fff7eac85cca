package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.Range;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads rows by their index in the series, from one page on the heap. Not thread-safe. */
final class RowSource {
    private static final int MIN_PAGE_ROWS = 1 << 16;

    /** {@link RowMask#READING} is 0, so a vectorized comparison with this array skips readings. */
    private static final byte[] READINGS = new byte[4096];

    /** Null if the page has all rows that are read. */
    private final @Nullable ChunkedSeries series;

    private SeriesRows page;
    private long pageStart;

    RowSource(ChunkedSeries series) {
        this.series = series;
        page = SeriesRows.EMPTY;
    }

    RowSource(SeriesRows rows, long firstRowIndex) {
        series = null;
        page = rows;
        pageStart = firstRowIndex;
    }

    /** The caller must not change the values. */
    Range readValues(long firstRow, int count) {
        int offset = loadPage(firstRow, count);
        return new Range(page.values(), offset, count);
    }

    /** Returns the indexes, counted from {@code firstRow}, of the missing readings among {@code count} rows. */
    int[] listMissingOffsets(long firstRow, int count) {
        loadPage(firstRow, count);
        return Arrays.stream(findMissingRows(firstRow, firstRow + count, count))
                .mapToInt(row -> (int) (row - firstRow))
                .toArray();
    }

    /** Returns the first {@code maxCount} rows of missing readings from {@code firstRow}, or all that precede {@code endRow}. */
    long[] findMissingRows(long firstRow, long endRow, int maxCount) {
        return LongStream.iterate(
                        findCode(RowMask.MISSING, firstRow, endRow),
                        row -> row < endRow,
                        row -> findCode(RowMask.MISSING, row + 1, endRow))
                .limit(maxCount)
                .toArray();
    }

    /** Returns the first row from {@code firstRow} that has {@code code}, or {@code endRow} if none precedes that. */
    long findCode(byte code, long firstRow, long endRow) {
        for (long row = firstRow; row < endRow; ) {
            int offset = loadPage(row, 1);
            int end = (int) Math.min(page.getRowCount(), endRow - pageStart);
            byte[] mask = page.mask();
            if (mask.length == 0 && code == RowMask.READING) {
                return row;
            }
            for (int i = offset; i < Math.min(end, mask.length); ) {
                if (mask[i] == code) {
                    return pageStart + i;
                }
                int length = Math.min(READINGS.length, end - i);
                int readingCount = Arrays.mismatch(mask, i, i + length, READINGS, 0, length);
                i += readingCount < 0 ? length : Math.max(1, readingCount);
            }
            row = pageStart + end;
        }
        return endRow;
    }

    /** Returns the last row of a long gap before {@code endRow}, or {@code firstRow} if none follows that. */
    long findLastLongGap(long firstRow, long endRow) {
        long row = endRow - 1;
        while (row > firstRow && getCode(row) != RowMask.LONG_GAP) {
            row--;
        }
        return Math.max(firstRow, row);
    }

    byte getCode(long row) {
        int offset = loadPage(row, 1);
        return page.getCode(offset);
    }

    /** Returns the index of {@code firstRow} in the page. */
    private int loadPage(long firstRow, int count) {
        if (series != null && (firstRow < pageStart || firstRow + count > pageStart + page.getRowCount())) {
            page = series.readRows(
                    firstRow, Math.clamp(series.getRowCount() - firstRow, count, Math.max(count, MIN_PAGE_ROWS)));
            pageStart = firstRow;
        }
        return (int) (firstRow - pageStart);
    }
}
