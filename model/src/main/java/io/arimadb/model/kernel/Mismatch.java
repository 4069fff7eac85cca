package io.arimadb.model.kernel;

/**
 * How far assumed boundary states are from the true states. Both components are NaN if the recurrence overflowed.
 *
 * @param relative the largest difference in any signal, relative to that signal's magnitude
 * @param toleranceRatio the largest ratio of such a difference to its tolerance
 */
public record Mismatch(double relative, double toleranceRatio) {
    private static final double MIN_TOLERANCE = 1e-12;
    private static final double MAX_AMPLIFIED_TOLERANCE = 1e-5;

    /** Limits in compensated arithmetic, before {@link Precision#scaleTolerance}. Only the residuals affect the SSE. */
    private static final double MAX_RESIDUAL_TOLERANCE_PER_ROW = 1e-18;

    private static final double MAX_DERIVATIVE_TOLERANCE_PER_ROW = 1e-14;

    private static final double ROUNDING_ERROR = Math.ulp(1.0);

    /** Far below any series' values, and far above the input that stands for zero in a {@link Sweep}. */
    private static final double MIN_MAGNITUDE = 1e-170;

    /** The decay length is about this many time constants, and no time constant exceeds the length of the series. */
    private static final double TIME_CONSTANTS_PER_DECAY = 32;

    /**
     * Compares the state blocks, given each one's largest difference and magnitude.
     *
     * <p>The tolerances follow the rounding error of the sequential recurrence, which no correction can remove. In the
     * residuals it is a random walk over the decay length. The derivatives integrate it once more.
     */
    static Mismatch of(RecurrenceTask task, double[] differences, double[] magnitudes) {
        double memoryLength = Math.min((double) task.decayLength(), TIME_CONSTANTS_PER_DECAY * task.seriesRowCount());
        double residualTolerance =
                amplifyTolerance(task, 4 * ROUNDING_ERROR * Math.sqrt(memoryLength), MAX_RESIDUAL_TOLERANCE_PER_ROW);
        double derivativeTolerance =
                amplifyTolerance(task, ROUNDING_ERROR * memoryLength, MAX_DERIVATIVE_TOLERANCE_PER_ROW);
        FilterGraph graph = task.recurrence().getGraphs().exact();
        double relative = 0;
        double toleranceRatio = 0;
        for (int i = 0; i < differences.length; i++) {
            double difference = differences[i] / Math.max(Math.max(differences[i], magnitudes[i]), MIN_MAGNITUDE);
            boolean isResidual = graph.stateBlocks().get(i).signal() <= graph.residualSignal();
            relative = Math.max(relative, difference);
            toleranceRatio =
                    Math.max(toleranceRatio, difference / (isResidual ? residualTolerance : derivativeTolerance));
        }
        return new Mismatch(
                relative, toleranceRatio / task.recurrence().getPrecision().scaleTolerance(1));
    }

    /**
     * Further roots amplify the rounding error of the slowest one. The mismatch of compensated arithmetic does not reach the
     * optimizer's estimate of rounding errors, so its tolerance grows only to {@code compensatedLimitPerRow} times the row
     * count. That keeps short series strict, where another pass is cheap (journal/delta-basis-kernel.md).
     */
    private static double amplifyTolerance(
            RecurrenceTask task, double singleRootTolerance, double compensatedLimitPerRow) {
        double limit = task.recurrence().getPrecision() == Precision.DOUBLE
                ? MAX_AMPLIFIED_TOLERANCE
                : compensatedLimitPerRow * task.seriesRowCount();
        double amplified = singleRootTolerance * task.recurrence().getTransientGain();
        return Math.max(Math.max(MIN_TOLERANCE, singleRootTolerance), Math.min(amplified, limit));
    }

    /** Returns whether another pass is required. It is not after an overflow, which the sums show. */
    public boolean exceedsTolerance() {
        return toleranceRatio > 1;
    }
}
