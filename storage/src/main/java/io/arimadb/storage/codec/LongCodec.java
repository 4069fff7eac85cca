package io.arimadb.storage.codec;

import io.arimadb.storage.ExactDivisor;

/**
 * Lossless compression of longs in independent frames of {@link #FRAME_SIZE} values. A frame stores either the values or
 * their consecutive differences, whichever appear to have the smaller range, as {@code minimum + divisor * packed[i]}:
 *
 * <pre>
 * byte           bit width, plus 0x80 for differences
 * signed varint  first value (differences only)
 * signed varint  minimum
 * varint         divisor, then the packed numbers (both only if the width is not 0)
 * </pre>
 *
 * The caller stores the value count. An instance reuses its scratch memory and is not thread-safe.
 */
public final class LongCodec {
    public static final int FRAME_SIZE = 256;

    private static final int DELTA_FLAG = 0x80;
    private static final int SAMPLE_STRIDE = 19;

    // The JIT vectorizes a loop over two long arrays only if it accesses both at the same index, hence the copies.
    private final long[] residuals = new long[FRAME_SIZE];
    private final long[] successors = new long[FRAME_SIZE];

    public void encode(long[] values, int offset, int count, ByteWriter output) {
        for (int start = 0; start < count; start += FRAME_SIZE) {
            encodeFrame(values, offset + start, Math.min(FRAME_SIZE, count - start), output);
        }
    }

    /** Writes one frame of the values {@code firstValue + index * step}. */
    static void encodeProgression(long firstValue, long step, ByteWriter output) {
        output.writeByte(DELTA_FLAG);
        output.writeSignedVarint(firstValue);
        output.writeSignedVarint(step);
    }

    /** Decodes the output of one {@link #encode} call with the same {@code count}. */
    public void decode(ByteReader input, long[] values, int offset, int count) {
        for (int start = 0; start < count; start += FRAME_SIZE) {
            decodeFrame(input, values, offset + start, Math.min(FRAME_SIZE, count - start));
        }
    }

    /** Writes {@code count} values from {@code offset} of a frame of {@code frameCount} as a new frame. */
    static void sliceFrame(ByteReader input, int frameCount, int offset, int count, ByteWriter output) {
        int header = input.readUnsignedByte();
        int unpackedCount = (header & DELTA_FLAG) == 0 ? 0 : 1;
        int width = getWidth(header);
        long firstValue = unpackedCount == 0 ? 0 : input.readSignedVarint();
        long minimum = input.readSignedVarint();
        long divisor = width == 0 ? 1 : input.readVarint();
        int position = input.advance(BitPacking.getByteCount(frameCount - unpackedCount, width));
        output.writeByte(header);
        if (unpackedCount > 0) {
            long packedSum = BitPacking.sumPacked(input.getBytes(), position, width, offset);
            output.writeSignedVarint(firstValue + offset * minimum + divisor * packedSum);
        }
        output.writeSignedVarint(minimum);
        if (width > 0) {
            output.writeVarint(divisor);
            BitPacking.copyPacked(input.getBytes(), position, width, offset, count - unpackedCount, output);
        }
    }

    /** Moves {@code input} past a frame of {@code count} values. */
    static void skipFrame(ByteReader input, int count) {
        int header = input.readUnsignedByte();
        int unpackedCount = (header & DELTA_FLAG) == 0 ? 0 : 1;
        int width = getWidth(header);
        for (int varintCount = unpackedCount + (width == 0 ? 1 : 2); varintCount > 0; varintCount--) {
            input.readVarint();
        }
        input.advance(BitPacking.getByteCount(count - unpackedCount, width));
    }

    /** Reads a frame of {@code count} values, and sets {@code ends} to the first and the last. Evenly spaced values are not decoded. */
    void readEnds(ByteReader input, int count, long[] ends) {
        if (input.peekUnsignedByte() == DELTA_FLAG) {
            input.advance(1);
            ends[0] = input.readSignedVarint();
            ends[1] = ends[0] + (count - 1) * input.readSignedVarint();
        } else {
            decodeFrame(input, residuals, 0, count);
            ends[0] = residuals[0];
            ends[1] = residuals[count - 1];
        }
    }

