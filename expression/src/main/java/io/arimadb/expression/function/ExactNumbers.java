package io.arimadb.expression.function;

import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.SqlType;
import java.math.BigDecimal;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Combines a stored numeric, which stands for the shortest decimal of its double, with an exact number that a double may round.
 * That number is passed as text. Workers have these functions from cluster version 3.
 */
public final class ExactNumbers {
    /** Replaces a number that no stored value equals. It exceeds every exact number, so a stored value that equals it can be doubled. */
    public static final double UNSTORABLE_KEY = 1e300;

    /** The name of each call of these functions in a plan. No function that a user can call has it. */
    public static final String CALL_NAME = "exact_number";

    private ExactNumbers() {}

    /** Returns the nearest double whose shortest decimal equals {@code number} or lies in {@code direction}, or else {@link #UNSTORABLE_KEY}. */
    public static double findComparisonKey(String number, int direction) {
        BigDecimal exact = new BigDecimal(number);
        return adjustKey(exact.doubleValue(), exact, direction);
    }

    public static double findIntegerComparisonKey(long number, int direction) {
        return adjustKey((double) number, BigDecimal.valueOf(number), direction);
    }

    private static double adjustKey(double nearest, BigDecimal exact, int direction) {
        int order = BigDecimal.valueOf(nearest).compareTo(exact);
        if (order == 0 || order == direction) {
            return nearest;
        }
        return direction == 0 ? UNSTORABLE_KEY : Math.nextAfter(nearest, direction * Double.POSITIVE_INFINITY);
    }

    /** Throws unless a double stands for {@code number}. */
    public static double convertWithoutRounding(String number) {
        BigDecimal exact = new BigDecimal(number);
        Casts.checkFitsInDouble(exact);
        return exact.doubleValue();
    }

    /** Returns the nearest double of {@code number} for an equality with a computed numeric, or throws if that would round its integer digits. */
    public static double convertEqualityOperand(String number) {
        BigDecimal exact = new BigDecimal(number);
        if (Casts.roundsIntegerDigits(exact)) {
            throw Casts.createInexactComparisonError(exact);
        }
        return exact.doubleValue();
    }

    /** Returns {@code computed}, or throws if the exact {@code bound} equals it only after its integer digits are rounded. */
    public static double checkAgainstBound(double computed, String bound) {
        if (Math.abs(computed) >= Casts.MIN_AMBIGUOUS_INTEGER && computed == Double.parseDouble(bound)) {
            return convertEqualityOperand(bound);
        }
        return computed;
    }

    /** Returns null unless {@code stored} is an integer that an exact numeric can hold. */
    public static @Nullable String findIntegerText(double stored) {
        BigDecimal decimal = Double.isFinite(stored) ? Casts.toBigDecimal(stored) : null;
        return decimal != null && decimal.scale() <= 0 && decimal.precision() - decimal.scale() <= SqlType.MAX_PRECISION
                ? decimal.toPlainString()
                : null;
    }

    /**
     * Computes {@code stored operator integer}, or the reverse if {@code storedIndex} is 1, and rounds only the result.
     *
     * @param operator {@code +}, {@code -}, {@code %}, {@code mod} or {@code div}
     */
    public static double computeWithInteger(double stored, String operator, String integer, int storedIndex) {
        BigDecimal exact = new BigDecimal(integer);
        double nearest = exact.doubleValue();
        double left = storedIndex == 0 ? stored : nearest;
        double right = storedIndex == 0 ? nearest : stored;
        double result = switch (operator) {
            case "+" -> DecimalArithmetic.addDecimals(left, right);
            case "-" -> DecimalArithmetic.subtractDecimals(left, right);
            case "div" -> NumericFunctions.computeQuotient(left, right);
            default -> NumericFunctions.computeRemainder(left, right);
        };
        if (exact.precision() <= Casts.DOUBLE_DIGIT_COUNT || !Double.isFinite(stored)) {
            return result;
        }
        BinaryOperator<BigDecimal> function = switch (operator) {
            case "+" -> BigDecimal::add;
            case "-" -> BigDecimal::subtract;
            case "div" -> BigDecimal::divideToIntegralValue;
            default -> BigDecimal::remainder;
        };
        BigDecimal decimal = BigDecimal.valueOf(stored);
        return (storedIndex == 0 ? function.apply(decimal, exact) : function.apply(exact, decimal)).doubleValue();
    }
}
