package io.arimadb.model.kernel;

import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/** The arithmetic of a recurrence, and the encoding of its numbers in states, sums and task parameters. */
public enum Precision {
    DOUBLE(1, 1),
    /**
     * Double-double arithmetic, with about 32 digits. A number is encoded as its high part followed by its low part. Its
     * tolerances use only 10 of the 16 further digits, so that one scan usually meets them.
     */
    COMPENSATED(2, 1e-10);

    private final int width;
    private final double toleranceScale;

    Precision(int width, double toleranceScale) {
        this.width = width;
        this.toleranceScale = toleranceScale;
    }

    /** Returns the number of doubles that encode one number. */
    public int getWidth() {
        return width;
    }

    /** Returns the counterpart in this precision of a relative tolerance for {@link #DOUBLE}. */
    double scaleTolerance(double tolerance) {
        return tolerance * toleranceScale;
    }

    public DD readNumber(double[] encoded, int index) {
        return this == DOUBLE ? DD.of(encoded[index]) : DD.ofSum(encoded[2 * index], encoded[2 * index + 1]);
    }

    public void writeNumber(double[] encoded, int index, DD number) {
        encoded[width * index] = number.hi();
        if (this == COMPENSATED) {
            encoded[2 * index + 1] = number.lo();
        }
    }

    public double[] encodeNumbers(DD[] numbers) {
        double[] encoded = new double[numbers.length * width];
        for (int i = 0; i < numbers.length; i++) {
            writeNumber(encoded, i, numbers[i]);
        }
        return encoded;
    }

    public DD[] decodeNumbers(double[] encoded) {
        DD[] numbers = new DD[encoded.length / width];
        Arrays.setAll(numbers, i -> readNumber(encoded, i));
        return numbers;
    }

    /** Adds {@code sign}, 1 or -1, times {@code source} to {@code target}, over the length of the shorter. */
    void addNumbers(double[] source, int sign, double[] target) {
        for (int i = 0; i < Math.min(source.length, target.length) / width; i++) {
            if (this == DOUBLE) {
                target[i] += sign * source[i];
            } else {
                writeNumber(
                        target,
                        i,
                        readNumber(target, i).add(readNumber(source, i).multiply(sign)));
            }
        }
    }
}
