package io.arimadb.expression.type;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/**
 * The codec of {@code numeric}. The binary format is a sequence of 16-bit fields: digit count, weight of the first digit,
 * sign, display scale, then the digits in base 10,000.
 */
final class NumericCodec implements Codec {
    private static final int BASE = 10_000;
    private static final BigInteger BIG_BASE = BigInteger.valueOf(BASE);
    private static final int DECIMALS_PER_DIGIT = 4;
    private static final int POSITIVE = 0;
    private static final int NEGATIVE = 0x4000;
    private static final int NAN = 0xC000;
    private static final int POSITIVE_INFINITY = 0xD000;
    private static final int NEGATIVE_INFINITY = 0xF000;

    /** Bounds the digit count and the exponent, since conversion time is quadratic in them. */
    private static final int MAX_DECIMAL_COUNT = 2_000;

    @Override
    public String formatText(Object value, ZoneId timeZone) {
        return Casts.isFinite((Number) value)
                ? Casts.toBigDecimal((Number) value).toPlainString()
                : value.toString();
    }

    @Override
    public Object parseText(String text, ZoneId timeZone) {
        String trimmed = text.trim();
        if (trimmed.isEmpty() || trimmed.charAt(trimmed.length() - 1) > '9') {
            return TextValues.parseNonFinite(text, PgType.NUMERIC);
        }
        if (trimmed.length() <= MAX_DECIMAL_COUNT) {
            BigDecimal value = new BigDecimal(trimmed);
            if (Math.abs((long) value.scale()) <= MAX_DECIMAL_COUNT) {
                return checkDoubleRange(value, text);
            }
        }
        throw TextValues.createRangeError(PgType.NUMERIC, text);
    }

    @Override
    public byte[] encodeBinary(Object value) {
        Number number = (Number) value;
        if (!Casts.isFinite(number)) {
            double special = number.doubleValue();
            return encodeFields(
                    List.of(), 0, Double.isNaN(special) ? NAN : special > 0 ? POSITIVE_INFINITY : NEGATIVE_INFINITY, 0);
        }
        BigDecimal decimal = Casts.toBigDecimal(number);
        int scale = Math.max(0, decimal.scale());
        int fractionDigitCount = Math.ceilDiv(scale, DECIMALS_PER_DIGIT);
        BigInteger remaining = decimal.abs()
                .movePointRight(fractionDigitCount * DECIMALS_PER_DIGIT)
                .toBigIntegerExact();
        List<Short> digits = new ArrayList<>();
        int weight = -fractionDigitCount - 1;
        for (; remaining.signum() > 0; weight++) {
            BigInteger[] quotientAndRemainder = remaining.divideAndRemainder(BIG_BASE);
            remaining = quotientAndRemainder[0];
            if (!digits.isEmpty() || quotientAndRemainder[1].signum() != 0) {
                digits.add(quotientAndRemainder[1].shortValue());
            }
        }
        return encodeFields(
                digits.reversed(), digits.isEmpty() ? 0 : weight, decimal.signum() < 0 ? NEGATIVE : POSITIVE, scale);
    }

    private static byte[] encodeFields(List<Short> digits, int weight, int sign, int scale) {
        ByteBuffer output = ByteBuffer.allocate(Short.BYTES * (4 + digits.size()));
        output.putShort((short) digits.size())
                .putShort((short) weight)
                .putShort((short) sign)
                .putShort((short) scale);
        digits.forEach(output::putShort);
        return output.array();
    }

    @Override
    public Object decodeBinary(ByteBuffer input) {
        int digitCount = input.getChar();
        int weight = input.getShort();
        int sign = input.getChar();
        int scale = input.getChar();
        return switch (sign) {
            case NAN -> Double.NaN;
            case POSITIVE_INFINITY -> Double.POSITIVE_INFINITY;
            case NEGATIVE_INFINITY -> Double.NEGATIVE_INFINITY;
            case POSITIVE -> readMagnitude(input, digitCount, weight, scale);
            case NEGATIVE -> readMagnitude(input, digitCount, weight, scale).negate();
            default -> throw new IllegalArgumentException("invalid numeric sign " + sign);
        };
    }

    private static BigDecimal readMagnitude(ByteBuffer input, int digitCount, int weight, int scale) {
        checkArgument(Math.max(digitCount, Math.abs(weight)) * DECIMALS_PER_DIGIT <= MAX_DECIMAL_COUNT
                && scale <= MAX_DECIMAL_COUNT);
        BigInteger unscaled = BigInteger.ZERO;
        for (int index = 0; index < digitCount; index++) {
            int digit = input.getChar();
            checkArgument(digit < BASE);
            unscaled = unscaled.multiply(BIG_BASE).add(BigInteger.valueOf(digit));
        }
        BigDecimal value = new BigDecimal(unscaled, (digitCount - weight - 1) * DECIMALS_PER_DIGIT)
                .setScale(scale, RoundingMode.DOWN);
        return checkDoubleRange(value, value.toString());
    }

    /** A query holds a long numeric as a double, which would silently be infinite or zero. */
    private static BigDecimal checkDoubleRange(BigDecimal value, String text) {
        double rounded = value.doubleValue();
        if (Double.isInfinite(rounded) || (rounded == 0 && value.signum() != 0)) {
            throw TextValues.createRangeError(PgType.NUMERIC, text);
        }
        return value;
    }
}
