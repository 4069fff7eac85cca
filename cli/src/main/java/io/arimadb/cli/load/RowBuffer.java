package io.arimadb.cli.load;

import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongConsumer;

/** Rows with the columns of the table, and statistics about them. The caller gives each other column a value for every row that it starts. */
final class RowBuffer {
    private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;

    private final ColumnVector[] columns;
    private final int timeColumnIndex;
    private final LongSummaryStatistics keys = new LongSummaryStatistics();
    private int rowCount;

    RowBuffer(TableSchema schema) {
        columns = schema.getColumnTypes().stream().map(ColumnVector::new).toArray(ColumnVector[]::new);
        timeColumnIndex = schema.timeColumnIndex();
    }

    void startRow(long key) {
        keys.accept(key);
        rowCount++;
        columns[timeColumnIndex].appendLong(key);
    }

    /** Removes the last row, but not its key from {@link #getKeys}. */
    void removeLastRow() {
        int[] keptRows = VectorBatch.listRows(0, --rowCount);
        Arrays.setAll(columns, index -> columns[index].selectRows(keptRows));
    }

    ColumnVector getColumn(int index) {
        return columns[index];
    }

    void setColumn(int index, ColumnVector values) {
        columns[index] = values;
    }

    RowBatch toBatch() {
        return new RowBatch(List.of(columns), rowCount);
    }

    /** Returns the row count and the range of the keys. */
    LongSummaryStatistics getKeys() {
        return keys;
    }

    void forEachKey(LongConsumer consumer) {
        long[] values = columns[timeColumnIndex].getLongs();
        for (int row = 0; row < rowCount; row++) {
            consumer.accept(values[row]);
        }
    }

    long countNulls() {
        return Arrays.stream(columns)
                .mapToLong(column -> column.getNulls(0, rowCount).cardinality())
                .sum();
    }

    long computeChecksum() {
        long checksum = 0;
        for (ColumnVector column : columns) {
            boolean isText = column.getType().isStoredAsText();
            for (int row = 0; row < rowCount; row++) {
                checksum = mixHash(checksum, isText ? column.getText(row).hashCode() : column.getLongs()[row]);
            }
            checksum = mixHash(checksum, column.getNulls(0, rowCount).hashCode());
        }
        return checksum;
    }

    static long mixHash(long hash, long value) {
        return (Long.rotateLeft(hash, 23) ^ value) * HASH_FACTOR;
    }
}
