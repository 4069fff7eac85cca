package io.arimadb.model.regression;

import com.google.common.math.LongMath;
import io.arimadb.model.readings.TimeGrid;
import java.util.Arrays;

/**
 * Moves the bounds of a table's rows, so that the stored time of a reading finds the row that applies at its grid time. The passes over a series
 * then need no grid index for each reading.
 *
 * @param grid that of the series, not of kind {@code NONE}
 * @param movesAllRows false if the rows count as consecutive. Only those within the tolerance of a grid time are then early or late for it
 */
record GridAlignment(TimeGrid grid, boolean movesAllRows) {
    RegressorIntervals alignIntervals(RegressorIntervals intervals) {
        return new RegressorIntervals(alignBounds(intervals.starts()), alignBounds(intervals.ends()));
    }

    /** For rows that apply only at their own {@code times}: each also applies at a grid time that it is early or late for, instead of the other rows there. */
    RegressorIntervals alignTimes(double[] times) {
        long[] keys = Arrays.stream(times).mapToLong(time -> (long) time).toArray();
        boolean[] isTaken = RegressorIntervals.markTakenRows(keys, grid, RegressorIntervals.getTolerance(grid));
        RegressorIntervals intervals = RegressorIntervals.ofTimes(keys);
        for (int row = 0; row < keys.length; row++) {
            if (isTaken[row]) {
                long time = grid.getKey(grid.getIndex(keys[row]));
                long start = findFirstKey(time);
                long end = findFirstKey(time + 1);
                intervals.starts()[row] = (double) start;
                intervals.ends()[row] = (double) end;
                for (int other = row - 1; other >= 0 && keys[other] >= start; other--) {
                    intervals.starts()[other] = intervals.ends()[other] = (double) start;
                }
                for (int other = row + 1; other < keys.length && keys[other] < end; other++) {
                    intervals.starts()[other] = intervals.ends()[other] = (double) end;
                }
            }
        }
        return intervals;
    }

    private double[] alignBounds(double[] bounds) {
        return Arrays.stream(bounds)
                .map(bound -> (double) findFirstKey((long) bound))
                .toArray();
    }

    /** Returns the first stored time that the series moves to {@code time} or later. */
    private long findFirstKey(long time) {
        long index = grid.getIndex(time);
        long gridTime = grid.getKey(index);
        if (movesAllRows) {
            return findFirstKeyOfIndex(gridTime >= time ? index : index + 1);
        }
        long tolerance = RegressorIntervals.getTolerance(grid);
        if (Math.abs(time - gridTime) > tolerance) {
            return time;
        }
        return gridTime >= time ? gridTime - tolerance : gridTime + tolerance + 1;
    }

    private long findFirstKeyOfIndex(long index) {
        long low = grid.getKey(index - 1);
        long high = grid.getKey(index);
        // Only a weekend or a clock change moves the bound from the middle.
        long guess = LongMath.mean(low, high) + 1;
        if (grid.getIndex(guess) == index && grid.getIndex(guess - 1) < index) {
            return guess;
        }
        while (high - low > 1) {
            long middle = LongMath.mean(low, high);
            if (grid.getIndex(middle) < index) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return high;
    }
}
