package io.arimadb.storage.codec;

import io.arimadb.storage.ExactDivisor;

/**
 * Lossless compression of longs in independent frames of {@link #FRAME_SIZE} values. A frame stores either the values or
 * their consecutive differences, whichever have the smaller range, as {@code minimum + divisor * packed[i]}:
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

    private final long[] residuals = new long[FRAME_SIZE];

    public void encode(long[] values, int offset, int count, ByteWriter output) {
        for (int start = 0; start < count; start += FRAME_SIZE) {
            encodeFrame(values, offset + start, Math.min(FRAME_SIZE, count - start), output);
        }
    }

    /** Decodes the output of one {@link #encode} call with the same {@code count}. */
    public void decode(ByteReader input, long[] values, int offset, int count) {
        for (int start = 0; start < count; start += FRAME_SIZE) {
            decodeFrame(input, values, offset + start, Math.min(FRAME_SIZE, count - start));
        }
    }

    private void encodeFrame(long[] values, int offset, int count, ByteWriter output) {
        long minValue = values[offset];
        long maxValue = minValue;
        long minDelta = Long.MAX_VALUE;
        long maxDelta = Long.MIN_VALUE;
        for (int index = 1; index < count; index++) {
            long value = values[offset + index];
            long delta = value - values[offset + index - 1];
            residuals[index - 1] = delta;
            minValue = Math.min(minValue, value);
            maxValue = Math.max(maxValue, value);
            minDelta = Math.min(minDelta, delta);
            maxDelta = Math.max(maxDelta, delta);
        }
        boolean usesDeltas = count > 1 && Long.compareUnsigned(maxDelta - minDelta, maxValue - minValue) < 0;
        if (!usesDeltas) {
            System.arraycopy(values, offset, residuals, 0, count);
        }
        int residualCount = usesDeltas ? count - 1 : count;
        long minimum = usesDeltas ? minDelta : minValue;
        long range = (usesDeltas ? maxDelta : maxValue) - minimum;
        long divisor = range == 0 ? 1 : reduceResiduals(residualCount, minimum);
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

    /** Subtracts {@code minimum} from the residuals, divides them by a common divisor and returns it. */
    private long reduceResiduals(int count, long minimum) {
        long bitUnion = 0;
        for (int index = 0; index < count; index++) {
            bitUnion |= residuals[index] - minimum;
        }
        ExactDivisor divisor = ExactDivisor.findGreatestCommon(residuals, count, minimum, bitUnion);
        for (int index = 0; index < count; index++) {
            residuals[index] = divisor.divide(residuals[index] - minimum);
        }
        return divisor.value();
    }

    private static void decodeFrame(ByteReader input, long[] values, int offset, int count) {
        int header = input.readUnsignedByte();
        boolean usesDeltas = (header & DELTA_FLAG) != 0;
        int width = ByteReader.checkBounds("bit width", header & ~DELTA_FLAG, 0, Long.SIZE);
        int start = offset;
        if (usesDeltas) {
            values[start++] = input.readSignedVarint();
        }
        long minimum = input.readSignedVarint();
        long divisor = width == 0 ? 1 : input.readVarint();
        BitPacking.unpack(input, width, values, start, offset + count - start);
        for (int index = start; index < offset + count; index++) {
            values[index] = minimum + divisor * values[index] + (usesDeltas ? values[index - 1] : 0);
        }
    }
}
