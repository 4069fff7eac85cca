package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.VectorLoops;
import java.util.Arrays;
import java.util.Random;

/** Reduces the estimate of a state to the mean and variance of fixed pseudo-random combinations of its elements. */
final class StateProjection {
    private static final int DIRECTION_COUNT = 2;

    static final int LENGTH = 2 * DIRECTION_COUNT;

    private StateProjection() {}

    static double[] project(Estimate state) {
        int size = state.mean().length;
        double[] projection = new double[LENGTH];
        // The specification of Random fixes its sequence.
        Random random = new Random(size);
        VectorLoops loops = new VectorLoops();
        for (int index = 0; index < LENGTH; index += 2) {
            double[] direction = new double[size];
            Arrays.setAll(direction, _ -> (2 * random.nextDouble() - 1) * Math.sqrt(3.0 / size));
            double[] product = new double[size];
            state.covariance().addProductTo(product, direction);
            projection[index] = loops.computeDot(state.mean(), 0, direction, 0, size);
            projection[index + 1] = loops.computeDot(product, 0, direction, 0, size);
        }
        return projection;
    }

    /**
     * Returns the relative difference between a chunk's seeded start state and its predecessor's end state.
     *
     * @param earlierOutput the projections of the predecessor's start and end states
     * @param laterOutput those of the chunk
     */
    static double computeMismatch(double[] earlierOutput, double[] laterOutput, double residualVariance) {
        double mismatch = 0;
        for (int index = 0; index < LENGTH; index += 2) {
            double meanDifference = laterOutput[index] - earlierOutput[LENGTH + index];
            double variance = earlierOutput[LENGTH + index + 1];
            double scale = 1 + Math.abs(variance);
            mismatch = Math.max(mismatch, Math.abs(meanDifference) / Math.sqrt(residualVariance * scale));
            mismatch = Math.max(mismatch, Math.abs(laterOutput[index + 1] - variance) / scale);
        }
        return mismatch;
    }
}
