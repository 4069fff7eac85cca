package io.arimadb.storage;

import com.google.common.math.LongMath;

/**
 * Divides multiples of an unsigned divisor with one shift and one multiplication.
 *
 * @param shift the number of trailing zero bits of {@code value}
 * @param inverse the inverse of the odd part of {@code value}, modulo 2^64
 */
public record ExactDivisor(long value, int shift, long inverse) {
    static ExactDivisor of(long value) {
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
     * Subtracts {@code minimum} from the first {@code count} values, which are not all equal, divides them by their
     * greatest common divisor and returns it. If their range is 2^63 or more, only powers of two are divided out.
     */
    public static long reduceValues(long[] values, int count, long minimum) {
        long bitUnion = 0;
        for (int index = 0; index < count; index++) {
            long difference = values[index] - minimum;
            values[index] = difference;
            bitUnion |= difference;
        }
        ExactDivisor divisor = findGreatestCommon(values, count, bitUnion);
        if (divisor.value != 1) {
            divisor.divideAll(values, count);
        }
        return divisor.value;
    }

    private static ExactDivisor findGreatestCommon(long[] values, int count, long bitUnion) {
        long divisor = 0;
        for (int index = 0; bitUnion > 0 && Long.bitCount(divisor) != 1; ) {
            divisor = LongMath.gcd(divisor, values[index++]);
            if (Long.bitCount(divisor) > 1) {
                ExactDivisor candidate = of(divisor);
                index = candidate.skipMultiples(values, index, count);
                if (index == count) {
                    return candidate;
                }
            }
        }
        return of(Long.lowestOneBit(bitUnion));
    }

    /** Returns the quotient of a multiple. Any other dividend gives an unsigned result above (2^64 - 1) / value. */
    long divide(long dividend) {
        return Long.rotateRight(dividend * inverse, shift);
    }

    private void divideAll(long[] values, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = (values[index] >>> shift) * inverse;
        }
    }

    /** Returns the first index from {@code startIndex} whose value is not a multiple. */
    private int skipMultiples(long[] values, int startIndex, int count) {
        long maxQuotient = Long.MAX_VALUE / value;
        for (int index = startIndex; index < count; index++) {
            long quotient = divide(values[index]);
            if ((quotient | (maxQuotient - quotient)) < 0) {
                return index;
            }
        }
        return count;
    }
}
