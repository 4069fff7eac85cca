package io.arimadb.model.start;

import io.arimadb.model.optimizer.Quadratic;
import org.jspecify.annotations.Nullable;

/**
 * A point from which the optimizer runs.
 *
 * @param point in the coordinates of {@link SummaryLevels#getTransform}
 * @param sumOfSquares not finite if it is unknown
 * @param lagCount the level of the summary on which it was found, or 0 if only the rows give its Hessian, as for the zero start
 * @param isMinimum whether it is known to be a minimum of its order on the rows, with that {@code sumOfSquares}
 * @param rowExpansion that of the sum of squares at {@code point}, if its run has kept one from a summary that holds all rows
 */
public record Start(
        double[] point,
        double sumOfSquares,
        int lagCount,
        boolean isMinimum,
        @Nullable Quadratic rowExpansion) {
    /** Sums of squares are equal if their log-likelihoods differ by less. */
    private static final double MIN_LIKELIHOOD_GAIN = 1e-6;

    public Start(double[] point, double sumOfSquares, int lagCount, boolean isMinimum) {
        this(point, sumOfSquares, lagCount, isMinimum, null);
    }

    /** Returns zero coefficients and the sample mean. */
    public static Start ofZero(int dimension) {
        return new Start(new double[dimension], Double.POSITIVE_INFINITY, 0, false);
    }

    /** Returns the log-likelihood that {@code rowCount} rows gain if their sum of squares falls from {@code before} to {@code after}. */
    public static double computeGain(double before, double after, long rowCount) {
        return 0.5 * rowCount * StrictMath.log(before / after);
    }

    public boolean isMeasurablyAbove(double otherSumOfSquares, long rowCount) {
        return rowCount * (sumOfSquares - otherSumOfSquares) > 2 * MIN_LIKELIHOOD_GAIN * sumOfSquares;
    }
}
