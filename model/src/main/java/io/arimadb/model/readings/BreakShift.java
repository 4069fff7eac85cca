package io.arimadb.model.readings;

import com.google.common.collect.Lists;
import com.google.common.math.PairedStatsAccumulator;
import com.google.common.math.Stats;
import com.google.common.math.StatsAccumulator;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A line, with a level for each phase of the season, that is added to the readings before a <em>break</em>: a gap that gets
 * fewer rows than it has missing readings. Those rows then do not carry the jump of a trend. The readings after the last
 * break keep their values.
 *
 * @param lastKey the time of the last reading before the break. The shift applies back to the previous break
 * @param levels the line's value at {@code lastKey}, for each remainder of a grid index modulo the period
 * @param slope its change in each step of the grid
 */
public record BreakShift(long lastKey, List<Double> levels, double slope) {
    /** A difference between the two sides' means below 10 standard deviations could be that of a stationary series. */
    private static final double MIN_SQUARED_JUMP = 100;

    private static final int MIN_DEGREES_OF_FREEDOM = 6;

    /** One break, with the shift that joins its two sides as they are stored. */
    public record Break(BreakShift shift, long nextKey) {}

    /**
     * The readings on one side of a break.
     *
     * @param levels for each phase, the readings' distances from the break (x) and their values (y)
     * @param slopes the change in each step, measured between readings of one phase
     */
    private record Side(List<PairedStatsAccumulator> levels, StatsAccumulator slopes) {}

    /** Returns the index of each reading that ends a break. */
    public static List<Integer> findBreakEnds(KeyRuns keys, TimeGrid grid, GapFill fill) {
        List<Integer> endIndexes = new ArrayList<>();
        GapLayout.visitGaps(keys, grid, null, (endIndex, missingCount) -> {
            if (fill.isBreak(missingCount)) {
                endIndexes.add(endIndex);
            }
        });
        return endIndexes;
    }

    /**
     * Measures the break before the reading at {@code endIndex}.
     *
     * @param readings reaching {@link GapFill#getBreakLength} readings past the break on each side, or to the end of the series
     */
    public static Break measureBreak(Readings readings, int endIndex, TimeGrid grid, GapFill fill) {
        Side before = describeSide(readings, endIndex - 1, -1, grid, fill);
        Side after = describeSide(readings, endIndex, 1, grid, fill);
        long lastKey = readings.keys()[endIndex - 1];
        long nextKey = readings.keys()[endIndex];
        List<Stats> slopes = List.of(before.slopes.snapshot(), after.slopes.snapshot());
        double slopeJump = before.slopes.count() == 0 || after.slopes.count() == 0
                ? 0
                : after.slopes.mean() - before.slopes.mean();
        double slope = slopeJump * slopeJump > MIN_SQUARED_JUMP * poolVariances(slopes) ? slopeJump : 0;
        double trend = slope != 0
                ? after.slopes.mean()
                : (before.slopes.sum() + after.slopes.sum())
                        / Math.max(1.0, before.slopes.count() + after.slopes.count());

        int stepCount = countSteps(lastKey, nextKey, grid, fill);
        double[] levels = new double[fill.getPeriod()];
        Arrays.fill(levels, Double.NaN);
        StatsAccumulator jumps = new StatsAccumulator();
        StatsAccumulator mismatches = new StatsAccumulator();
        for (int phase = 0; phase < levels.length; phase++) {
            PairedStatsAccumulator first = before.levels.get(phase);
            PairedStatsAccumulator second = after.levels.get(phase);
            if (first.count() > 0 && second.count() > 0) {
                double jump = second.yStats().mean() - first.yStats().mean();
                double distance =
                        first.xStats().mean() + stepCount + second.xStats().mean();
                jumps.add(jump);
                levels[phase] = jump - trend * distance + slope * first.xStats().mean();
                mismatches.add(levels[phase]);
            }
        }
        double variance = poolVariances(Stream.concat(before.levels.stream(), after.levels.stream())
                .map(PairedStatsAccumulator::yStats)
                .toList());
        if (jumps.count() == 0) {
            return new Break(new BreakShift(lastKey, Doubles.asList(new double[levels.length]), 0), nextKey);
        }
        boolean changesSeason = fill.seasons().isDifferenced();
        boolean changesLevel = slope != 0 || jumps.mean() * jumps.mean() > MIN_SQUARED_JUMP * variance;
        double meanLevel = changesLevel || changesSeason ? mismatches.mean() : 0;
        Arrays.setAll(levels, phase -> changesSeason && Double.isFinite(levels[phase]) ? levels[phase] : meanLevel);
        return new Break(new BreakShift(lastKey, Doubles.asList(levels), slope), nextKey);
    }

