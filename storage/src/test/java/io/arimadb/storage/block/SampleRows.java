package io.arimadb.storage.block;

import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Unsorted rows of every column type, with duplicate keys and NULLs. The format fixture holds rows of this class. */
final class SampleRows {
    static final BlockId BLOCK_ID = new BlockId(-2, 7);
    static final List<ColumnType> COLUMN_TYPES =
            IntStream.rangeClosed(1, 12).mapToObj(ColumnType::fromCode).toList();
    static final int KEY_COLUMN_INDEX = COLUMN_TYPES.indexOf(ColumnType.TIMESTAMP);
    static final long KEY_STEP = 30;

    private SampleRows() {}

    static RowBatch createRows(int rowCount, Random random) {
        RowBatch.Builder rows = RowBatch.builder(COLUMN_TYPES);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            for (int columnIndex = 0; columnIndex < COLUMN_TYPES.size(); columnIndex++) {
                if (columnIndex == KEY_COLUMN_INDEX) {
                    rows.appendLong(columnIndex, KEY_STEP * Math.max(rowCount / 3, random.nextInt(rowCount)));
                } else if (random.nextInt(10) == 0) {
                    rows.appendNull(columnIndex);
                } else {
                    appendValue(rows, columnIndex, random);
                }
            }
            rows.endRow();
        }
        return rows.build();
    }

    static byte[] encodeBlock(RowBatch rows) {
        return BlockEncoder.encode(BLOCK_ID, rows, KEY_COLUMN_INDEX).bytes();
    }

    static List<List<Object>> toLists(RowBatch rows) {
        return IntStream.range(0, rows.getRowCount())
                .mapToObj(rowIndex -> IntStream.range(0, rows.getColumnCount())
                        .mapToObj(columnIndex -> rows.getValue(columnIndex, rowIndex))
                        .toList())
                .toList();
    }

    static List<List<Object>> toSortedLists(RowBatch rows) {
        return toLists(rows).stream()
                .sorted(Comparator.comparingLong(SampleRows::getKey))
                .toList();
    }

    static long getKey(List<Object> row) {
        return (Long) row.get(KEY_COLUMN_INDEX);
    }

    static BlockCursor openCursor(Block block, KeyRange range, KeyRangeSet deletedKeys, boolean isDescending) {
        List<Integer> columnIndexes =
                IntStream.range(0, block.getColumnTypes().size()).boxed().toList();
        return new BlockCursor(block, KeyCodec.IDENTITY, columnIndexes, range, deletedKeys, isDescending);
    }

    static List<List<Object>> readRows(BlockCursor cursor) {
        List<List<Object>> rows = new ArrayList<>();
        while (cursor.getRemainingRowCount() > 0) {
            rows.addAll(toLists(cursor.readBatch(200)));
        }
        return rows;
    }

    static List<List<Object>> readAllRows(byte[] file) {
        return readRows(openCursor(Block.wrap(file), KeyRange.ALL, KeyRangeSet.EMPTY, false));
    }

    private static void appendValue(RowBatch.Builder rows, int columnIndex, Random random) {
        switch (COLUMN_TYPES.get(columnIndex)) {
            case BIGINT -> rows.appendLong(columnIndex, random.nextLong());
            case REAL -> rows.appendDouble(columnIndex, random.nextFloat());
            case DOUBLE_PRECISION ->
                rows.appendDouble(columnIndex, random.nextInt(50) == 0 ? Double.NaN : random.nextInt(100_000) / 1000.0);
            case BOOLEAN -> rows.appendBoolean(columnIndex, random.nextBoolean());
            case TEXT -> rows.appendText(columnIndex, "Zürich ⚡".repeat(random.nextInt(3)));
            case DOUBLE_ARRAY, INTEGER_ARRAY, TEXT_ARRAY -> rows.appendText(columnIndex, "{" + random.nextInt(9) + "}");
            default -> rows.appendLong(columnIndex, random.nextInt(200) - 100L);
        }
    }
}
