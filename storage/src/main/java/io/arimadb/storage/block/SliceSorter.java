package io.arimadb.storage.block;

import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.GridSorter;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.PageCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Sorts slices of all columns of a table into one block, keeping every value bit for bit. The keys are sorted together with
 * the only other column if that is floating-point, and otherwise with row indexes. Not thread-safe.
 */
public final class SliceSorter {
    /** The rows that are gathered and encoded at a time. They fit in the L2 cache. */
    private static final int BATCH_ROW_COUNT = 16 * PageCodec.PAGE_ROW_COUNT;

    private final SliceDecoder decoder = new SliceDecoder();
    private final GridSorter sorter;
    private final List<ColumnType> columnTypes;
    private final int keyColumnIndex;

    /** The columns other than the key, in arrival order. */
    private final List<ColumnVector> columns;

    private final boolean sortsValues;
    private final int expectedRowCount;
    private int rowCount;

    /** Starts a sort of exactly {@code expectedRowCount} rows with keys in {@code range}. */
    public SliceSorter(
            GridSorter sorter, List<ColumnType> columnTypes, int keyColumnIndex, KeyRange range, int expectedRowCount) {
        this.sorter = sorter;
        this.expectedRowCount = expectedRowCount;
        this.columnTypes = columnTypes;
        this.keyColumnIndex = keyColumnIndex;
        columns = IntStream.range(0, columnTypes.size())
                .filter(index -> index != keyColumnIndex)
                .mapToObj(index -> new ColumnVector(columnTypes.get(index)))
                .toList();
        sortsValues = columns.size() == 1 && columns.getFirst().getType().isFloatingPoint();
        sorter.reset(range, expectedRowCount);
        sorter.retainNulls();
    }

    /** Takes the next slice of {@code input}, and returns its row count. */
    public int addSlice(ByteReader input) {
        if (rowCount == 0 && !sortsValues) {
            columns.stream()
                    .filter(column -> !column.getType().isStoredAsText())
                    .forEach(column -> column.reserveLongs(expectedRowCount));
        }
        KeyValueBuffer pairs = sortsValues ? decoder.decodeSlice(input) : decoder.decodeRows(input, columns, rowCount);
        sorter.addPairs(pairs);
        rowCount += pairs.size();
        return pairs.size();
    }

    /** Returns the heap that the columns will take once all rows are added, without their strings. */
    public long computeColumnBytes() {
        return sortsValues
                ? 0
                : (long) Long.BYTES * columns.size() * (expectedRowCount + Math.min(expectedRowCount, BATCH_ROW_COUNT));
    }

    /** Returns the heap of the strings that were added since the last call. */
    public long takeDecodedTextBytes() {
        return decoder.takeDecodedTextBytes();
    }

    /** {@code buffer} is scratch memory. */
    public EncodedBlock encodeBlock(BlockId id, ByteWriter buffer) {
        return encodeBlock(id, buffer, _ -> {});
    }

    /** {@code pageListener} is that of a {@link BlockEncoder}. A key with one floating-point column does not call it. */
    public EncodedBlock encodeBlock(BlockId id, ByteWriter buffer, LongConsumer pageListener) {
        IntToLongFunction keys;
        double[] values;
        if (sorter.fillSlots()) {
            GridSorter.Slots grid = sorter.getSlots();
            if (sortsValues) {
                return BlockEncoder.encodeGrid(id, columnTypes, keyColumnIndex, grid, buffer);
            }
            keys = index -> grid.firstKey() + index * grid.keyStep();
            values = grid.values();
        } else {
            KeyValueBuffer pairs = sorter.mergePairs();
            keys = index -> pairs.getKeys()[index];
            values = pairs.getValues();
        }
        BlockEncoder encoder = new BlockEncoder(id, columnTypes, keyColumnIndex, pageListener);
        ColumnVector keyColumn = new ColumnVector(columnTypes.get(keyColumnIndex));
        for (int offset = 0; offset < rowCount; offset += BATCH_ROW_COUNT) {
            int count = Math.min(BATCH_ROW_COUNT, rowCount - offset);
            keyColumn.clear();
            for (int index = offset; index < offset + count; index++) {
                keyColumn.appendLong(keys.applyAsLong(index));
            }
            List<ColumnVector> batch = new ArrayList<>(
                    sortsValues ? copyValues(values, offset, count) : gatherRows(values, offset, count));
            batch.add(keyColumnIndex, keyColumn);
            encoder.appendSortedRows(new RowBatch(batch, count));
        }
        return encoder.finish();
    }

    private List<ColumnVector> copyValues(double[] values, int offset, int count) {
        ColumnVector column = columns.getFirst();
        column.clear();
        for (int index = offset; index < offset + count; index++) {
            if (KeyValueBuffer.isNull(values[index])) {
                column.appendNull();
            } else {
                column.appendDouble(values[index]);
            }
        }
        return columns;
    }

    private List<ColumnVector> gatherRows(double[] rowIndexes, int offset, int count) {
        int[] indexes = new int[count];
        Arrays.setAll(indexes, index -> (int) rowIndexes[offset + index]);
        return columns.stream().map(column -> column.selectRows(indexes)).toList();
    }
}
