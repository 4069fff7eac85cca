package io.arimadb.storage.block;

import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.PageCodec;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Iterates in small batches over the rows of a block whose keys are in a range and not deleted. Not thread-safe. */
public final class BlockCursor {
    /** The index of a virtual bigint column, which has the rows' storage keys. */
    public static final int KEY_COLUMN = -1;
    /** The index of a virtual bigint column, which has the ordinals of the rows' series. */
    public static final int ORDINAL_COLUMN = -2;

    private static final int FIXED_WIDTH_BATCH_ROW_COUNT = 16 * PageCodec.PAGE_ROW_COUNT;

    /** A batch of many columns has fewer rows, down to one page. */
    private static final int MAX_BATCH_PAGE_COUNT = 256;

    /** A page of a few short texts, such as quality flags, takes little more heap than one of numbers. */
    private static final int MAX_SHORT_TEXT_PAGE_BYTES = 256;

    private final BlockReader reader = new BlockReader();
    private final Block block;
    private final KeyCodec codec;
    private final List<Integer> columnIndexes;
    private final List<RowRange> visibleRows;
    private final boolean isDescending;
    private final int visibleRowCount;
    private final int batchRowCount;
    private int remainingRowCount;
    /** Scratch memory of {@link #readMatches}. */
    private int[] rowIndexes = {};
    /** By column index; null unless {@link #reuseColumns} was called. */
    private @Nullable Map<Integer, ColumnVector> reusedColumns;

    /**
     * The descending order is the exact reverse of the ascending one, also among equal keys.
     *
     * @param codec the table's, for the times in the time column, or {@link KeyCodec#IDENTITY} for rows as they are stored
     */
    public BlockCursor(
            Block block,
            KeyCodec codec,
            List<Integer> columnIndexes,
            KeyRange range,
            KeyRangeSet deletedKeys,
            boolean isDescending) {
        this.block = block;
        this.codec = codec;
        this.columnIndexes = List.copyOf(columnIndexes);
        this.isDescending = isDescending;
        visibleRows = reader.findVisibleRows(block, range, deletedKeys);
        visibleRowCount = RowRange.countRows(visibleRows);
        remainingRowCount = visibleRowCount;
        batchRowCount = countBatchPages(block, columnIndexes) * PageCodec.PAGE_ROW_COUNT;
    }

    /** Returns the most pages of each column that one batch has. */
    public static int countBatchPages(Block block, List<Integer> columnIndexes) {
        boolean hasLongText = columnIndexes.stream()
                .anyMatch(index -> getColumnType(block.getColumnTypes(), index).isStoredAsText()
                        && block.getMaxPageBytes(index) > MAX_SHORT_TEXT_PAGE_BYTES);
        int pageCount = hasLongText ? 1 : Math.max(1, MAX_BATCH_PAGE_COUNT / Math.max(1, columnIndexes.size()));
        return Math.min(pageCount, FIXED_WIDTH_BATCH_ROW_COUNT / PageCodec.PAGE_ROW_COUNT);
    }

    /** Lets each read overwrite the preceding batch. Its arrays then stay in the core's cache, where new ones would cost memory bandwidth. */
    public void reuseColumns() {
        reusedColumns = new HashMap<>();
    }

    public List<ColumnType> getColumnTypes() {
        return columnIndexes.stream()
                .map(index -> getColumnType(block.getColumnTypes(), index))
                .toList();
    }

    /** Returns the type of one of {@code storedTypes}, or of a virtual column. */
    public static ColumnType getColumnType(List<ColumnType> storedTypes, int columnIndex) {
        return columnIndex < 0 ? ColumnType.BIGINT : storedTypes.get(columnIndex);
    }

    public int getRemainingRowCount() {
        return remainingRowCount;
    }

    /** Returns the heap of the strings that were decoded since the last call. */
    public long takeDecodedTextBytes() {
        return reader.takeDecodedTextBytes();
    }

