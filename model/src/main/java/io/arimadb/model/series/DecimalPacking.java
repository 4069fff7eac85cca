package io.arimadb.model.series;

import static io.arimadb.model.series.ChunkValues.SPECIES;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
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
    private static final VectorSpecies<Integer> INTEGER_SPECIES =
            VectorSpecies.of(int.class, VectorShape.forBitSize(SPECIES.length() * Integer.SIZE));

    /** The sum of this and a smaller double has the nearest integer in its low bits. */
    private static final double ROUNDING_OFFSET = 0x1.8p52;

    private final double factor;
    private final double origin;

    // A product with this double-double reciprocal is rounded like the quotient, and is several times faster.
    private final double reciprocalHigh;
    private final double reciprocalLow;

    private DecimalPacking(int decimalCount, double firstValue) {
        factor = Math.powExact(10L, decimalCount);
        origin = Math.rint(firstValue * factor);
        reciprocalHigh = 1 / factor;
        reciprocalLow = Math.fma(-reciprocalHigh, factor, 1) / factor;
    }

    /** Returns the packing with the fewest decimals that reproduces every bit of the first {@code count} values, or null. */
    static @Nullable DecimalPacking find(double[] values, int count) {
        int[] integers = new int[Math.min(count, CHECK_BLOCK_LENGTH)];
        double[] decoded = new double[integers.length];
        int failedIndex = 0;
        for (int decimalCount = 0; decimalCount <= MAX_DECIMAL_COUNT && count > 0; decimalCount++) {
            DecimalPacking packing = new DecimalPacking(decimalCount, values[0]);
            // The block that failed last is tested first, so that one late exception costs a single scan.
            if (packing.reproducesBlock(values, failedIndex, count, integers, decoded)) {
                failedIndex = 0;
                while (failedIndex < count && packing.reproducesBlock(values, failedIndex, count, integers, decoded)) {
                    failedIndex += CHECK_BLOCK_LENGTH;
                }
                if (failedIndex >= count) {
                    return packing;
                }
            }
        }
        return null;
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

    private boolean reproducesBlock(double[] values, int firstIndex, int count, int[] integers, double[] decoded) {
        int length = Math.min(CHECK_BLOCK_LENGTH, count - firstIndex);
        encodeValues(values, firstIndex, length, integers);
        for (int i = 0; i < length; i++) decoded[i] = decodeValue(integers[i]);
        // This comparison equates all NaNs, which an infinite or undefined origin produces.
        return Double.isFinite(origin) && Arrays.equals(values, firstIndex, firstIndex + length, decoded, 0, length);
    }
}
