package io.arimadb.storage.block;

import static io.arimadb.storage.codec.PageCodec.PAGE_ROW_COUNT;

import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeySet;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.PageCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the rows of any block, touching only the pages that hold them. A row is <i>visible</i> if its key is in
 * {@code range} and not in {@code deletedKeys}. An instance holds scratch memory, so use one for a whole task; it is not
 * thread-safe.
 */
public final class BlockReader {
    /** Enough for the searches for both ends of a short range and its read to decode each key page once. */
    private static final int CACHED_KEY_PAGE_COUNT = 8;

    private final PageCodec pageCodec = new PageCodec();
    private final CachedPage[] keyPages =
            Stream.generate(CachedPage::new).limit(CACHED_KEY_PAGE_COUNT).toArray(CachedPage[]::new);
    private final CachedPage valuePage = new CachedPage();
    private final KeyValueBuffer pairs = new KeyValueBuffer();

    /** Returns the number of visible rows. Calls for many ranges of one block are cheapest in ascending order. */
    public int countRows(Block block, KeyRange range, KeyRangeSet deletedKeys) {
        return RowRange.countRows(findVisibleRows(block, range, deletedKeys));
    }

    /** Returns those of {@code keys}' ranges in which the block has a row, even a deleted one. A repeated call mostly reads no page. */
    public KeyRangeSet selectRangesWithRows(Block block, KeyRangeSet keys) {
        List<KeyRange> ranges = keys.ranges();
        List<KeyRange> selected = new ArrayList<>();
        int endIndex = KeyRange.findEndIndex(ranges, block.getKeyRange());
        for (int index = KeyRange.findStartIndex(ranges, block.getKeyRange()); index < endIndex; ) {
            KeyRange range = ranges.get(index);
            long key = findKeyFrom(block, range);
            if (key <= range.lastKey()) {
                selected.add(range);
            }
            index = skipRanges(ranges, index + 1, key);
        }
        return selected.isEmpty() ? KeyRangeSet.EMPTY : new KeyRangeSet(selected);
    }

    /** Passes, in key order, the ranges of {@code keys} in which the block has a row, even a deleted one. It skips the others by a search. */
    public void forEachRangeWithRows(Block block, KeySet keys, Consumer<KeyRange> consumer) {
        for (KeyRange range = keys.findFirstRange(block.getKeyRange()); range != null; ) {
            long key = findKeyFrom(block, range);
            if (key <= range.lastKey()) {
                consumer.accept(range);
            }
            range = keys.findRangeAfter(key <= range.lastKey() ? range.lastKey() : key - 1, block.getKeyRange());
        }
    }

    /** Returns the block's first key after {@code range} if it has none in it. Otherwise returns a key of the range. They must overlap. */
    private long findKeyFrom(Block block, KeyRange range) {
        long[] firstKeys = block.getPageFirstKeys();
        int nextPageIndex = countKeysBelow(firstKeys, firstKeys.length, range.firstKey());
        if (nextPageIndex == 0 || (nextPageIndex < firstKeys.length && firstKeys[nextPageIndex] <= range.lastKey())) {
            return range.firstKey();
        }
        if (block.findGap(nextPageIndex - 1) instanceof KeyRange gap && gap.contains(range.firstKey())) {
            return gap.lastKey() + 1;
        }
        block.prefetchPages(range);
        int row = countRowsBelow(block, range.firstKey());
        long key = getKey(block, row);
        if (key > range.lastKey()) {
            block.setGap(nextPageIndex - 1, new KeyRange(getKey(block, row - 1) + 1, key - 1));
        }
        return key;
    }

    /** Adds the rows that are not deleted to the count of each of the sorted, disjoint {@code intervals}, skipping empty ones. */
    public void addRowCounts(
            Block block, List<KeyRange> intervals, KeyRangeSet deletedKeys, AtomicLongArray rowCounts) {
        int index = KeyRange.findStartIndex(intervals, block.getKeyRange());
        while (index < intervals.size()) {
            KeyRange interval = intervals.get(index);
            rowCounts.addAndGet(index, countRows(block, interval, deletedKeys));
            int nextRow = countRowsUpTo(block, interval.lastKey());
            index = nextRow == block.getRowCount()
                    ? intervals.size()
                    : skipRanges(intervals, index + 1, getKey(block, nextRow));
        }
    }

