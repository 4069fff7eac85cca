package io.arimadb.storage.codec;

import io.arimadb.storage.CorruptDataException;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Truncated or malformed input throws {@link CorruptDataException}. */
public final class ByteReader {
    private final byte[] bytes;
    private final int limit;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Returns an independent reader of the remaining bytes. */
    public ByteReader duplicate() {
        return new ByteReader(bytes, position, limit - position);
    }

    /** Returns the offset of the next byte in the array. */
    public int getPosition() {
        return position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    public int readUnsignedByte() {
        return Byte.toUnsignedInt(bytes[advance(1)]);
    }

    int peekUnsignedByte() {
        int value = readUnsignedByte();
        position--;
        return value;
    }

    public int readInt() {
        return LittleEndian.getInt(bytes, advance(Integer.BYTES));
    }

    public long readLong() {
        return LittleEndian.getLong(bytes, advance(Long.BYTES));
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readUnsignedByte();
            value |= (next & 0x7fL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new CorruptDataException("a varint is longer than 64 bits");
    }

    public long readSignedVarint() {
        long zigzag = readVarint();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** Reads a varint that must be at most {@code maxValue}; {@code fieldName} is for the error message. */
    public int readBoundedVarint(String fieldName, int maxValue) {
        return checkBounds(fieldName, readVarint(), 0, maxValue);
    }

    /** Returns a decoded {@code value} as an int, if it is from {@code minValue} to {@code maxValue}. */
    public static int checkBounds(String fieldName, long value, int minValue, int maxValue) {
        if (value < minValue || value > maxValue) {
            throw new CorruptDataException(
                    "%s is %d, expected %d to %d".formatted(fieldName, value, minValue, maxValue));
        }
        return (int) value;
    }

    public byte[] readBytes(int count) {
        int offset = advance(count);
        return Arrays.copyOfRange(bytes, offset, offset + count);
    }

    int getRemainingCount() {
        return limit - position;
    }

    byte[] getBytes() {
        return bytes;
    }

    /** Consumes {@code count} bytes and returns their offset in {@link #getBytes()}. */
    int advance(int count) {
        position += checkBounds("field length", count, 0, limit - position);
        return position - count;
    }
}