    /** Skips up to {@code count} rows without decoding them. */
    public void skipRows(int count) {
        remainingRowCount -= Math.min(count, remainingRowCount);
    }

    /** Moves back to where {@link #getRemainingRowCount} returned {@code earlierRemainingRowCount}. */
    public void rewindTo(int earlierRemainingRowCount) {
        remainingRowCount = earlierRemainingRowCount;
    }

    /** Returns the next rows: at most {@code maxRowCount}, and at least one unless none remain. */
    public RowBatch readBatch(int maxRowCount) {
        int count = Math.min(Math.min(maxRowCount, batchRowCount), remainingRowCount);
        List<RowRange> rows = sliceNextRows(count);
        RowBatch batch = new RowBatch(
                columnIndexes.stream().map(index -> readColumn(index, rows)).toList(), count);
        remainingRowCount -= count;
        return isDescending ? batch.reverseRows() : batch;
    }

    /**
     * Advances by at least one row unless none remain, and returns those that pass all {@code filters}: at most
     * {@code maxRowCount}, and possibly none. A batch without a match decodes only the columns of the filters.
     */
    public RowBatch readMatches(List<ColumnFilter> filters, int maxRowCount) {
        if (filters.isEmpty()) {
            return readBatch(maxRowCount);
        }
        int count = Math.min(batchRowCount, remainingRowCount);
        List<RowRange> rows = sliceNextRows(count);
        Map<Integer, ColumnVector> columns = new HashMap<>();
        Function<Integer, ColumnVector> decoder =
                columnIndex -> columns.computeIfAbsent(columnIndex, _ -> readColumn(columnIndex, rows));
        boolean[] matches = new boolean[count];
        Arrays.fill(matches, true);
        for (ColumnFilter filter : filters) {
            boolean[] columnMatches = filter.testRows(decoder.apply(filter.columnIndex()));
            for (int index = 0; index < count; index++) {
                matches[index] &= columnMatches[index];
            }
        }
        if (rowIndexes.length < count) {
            rowIndexes = new int[count];
        }
        int matchCount = 0;
        int testedCount = 0;
        for (; testedCount < count && matchCount < maxRowCount; testedCount++) {
            int index = isDescending ? count - 1 - testedCount : testedCount;
            rowIndexes[matchCount] = index;
            matchCount += matches[index] ? 1 : 0;
        }
        remainingRowCount -= testedCount;
        if (columnIndexes.isEmpty()) {
            return new RowBatch(List.of(), matchCount);
        }
        return matchCount == 0
                ? RowBatch.builder(getColumnTypes()).build()
                : new RowBatch(columnIndexes.stream().map(decoder).toList(), count)
                        .selectRows(Arrays.copyOf(rowIndexes, matchCount));
    }

    private ColumnVector readColumn(int columnIndex, List<RowRange> rows) {
        int storedIndex = columnIndex < 0 ? block.getKeyColumnIndex() : columnIndex;
        ColumnType type = block.getColumnTypes().get(storedIndex);
        ColumnVector stored = reusedColumns == null
                ? new ColumnVector(type)
                : reusedColumns.computeIfAbsent(columnIndex, _ -> new ColumnVector(type));
        reader.readColumn(block, storedIndex, rows, stored);
        if (columnIndex == block.getKeyColumnIndex()) {
            codec.decodeTimes(stored.getLongs(), stored.size());
        }
        return switch (columnIndex) {
            case KEY_COLUMN -> stored.mapLongs(ColumnType.BIGINT, key -> key);
            case ORDINAL_COLUMN -> stored.mapLongs(ColumnType.BIGINT, codec::decodeOrdinal);
            default -> stored;
        };
    }

    private List<RowRange> sliceNextRows(int count) {
        int offset = isDescending ? remainingRowCount - count : visibleRowCount - remainingRowCount;
        return RowRange.sliceRows(visibleRows, offset, count);
    }
}
