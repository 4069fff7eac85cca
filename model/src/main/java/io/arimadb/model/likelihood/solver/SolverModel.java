package io.arimadb.model.likelihood.solver;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import io.arimadb.model.likelihood.ExpandedModel;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The filters of an order at one coefficient vector. With {@code x} the differenced, centered series after any fill, and {@code w}
 * the missing readings minus their fill, the residuals {@code e} of a block of rows solve:
 *
 * <pre>
 * ma(B) e = ar(B) x + integratedAr(B) w + state
 * </pre>
 *
 * <p>Here {@code e} and {@code w} are 0 before the block, and its start state holds their terms for its first rows, from the last
 * of those to row 0. So a state has the magnitude of the residuals and of the fill's errors, whatever the level of the series.
 *
 * @param maFactors the factors of {@code ma}, which are cheaper to invert one at a time. They are in the order of falling
 *     periods, since the impulse response of a short one alone soon becomes subnormal
 */
record SolverModel(
        Order order,
        boolean hasMean,
        double mean,
        LagFilter ar,
        LagFilter integratedAr,
        LagFilter ma,
        List<LagFilter> maFactors) {
    static SolverModel of(Order order, double[] coefficients) {
        int count = order.getCoefficientCount();
        double[] ar = LagPolynomials.expandAr(order, coefficients);
        double[] differencing = LagPolynomials.expandDifferencing(order);
        // All terms of a pattern are positive, so none cancel.
        double[] arPattern = LagPolynomials.expandAr(order, createConstant(count, -1));
        double[] differencingPattern =
                Arrays.stream(differencing).map(Math::abs).toArray();
        return new SolverModel(
                order,
                coefficients.length > count,
                coefficients.length > count ? coefficients[count] : 0,
                LagFilter.of(ar, arPattern),
                LagFilter.of(
                        LagPolynomials.multiply(differencing, ar),
                        LagPolynomials.multiply(differencingPattern, arPattern)),
                LagFilter.of(
                        LagPolynomials.expandMa(order, coefficients),
                        LagPolynomials.expandMa(order, createConstant(count, 1))),
                order.getMaPolynomials().reversed().stream()
                        .map(factor -> createMaFactor(factor, coefficients))
                        .toList());
    }

    /** Returns a whole number of vectors that covers every lag from 0 to the longest. */
    static int getStateSize(Order order) {
        return Math.ceilDiv(ExpandedModel.getStateSize(order) + 1, LANE_COUNT) * LANE_COUNT;
    }

    int getStateSize() {
        return getStateSize(order);
    }

    /** Returns the row of each element of a complete state. */
    int[] listStateRows() {
        int size = getStateSize();
        return IntStream.range(0, size).map(index -> size - 1 - index).toArray();
    }

    /** Applies the inverse of {@code ma} to the first {@code count} elements. */
    void divideByMa(double[] sequence, int count) {
        maFactors.forEach(factor -> factor.divide(sequence, count));
    }

    /** As {@link #divideByMa}, in reversed time. */
    void divideByTransposedMa(double[] sequence, int count) {
        maFactors.forEach(factor -> factor.divideTransposed(sequence, count));
    }

    private static LagFilter createMaFactor(Polynomial factor, double[] coefficients) {
        double[] weights = new double[factor.degree() * factor.period() + 1];
        int[] lags = new int[factor.degree() + 1];
        weights[0] = 1;
        for (int index = factor.offset(); index < factor.getEnd(); index++) {
            lags[index - factor.offset() + 1] = factor.getLag(index);
            weights[factor.getLag(index)] = coefficients[index];
        }
        return new LagFilter(weights, lags);
    }

    private static double[] createConstant(int length, double value) {
        double[] array = new double[length];
        Arrays.fill(array, value);
        return array;
    }
}
