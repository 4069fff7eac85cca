package io.arimadb.common;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** Sums of decimal numbers that are held in doubles. */
public final class DecimalSums {
    public static final int SIGNIFICANT_DIGIT_COUNT = 15;

    private DecimalSums() {}

    /**
     * Returns the decimal sum that the compensated {@code sum} approximates. Its error is below half a unit of the 15th
     * digit of {@code magnitudeSum}, the sum of the absolute values, so the result is exact if the terms end by that digit.
     * It keeps the integer digits, which a double can hold exactly.
     */
    public static double removeBinaryError(double sum, double magnitudeSum) {
        if (!Double.isFinite(sum) || !Double.isFinite(magnitudeSum) || sum == 0) {
            return sum;
        }
        int scale = getExactScale(Math.max(Math.abs(sum), magnitudeSum));
        return scale < 0
                ? sum
                : new BigDecimal(sum).setScale(scale, RoundingMode.HALF_EVEN).doubleValue();
    }

    /** Returns the scale of the 15th digit of the finite {@code magnitude}. */
    public static int getExactScale(double magnitude) {
        BigDecimal decimal = BigDecimal.valueOf(magnitude);
        return SIGNIFICANT_DIGIT_COUNT - (decimal.precision() - decimal.scale());
    }
}
