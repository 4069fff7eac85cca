package io.arimadb.model.grid;

import io.arimadb.model.readings.TimeGrid;

/**
 * How well a grid fits a sample of times. A row is <i>near</i> if it is within a tolerance of a grid time.
 *
 * @param timeCount the grid times that are the nearest one of some row
 * @param nearTimeCount those that have a near row
 * @param totalDeviation the sum of the rows' distances from the grid, each limited to a tenth of the interval
 */
public record GridScore(
        TimeGrid grid, int rowCount, int nearRowCount, int timeCount, int nearTimeCount, double totalDeviation) {
    public static final int TOLERANCE_DIVISOR = 10;

    static GridScore compute(TimeGrid grid, long[] keys) {
        return compute(grid, keys, grid.getNominalStep() / TOLERANCE_DIVISOR);
    }

    /** Scores ascending {@code keys}. */
    static GridScore compute(TimeGrid grid, long[] keys, long tolerance) {
        int nearRowCount = 0;
        int timeCount = 0;
        int nearTimeCount = 0;
        double totalDeviation = 0;
        long previousIndex = 0;
        long previousNearIndex = 0;
        for (long key : keys) {
            long index = grid.getIndex(key);
            long deviation = grid.getDeviation(key, index);
            timeCount += timeCount == 0 || index != previousIndex ? 1 : 0;
            previousIndex = index;
            if (deviation <= tolerance) {
                nearTimeCount += nearRowCount++ == 0 || index != previousNearIndex ? 1 : 0;
                previousNearIndex = index;
            }
            totalDeviation += Math.min((double) deviation, (double) grid.getNominalStep() / TOLERANCE_DIVISOR);
        }
        return new GridScore(grid, keys.length, nearRowCount, timeCount, nearTimeCount, totalDeviation);
    }

    /** "Most" is over two thirds, since half of the rows of any series lie on a grid of twice its interval. */
    static boolean isMost(long count, long total) {
        return 3 * count > 2 * total;
    }

    boolean fitsMostRows() {
        return isMost(nearRowCount, rowCount);
    }

    /** Unlike {@link #fitsMostRows}, this ignores the rows that a nearer one displaces. */
    boolean fitsMostTimes() {
        return isMost(nearTimeCount, timeCount);
    }
}
