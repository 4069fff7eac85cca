package io.arimadb.model.likelihood.sample;

import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The conditional sum of squares of a plain order on a few thousand differences, with its gradient by the adjoint. Unlike the recurrence's kernels, it
 * needs no loops that a worker must compile for each order.
 */
record FilledSums(double sse, double[] gradient) {
    /** @param coefficients {@code arCount} AR coefficients, and then the MA coefficients */
    static FilledSums compute(double[] differences, int arCount, double[] coefficients) {
        int maCount = coefficients.length - arCount;
        int count = differences.length - arCount;
        double[] weights = new double[arCount + 1];
        weights[0] = 1;
        for (int i = 0; i < arCount; i++) {
            weights[i + 1] = -coefficients[i];
        }
        double[] residuals = new double[count];
        VectorLoops.sumLaggedMultiples(
                Range.of(residuals), weights, IntStream.rangeClosed(0, arCount).toArray(), differences, arCount);
        double[] ma = Arrays.copyOfRange(coefficients, arCount, coefficients.length);
        divideByMa(residuals, ma, 1);
        double[] adjoints = residuals.clone();
        divideByMa(adjoints, ma, -1);
        VectorLoops loops = new VectorLoops();
        double[] gradient = new double[coefficients.length];
        for (int lag = 1; lag <= arCount; lag++) {
            gradient[lag - 1] = -2 * loops.computeDot(adjoints, 0, differences, arCount - lag, count);
        }
        for (int lag = 1; lag <= maCount; lag++) {
            gradient[arCount + lag - 1] = -2 * loops.computeDot(adjoints, lag, residuals, 0, count - lag);
        }
        return new FilledSums(loops.computeDot(residuals, 0, residuals, 0, count), gradient);
    }

    /** Filters in place, forward if {@code direction} is 1 and backward if it is -1. */
    private static void divideByMa(double[] values, double[] ma, int direction) {
        if (ma.length == 0) {
            return;
        }
        double previous = 0;
        for (int step = 0, row = direction > 0 ? 0 : values.length - 1;
                step < values.length;
                step++, row += direction) {
            double value = values[row];
            for (int lag = Math.min(step, ma.length); lag > 1; lag--) {
                value -= ma[lag - 1] * values[row - direction * lag];
            }
            previous = Math.fma(-ma[0], previous, value);
            values[row] = previous;
        }
    }
}
