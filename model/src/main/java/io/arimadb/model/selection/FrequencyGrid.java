package io.arimadb.model.selection;

import io.arimadb.model.summary.LagSequences;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/** The cosines and sines of the first multiples of a {@link Spectrum}'s frequencies, by lag. The arrays are never changed. */
record FrequencyGrid(double[][] cosines, double[][] sines) {
    /** The lengths are powers of 2, plus 1, so all grids take under 4 MB. */
    private static final Map<Integer, FrequencyGrid> GRIDS_BY_LENGTH = new ConcurrentHashMap<>();

    static FrequencyGrid forLength(int length) {
        return GRIDS_BY_LENGTH.computeIfAbsent(
                length,
                _ -> new FrequencyGrid(
                        tabulateFunction(length, StrictMath::cos), tabulateFunction(length, StrictMath::sin)));
    }

    /** Returns the real parts and the negated imaginary parts of {@code 1 + coefficients[0] B + ...}. */
    double[][] evaluatePolynomial(double[] coefficients) {
        double[][] parts = {cosines[0].clone(), sines[0].clone()};
        for (int lag = 1; lag <= coefficients.length; lag++) {
            LagSequences.addShifted(cosines[lag], 0, coefficients[lag - 1], parts[0]);
            LagSequences.addShifted(sines[lag], 0, coefficients[lag - 1], parts[1]);
        }
        return parts;
    }

    private static double[][] tabulateFunction(int length, DoubleUnaryOperator function) {
        double[][] table = new double[ArmaFit.MAX_DEGREE + 1][];
        Arrays.setAll(
                table,
                lag -> IntStream.range(0, length)
                        .mapToDouble(j -> function.applyAsDouble(Math.PI * lag * j / (length - 1)))
                        .toArray());
        return table;
    }
}
