package io.arimadb.expression.copy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Ints;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.RowBatchCodec;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Rows of {@code COPY FROM (FORMAT columnar)}, which a coordinator passes to one worker without decoding them.
 *
 * <pre>
 * stream:  "ADBCOLS", byte version, frames
 * frame:   int32 length of ids, int32 length of batches, ids, batches
 * ids:     the distinct values of the series column as a batch of one column; empty if the table has no such column
 * batches: for each, an int32 length and all columns of the table. The series column is a bigint index into the ids
 * </pre>
 *
 * Lengths are big-endian, and a batch is encoded by {@link RowBatchCodec}. {@link ColumnarDecoder} validates them.
 */
@SuppressWarnings("ArrayRecordComponent")
public record ColumnarFrame(byte[] ids, byte[] batches) {
    public static final byte[] STREAM_HEADER = "ADBCOLS\1".getBytes(US_ASCII);
    public static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Rows whose {@link RowBatch#getByteSize} is at most {@link BlockEncoder#TARGET_BYTE_SIZE} fit. */
    public static final int MAX_BYTES = 48 << 20;

    public static final int MAX_ROW_COUNT = BlockEncoder.MAX_ROW_COUNT;

    /** Bounds the product of a batch's row count and column count. */
    static final int MAX_BATCH_VALUE_COUNT = 1 << 17;

    /** Encodes the rows of {@code parts}, which have the columns of {@code schema}. */
    public static ColumnarFrame encodeRows(List<RowBatch> parts, TableSchema schema) {
        int batchRowCount = Math.min(
                VectorBatch.TARGET_ROW_COUNT,
                MAX_BATCH_VALUE_COUNT / schema.columns().size());
        IdDictionary ids = schema.hasSeriesColumn()
                ? new IdDictionary(schema.getSeriesColumn().type())
                : null;
        ByteWriter output = new ByteWriter();
        for (RowBatch part : parts) {
            int seriesIndex = schema.getSeriesColumnIndex();
            RowBatch rows =
                    ids == null ? part : part.replaceColumn(seriesIndex, ids.encodeColumn(part.getColumn(seriesIndex)));
            for (int offset = 0; offset < rows.getRowCount(); offset += batchRowCount) {
                byte[] batch = RowBatchCodec.encode(rows, offset, Math.min(batchRowCount, rows.getRowCount() - offset));
                output.writeBytes(Ints.toByteArray(batch.length));
                output.writeBytes(batch);
            }
        }
        return new ColumnarFrame(
                ids == null ? new byte[0] : RowBatchCodec.encode(new RowBatch(List.of(ids.values), ids.values.size())),
                output.toByteArray());
    }

    /** Returns the bytes that precede {@link #ids} and {@link #batches} in a stream. */
    public byte[] encodeHeader() {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putInt(ids.length)
                .putInt(batches.length)
                .array();
    }

    /** The distinct values of a series column, in the order of their first rows. */
    private static final class IdDictionary {
        private static final int INITIAL_SLOT_COUNT = 1 << 10;
        private static final int HASH_FACTOR = 0x9E37_79B9;

        private final ColumnVector values;
        /** Open addressing. The upper half of a slot has an id's hash, and the lower half its index plus 1, or 0 if the slot is free. */
        private long[] slots = new long[INITIAL_SLOT_COUNT];

        private int lastIndex = -1;
        /** Whether the last row's index equaled or followed its predecessor's. A wrong prediction costs cache misses. */
        private boolean predictsIndexes;

        IdDictionary(ColumnType type) {
            values = new ColumnVector(type);
        }

        ColumnVector encodeColumn(ColumnVector column) {
            ColumnVector indexes = new ColumnVector(ColumnType.BIGINT);
            indexes.reserveLongs(column.size());
            for (int row = 0; row < column.size(); row++) {
                if (column.isNull(row)) {
                    indexes.appendNull();
                } else {
                    int index = findIndex(column, row);
                    predictsIndexes = index == lastIndex || index == lastIndex + 1;
                    lastIndex = index;
                    indexes.appendLong(index);
                }
            }
            return indexes;
        }

        /** Rows that are sorted by series repeat the last id, and those sorted by time have the next one. */
        private int findIndex(ColumnVector column, int row) {
            if (predictsIndexes) {
                for (int index = Math.max(0, lastIndex); index < Math.min(lastIndex + 2, values.size()); index++) {
                    if (hasId(index, column, row)) {
                        return index;
                    }
                }
            }
            int hash = HASH_FACTOR
                    * (values.getType().isStoredAsText()
                            ? column.getText(row).hashCode()
                            : Long.hashCode(column.getLongs()[row]));
            int slot = getFirstSlot(hash);
            for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
                int index = (int) slots[slot] - 1;
                if ((int) (slots[slot] >>> Integer.SIZE) == hash && hasId(index, column, row)) {
                    return index;
                }
            }
            values.appendRange(column, row, 1);
            slots[slot] = (long) hash << Integer.SIZE | values.size();
            if (2 * values.size() > slots.length) {
                growSlots();
            }
            return values.size() - 1;
        }

        private boolean hasId(int index, ColumnVector column, int row) {
            return values.getType().isStoredAsText()
                    ? values.getText(index).equals(column.getText(row))
                    : values.getLongs()[index] == column.getLongs()[row];
        }

        private int getFirstSlot(int hash) {
            return hash >>> Integer.numberOfLeadingZeros(slots.length - 1);
        }

        private void growSlots() {
            long[] entries = slots;
            slots = new long[4 * entries.length];
            for (long entry : entries) {
                if (entry != 0) {
                    int slot = getFirstSlot((int) (entry >>> Integer.SIZE));
                    while (slots[slot] != 0) {
                        slot = (slot + 1) & (slots.length - 1);
                    }
                    slots[slot] = entry;
                }
            }
        }
    }
}
