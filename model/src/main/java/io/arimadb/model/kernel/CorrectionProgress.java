package io.arimadb.model.kernel;

/** Decides when repeated passes and scans over chunks or lanes have converged, and bounds them. */
public final class CorrectionProgress {
    /**
     * Repeated roots near the unit circle amplify rounding beyond the tolerance, in the sequential recurrence too. A
     * mismatch that scans no longer reduce is that noise, and is accepted up to this size.
     */
    private static final double MAX_ROUNDING_MISMATCH = 1e-2;

    private static final double MIN_REDUCTION = 8;
    private static final int MAX_REFINEMENT_COUNT = 6;

    private final int scanCount;
    private final int maxPassCount;
    private final double maxRoundingMismatch;
    private int passCount;
    private double lowestRatio = Double.POSITIVE_INFINITY;
    private boolean isConverged;

    /** Tracks passes over ranges of at least {@code minRowCount} rows. */
    public CorrectionProgress(RecurrenceTask task, int minRowCount) {
        // Each pass extends the rows that a state reflects by one range, even without a correction.
        long laggingCount = Math.ceilDiv(task.decayLength(), minRowCount);
        int levelCount = task.recurrence().getScanCount();
        scanCount =
                StateTransfer.canCouple(task.recurrence(), minRowCount) ? 1 : (int) Math.min(levelCount, laggingCount);
        maxRoundingMismatch = task.recurrence().getPrecision().scaleTolerance(MAX_ROUNDING_MISMATCH);
        maxPassCount = 2 * levelCount + MAX_REFINEMENT_COUNT;
    }

    public void recordPass(Mismatch mismatch) {
        boolean isNoise =
                mismatch.toleranceRatio() * MIN_REDUCTION > lowestRatio && mismatch.relative() <= maxRoundingMismatch;
        isConverged = !mismatch.exceedsTolerance() || isNoise;
        if (areScansComplete()) {
            lowestRatio = Math.min(lowestRatio, mismatch.toleranceRatio());
        }
        passCount++;
    }

    /** Counts a {@link StatePrediction} as the pass that it replaces. */
    public void recordPrediction() {
        passCount++;
    }

    /** Returns whether the latest pass started from the true states. */
    public boolean isConverged() {
        return isConverged;
    }

    /** Returns whether, up to rounding, the latest scan gave the true states. */
    public boolean areScansComplete() {
        return passCount >= scanCount;
    }

    public boolean isExhausted() {
        return passCount >= maxPassCount;
    }
}
