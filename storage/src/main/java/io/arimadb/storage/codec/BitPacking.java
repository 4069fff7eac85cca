package io.arimadb.storage.codec;

import java.util.Arrays;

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

    /** Overwrites {@code values}, whose length must be even. */
    static void pack(long[] values, int count, int width, ByteWriter output) {
        int position = output.advance(getByteCount(count, width));
        byte[] bytes = output.getBytes();
        if (width == Long.SIZE) {
            for (int index = 0; index < count; index++) {
                LittleEndian.setLong(bytes, position + index * Long.BYTES, values[index]);
            }
            return;
        }
        // Narrow values are first joined into wider groups, because each step of the last loop waits for the previous.
        int groupCount = count;
        int groupWidth = width;
        for (; 2 * groupWidth <= MAX_UNALIGNED_WIDTH; groupWidth *= 2) {
            groupCount = joinPairs(values, groupCount, groupWidth);
        }
        long pendingBits = 0;
        int pendingCount = 0;
        for (int index = 0; index < groupCount; index++) {
            pendingBits |= values[index] << pendingCount;
            pendingCount += groupWidth;
            LittleEndian.setLong(bytes, position, pendingBits);
            position += pendingCount >>> 3;
            pendingBits >>>= pendingCount & ~7;
            pendingCount &= 7;
        }
    }

    static void unpack(ByteReader input, int width, long[] values, int offset, int count) {
        int byteCount = getByteCount(count, width);
        int position = input.advance(byteCount);
        byte[] bytes = input.getBytes();
        if (position + byteCount + Long.BYTES > bytes.length) {
            // The last load would pass the end of the array.
            bytes = Arrays.copyOfRange(bytes, position, position + byteCount + Long.BYTES);
            position = 0;
        }
        long mask = getMask(width);
        int index = 0;
        if (4 * width <= MAX_UNALIGNED_WIDTH) {
            for (; index < count - 3; index += 4) {
                long bits = loadBits(bytes, position, index * width);
                values[offset + index] = bits & mask;
                values[offset + index + 1] = (bits >>> width) & mask;
                values[offset + index + 2] = (bits >>> (2 * width)) & mask;
                values[offset + index + 3] = (bits >>> (3 * width)) & mask;
            }
        } else if (2 * width <= MAX_UNALIGNED_WIDTH) {
            for (; index < count - 1; index += 2) {
                long bits = loadBits(bytes, position, index * width);
                values[offset + index] = bits & mask;
                values[offset + index + 1] = (bits >>> width) & mask;
            }
        }
        for (; index < count; index++) {
            values[offset + index] = loadBits(bytes, position, index * width) & mask;
        }
    }

    /** Returns the sum of the first {@code count} numbers that are packed at {@code position}. */
    static long sumPacked(byte[] bytes, int position, int width, int count) {
        long mask = getMask(width);
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += loadBits(bytes, position, index * width) & mask;
        }
        return sum;
    }

    /** Copies {@code count} packed numbers from index {@code offset}. The last byte is padded with arbitrary bits. */
    static void copyPacked(byte[] bytes, int position, int width, int offset, int count, ByteWriter output) {
        int byteCount = getByteCount(count, width);
        int sourceOffset = position + ((offset * width) >>> 3);
        int shift = (offset * width) & 7;
        int targetOffset = output.advance(byteCount);
        byte[] target = output.getBytes();
        if (shift == 0) {
            System.arraycopy(bytes, sourceOffset, target, targetOffset, byteCount);
            return;
        }
        for (int index = 0; index < byteCount; index += Long.BYTES - 1) {
            LittleEndian.setLong(
                    target, targetOffset + index, LittleEndian.getLong(bytes, sourceOffset + index) >>> shift);
        }
    }

    private static long getMask(int width) {
        return width == Long.SIZE ? -1 : (1L << width) - 1;
    }

    private static int joinPairs(long[] values, int count, int width) {
        if (count % 2 != 0) {
            values[count] = 0;
        }
        int pairCount = (count + 1) / 2;
        for (int index = 0; index < pairCount; index++) {
            values[index] = values[2 * index] | (values[2 * index + 1] << width);
        }
        return pairCount;
    }

    private static long loadBits(byte[] bytes, int position, int bitOffset) {
        return LittleEndian.getLong(bytes, position + (bitOffset >>> 3)) >>> (bitOffset & 7);
    }

    static int getByteCount(int count, int width) {
        return (count * width + 7) >>> 3;
    }
}
