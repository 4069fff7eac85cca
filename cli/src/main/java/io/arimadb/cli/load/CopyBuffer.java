package io.arimadb.cli.load;

import com.google.common.primitives.Longs;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.storage.ColumnType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/** Rows in the binary format of COPY, and statistics about them. */
final class CopyBuffer {
    private static final int MAX_FIXED_FIELD_BYTES = Integer.BYTES + Long.BYTES;

    private final LongSummaryStatistics keys = new LongSummaryStatistics();
    private ByteBuffer buffer = ByteBuffer.allocate(1 << 19);
    private long[] rowKeys = new long[0];
    private int rowCount;
    private long nullCount;
    private int lastRowPosition;
    private long nullCountBeforeLastRow;

    void startRow(int fieldCount, long key) {
        lastRowPosition = buffer.position();
        nullCountBeforeLastRow = nullCount;
        reserveBytes(Short.BYTES).putShort((short) fieldCount);
        keys.accept(key);
        rowKeys = Longs.ensureCapacity(rowKeys, rowCount + 1, rowCount);
        rowKeys[rowCount++] = key;
    }

    /** Removes the last row, but not its key from {@link #getKeys}. */
    void removeLastRow() {
        buffer.position(lastRowPosition);
        rowCount--;
        nullCount = nullCountBeforeLastRow;
    }

    void writeNull() {
        reserveBytes(Integer.BYTES).putInt(-1);
        nullCount++;
    }

    /** Writes an integer, or a date or timestamp counted from 1970. */
    void writeLong(ColumnType type, long value) {
        ByteBuffer target = reserveBytes(MAX_FIXED_FIELD_BYTES);
        switch (type) {
            case SMALLINT -> target.putInt(Short.BYTES).putShort((short) value);
            case INTEGER -> target.putInt(Integer.BYTES).putInt((int) value);
            case DATE -> target.putInt(Integer.BYTES).putInt((int) value - DateTimes.POSTGRES_EPOCH_DAY);
            case TIMESTAMP, TIMESTAMPTZ -> target.putInt(Long.BYTES).putLong(value - DateTimes.POSTGRES_EPOCH_MICROS);
            default -> target.putInt(Long.BYTES).putLong(value);
        }
    }

    void writeDouble(ColumnType type, double value) {
        ByteBuffer target = reserveBytes(MAX_FIXED_FIELD_BYTES);
        if (type == ColumnType.REAL) {
            target.putInt(Float.BYTES).putFloat((float) value);
        } else {
            target.putInt(Double.BYTES).putDouble(value);
        }
    }

    void writeBytes(byte[] bytes) {
        reserveBytes(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    }

    ByteBuffer getBytes() {
        return buffer.slice(0, buffer.position());
    }

    /** Returns the rows with one more field, which is the integer {@code value}. */
    ByteBuffer appendField(int value) {
        ByteBuffer input = getBytes();
        ByteBuffer output = ByteBuffer.allocate(input.remaining() + 2 * Integer.BYTES * rowCount);
        while (input.hasRemaining()) {
            int fieldCount = input.getShort();
            int start = input.position();
            for (int field = 0; field < fieldCount; field++) {
                int length = Math.max(0, input.getInt());
                input.position(input.position() + length);
            }
            output.putShort((short) (fieldCount + 1))
                    .put(input.slice(start, input.position() - start))
                    .putInt(Integer.BYTES)
                    .putInt(value);
        }
        return output.flip();
    }

    /** Returns the row count and the range of the keys. */
    LongSummaryStatistics getKeys() {
        return keys;
    }

    LongStream streamKeys() {
        return Arrays.stream(rowKeys, 0, rowCount);
    }

    long getNullCount() {
        return nullCount;
    }

    private ByteBuffer reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            buffer = ByteBuffer.allocate(2 * buffer.capacity() + byteCount).put(buffer.flip());
        }
        return buffer;
    }
}
