package io.arimadb.storage.codec;

import static io.arimadb.storage.codec.LongCodec.FRAME_SIZE;

/**
 * Bit-exact compression of doubles in independent frames of {@link LongCodec#FRAME_SIZE} values. A frame starts with one
 * byte: a decimal scale, or 0xff for a binary frame.
 *
 * <ul>
 *   <li>A decimal frame has a {@link LongCodec} frame of integers {@code n} that stand for {@code n / 10^scale}, then a
 *       varint count of exceptions: values that this division does not reproduce, each as an index byte and 8 raw bytes.
 *   <li>A binary frame has a {@link LongCodec} frame of the raw bits, rotated left by one so that a change of sign does
 *       not widen their range.
 * </ul>
 *
 * The caller stores the value count. An instance reuses its scratch memory and is not thread-safe.
 */
public final class DoubleCodec {
    private static final int BINARY_FRAME = 0xff;
    private static final int NOT_DECIMAL = -1;
    private static final double[] POWERS_OF_TEN = {
        1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15
    };
    /** Larger integers save little, and arbitrary doubles would often match one by chance. */
    private static final long MAX_SCALED_MAGNITUDE = 1L << 43;
    /** Adding this rounds a double to an integer, which the low bits of the sum then hold. */
    private static final double ROUNDING_OFFSET = 0x1.8p52;

    private static final int SAMPLE_COUNT = 4;

    private final LongCodec longCodec = new LongCodec();
    private final long[] integers = new long[FRAME_SIZE];
    private final int[] exceptionIndexes = new int[FRAME_SIZE];
    private int exceptionCount;

    public void encode(double[] values, int offset, int count, ByteWriter output) {
        for (int start = 0; start < count; start += FRAME_SIZE) {
            int frameCount = Math.min(FRAME_SIZE, count - start);
            if (!tryEncodeDecimalFrame(values, offset + start, frameCount, output)) {
                encodeBinaryFrame(values, offset + start, frameCount, output);
            }
        }
    }

    /** Decodes the output of one {@link #encode} call with the same {@code count}. */
    public void decode(ByteReader input, double[] values, int offset, int count) {
        for (int start = 0; start < count; start += FRAME_SIZE) {
            decodeFrame(input, values, offset + start, Math.min(FRAME_SIZE, count - start));
        }
    }

    /** Writes {@code count} values from {@code offset} of a frame of {@code frameCount} as a new frame. */
    void sliceFrame(ByteReader input, int frameCount, int offset, int count, ByteWriter output) {
        int scale = input.readUnsignedByte();
        output.writeByte(scale);
        LongCodec.sliceFrame(input, frameCount, offset, count, output);
        if (scale == BINARY_FRAME) {
            return;
        }
        exceptionCount = 0;
        for (int remaining = input.readBoundedVarint("exception count", frameCount); remaining > 0; remaining--) {
            int index = input.readUnsignedByte() - offset;
            exceptionIndexes[exceptionCount] = index;
            integers[exceptionCount] = input.readLong();
            exceptionCount += index >= 0 && index < count ? 1 : 0;
        }
        output.writeVarint(exceptionCount);
        for (int exception = 0; exception < exceptionCount; exception++) {
            output.writeByte(exceptionIndexes[exception]);
            output.writeLong(integers[exception]);
        }
    }

    /** Moves {@code input} past a frame of {@code count} values. */
    static void skipFrame(ByteReader input, int count) {
        int scale = input.readUnsignedByte();
        LongCodec.skipFrame(input, count);
        if (scale != BINARY_FRAME) {
            input.advance(input.readBoundedVarint("exception count", count) * (1 + Long.BYTES));
        }
    }

    private void encodeBinaryFrame(double[] values, int offset, int count, ByteWriter output) {
        for (int index = 0; index < count; index++) {
            integers[index] = Long.rotateLeft(Double.doubleToRawLongBits(values[offset + index]), 1);
        }
        output.writeByte(BINARY_FRAME);
        longCodec.encode(integers, 0, count, output);
    }

