package io.arimadb.model.regression;

import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.grid.GridScore;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import java.util.Arrays;

/**
 * The times to which the rows of a table of regressors apply: each from its element of {@code starts}, which ascend, until that of {@code ends} or
 * the next start.
 */
record RegressorIntervals(double[] starts, double[] ends) {
    private static final long MINUTE = 60_000_000;

    /** As in the inference of a grid's times. */
    private static final int JITTER_IN_DEVIATIONS = 3;

    /** Each row applies only at its own time. */
    static RegressorIntervals ofTimes(long[] keys) {
        double[] starts = Arrays.stream(keys).mapToDouble(Design::toTime).toArray();
        return new RegressorIntervals(
                starts, Arrays.stream(starts).map(Math::nextUp).toArray());
    }

    /** The rule of estimator version 2: each row applies from its own time until the time of {@code grid} after its nearest one. */
    static RegressorIntervals ofStoredTimes(long[] keys, TimeGrid grid) {
        return new RegressorIntervals(
                ofTimes(keys).starts,
                Arrays.stream(keys)
                        .mapToDouble(key -> (double) grid.getKeyAfter(key, 1))
                        .toArray());
    }

    /** The row that a time of {@code tableGrid} takes applies for one interval from that time. Any other row applies until the next grid time. */
    static RegressorIntervals ofGridTimes(long[] keys, TimeGrid tableGrid) {
        // Friday's last interval does not last until Monday.
        TimeGrid grid = tableGrid.kind() == TimeGrid.Kind.WEEKDAYS
                ? new TimeGrid(
                        TimeGrid.Kind.FIXED,
                        tableGrid.step(),
                        tableGrid.phase(),
                        tableGrid.keysPerDay(),
                        0,
                        tableGrid.zoneId())
                : tableGrid;
        boolean[] isTaken = markTakenRows(keys, grid, (grid.getNominalStep() - 1) / 2);
        long jitter = measureJitter(keys, grid);
        RegressorIntervals intervals = ofTimes(keys);
        for (int row = 0; row < keys.length; row++) {
            long nextIndex = isTaken[row] ? grid.getIndex(keys[row]) + 1 : grid.findIndexAfter(keys[row]);
            if (isTaken[row]) {
                double start = Math.min(intervals.starts[row], findIntervalStart(grid, nextIndex - 1, jitter));
                intervals.starts[row] = row == 0 ? start : Math.max(start, intervals.starts[row - 1]);
            }
            intervals.ends[row] = findIntervalStart(grid, nextIndex, jitter);
        }
        return intervals;
    }

    /** Returns which of the ascending, distinct {@code keys} are taken by a time of {@code grid} that is at most {@code maxDeviation} away. */
    static boolean[] markTakenRows(long[] keys, TimeGrid grid, long maxDeviation) {
        Readings taken = new GridSelection(grid, null, null)
                .selectReadings(new Readings(keys, new double[keys.length], keys.length));
        boolean[] isTaken = new boolean[keys.length];
        for (int row = 0, next = 0; next < taken.count(); row++) {
            if (keys[row] == taken.keys()[next]) {
                isTaken[row] = grid.getDeviation(keys[row], grid.getIndex(keys[row])) <= maxDeviation;
                next++;
            }
        }
        return isTaken;
    }

    static long getTolerance(TimeGrid grid) {
        return grid.getNominalStep() / GridScore.TOLERANCE_DIVISOR;
    }

    private static long measureJitter(long[] keys, TimeGrid grid) {
        long[] deviations = Arrays.stream(keys)
                .map(key -> grid.getDeviation(key, grid.getIndex(key)))
                .sorted()
                .toArray();
        return Math.min(getTolerance(grid), JITTER_IN_DEVIATIONS * deviations[deviations.length / 2]);
    }

    /**
     * A grid time that is not round was inferred from rows that are all seconds late, or from the middle of their {@code jitter}. A series that is
     * due at the same times can have a slightly earlier one, which must not get the previous row.
     */
    private static double findIntervalStart(TimeGrid grid, long index, long jitter) {
        long key = grid.getKey(index);
        if (grid.keysPerDay() == TimeGrid.MICROS_PER_DAY && Math.floorMod(key, MINUTE) <= getTolerance(grid)) {
            return (double) (key - Math.floorMod(key, MINUTE));
        }
        return (double) (grid.phase() == 0 ? key : key - jitter);
    }
}
