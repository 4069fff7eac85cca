package io.arimadb.storage.codec;

/** Stores unsigned numbers in {@code width} bits each, least significant bit first, padded to a whole byte. */
final class BitPacking {
    /** The widest number that one long load holds at any bit offset. Wider numbers use 64 bits. */
    private static final int MAX_UNALIGNED_WIDTH = 56;

    private BitPacking() {}

    /** Returns the smallest supported width that holds the unsigned {@code maxValue}. */
    static int getWidth(long maxValue) {
        int width = Long.SIZE - Long.numberOfLeadingZeros(maxValue);
        return width <= MAX_UNALIGNED_WIDTH ? width : Long.SIZE;
    }

    static void pack(long[] values, int count, int width, ByteWriter output) {
        int position = output.advance(getByteCount(count, width));
        byte[] bytes = output.getBytes();
        if (width == Long.SIZE) {
            for (int index = 0; index < count; index++) {
                LittleEndian.setLong(bytes, position + index * Long.BYTES, values[index]);
            }
            return;
        }
        long pendingBits = 0;
        int pendingCount = 0;
        for (int index = 0; index < count; index++) {
            pendingBits |= values[index] << pendingCount;
            pendingCount += width;
            LittleEndian.setLong(bytes, position, pendingBits);
            position += pendingCount >>> 3;
            pendingBits >>>= pendingCount & ~7;
            pendingCount &= 7;
        }
    }

    static void unpack(ByteReader input, int width, long[] values, int offset, int count) {
        int position = input.advance(getByteCount(count, width));
        byte[] bytes = input.getBytes();
        long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
        for (int index = 0; index < count; index++) {
            int bitOffset = index * width;
            values[offset + index] = (loadPadded(bytes, position + (bitOffset >>> 3)) >>> (bitOffset & 7)) & mask;
        }
    }

    private static long loadPadded(byte[] bytes, int offset) {
        if (offset <= bytes.length - Long.BYTES) {
            return LittleEndian.getLong(bytes, offset);
        }
        long word = 0;
        for (int index = bytes.length - 1; index >= offset; index--) {
            word = (word << Byte.SIZE) | Byte.toUnsignedLong(bytes[index]);
        }
        return word;
    }

    private static int getByteCount(int count, int width) {
        return (count * width + 7) >>> 3;
    }
}
