package io.arimadb.storage;

import com.google.common.math.LongMath;

/**
 * Divides multiples of an unsigned divisor with one shift and one multiplication.
 *
 * @param shift the number of trailing zero bits of {@code value}
 * @param inverse the inverse of the odd part of {@code value}, modulo 2^64
 */
public record ExactDivisor(long value, int shift, long inverse) {
    public static ExactDivisor of(long value) {
        int shift = Long.numberOfTrailingZeros(value);
        long oddPart = value >>> shift;
        long inverse = oddPart;
        // Each Newton step doubles the number of correct low bits.
        while (oddPart * inverse != 1) {
            inverse *= 2 - oddPart * inverse;
        }
        return new ExactDivisor(value, shift, inverse);
    }

    /**
     * Returns the greatest common divisor of the first {@code count} differences {@code values[i] - base}.
     *
     * @param bitUnion the bitwise OR of the differences, not 0. If a difference is 2^63 or more, the result is only the
     *     greatest common power of two.
     */
    public static ExactDivisor findGreatestCommon(long[] values, int count, long base, long bitUnion) {
        long divisor = 0;
        for (int index = 0; bitUnion > 0 && Long.bitCount(divisor) != 1; ) {
            divisor = LongMath.gcd(divisor, values[index++] - base);
            if (Long.bitCount(divisor) > 1) {
                ExactDivisor candidate = of(divisor);
                index = candidate.skipMultiples(values, index, count, base);
                if (index == count) {
                    return candidate;
                }
            }
        }
        return of(Long.lowestOneBit(bitUnion));
    }

    public long divide(long multiple) {
        return (multiple >>> shift) * inverse;
    }

    /** Returns the first index from {@code startIndex} whose difference from {@code base} is not a multiple. */
    private int skipMultiples(long[] values, int startIndex, int count, long base) {
        long maxQuotient = Long.MAX_VALUE / value;
        int index = startIndex;
        while (index < count
                && Long.compareUnsigned(Long.rotateRight((values[index] - base) * inverse, shift), maxQuotient) <= 0) {
            index++;
        }
        return index;
    }
}