    /** Returns the first index from {@code index} of a range that does not end before {@code key}. */
    private static int skipRanges(List<KeyRange> ranges, int index, long key) {
        return index == ranges.size() || ranges.get(index).lastKey() >= key
                ? index
                : KeyRange.findStartIndex(ranges, new KeyRange(key, key));
    }

    /** Returns the positions of the visible rows, in key order. Deleted ranges between two rows are skipped by a search. */
    List<RowRange> findVisibleRows(Block block, KeyRange range, KeyRangeSet deletedKeys) {
        List<RowRange> rowRanges = new ArrayList<>(1);
        List<KeyRange> deleted = deletedKeys.ranges();
        int row = countRowsBelow(block, range.firstKey());
        int endRow = countRowsUpTo(block, range.lastKey());
        for (int index = KeyRange.findStartIndex(deleted, range); row < endRow; ) {
            boolean isLast = index == deleted.size() || deleted.get(index).firstKey() > range.lastKey();
            int deletedRow =
                    isLast ? endRow : countRowsBelow(block, deleted.get(index).firstKey());
            if (row < deletedRow) {
                rowRanges.add(new RowRange(row, deletedRow));
            }
            row = isLast ? endRow : countRowsUpTo(block, deleted.get(index++).lastKey());
            if (row < endRow && index < deleted.size()) {
                index = skipRanges(deleted, index, getKey(block, row));
            }
        }
        return rowRanges;
    }

    int countRowsUpTo(Block block, long key) {
        return key == Long.MAX_VALUE ? block.getRowCount() : countRowsBelow(block, key + 1);
    }

    /** Appends the visible rows' keys and their values in some columns to {@code output}, for {@link SliceDecoder}. */
    public void writeSlices(
            Block block, int[] columnIndexes, KeyRange range, KeyRangeSet deletedKeys, ByteWriter output) {
        writeSlices(block, columnIndexes, range, deletedKeys, output, _ -> {});
    }

    /** Also passes the size of each slice to {@code sliceListener}, which throws to enforce a limit. */
    public void writeSlices(
            Block block,
            int[] columnIndexes,
            KeyRange range,
            KeyRangeSet deletedKeys,
            ByteWriter output,
            LongConsumer sliceListener) {
        forEachPage(block, findVisibleRows(block, range, deletedKeys), (pageIndex, offset, count) -> {
            int startOffset = output.size();
            int pageRowCount = block.getPageRowCount(pageIndex);
            output.writeByte(count - 1);
            pageCodec.slicePage(
                    getKeyPage(block, pageIndex).getPayload(), ColumnType.BIGINT, pageRowCount, offset, count, output);
            for (int columnIndex : columnIndexes) {
                ColumnType type = block.getColumnTypes().get(columnIndex);
                output.writeByte(type.isFloatingPoint() ? 1 : 0);
                pageCodec.slicePage(loadPage(block, columnIndex, pageIndex), type, pageRowCount, offset, count, output);
            }
            sliceListener.accept(output.size() - startOffset);
        });
    }

    /** Passes the visible keys and their values in a numeric column to {@code consumer}, at most a page at a time in one reused buffer. */
    public void readPairs(
            Block block, int columnIndex, KeyRange range, KeyRangeSet deletedKeys, Consumer<KeyValueBuffer> consumer) {
        ColumnType type = block.getColumnTypes().get(columnIndex);
        forEachPage(block, findVisibleRows(block, range, deletedKeys), (pageIndex, offset, count) -> {
            int pageRowCount = block.getPageRowCount(pageIndex);
            pairs.resize(pageRowCount);
            pageCodec.decodeKeys(getKeyPage(block, pageIndex).getPayload(), pageRowCount, pairs.getKeys());
            pageCodec.decodeNumbers(loadPage(block, columnIndex, pageIndex), type, pageRowCount, pairs.getValues());
            if (offset > 0) {
                System.arraycopy(pairs.getKeys(), offset, pairs.getKeys(), 0, count);
                System.arraycopy(pairs.getValues(), offset, pairs.getValues(), 0, count);
            }
            pairs.resize(count);
            consumer.accept(pairs);
        });
    }

