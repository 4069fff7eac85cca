package io.arimadb.expression.function;

import com.google.common.math.DoubleMath;
import io.arimadb.common.DecimalSums;
import io.arimadb.expression.type.Casts;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;

/**
 * Arithmetic on numerics that are held in doubles. Each stands for its shortest decimal, and computing on those keeps a
 * result of 15 digits exact.
 */
public final class DecimalArithmetic {
    private static final MathContext PRECISION = new MathContext(24);

    /** Half of the largest exponent that {@link BigDecimal#pow} accepts. */
    private static final int MAX_DECIMAL_EXPONENT = 499_999_999;

    private DecimalArithmetic() {}

    public static double addDecimals(double left, double right) {
        double sum = FloatFunctions.addDoubles(left, right);
        double magnitude = Math.max(Math.abs(sum), Math.max(Math.abs(left), Math.abs(right)));
        return recomputeAsDecimals(new Operand(left, 1), new Operand(right, 1), sum, magnitude, BigDecimal::add);
    }

    public static double subtractDecimals(double left, double right) {
        return addDecimals(left, -right);
    }

    public static double multiplyDecimals(double left, double right) {
        double product = FloatFunctions.multiplyDoubles(left, right);
        return recomputeAsDecimals(
                new Operand(left, right), new Operand(right, left), product, product, BigDecimal::multiply);
    }

    public static double divideDecimals(double dividend, double divisor) {
        double quotient = FloatFunctions.divideDoubles(dividend, divisor);
        return recomputeAsDecimals(
                new Operand(dividend, 1 / divisor),
                new Operand(divisor, quotient / divisor),
                quotient,
                quotient,
                (left, right) -> left.divide(right, PRECISION));
    }

    /** Returns the sum of some numerics. Only {@code plainSum} is right if one of them is infinite. */
    public static double chooseDecimalSum(double plainSum, double compensatedSum, double magnitudeSum) {
        return Double.isFinite(magnitudeSum) ? DecimalSums.removeBinaryError(compensatedSum, magnitudeSum) : plainSum;
    }

    /** Computes in decimal if {@code exponent} is a multiple of 0.5. */
    public static double computeDecimalPower(double base, double exponent) {
        double power = FloatFunctions.computePower(base, exponent);
        if (!Double.isFinite(base) || !Double.isFinite(exponent)) {
            return power;
        }
        if (Math.abs(exponent) > MAX_DECIMAL_EXPONENT || !DoubleMath.isMathematicalInteger(2 * exponent)) {
            return Casts.removeBinaryError(power).doubleValue();
        }
        return recomputeAsDecimals(
                new Operand(base, exponent * power / base),
                new Operand(exponent, 0),
                power,
                power,
                (decimalBase, _) -> DoubleMath.isMathematicalInteger(exponent)
                        ? decimalBase.pow((int) exponent, PRECISION)
                        : decimalBase.pow((int) (2 * exponent), PRECISION).sqrt(PRECISION));
    }

    public static double computeDecimalSquareRoot(double value) {
        if (value < 0) {
            throw FunctionErrors.createDomainError("square root", value);
        }
        return computeDecimalPower(value, 0.5);
    }

    /** Returns the logarithm of {@code value} to {@code base}, which is exact if it is an integer. */
    public static double computeDecimalLogarithm(double base, double value) {
        double logarithm = FloatFunctions.divideDoubles(computeNaturalLogarithm(value), computeNaturalLogarithm(base));
        if (!Double.isFinite(logarithm) || logarithm == 0) {
            return logarithm;
        }
        long exponent = Math.round(logarithm);
        boolean isInteger = Math.abs(logarithm) <= MAX_DECIMAL_EXPONENT
                && BigDecimal.valueOf(base).pow((int) exponent, PRECISION).doubleValue() == value;
        return isInteger
                ? (double) exponent
                : Casts.removeBinaryError(logarithm).doubleValue();
    }

    /** Near 1, the binary error of {@code value} would be a large part of its logarithm. */
    public static double computeNaturalLogarithm(double value) {
        if (value <= 0) {
            throw FunctionErrors.createDomainError("logarithm", value);
        }
        return Math.abs(value - 1) < 0.5 && !new Operand(value, 1).isRounded()
                ? Math.log1p(BigDecimal.valueOf(value).subtract(BigDecimal.ONE).doubleValue())
                : Math.log(value);
    }

    /**
     * Returns the offset of a RANGE frame for which DuckDB's binary {@code key + direction * offset} is the decimal bound, or
     * the nearest value outside the frame that it can reach.
     *
     * @param direction -1 if {@code offset} is subtracted from {@code key}, and 1 if it is added
     * @param outwardDirection -1 for the bound at the least key of the frame, and 1 for that at the greatest
     */
    public static double adjustFrameOffset(double key, double offset, int direction, int outwardDirection) {
        if (offset <= 0 || !Double.isFinite(key + direction * offset)) {
            return offset;
        }
        double bound = addDecimals(key, direction * offset);
        double distance = Math.abs(bound - key);
        boolean includesBound = outwardDirection * (key + direction * distance) >= outwardDirection * bound;
        return includesBound ? distance : distance + direction * outwardDirection * Math.ulp(distance);
    }

    /**
     * Applies {@code operator} to the decimals. The result ends at the 15th digit of {@code magnitude} if the rounding errors of
     * the operands can explain the further digits, so that {@code x / 12 * 3} equals {@code x / 4}.
     */
    private static double recomputeAsDecimals(
            Operand left, Operand right, double binaryResult, double magnitude, BinaryOperator<BigDecimal> operator) {
        if (!Double.isFinite(left.value) || !Double.isFinite(right.value)) {
            return binaryResult;
        }
        double maxError = left.getMaxError() + right.getMaxError();
        if (maxError > 0 && Double.isFinite(maxError)) {
            BigDecimal midpoint = operator.apply(left.getMidpoint(), right.getMidpoint());
            BigDecimal rounded = midpoint.setScale(DecimalSums.getExactScale(magnitude), RoundingMode.HALF_EVEN);
            if (Math.abs(rounded.subtract(midpoint).doubleValue()) < maxError) {
                return FloatFunctions.checkOverflow(rounded.doubleValue(), true);
            }
        }
        return FloatFunctions.checkOverflow(
                operator.apply(left.decimal, right.decimal).doubleValue(), true);
    }

    /** An operand, with its shortest {@code decimal} if it is finite, and the {@code derivative} of the result by it. */
    private record Operand(double value, BigDecimal decimal, double derivative) {
        Operand(double value, double derivative) {
            this(value, Double.isFinite(value) ? BigDecimal.valueOf(value) : BigDecimal.ZERO, derivative);
        }

        /** A fraction of more than 15 digits, such as a quotient, can stand for any number that rounds to {@code value}. */
        boolean isRounded() {
            return decimal.precision() > DecimalSums.SIGNIFICANT_DIGIT_COUNT
                    && !DoubleMath.isMathematicalInteger(value);
        }

        BigDecimal getMidpoint() {
            return isRounded() ? new BigDecimal(value, PRECISION) : decimal;
        }

        /** Returns the largest effect of this operand's rounding on the result. */
        double getMaxError() {
            return isRounded() ? Math.abs(derivative) * Math.ulp(value) / 2 : 0;
        }
    }
}
