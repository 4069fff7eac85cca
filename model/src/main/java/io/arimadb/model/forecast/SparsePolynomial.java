package io.arimadb.model.forecast;

import java.util.stream.IntStream;

/** A polynomial in the backshift operator, with the positive lags whose coefficients are not zero. */
record SparsePolynomial(double[] coefficients, int[] positiveLags) {
    SparsePolynomial(double[] coefficients) {
        this(
                coefficients,
                IntStream.range(1, coefficients.length)
                        .filter(lag -> coefficients[lag] != 0)
                        .toArray());
    }

    int getDegree() {
        return coefficients.length - 1;
    }

    /** Applies every term but the leading one at {@code index}. */
    double applyToPast(double[] sequence, int index) {
        double sum = 0;
        for (int lag : positiveLags) {
            sum += lag <= index ? coefficients[lag] * sequence[index - lag] : 0;
        }
        return sum;
    }

    /** Adds {@code factor} times the coefficient of each lag to element {@code head + lag - 1} of a ring buffer. */
    void addToRing(double[] ring, int head, double factor) {
        for (int lag : positiveLags) {
            int index = head + lag - 1;
            ring[index < ring.length ? index : index - ring.length] += factor * coefficients[lag];
        }
    }
}
