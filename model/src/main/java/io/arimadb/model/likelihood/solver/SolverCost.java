package io.arimadb.model.likelihood.solver;

import io.arimadb.model.Order;

/** Estimates what one evaluation of {@link GapSolver} takes, without reading rows. */
public final class SolverCost {
    /** The response tables and their adjoints, a page of rows, and a block's differences, residuals and scores. */
    private static final int DOUBLES_PER_BLOCK_ROW = 12;

    /** A block's record, stage and missing rows, which its matrices do not cover if they are small. */
    private static final int DOUBLES_PER_BLOCK = 128;

    private static final double SECONDS_PER_ROW = 15e-9;
    private static final double SECONDS_PER_MULTIPLY_ADD = 0.05e-9;
    private static final double SECONDS_PER_MISSING_STATE_ELEMENT = 20e-9;
    private static final int MULTIPLY_ADDS_PER_MISSING_SQUARE = 10;
    private static final int MULTIPLY_ADDS_PER_BLOCK_CUBE = 5;

    private SolverCost() {}

    /** Returns the CPU time on one core with AVX-512, for {@code rowCount} rows of which {@code missingCount} are in short gaps. */
    public static double estimateSeconds(Order order, long rowCount, long missingCount) {
        double size = SolverModel.getStateSize(order);
        double multiplyAddCount = size
                * size
                * (MULTIPLY_ADDS_PER_MISSING_SQUARE * (double) missingCount
                        + MULTIPLY_ADDS_PER_BLOCK_CUBE * size * (countBlocks(order, rowCount, missingCount) - 1));
        return SECONDS_PER_ROW * rowCount
                + SECONDS_PER_MISSING_STATE_ELEMENT * size * missingCount
                + SECONDS_PER_MULTIPLY_ADD * multiplyAddCount;
    }

    /** Returns a bound on the heap, besides the rows, for {@code rowCount} rows of which at most {@code filledCount} are filled. */
    public static long estimateBytes(Order order, long rowCount, long filledCount) {
        int stateSize = SolverModel.getStateSize(order);
        long missingCount = Math.min(rowCount, filledCount);
        long blockCount = countBlocks(order, rowCount, missingCount);
        int blockMissingCount = (int) Math.min(missingCount, StagePlan.getMaxMissingCount(order));
        // A stationary start has up to a state's size of unknowns besides its missing lags.
        int unknownCount = Math.max(blockMissingCount, stateSize + Math.min(blockMissingCount, stateSize));
        return Double.BYTES
                * (StageSolver.estimateDoubles(blockCount + 1, unknownCount, stateSize)
                        + DOUBLES_PER_BLOCK * blockCount
                        + DOUBLES_PER_BLOCK_ROW * (Math.min(rowCount, StagePlan.MAX_BLOCK_ROWS) + 6L * stateSize));
    }

    private static long countBlocks(Order order, long rowCount, long missingCount) {
        return 1 + rowCount / StagePlan.MAX_BLOCK_ROWS + missingCount / StagePlan.getPreferredMissingCount(order);
    }
}
