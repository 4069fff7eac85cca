package io.arimadb.cli.load;

import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongConsumer;

/** Rows with the columns of the table, and statistics about them. The values of a row are written in the order of the columns. */
final class RowBuffer {
    private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;

    private final ColumnVector[] columns;
    private final int timeColumnIndex;
    private final LongSummaryStatistics keys = new LongSummaryStatistics();
    private int rowCount;
    private int columnIndex;
    private long checksum;

    RowBuffer(TableSchema schema) {
        columns = schema.getColumnTypes().stream().map(ColumnVector::new).toArray(ColumnVector[]::new);
        timeColumnIndex = schema.timeColumnIndex();
    }

    void startRow(long key) {
        keys.accept(key);
        rowCount++;
        columnIndex = 0;
    }

    /** Removes the last row, but not its key from {@link #getKeys}. */
    void removeLastRow() {
        int[] keptRows = VectorBatch.listRows(0, --rowCount);
        Arrays.setAll(columns, index -> columns[index].selectRows(keptRows));
    }

    void writeNull() {
        takeColumn(Long.MIN_VALUE).appendNull();
    }

    /** Writes a fixed-width value as {@link ColumnVector} holds it. */
    void writeLong(long value) {
        takeColumn(value).appendLong(value);
    }

    void writeDouble(double value) {
        writeLong(Double.doubleToLongBits(value));
    }

    void writeText(String text) {
        takeColumn(text.hashCode()).appendText(text);
    }

    /** Writes a value in the representation of {@link ColumnTypes#toPgType}. */
    void writeValue(Object value) {
        ColumnTypes.appendValue(takeColumn(value.hashCode()), value);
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

    /** Returns a hash of {@code earlierChecksum} and of all values that were written. */
    long extendChecksum(long earlierChecksum) {
        return mixHash(earlierChecksum, checksum);
    }

    private ColumnVector takeColumn(long valueHash) {
        checksum = mixHash(checksum, valueHash);
        return columns[columnIndex++];
    }

    private static long mixHash(long hash, long value) {
        return (Long.rotateLeft(hash, 23) ^ value) * HASH_FACTOR;
    }
}