    /** Replaces the rows of {@code column}, which has the type of the block's column at {@code columnIndex}. */
    void readColumn(Block block, int columnIndex, List<RowRange> rowRanges, ColumnVector column) {
        column.clear();
        column.reserveLongs(column.getType().isStoredAsText() ? 0 : RowRange.countRows(rowRanges));
        ColumnVector page = new ColumnVector(column.getType());
        // Deletions can cut a page into many ranges, which then share its strings.
        int[] decodedPageIndex = {-1};
        forEachPage(block, rowRanges, (pageIndex, offset, count) -> {
            int pageRowCount = block.getPageRowCount(pageIndex);
            if (count == pageRowCount) {
                pageCodec.decode(loadPage(block, columnIndex, pageIndex), pageRowCount, column);
            } else {
                if (decodedPageIndex[0] != pageIndex) {
                    page.clear();
                    pageCodec.decode(loadPage(block, columnIndex, pageIndex), pageRowCount, page);
                    decodedPageIndex[0] = pageIndex;
                }
                column.appendRange(page, offset, count);
            }
        });
    }

    long takeDecodedTextBytes() {
        return pageCodec.takeDecodedTextBytes();
    }

    int countRowsBelow(Block block, long key) {
        if (key > block.getKeyRange().lastKey()) {
            return block.getRowCount();
        }
        long[] pageFirstKeys = block.getPageFirstKeys();
        int pageIndex = countKeysBelow(pageFirstKeys, pageFirstKeys.length, key) - 1;
        if (pageIndex < 0) {
            return 0;
        }
        return block.getPageStartRow(pageIndex)
                + countKeysBelow(getPageKeys(block, pageIndex), block.getPageRowCount(pageIndex), key);
    }

    static int countKeysBelow(long[] sortedKeys, int count, long key) {
        int base = 0;
        for (int length = count; length > 1; length -= length / 2) {
            base = sortedKeys[base + length / 2] < key ? base + length / 2 : base;
        }
        return sortedKeys[base] < key ? base + 1 : base;
    }

    private long[] getPageKeys(Block block, int pageIndex) {
        CachedPage page = getKeyPage(block, pageIndex);
        if (!page.hasKeys) {
            pageCodec.decodeKeys(page.getPayload(), block.getPageRowCount(pageIndex), page.keys);
            page.hasKeys = true;
        }
        return page.keys;
    }

    private CachedPage getKeyPage(Block block, int pageIndex) {
        return keyPages[pageIndex % CACHED_KEY_PAGE_COUNT].load(block, block.getKeyColumnIndex(), pageIndex);
    }

    private ByteReader loadPage(Block block, int columnIndex, int pageIndex) {
        return valuePage.load(block, columnIndex, pageIndex).getPayload();
    }

    private long getKey(Block block, int row) {
        int pageIndex = block.findPage(row);
        int offset = row - block.getPageStartRow(pageIndex);
        return offset == 0 ? block.getPageFirstKeys()[pageIndex] : getPageKeys(block, pageIndex)[offset];
    }

    private static void forEachPage(Block block, List<RowRange> rowRanges, PageConsumer consumer) {
        for (RowRange range : rowRanges) {
            for (int row = range.startRow(), pageIndex = block.findPage(row); row < range.endRow(); pageIndex++) {
                int endRow = Math.min(block.getPageStartRow(pageIndex + 1), range.endRow());
                consumer.accept(pageIndex, row - block.getPageStartRow(pageIndex), endRow - row);
                row = endRow;
            }
        }
    }

    private interface PageConsumer {
        /** Processes {@code count} rows from {@code offset} within a page. */
        void accept(int pageIndex, int offset, int count);
    }

    /** A verified copy of one page. */
    private static final class CachedPage {
        final long[] keys = new long[PAGE_ROW_COUNT];
        boolean hasKeys;

        private byte[] bytes = {};
        private ByteReader payload = new ByteReader(bytes);
        private @Nullable Block block;
        private int columnIndex;
        private int pageIndex;

        CachedPage load(Block block, int columnIndex, int pageIndex) {
            if (this.pageIndex != pageIndex || !block.equals(this.block) || this.columnIndex != columnIndex) {
                this.block = null;
                hasKeys = false;
                bytes = block.ensurePageCapacity(columnIndex, pageIndex, bytes);
                payload = block.loadPage(columnIndex, pageIndex, bytes);
                this.block = block;
                this.columnIndex = columnIndex;
                this.pageIndex = pageIndex;
            }
            return this;
        }

        ByteReader getPayload() {
            return payload.duplicate();
        }
    }
}
