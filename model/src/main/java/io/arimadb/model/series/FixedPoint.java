package io.arimadb.model.series;

/**
 * Values rounded to integer multiples of a power of two, whose sums do not depend on the order of addition.
 *
 * <p>A multiple is a 62-bit two's complement integer in the low bits of a double. No such bit pattern is a NaN, so it passes
 * unchanged wherever doubles do. An overflow of a partial sum cancels if the total is in range.
 *
 * @param exponent the totals must be below {@code 2^(exponent + 1)} in magnitude; the unit is {@code 2^(exponent - 59)}
 */
public record FixedPoint(int exponent) {
    private static final int FRACTION_BIT_COUNT = 59;
    private static final int UNUSED_BIT_COUNT = 2;
    private static final long MASK = -1L >>> UNUSED_BIT_COUNT;

    /** Returns the finest format for totals of at most {@code magnitude}. */
    public static FixedPoint forMagnitude(double magnitude) {
        // The lower limit keeps the unit and its reciprocal finite and normal.
        return new FixedPoint(Math.max(Math.getExponent(magnitude), Double.MIN_EXPONENT + FRACTION_BIT_COUNT));
    }

    /** Encodes the first {@code count} elements of {@code values}. */
    public double[] encodeValues(double[] values, int count) {
        double scale = Math.scalb(1.0, FRACTION_BIT_COUNT - exponent);
        double[] encoded = new double[count];
        for (int i = 0; i < count; i++) {
            encoded[i] = Double.longBitsToDouble((long) Math.rint(values[i] * scale) & MASK);
        }
        return encoded;
    }

    public double[] decodeValues(double[] encoded) {
        double unit = Math.scalb(1.0, exponent - FRACTION_BIT_COUNT);
        double[] values = new double[encoded.length];
        for (int i = 0; i < values.length; i++) {
            values[i] = unit * (Double.doubleToRawLongBits(encoded[i]) << UNUSED_BIT_COUNT >> UNUSED_BIT_COUNT);
        }
        return values;
    }

    /** Adds the encoded {@code addends} to the encoded {@code sums}. */
    public static void addInPlace(double[] sums, double[] addends) {
        for (int i = 0; i < sums.length; i++) {
            sums[i] = Double.longBitsToDouble(
                    (Double.doubleToRawLongBits(sums[i]) + Double.doubleToRawLongBits(addends[i])) & MASK);
        }
    }

    static double[] addElements(double[] left, double[] right) {
        double[] sums = left.clone();
        addInPlace(sums, right);
        return sums;
    }
}