    /** Returns the total shift before each of a series' {@code breaks}, ascending, up to the last that is not zero. */
    public static List<BreakShift> accumulateShifts(List<Break> breaks, TimeGrid grid, GapFill fill) {
        List<BreakShift> shifts = new ArrayList<>();
        for (Break next : breaks.reversed()) {
            BreakShift own = next.shift;
            if (!shifts.isEmpty()) {
                BreakShift later = shifts.getLast();
                double rise = later.getRise(grid.getIndex(next.nextKey), grid)
                        - later.slope * countSteps(own.lastKey, next.nextKey, grid, fill);
                double[] levels = new double[own.levels.size()];
                Arrays.setAll(levels, phase -> own.levels.get(phase) + later.levels.get(phase) + rise);
                shifts.add(new BreakShift(own.lastKey, Doubles.asList(levels), own.slope + later.slope));
            } else if (own.slope != 0 || own.levels.stream().anyMatch(level -> level != 0)) {
                shifts.add(own);
            }
        }
        return List.copyOf(shifts.reversed());
    }

    /** Returns those of the ascending {@code shifts} that apply to a reading from {@code firstKey} to {@code lastKey}. */
    public static List<BreakShift> selectShifts(List<BreakShift> shifts, long firstKey, long lastKey) {
        List<Long> keys = Lists.transform(shifts, BreakShift::lastKey);
        int start = Collections.binarySearch(keys, firstKey);
        int last = Collections.binarySearch(keys, lastKey);
        return List.copyOf(
                shifts.subList(start < 0 ? ~start : start, Math.min(shifts.size(), (last < 0 ? ~last : last) + 1)));
    }

    static List<BreakShift> findAll(Readings series, TimeGrid grid, GapFill fill) {
        List<Break> breaks = findBreakEnds(KeyRuns.of(series), grid, fill).stream()
                .map(endIndex -> measureBreak(series, endIndex, grid, fill))
                .toList();
        return accumulateShifts(breaks, grid, fill);
    }

    /** Adds {@code shifts} to the {@code values} at {@code keys}. */
    static void applyAll(List<BreakShift> shifts, KeyRuns keys, double[] values, TimeGrid grid) {
        KeyRuns.Cursor cursor = keys.createCursor();
        int row = 0;
        for (BreakShift shift : shifts) {
            for (; row < keys.getRowCount() && cursor.getKey(row) <= shift.lastKey; row++) {
                long index = grid.getIndex(cursor.getKey(row));
                values[row] += shift.levels.get(Math.floorMod(index, shift.levels.size())) + shift.getRise(index, grid);
            }
        }
    }

    private double getRise(long index, TimeGrid grid) {
        return slope == 0 ? 0 : slope * (double) (index - grid.getIndex(lastKey));
    }

    private static int countSteps(long key, long nextKey, TimeGrid grid, GapFill fill) {
        return (int) fill.getLength(grid.countMissing(key, nextKey)) + 1;
    }

    /** Returns infinity if the samples are too small to show a jump. */
    private static double poolVariances(List<Stats> samples) {
        double sumOfSquares = 0;
        long degreesOfFreedom = 0;
        for (Stats sample : samples) {
            if (sample.count() > 0) {
                sumOfSquares += sample.populationVariance() * (double) sample.count();
                degreesOfFreedom += sample.count() - 1;
            }
        }
        return degreesOfFreedom < MIN_DEGREES_OF_FREEDOM
                ? Double.POSITIVE_INFINITY
                : sumOfSquares / (double) degreesOfFreedom;
    }

    /** Reads from {@code nearestIndex} in {@code direction}, up to the next break. */
    private static Side describeSide(Readings readings, int nearestIndex, int direction, TimeGrid grid, GapFill fill) {
        long[] keys = readings.keys();
        Side side = new Side(
                Stream.generate(PairedStatsAccumulator::new)
                        .limit(fill.getPeriod())
                        .toList(),
                new StatsAccumulator());
        int[] previousReadings = new int[fill.getPeriod()];
        for (int i = nearestIndex;
                i >= 0 && i < readings.count() && Math.abs(i - nearestIndex) < fill.getBreakLength();
                i += direction) {
            int earlier = Math.min(i, i - direction);
            if (i != nearestIndex && fill.isBreak(grid.countMissing(keys[earlier], keys[earlier + 1]))) {
                break;
            }
            long index = grid.getIndex(keys[i]);
            int phase = Math.floorMod(index, fill.getPeriod());
            if (side.levels.get(phase).count() > 0) {
                long stepCount = index - grid.getIndex(keys[previousReadings[phase]]);
                double slope = (readings.values()[i] - readings.values()[previousReadings[phase]]) / (double) stepCount;
                LongStream.range(0, Math.abs(stepCount) / fill.getPeriod()).forEach(_ -> side.slopes.add(slope));
            }
            side.levels
                    .get(phase)
                    .add((double) Math.abs(index - grid.getIndex(keys[nearestIndex])), readings.values()[i]);
            previousReadings[phase] = i;
        }
        return side;
    }
}
