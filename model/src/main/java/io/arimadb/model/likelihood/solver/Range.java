package io.arimadb.model.likelihood.solver;

import java.util.Arrays;

/** A mutable view of {@code length} elements of {@code array}, from index {@code first}. */
record Range(double[] array, int first, int length) {
    static Range of(double[] array) {
        return new Range(array, 0, array.length);
    }

    double get(int index) {
        return array[first + index];
    }

    Range slice(int start, int end) {
        return new Range(array, first + start, end - start);
    }

    double[] toArray() {
        return Arrays.copyOfRange(array, first, first + length);
    }

    Range copyReversed() {
        double[] reversed = new double[length];
        for (int i = 0; i < length; i++) {
            reversed[i] = array[first + length - 1 - i];
        }
        return of(reversed);
    }
}
