package io.arimadb.expression.function;

import com.google.common.collect.Lists;
import com.google.common.math.DoubleMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Functions of numbers, chiefly of a {@code numeric} that is held in a double. */
public final class NumericFunctions {
    public static final String DOMAIN_HINT = "exclude such arguments with nullif or CASE, within the same subquery";
    public static final String DIVISION_BY_ZERO_MESSAGE =
            "division by zero; write x / nullif(divisor, 0) to get NULL instead";

    private static final int MAX_SCALE = 400;

    /** DuckDB allocates a string or list in one piece, before it checks the memory limit. */
    private static final int MAX_VALUE_SIZE = 1_000_000;

    private NumericFunctions() {}

    /** Returns the decimal that {@code value} stands for, without binary error. */
    static BigDecimal toDecimal(double value) {
        if (!Double.isFinite(value)) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "%s is not supported as a decimal number".formatted(value));
        }
        return Casts.removeBinaryError(value);
    }

    /** Casts a floating-point value to numeric, which keeps {@code digitCount} significant digits. */
    public static double roundDigits(double value, int digitCount) {
        return Double.isFinite(value) ? Casts.roundDigits(value, digitCount).doubleValue() : value;
    }

    /** Rounds to {@code scale} decimals; {@code mode} names a {@link RoundingMode}. */
    public static double roundNumeric(double value, int scale, String mode) {
        return Double.isFinite(value) ? roundDecimal(value, scale, mode).doubleValue() : value;
    }

    /** Is {@link #roundNumeric} with a result that casts exactly to a DECIMAL. */
    public static String formatRounded(double value, int scale, String mode) {
        return roundDecimal(value, scale, mode).toPlainString();
    }

    private static BigDecimal roundDecimal(double value, int scale, String mode) {
        return toDecimal(value).setScale(Math.clamp(scale, -MAX_SCALE, MAX_SCALE), RoundingMode.valueOf(mode));
    }

    public static double roundHalfEven(double value) {
        return Math.rint(value);
    }

    public static double computeRemainder(double dividend, double divisor) {
        BigDecimal exactDividend = toDecimal(dividend);
        checkDivisor(divisor);
        return exactDividend.remainder(toDecimal(divisor)).doubleValue();
    }

    public static double computeQuotient(double dividend, double divisor) {
        BigDecimal exactDividend = toDecimal(dividend);
        checkDivisor(divisor);
        return exactDividend.divideToIntegralValue(toDecimal(divisor)).doubleValue();
    }

    /** Unlike that of a float, the sign of a numeric NaN is NaN. */
    public static double getSign(double value) {
        return Math.signum(value);
    }

    /** Validates the text of a numeric, and returns it in a form that casts exactly to a DECIMAL. */
    public static String normalizeDecimal(String text) {
        Number value = (Number) PgType.NUMERIC.parseText(text, ZoneOffset.UTC);
        return (value instanceof BigDecimal decimal ? decimal : toDecimal(value.doubleValue())).toPlainString();
    }

    public static double checkFiniteTime(double epochSeconds) {
        checkSupported(!Double.isInfinite(epochSeconds), "an infinite timestamp");
        return epochSeconds;
    }

    public static double checkWholeNumber(double byteCount) {
        checkSupported(DoubleMath.isMathematicalInteger(byteCount), "a size that is not a whole number");
        return byteCount;
    }

    private static void checkSupported(boolean isSupported, String feature) {
        if (!isSupported) {
            throw new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, feature + " is not supported");
        }
    }

    public static double checkAtLeastOne(double argument) {
        if (argument < 1) {
            throw new ArimadbException(
                    ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE, "argument %s must be at least 1".formatted(argument));
        }
        return argument;
    }

    public static int findBucket(double value, double low, double high, int bucketCount) {
        if (bucketCount <= 0 || low == high || Double.isNaN(value) || !Double.isFinite(low) || !Double.isFinite(high)) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "width_bucket needs a positive count, distinct finite bounds and an operand that is not NaN");
        }
        checkSupported(Double.isFinite(bucketCount * (high - low)), "width_bucket with a range that overflows");
        return (int) Math.clamp(Math.floor(bucketCount * (value - low) / (high - low)) + 1, 0, bucketCount + 1.0);
    }

    /** Is {@link #findBucket} without binary error. */
    public static int findDecimalBucket(double value, double low, double high, int bucketCount) {
        int bucket = findBucket(value, low, high, bucketCount);
        if (Double.isInfinite(value)) {
            return bucket;
        }
        BigDecimal position = toDecimal(value)
                .subtract(toDecimal(low))
                .multiply(BigDecimal.valueOf(bucketCount))
                .divide(toDecimal(high).subtract(toDecimal(low)), 0, RoundingMode.FLOOR);
        return (int) Math.clamp(position.doubleValue() + 1, 0, bucketCount + 1.0);
    }

    public static long checkSize(long size) {
        SqlLimits.checkLimit("the requested length", size, MAX_VALUE_SIZE);
        return size;
    }

    /** Throws if {@code valueCount} is 0, as for a column whose error was deferred. The client gets the original error instead of this one. */
    public static long checkComputed(long valueCount) {
        checkSupported(valueCount > 0, "reading a subquery's column after its error");
        return valueCount;
    }

    public static long checkStep(long step) {
        if (step == 0) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        }
        return step;
    }

    public static boolean checkFrameOffset(boolean isNull) {
        if (isNull) {
            throw new ArimadbException(ErrorCode.NULL_VALUE_NOT_ALLOWED, "a frame offset must not be null");
        }
        return true;
    }

    public static List<Long> generateIntegers(long start, long stop, long step) {
        BigInteger wideStep = BigInteger.valueOf(step);
        return Lists.transform(
                generateSeries(BigInteger.valueOf(start), BigInteger.valueOf(stop), wideStep.signum(), wideStep::add),
                BigInteger::longValue);
    }

    public static List<Double> generateDecimals(double start, double stop, double step) {
        BigDecimal decimalStep = toDecimal(step);
        return Lists.transform(
                generateSeries(toDecimal(start), toDecimal(stop), decimalStep.signum(), decimalStep::add),
                BigDecimal::doubleValue);
    }

    static <T extends Comparable<? super T>> List<T> generateSeries(
            T start, T stop, int direction, UnaryOperator<T> successor) {
        checkStep(direction);
        Blocking.checkInterrupted();
        List<T> values = new ArrayList<>();
        for (T value = start; Integer.signum(value.compareTo(stop)) != direction; value = successor.apply(value)) {
            values.add(value);
            checkSize(values.size());
        }
        return values;
    }

    static void checkDivisor(double divisor) {
        if (divisor == 0) {
            throw FunctionErrors.createDivisionError();
        }
    }

    public static int shiftInteger(int value, int bitCount) {
        return value << bitCount;
    }

    public static long shiftLong(long value, int bitCount) {
        return value << bitCount;
    }
}
