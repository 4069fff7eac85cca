package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A polynomial in the backshift operator whose constant term is 1. A sequence is 0 outside of the range that a method is given.
 *
 * @param weights element {@code i} is lag {@code i}
 * @param lags the ascending lags, from 0, at which the order has a term, even if its weight is 0
 */
record LagFilter(double[] weights, int[] lags) {
    /** From this lag, a recursion runs a vector at a time. */
    private static final int MIN_VECTOR_LAG = 16;

    /** Up to this degree, a recursion keeps its last outputs in registers. */
    private static final int MAX_REGISTER_DEGREE = 3;

    static final LagFilter IDENTITY = new LagFilter(new double[] {1}, new int[] {0});

    /** Returns {@code 1 - B^period}. */
    static LagFilter createDifference(int period) {
        double[] weights = new double[period + 1];
        weights[0] = 1;
        weights[period] = -1;
        return new LagFilter(weights, new int[] {0, period});
    }

    /** {@code pattern} is not 0 at the lags at which the order has a term. */
    static LagFilter of(double[] weights, double[] pattern) {
        return new LagFilter(
                weights,
                IntStream.range(0, pattern.length)
                        .filter(lag -> pattern[lag] != 0)
                        .toArray());
    }

    int getDegree() {
        return lags[lags.length - 1];
    }

    /** Writes the filter's output from index {@code first} of {@code source} to {@code target}. */
    void multiply(Range target, double[] source, int first) {
        VectorLoops.sumLaggedMultiples(target, weights, lags, source, first);
    }

    /** Adds the filter's output on {@code source} to {@code target}, which has the same length. */
    void addProduct(Range target, Range source) {
        for (int lag : lags) {
            VectorLoops.addMultiple(
                    target.array(),
                    target.first() + lag,
                    weights[lag],
                    source.array(),
                    source.first(),
                    Math.max(0, source.length() - lag));
        }
    }

    /** As {@link #addProduct}, in reversed time. */
    void addTransposedProduct(Range target, Range source) {
        for (int lag : lags) {
            VectorLoops.addMultiple(
                    target.array(),
                    target.first(),
                    weights[lag],
                    source.array(),
                    source.first() + lag,
                    Math.max(0, source.length() - lag));
        }
    }

    /** Returns the output of the filter in reversed time at one {@code index}. */
    double applyTransposed(double[] source, int index) {
        double sum = 0;
        for (int lag : lags) {
            sum = Math.fma(weights[lag], source[index + lag], sum);
        }
        return sum;
    }

    /** Applies the inverse filter to the indexes below {@code end}. */
    void divide(double[] sequence, int end) {
        int step = lags[1];
        if (getDegree() <= MAX_REGISTER_DEGREE) {
            divideInRegisters(sequence, 0, 1, end);
            return;
        }
        if (step >= MIN_VECTOR_LAG && lags.length == 2) {
            VectorLoops.addMultiple(sequence, step, -weights[step], sequence, 0, Math.max(0, end - step));
            return;
        }
        if (step >= MIN_VECTOR_LAG) {
            for (int start = 0; start < end; start += step) {
                int stepEnd = Math.min(end, start + step);
                for (int term = lags.length - 1; term > 0; term--) {
                    int from = Math.max(start, lags[term]);
                    VectorLoops.addMultiple(
                            sequence,
                            from,
                            -weights[lags[term]],
                            sequence,
                            from - lags[term],
                            Math.max(0, stepEnd - from));
                }
            }
            return;
        }
        for (int index = 0; index < end; index++) {
            double value = sequence[index];
            for (int term = lags.length - 1; term > 0; term--) {
                int lag = lags[term];
                if (lag <= index) {
                    value = Math.fma(sequence[index - lag], -weights[lag], value);
                }
            }
            sequence[index] = value;
        }
    }

    /** Applies the inverse filter in reversed time to the indexes below {@code end}. */
    void divideTransposed(double[] sequence, int end) {
        int step = lags[1];
        if (getDegree() <= MAX_REGISTER_DEGREE) {
            divideInRegisters(sequence, end - 1, -1, end);
            return;
        }
        if (step >= MIN_VECTOR_LAG && lags.length == 2) {
            VectorLoops.addLaterMultiple(sequence, -weights[step], step, Math.max(0, end - step));
            return;
        }
        if (step >= MIN_VECTOR_LAG) {
            for (int stepEnd = end; stepEnd > 0; stepEnd -= step) {
                int start = Math.max(0, stepEnd - step);
                for (int term = lags.length - 1; term > 0; term--) {
                    int count = Math.max(0, Math.min(stepEnd, end - lags[term]) - start);
                    VectorLoops.addMultiple(sequence, start, -weights[lags[term]], sequence, start + lags[term], count);
                }
            }
            return;
        }
        for (int index = end - 1; index >= 0; index--) {
            double value = sequence[index];
            for (int term = lags.length - 1; term > 0; term--) {
                int lag = lags[term];
                if (index + lag < end) {
                    value = Math.fma(sequence[index + lag], -weights[lag], value);
                }
            }
            sequence[index] = value;
        }
    }

    /** A term that the filter lacks adds an exact 0. */
    private void divideInRegisters(double[] sequence, int firstIndex, int stride, int count) {
        double[] padded = Arrays.copyOf(weights, MAX_REGISTER_DEGREE + 1);
        double weight1 = -padded[1];
        double weight2 = -padded[2];
        double weight3 = -padded[3];
        double output1 = 0;
        double output2 = 0;
        double output3 = 0;
        for (int i = 0, index = firstIndex; i < count; i++, index += stride) {
            double output =
                    Math.fma(output1, weight1, Math.fma(output2, weight2, Math.fma(output3, weight3, sequence[index])));
            sequence[index] = output;
            output3 = output2;
            output2 = output1;
            output1 = output;
        }
    }
}
