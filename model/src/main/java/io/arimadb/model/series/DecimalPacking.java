package io.arimadb.model.series;

import static io.arimadb.model.series.ChunkValues.SPECIES;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntConsumer;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/** Represents decimal values as 32-bit integers: {@code n} stands for {@code (origin + n) / 10^decimalCount}. */
final class DecimalPacking {
    private static final int MAX_DECIMAL_COUNT = 9;
    private static final int CHECK_BLOCK_LENGTH = 1024;
    private static final int SAMPLE_LENGTH = 251;

    /** At this limit, a packed column takes 5 bytes a row. */
    private static final int MIN_ROWS_PER_EXCEPTION = 16;

    private static final VectorSpecies<Integer> INTEGER_SPECIES =
            VectorSpecies.of(int.class, VectorShape.forBitSize(SPECIES.length() * Integer.SIZE));

    /** The sum of this and a smaller double has the nearest integer in its low bits. */
    private static final double ROUNDING_OFFSET = 0x1.8p52;

    private final double factor;
    private final double origin;

    // A product with this double-double reciprocal is rounded like the quotient, and is several times faster.
    private final double reciprocalHigh;
    private final double reciprocalLow;

    private int exceptionCount;

    private DecimalPacking(int decimalCount, double firstValue) {
        factor = Math.powExact(10L, decimalCount);
        origin = Math.abs(firstValue * factor) < ROUNDING_OFFSET ? Math.rint(firstValue * factor) : 0;
        reciprocalHigh = 1 / factor;
        reciprocalLow = Math.fma(-reciprocalHigh, factor, 1) / factor;
    }

    /** Returns the packing that suits a sample of the first {@code count} values best, or null if it has too many exceptions. */
    static @Nullable DecimalPacking find(double[] values, int count) {
        if (count == 0) {
            return null;
        }
        double[] sample = new double[Math.min(count, SAMPLE_LENGTH)];
        Arrays.setAll(sample, i -> values[(int) ((long) i * count / sample.length)]);
        DecimalPacking best = new DecimalPacking(0, values[0]).countExceptions(sample, sample.length);
        for (int decimalCount = 1; decimalCount <= MAX_DECIMAL_COUNT && best.exceptionCount > 0; decimalCount++) {
            DecimalPacking packing = new DecimalPacking(decimalCount, values[0]).countExceptions(sample, sample.length);
            best = packing.exceptionCount < best.exceptionCount ? packing : best;
        }
        return 2 * best.exceptionCount <= sample.length
                        && best.countExceptions(values, count).exceptionCount <= count / MIN_ROWS_PER_EXCEPTION
                ? best
                : null;
    }

    /** Returns how many of the values of {@link #find} are not reproduced in every bit. */
    int getExceptionCount() {
        return exceptionCount;
    }

    /**
     * Passes each index to {@code consumer} at which {@code integers} does not reproduce every bit of the {@code count} values from {@code
     * firstIndex} on.
     *
     * @param decoded is overwritten
     */
    void visitExceptions(
            double[] values, int firstIndex, int count, int[] integers, double[] decoded, IntConsumer consumer) {
        for (int i = 0; i < count; i++) {
            decoded[i] = decodeValue(integers[i]);
        }
        // The origin is finite, so a decoded value is never one of the NaNs that this comparison equates.
        for (int i = 0; i < count; i++) {
            int offset = Arrays.mismatch(values, firstIndex + i, firstIndex + count, decoded, i, count);
            if (offset < 0) {
                return;
            }
            i += offset;
            consumer.accept(i);
        }
    }

    void encodeValues(double[] values, int firstIndex, int count, int[] target) {
        int i = 0;
        for (; i < SPECIES.loopBound(count); i += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, values, firstIndex + i)
                    .fma(
                            DoubleVector.broadcast(SPECIES, factor),
                            DoubleVector.broadcast(SPECIES, ROUNDING_OFFSET - origin))
                    .reinterpretAsLongs()
                    .convertShape(VectorOperators.L2I, INTEGER_SPECIES, 0)
                    .reinterpretAsInts()
                    .intoArray(target, i);
        }
        for (; i < count; i++) {
            target[i] = (int)
                    Double.doubleToRawLongBits(Math.fma(values[firstIndex + i], factor, ROUNDING_OFFSET - origin));
        }
    }

    void decodeValues(MemorySegment integers, long firstIndex, int count, double[] target, int targetIndex) {
        int i = 0;
        for (; i < SPECIES.loopBound(count); i += SPECIES.length()) {
            DoubleVector scaled = ((DoubleVector) IntVector.fromMemorySegment(
                                    INTEGER_SPECIES,
                                    integers,
                                    (firstIndex + i) * Integer.BYTES,
                                    ByteOrder.nativeOrder())
                            .convertShape(VectorOperators.I2D, SPECIES, 0))
                    .add(origin);
            scaled.fma(DoubleVector.broadcast(SPECIES, reciprocalHigh), scaled.mul(reciprocalLow))
                    .intoArray(target, targetIndex + i);
        }
        for (; i < count; i++) {
            target[targetIndex + i] = decodeValue(integers.getAtIndex(JAVA_INT_UNALIGNED, firstIndex + i));
        }
    }

    double decodeValue(int integer) {
        double scaled = integer + origin;
        return Math.fma(scaled, reciprocalHigh, scaled * reciprocalLow);
    }

    private DecimalPacking countExceptions(double[] values, int count) {
        int[] integers = new int[Math.min(count, CHECK_BLOCK_LENGTH)];
        double[] decoded = new double[integers.length];
        exceptionCount = 0;
        for (int start = 0; start < count; start += integers.length) {
            int length = Math.min(integers.length, count - start);
            encodeValues(values, start, length, integers);
            visitExceptions(values, start, length, integers, decoded, _ -> exceptionCount++);
        }
        return this;
    }
}
