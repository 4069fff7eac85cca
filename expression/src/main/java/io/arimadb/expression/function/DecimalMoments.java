package io.arimadb.expression.function;

import io.arimadb.common.DecimalSums;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/**
 * The exact variance and standard deviation of integers and numerics. A value's powers 0, 1 and 2 are the fields of one
 * large integer, so that a single sum accumulates them, also with DISTINCT or a volatile argument.
 */
final class DecimalMoments {
    private static final int SCALE = 18;
    private static final double MAX_MAGNITUDE = 1e19;
    private static final int COUNT_BIT_COUNT = 48;

    /** Holds a sign, a scaled value, and the carries of as many terms as the count can hold. */
    private static final int SUM_BIT_COUNT = 124 + COUNT_BIT_COUNT;

    private DecimalMoments() {}

    public static String encodeIntegerMoments(long value) {
        return encodeMoments(BigDecimal.valueOf(value));
    }

    /** Returns null if {@code value} does not fit the fields. */
    public static @Nullable String encodeDecimalMoments(double value) {
        if (!(Math.abs(value) < MAX_MAGNITUDE)) {
            return null;
        }
        BigDecimal decimal = BigDecimal.valueOf(value);
        return decimal.scale() <= SCALE ? encodeMoments(decimal) : null;
    }

    private static String encodeMoments(BigDecimal value) {
        BigInteger scaled = value.setScale(SCALE).unscaledValue();
        return scaled.multiply(scaled)
                .shiftLeft(SUM_BIT_COUNT)
                .add(scaled)
                .shiftLeft(COUNT_BIT_COUNT)
                .add(BigInteger.ONE)
                .toString();
    }

    /**
     * Returns the aggregate {@code functionName}, such as {@code stddev_pop}, from the sum of the encoded moments. If that has
     * fewer than {@code valueCount} terms, returns {@code binaryResult} with 15 digits.
     */
    public static double computeDispersion(
            String functionName, String momentSum, long valueCount, double binaryResult) {
        BigInteger fields = new BigInteger(momentSum);
        BigInteger sums = fields.shiftRight(COUNT_BIT_COUNT);
        BigInteger count = fields.subtract(sums.shiftLeft(COUNT_BIT_COUNT));
        BigInteger divisor = count.multiply(functionName.endsWith("_pop") ? count : count.subtract(BigInteger.ONE));
        if (count.longValue() < valueCount || divisor.signum() == 0) {
            return NumericFunctions.roundDigits(binaryResult, DecimalSums.SIGNIFICANT_DIGIT_COUNT);
        }
        // Rounds to nearest, since a negative sum borrows from the sum of squares.
        BigInteger squareSum =
                sums.add(BigInteger.ONE.shiftLeft(SUM_BIT_COUNT - 1)).shiftRight(SUM_BIT_COUNT);
        BigInteger sum = sums.subtract(squareSum.shiftLeft(SUM_BIT_COUNT));
        BigDecimal variance = new BigDecimal(count.multiply(squareSum).subtract(sum.multiply(sum)), 2 * SCALE)
                .divide(new BigDecimal(divisor), MathContext.DECIMAL128);
        return (functionName.startsWith("stddev") ? variance.sqrt(MathContext.DECIMAL128) : variance).doubleValue();
    }
}