    private boolean tryEncodeDecimalFrame(double[] values, int offset, int count, ByteWriter output) {
        int scale = NOT_DECIMAL;
        int requiredScale = NOT_DECIMAL;
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            requiredScale = Math.max(requiredScale, findScale(values[offset + sample * count / SAMPLE_COUNT]));
        }
        while (requiredScale > scale) {
            scale = requiredScale;
            exceptionCount = 0;
            if (!scaleToIntegers(values, offset, count, POWERS_OF_TEN[scale])) {
                collectExceptions(values, offset, count, POWERS_OF_TEN[scale]);
            }
            // An exception can be a value with more decimals than the samples had.
            for (int exception = 0; exception < Math.min(exceptionCount, SAMPLE_COUNT); exception++) {
                requiredScale = Math.max(requiredScale, findScale(values[offset + exceptionIndexes[exception]]));
            }
        }
        if (scale == NOT_DECIMAL || exceptionCount > count / 2) {
            return false;
        }
        output.writeByte(scale);
        longCodec.encode(integers, 0, count, output);
        output.writeVarint(exceptionCount);
        for (int exception = 0; exception < exceptionCount; exception++) {
            output.writeByte(exceptionIndexes[exception]);
            output.writeLong(Double.doubleToRawLongBits(values[offset + exceptionIndexes[exception]]));
        }
        return true;
    }

    /** Fills {@link #integers} in a loop without branches, and returns whether they reproduce all the values. */
    private boolean scaleToIntegers(double[] values, int offset, int count, double factor) {
        long mismatches = 0;
        for (int index = 0; index < count; index++) {
            double value = values[offset + index];
            double rounded = value * factor + ROUNDING_OFFSET;
            long integer = Double.doubleToRawLongBits(rounded) - Double.doubleToRawLongBits(ROUNDING_OFFSET);
            integers[index] = integer;
            mismatches |= Double.doubleToRawLongBits((double) integer / factor) ^ Double.doubleToRawLongBits(value);
        }
        return mismatches == 0;
    }

    /** The integer of an exception repeats a neighbour, so that it widens no range. */
    private void collectExceptions(double[] values, int offset, int count, double factor) {
        int firstValidIndex = 0;
        for (int index = 0; index < count; index++) {
            if (!isDecimal(values[offset + index], factor)) {
                exceptionIndexes[exceptionCount++] = index;
                firstValidIndex += firstValidIndex == index ? 1 : 0;
            }
        }
        for (int exception = 0; firstValidIndex < count && exception < exceptionCount; exception++) {
            int index = exceptionIndexes[exception];
            integers[index] = integers[Math.max(index - 1, firstValidIndex)];
        }
    }

    private static int findScale(double value) {
        for (int scale = 0; scale < POWERS_OF_TEN.length; scale++) {
            if (isDecimal(value, POWERS_OF_TEN[scale])) {
                return scale;
            }
        }
        return NOT_DECIMAL;
    }

    private static boolean isDecimal(double value, double factor) {
        // Adding 0.0 turns -0.0 into 0.0, as the conversion to long does.
        double scaled = Math.rint(value * factor) + 0.0;
        return Math.abs(scaled) < MAX_SCALED_MAGNITUDE
                && Double.doubleToRawLongBits(scaled / factor) == Double.doubleToRawLongBits(value);
    }

    private void decodeFrame(ByteReader input, double[] values, int offset, int count) {
        int scale = input.readUnsignedByte();
        longCodec.decode(input, integers, 0, count);
        if (scale == BINARY_FRAME) {
            for (int index = 0; index < count; index++) {
                values[offset + index] = Double.longBitsToDouble(Long.rotateRight(integers[index], 1));
            }
            return;
        }
        double factor = POWERS_OF_TEN[ByteReader.checkBounds("decimal scale", scale, 0, POWERS_OF_TEN.length - 1)];
        for (int index = 0; index < count; index++) {
            values[offset + index] = (double) integers[index] / factor;
        }
        for (int remaining = input.readBoundedVarint("exception count", count); remaining > 0; remaining--) {
            int index = ByteReader.checkBounds("exception index", input.readUnsignedByte(), 0, count - 1);
            values[offset + index] = Double.longBitsToDouble(input.readLong());
        }
    }
}
