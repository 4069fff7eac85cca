package io.arimadb.expression.function;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;

/** Floating-point arithmetic in which, as in PostgreSQL, an overflow to infinity or an underflow to zero is an error. */
public final class FloatFunctions {
    private FloatFunctions() {}

    public static double addDoubles(double left, double right) {
        return checkOverflow(left + right, Double.isFinite(left) && Double.isFinite(right));
    }

    public static double subtractDoubles(double left, double right) {
        return addDoubles(left, -right);
    }

    public static double multiplyDoubles(double left, double right) {
        return checkRange(left * right, isFiniteNonZero(left) && isFiniteNonZero(right));
    }

    public static double divideDoubles(double dividend, double divisor) {
        if (!Double.isNaN(dividend)) {
            NumericFunctions.checkDivisor(divisor);
        }
        return checkRange(dividend / divisor, isFiniteNonZero(dividend) && Double.isFinite(divisor));
    }

    /** Rounding a double's sum, product or quotient of two reals gives the correctly rounded real. */
    public static double roundToReal(double value) {
        return checkRange((float) value, isFiniteNonZero(value));
    }

    public static double computeExponential(double exponent) {
        return checkRange(Math.exp(exponent), Double.isFinite(exponent));
    }

    /** The cotangent of zero is infinite. */
    public static double computeCotangent(double angle) {
        if (Double.isInfinite(angle)) {
            throw new ArimadbException(ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE, "cot is undefined for " + angle);
        }
        return 1 / Math.tan(angle);
    }

    public static double computePower(double base, double exponent) {
        boolean isFraction = Double.isFinite(exponent) && exponent != Math.rint(exponent);
        if ((base == 0 && exponent < 0) || (base < 0 && isFraction)) {
            throw new ArimadbException(
                    ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                    "%s raised to the power %s is undefined".formatted(base, exponent));
        }
        if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
            return 1;
        }
        return checkRange(Math.pow(base, exponent), isFiniteNonZero(base) && Double.isFinite(exponent));
    }

    /** Returns {@code result}, which must be finite if {@code hasFiniteInputs}. */
    public static double checkOverflow(double result, boolean hasFiniteInputs) {
        if (hasFiniteInputs && !Double.isFinite(result)) {
            throw new ArimadbException(ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
        }
        return result;
    }

    /** As {@link #checkOverflow}, for a statistic that is NaN unless all inputs are finite. */
    public static double checkDispersion(double result, boolean hasFiniteInputs) {
        return hasFiniteInputs ? checkOverflow(result, true) : Double.NaN;
    }

    private static double checkRange(double result, boolean mustBeFiniteNonZero) {
        if (mustBeFiniteNonZero && result == 0) {
            throw new ArimadbException(ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
        }
        return checkOverflow(result, mustBeFiniteNonZero);
    }

    private static boolean isFiniteNonZero(double value) {
        return value != 0 && Double.isFinite(value);
    }
}
