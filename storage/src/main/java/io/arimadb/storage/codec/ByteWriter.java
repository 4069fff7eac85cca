package io.arimadb.storage.codec;

import java.util.Arrays;

/** A reusable, growable byte buffer. Fixed-width numbers are little-endian. */
public final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes = {};
    private int size;

    public int size() {
        return size;
    }

    /** Returns the backing array. Its first {@link #size()} bytes stay valid until {@link #clear}. */
    public byte[] getBytes() {
        return bytes;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    public void clear() {
        size = 0;
    }

    public void writeByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
    }

    public void writeInt(int value) {
        int offset = advance(Integer.BYTES);
        LittleEndian.setLong(bytes, offset, value);
    }

    public void writeLong(long value) {
        int offset = advance(Long.BYTES);
        LittleEndian.setLong(bytes, offset, value);
    }

    /** Writes an unsigned LEB128 number. */
    public void writeVarint(long value) {
        reserve(MAX_VARINT_BYTES);
        long remaining = value;
        for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
            bytes[size++] = (byte) (remaining | 0x80);
        }
        bytes[size++] = (byte) remaining;
    }

    /** Writes a zigzag-encoded LEB128 number. */
    public void writeSignedVarint(long value) {
        writeVarint((value << 1) ^ (value >> 63));
    }

    public void writeBytes(byte[] source) {
        int offset = advance(source.length);
        System.arraycopy(source, 0, bytes, offset, source.length);
    }

    /** Copies the remaining bytes of {@code input}. */
    void writeRemaining(ByteReader input) {
        int count = input.getRemainingCount();
        int offset = advance(count);
        System.arraycopy(input.getBytes(), input.advance(count), bytes, offset, count);
    }

    /** Adds {@code count} bytes for the caller to fill and returns their offset. A long store may start at any of them. */
    int advance(int count) {
        reserve(count + Long.BYTES);
        size += count;
        return size - count;
    }

    /** Ensures capacity for {@code count} more bytes. */
    public void reserve(int count) {
        if (count > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, count), 2 * bytes.length));
        }
    }
}
