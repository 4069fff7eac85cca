package io.arimadb.model.grid;

import static io.arimadb.model.grid.GridInference.TOLERANCE_DIVISOR;
import static io.arimadb.model.grid.KeySample.countEqual;

import io.arimadb.model.readings.TimeGrid;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * How well a grid explains a sample of times.
 *
 * @param cost the negative log-likelihood of their {@link Jitter} and gaps, plus a penalty for an interval that is not round
 * @param nearCount the times within an eighth of a step from a grid time
 * @param exactCount the times on the grid
 * @param isExact whether all times are on the grid
 * @param isRegular whether the times follow the grid closely enough to use it
 */
record GridScore(TimeGrid grid, double cost, long nearCount, long exactCount, boolean isExact, boolean isRegular) {
    /** Decides between days of the month, which change no {@code cost}. The best is the greatest. */
    static final Comparator<GridScore> PROXIMITY_ORDER =
            Comparator.comparingLong(GridScore::nearCount).thenComparingLong(GridScore::exactCount);

    /** The cost of successive times that are not one step apart. A cost by length would favor any zone that changes the length of nights. */
    private static final double GAP_COST = 4;

    /** Dates that jitter are likelier to follow months than a fixed interval that fits as well. */
    private static final double MONTHS_COST = -14;

    /** Jitter of up to half a step needs this much more log-likelihood than random times have. */
    private static final double MIN_WIDE_JITTER_GAIN = 10;

    /**
     * Scores {@code grid} on {@code sample}.
     *
     * @param spacings those of {@code sample}, sorted
     * @param rounderStepCount the rounder candidates for the same interval. Each costs as much as jitter that is e times as wide, since a
     *     step that drifts also fits a phase that moves once
     */
    static GridScore compute(TimeGrid grid, KeySample sample, long[] spacings, int rounderStepCount) {
        int count = spacings.length + sample.windows().size();
        long[] offsets = new long[count];
        int row = 0;
        int adjacentCount = 0;
        for (long[] window : sample.windows()) {
            long previousIndex = 0;
            for (int i = 0; i < window.length; i++) {
                long index = grid.getIndex(window[i]);
                offsets[row++] = window[i] - grid.getKey(index);
                adjacentCount += i > 0 && index == previousIndex + 1 ? 1 : 0;
                previousIndex = index;
            }
        }
        long step = grid.getNominalStep();
        boolean hasOnlyDates =
                grid.keysPerDay() > 0 && Arrays.stream(spacings).allMatch(spacing -> spacing % grid.keysPerDay() == 0);
        Jitter jitter = Jitter.estimate(
                offsets,
                step,
                hasOnlyDates ? grid.keysPerDay() : Jitter.getResolution(spacings[(spacings.length - 1) / 2]));
        Arrays.sort(offsets);
        long nearCount = Arrays.stream(offsets)
                .filter(offset -> Math.abs(offset) <= step / TOLERANCE_DIVISOR)
                .count();
        boolean hasWideJitter = (!hasOnlyDates || grid.kind() == TimeGrid.Kind.MONTHS || step % grid.keysPerDay() == 0)
                && count * StrictMath.log((double) step) - jitter.cost() >= MIN_WIDE_JITTER_GAIN
                && (findShortestRange(offsets, Math.ceilDiv(2 * count, 3)) <= step / 4
                        || findShortestRange(offsets, Math.ceilDiv(9 * count, 10)) <= step / 20.0 * 9);
        // A grid whose phase moves once still has most times one step apart.
        boolean hasEqualSpacings = 4 * countEqual(spacings, step) >= 3L * spacings.length;
        return new GridScore(
                grid,
                jitter.cost()
                        + GAP_COST * (spacings.length - adjacentCount)
                        + (grid.kind() == TimeGrid.Kind.MONTHS ? MONTHS_COST : 0)
                        + (double) rounderStepCount * count,
                nearCount,
                countEqual(offsets, 0),
                offsets[0] == 0 && offsets[count - 1] == 0,
                10 * adjacentCount >= spacings.length
                        && (3 * nearCount >= 2L * count || hasWideJitter || hasEqualSpacings));
    }

    /** Returns the score for a phase that is not the roundest, which loses to the roundest in any zone. */
    GridScore penalizePhase() {
        return new GridScore(grid, cost + GAP_COST / 2, nearCount, exactCount, isExact, isRegular);
    }

    /** Returns the length of the shortest range that contains {@code count} of the sorted {@code offsets}. */
    private static long findShortestRange(long[] offsets, int count) {
        return IntStream.rangeClosed(0, offsets.length - count)
                .mapToLong(i -> offsets[i + count - 1] - offsets[i])
                .min()
                .orElseThrow();
    }
}
