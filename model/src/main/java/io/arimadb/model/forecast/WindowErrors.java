package io.arimadb.model.forecast;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The errors of the forecasts of every reading in a window, at a number of steps that grows. The error of reading {@code i} at step
 * {@code s} is the sum of {@code impulseResponse[j] * residuals[i - j]} over {@code j < s}, added in that order at any vector width.
 */
final class WindowErrors {
    /** {@link #extendErrors} loads and stores each error once for this many steps. */
    static final int FUSED_STEP_COUNT = 4;

    private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;

    private final double[] residuals;
    private final double[] impulseResponse;

    /** At step {@link #stepCount}, for the readings from index {@code stepCount - 1} on. */
    private final double[] errors;

    private final double[] squares;
    private int stepCount;

    WindowErrors(double[] residuals, double[] impulseResponse) {
        this.residuals = residuals;
        this.impulseResponse = impulseResponse;
        errors = new double[residuals.length];
        squares = new double[residuals.length];
    }

    /** Adds {@code factor * values[i - shift]} to each {@code sums[i]} from index {@code shift} on. */
    static void addShifted(double[] sums, double[] values, int shift, double factor) {
        int index = shift;
        for (; index <= sums.length - SPECIES.length(); index += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, sums, index)
                    .add(DoubleVector.fromArray(SPECIES, values, index - shift).mul(factor))
                    .intoArray(sums, index);
        }
        for (; index < sums.length; index++) {
            sums[index] += values[index - shift] * factor;
        }
    }

    int getReadingCount() {
        return errors.length;
    }

    /** Returns the error of the reading at {@code index}, which is at least {@code step - 1}, at a step beyond those added so far. */
    double computeError(int index, int step) {
        double error = errors[index];
        for (int lag = stepCount; lag < step; lag++) {
            error += impulseResponse[lag] * residuals[index - lag];
        }
        return error;
    }

    /** Adds a step for each of {@code weights}, and the error's square at that step, times its weight, to {@link #getSquares}. */
    void extendErrors(double[] weights) {
        int index = stepCount + weights.length - 1;
        if (weights.length == FUSED_STEP_COUNT) {
            index = extendVectors(index, weights);
        }
        extendScalars(index, weights);
        stepCount += weights.length;
    }

    /** Returns the live sums of squares by reading index. They are valid from the index of the last step, minus one, on. */
    double[] getSquares() {
        return squares;
    }

    void clearSquares() {
        Arrays.fill(squares, 0);
    }

    private void extendScalars(int startIndex, double[] weights) {
        for (int i = 0; i < weights.length; i++) {
            int lag = stepCount + i;
            double response = impulseResponse[lag];
            double weight = weights[i];
            for (int index = startIndex; index < errors.length; index++) {
                double error = errors[index] + response * residuals[index - lag];
                errors[index] = error;
                squares[index] += weight * error * error;
            }
        }
    }

    /** Returns the first index that is left, since it does not start a whole vector. */
    private int extendVectors(int startIndex, double[] weights) {
        double[] responses = Arrays.copyOfRange(impulseResponse, stepCount, stepCount + FUSED_STEP_COUNT);
        int endIndex = startIndex + SPECIES.loopBound(errors.length - startIndex);
        for (int index = startIndex; index < endIndex; index += SPECIES.length()) {
            DoubleVector error = DoubleVector.fromArray(SPECIES, errors, index);
            DoubleVector square = DoubleVector.fromArray(SPECIES, squares, index);
            for (int i = 0; i < FUSED_STEP_COUNT; i++) {
                error = error.add(DoubleVector.fromArray(SPECIES, residuals, index - stepCount - i)
                        .mul(responses[i]));
                square = square.add(error.mul(weights[i]).mul(error));
            }
            error.intoArray(errors, index);
            square.intoArray(squares, index);
        }
        return endIndex;
    }
}
