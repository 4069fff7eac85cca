package io.arimadb.model.likelihood;

import java.util.Arrays;

/** A mutable view of {@code length} elements of {@code array}, from index {@code first}. */
public record Range(double[] array, int first, int length) {
    public static Range of(double[] array) {
        return new Range(array, 0, array.length);
    }

    public double get(int index) {
        return array[first + index];
    }

    public Range slice(int start, int end) {
        return new Range(array, first + start, end - start);
    }

    public double[] toArray() {
        return Arrays.copyOfRange(array, first, first + length);
    }

    public void subtractConstant(double constant) {
        for (int i = first; i < first + length; i++) {
            array[i] -= constant;
        }
    }

    public Range copyReversed() {
        double[] reversed = new double[length];
        for (int i = 0; i < length; i++) {
            reversed[i] = array[first + length - 1 - i];
        }
        return of(reversed);
    }
}