    private static int getWidth(int header) {
        return ByteReader.checkBounds("bit width", header & ~DELTA_FLAG, 0, Long.SIZE);
    }

    private void encodeFrame(long[] values, int offset, int count, ByteWriter output) {
        boolean usesDeltas = hasSmallDeltas(values, offset, count);
        int residualCount = usesDeltas ? count - 1 : count;
        System.arraycopy(values, offset, residuals, 0, count);
        if (usesDeltas) {
            System.arraycopy(values, offset + 1, successors, 0, residualCount);
            for (int index = 0; index < residualCount; index++) {
                residuals[index] = successors[index] - residuals[index];
            }
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < residualCount; index++) {
            minimum = Math.min(minimum, residuals[index]);
            maximum = Math.max(maximum, residuals[index]);
        }
        long range = maximum - minimum;
        long divisor = range == 0 ? 1 : ExactDivisor.reduceValues(residuals, residualCount, minimum);
        int width = BitPacking.getWidth(Long.divideUnsigned(range, divisor));
        output.writeByte(usesDeltas ? width | DELTA_FLAG : width);
        if (usesDeltas) {
            output.writeSignedVarint(values[offset]);
        }
        output.writeSignedVarint(minimum);
        if (width > 0) {
            output.writeVarint(divisor);
            BitPacking.pack(residuals, residualCount, width, output);
        }
    }

    /** Estimates from samples whether the differences have a smaller range than the values. */
    private static boolean hasSmallDeltas(long[] values, int offset, int count) {
        long minValue = values[offset];
        long maxValue = minValue;
        long minDelta = Long.MAX_VALUE;
        long maxDelta = Long.MIN_VALUE;
        for (int index = offset + 1; index < offset + count; index += SAMPLE_STRIDE) {
            long delta = values[index] - values[index - 1];
            minValue = Math.min(minValue, values[index]);
            maxValue = Math.max(maxValue, values[index]);
            minDelta = Math.min(minDelta, delta);
            maxDelta = Math.max(maxDelta, delta);
        }
        return count > 1 && Long.compareUnsigned(maxDelta - minDelta, maxValue - minValue) <= 0;
    }

    private static void decodeFrame(ByteReader input, long[] values, int offset, int count) {
        int header = input.readUnsignedByte();
        boolean usesDeltas = (header & DELTA_FLAG) != 0;
        int width = getWidth(header);
        int start = offset;
        if (usesDeltas) {
            values[start++] = input.readSignedVarint();
        }
        long minimum = input.readSignedVarint();
        long divisor = width == 0 ? 1 : input.readVarint();
        int end = offset + count;
        if (width == 0) {
            fillProgression(values, start, end, usesDeltas ? values[offset] : minimum, usesDeltas ? minimum : 0);
            return;
        }
        BitPacking.unpack(input, width, values, start, end - start);
        if (usesDeltas) {
            addUpDeltas(values, start, end, minimum, divisor);
        } else {
            scaleValues(values, start, end, minimum, divisor);
        }
    }

    private static void fillProgression(long[] values, int start, int end, long previousValue, long step) {
        long value = previousValue;
        for (int index = start; index < end; index++) {
            value += step;
            values[index] = value;
        }
    }

    private static void addUpDeltas(long[] values, int start, int end, long minimum, long divisor) {
        long sum = values[start - 1];
        for (int index = start; index < end; index++) {
            sum += minimum + divisor * values[index];
            values[index] = sum;
        }
    }

    private static void scaleValues(long[] values, int start, int end, long minimum, long divisor) {
        for (int index = start; index < end; index++) {
            values[index] = minimum + divisor * values[index];
        }
    }
}
