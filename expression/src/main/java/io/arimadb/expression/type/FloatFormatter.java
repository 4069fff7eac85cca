package io.arimadb.expression.type;

import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** Prints the shortest decimal that parses back to the same floating-point value, exactly as PostgreSQL does. */
public final class FloatFormatter {
    private static final int MIN_PLAIN_EXPONENT = -4;
    private static final int MAX_PLAIN_DOUBLE_EXPONENT = 14;
    private static final int MAX_PLAIN_FLOAT_EXPONENT = 5;

    private FloatFormatter() {}

    public static String formatDouble(double value) {
        double magnitude = Math.abs(value);
        if (!Double.isFinite(value) || value == 0 || (magnitude >= 1e-3 && magnitude < 1e7)) {
            return removeZeroFraction(Double.toString(value));
        }
        BigDecimal decimal = magnitude >= Double.MIN_NORMAL && magnitude < 0x1p53
                ? BigDecimal.valueOf(magnitude)
                : findShortestDecimal(magnitude, Math.ulp(Math.nextDown(magnitude)), Math.ulp(magnitude));
        return (value < 0 ? "-" : "") + formatDecimal(decimal, MAX_PLAIN_DOUBLE_EXPONENT);
    }

    public static String formatFloat(float value) {
        float magnitude = Math.abs(value);
        if (!Float.isFinite(value) || value == 0 || (magnitude >= 1e-3 && magnitude < 1e6)) {
            return removeZeroFraction(Float.toString(value));
        }
        BigDecimal decimal = magnitude >= Float.MIN_NORMAL && magnitude < 0x1p24
                ? new BigDecimal(Float.toString(magnitude))
                : findShortestDecimal(magnitude, Math.ulp(Math.nextDown(magnitude)), Math.ulp(magnitude));
        return (value < 0 ? "-" : "") + formatDecimal(decimal, MAX_PLAIN_FLOAT_EXPONENT);
    }

    private static String removeZeroFraction(String text) {
        return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
    }

    /**
     * Covers the two ranges where Java's digits can differ from PostgreSQL's: Java prints at least two digits of a
     * subnormal, and for a large integer accepts a decimal exactly halfway to the adjacent value.
     */
    private static BigDecimal findShortestDecimal(double magnitude, double gapBelow, double gapAbove) {
        BigDecimal exact = new BigDecimal(magnitude);
        BigDecimal lowerBound = exact.subtract(new BigDecimal(gapBelow).divide(BigDecimal.TWO));
        BigDecimal upperBound = exact.add(new BigDecimal(gapAbove).divide(BigDecimal.TWO));
        for (int precision = 1; ; precision++) {
            for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
                BigDecimal candidate = exact.round(new MathContext(precision, mode));
                if (candidate.compareTo(lowerBound) > 0 && candidate.compareTo(upperBound) < 0) {
                    return candidate;
                }
            }
        }
    }

    private static String formatDecimal(BigDecimal decimal, int maxPlainExponent) {
        BigDecimal stripped = decimal.stripTrailingZeros();
        int exponent = stripped.precision() - stripped.scale() - 1;
        if (exponent >= MIN_PLAIN_EXPONENT && exponent <= maxPlainExponent) {
            return stripped.toPlainString();
        }
        return stripped.scaleByPowerOfTen(-exponent).toPlainString()
                + (exponent < 0 ? "e-" : "e+")
                + Strings.padStart(Integer.toString(Math.abs(exponent)), 2, '0');
    }
}
