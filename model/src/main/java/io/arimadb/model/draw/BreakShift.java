package io.arimadb.model.draw;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.arimadb.model.gaps.DrawnLengths;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GapLayout;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A line, with a level for each phase of the season, that is added to the readings before a <em>break</em>: a gap that gets
 * fewer rows than it has missing readings. Those rows then do not carry the jump of a trend. The readings after the last
 * break keep their values. A gap that is a break only for orders without seasons gets a constant shift, if it has a jump.
 *
 * @param lastKey the time of the last reading before the break. The shift applies back to the previous break
 * @param levels the line's value at {@code lastKey}, for each remainder of a grid index modulo the period
 * @param slope its change in each step of the grid
 */
public record BreakShift(long lastKey, List<Double> levels, double slope) {
    /** One break, between the readings at {@code lastKey} and {@code nextKey}, with its sides as they are stored. */
    public static final class Break {
        private final long lastKey;
        private final long nextKey;
        private final boolean isShortened;

        /** These end at the next break. */
        private final Sides sides;

        /** These end at the next gap that would be a break without seasons, which can have a jump of its own. */
        private final Sides adjacentSides;

        /** @param outageEnds the end indexes of further gaps at which all sides end */
        private Break(Readings readings, int endIndex, List<Integer> outageEnds, TimeGrid grid, GapFill fill) {
            lastKey = readings.keys()[endIndex - 1];
            nextKey = readings.keys()[endIndex];
            isShortened = DrawnLengths.isBreak(fill, grid.countMissing(lastKey, nextKey));
            IntPredicate endsSide =
                    i -> outageEnds.contains(i) || DrawnLengths.isBreak(fill, countMissing(readings, i, grid));
            IntPredicate endsAdjacentSide =
                    endsSide.or(i -> DrawnLengths.canShift(fill, countMissing(readings, i, grid)));
            sides = Sides.describe(readings, endIndex, endsSide, grid, fill);
            adjacentSides =
                    fill.getPeriod() == 1 ? sides : Sides.describe(readings, endIndex, endsAdjacentSide, grid, fill);
        }

        /**
         * Returns the long gap before {@code endIndex}, and on each side the shorter gap that extends its outage, if there is one.
         *
         * @param readings reaching {@link #getSideLength} readings past {@code endIndex} on each side, or to the end of the series
         */
        public static List<Break> describeGaps(Readings readings, int endIndex, TimeGrid grid, GapFill fill) {
            List<Integer> ends = IntStream.of(
                            findOuterEnd(readings, endIndex, -1, grid, fill),
                            endIndex,
                            findOuterEnd(readings, endIndex, 1, grid, fill))
                    .distinct()
                    .boxed()
                    .toList();
            return ends.stream()
                    .map(end -> new Break(readings, end, ends, grid, fill))
                    .toList();
        }

        /**
         * Returns the end of the furthest gap in {@code direction} that has more rows than a plain order's break, and only an unusable
         * side between it and {@code endIndex}. Returns {@code endIndex} if there is none.
         */
        private static int findOuterEnd(Readings readings, int endIndex, int direction, TimeGrid grid, GapFill fill) {
            return IntStream.range(1, BreakSide.MIN_USABLE_COUNT)
                    .map(distance -> endIndex + direction * distance)
                    .takeWhile(i -> i > 0
                            && i < readings.count()
                            && !DrawnLengths.canShift(fill, countMissing(readings, i, grid)))
                    .filter(i -> countMissing(readings, i, grid) > fill.maxGapLength() / 4)
                    .reduce(endIndex, (_, further) -> further);
        }

        private static long countMissing(Readings readings, int endIndex, TimeGrid grid) {
            return grid.countMissing(readings.keys()[endIndex - 1], readings.keys()[endIndex]);
        }

        public static int getSideLength(GapFill fill) {
            return BreakSide.getWideCount(fill) + BreakSide.MIN_USABLE_COUNT;
        }

        /** Returns the size of the largest result of {@link #describeGaps}. */
        public static long estimateBytes(GapFill fill) {
            return 3 * (1024 + 8L * Double.BYTES * fill.getPeriod());
        }
    }

    private record Sides(BreakSide before, BreakSide after) {
        static Sides describe(Readings readings, int endIndex, IntPredicate endsSide, TimeGrid grid, GapFill fill) {
            return new Sides(
                    BreakSide.describe(readings, endIndex - 1, -1, endsSide, grid, fill),
                    BreakSide.describe(readings, endIndex, 1, endsSide, grid, fill));
        }
    }

    /** Returns the index of each reading that ends a gap for which {@link DrawnGaps#canShift} holds. */
    public static List<Integer> findBreakEnds(KeyRuns keys, TimeGrid grid, GapFill fill) {
        List<Integer> endIndexes = new ArrayList<>();
        GapLayout.visitGaps(keys, grid, null, (endIndex, missingCount) -> {
            if (DrawnLengths.canShift(fill, missingCount)) {
                endIndexes.add(endIndex);
            }
        });
        return endIndexes;
    }

    /** Returns the total shift before each of a series' {@code gaps}, ascending, up to the last that is not zero. */
    public static List<BreakShift> accumulateShifts(List<List<Break>> gaps, TimeGrid grid, GapFill fill) {
        // Two long gaps can both have the shorter one between them.
        List<Break> breaks = gaps.stream()
                .flatMap(List::stream)
                .collect(ImmutableSortedSet.toImmutableSortedSet(Comparator.comparingLong((Break gap) -> gap.lastKey)))
                .asList();
        List<BreakShift> shifts = new ArrayList<>();
        for (int end = breaks.size(), start; end > 0; end = start) {
            start = findOutageStart(breaks, end);
            addOutageShifts(breaks.subList(start, end), grid, fill, shifts);
        }
        return shifts.stream().dropWhile(BreakShift::isZero).toList().reversed();
    }

    /** Stray readings connect any two gaps into one outage, and a side that is not long connects two shortened ones. */
    private static int findOutageStart(List<Break> breaks, int end) {
        int start = end - 1;
        boolean isShortened = breaks.get(start).isShortened;
        for (int i = start - 1; i >= 0; i--) {
            Break first = breaks.get(start);
            boolean isStray = first.adjacentSides.before.isStray();
            if (!isStray && (!isShortened || first.sides.before.isLong())) {
                break;
            }
            if (isStray || breaks.get(i).isShortened) {
                start = i;
                isShortened |= breaks.get(i).isShortened;
            }
        }
        return start;
    }

    /** Appends one shift for each gap of {@code outage} to {@code shifts}, which descend in time, unless it needs none. */
    private static void addOutageShifts(List<Break> outage, TimeGrid grid, GapFill fill, List<BreakShift> shifts) {
        Break first = outage.getFirst();
        Break last = outage.getLast();
        long endIndex = grid.getIndex(last.nextKey);
        long[] stepCounts = new long[outage.size()];
        long omittedCount = 0;
        for (int i = outage.size() - 1; i >= 0; i--) {
            long missingCount = grid.countMissing(outage.get(i).lastKey, outage.get(i).nextKey);
            omittedCount += missingCount - fill.getLength(missingCount);
            stepCounts[i] = endIndex - grid.getIndex(outage.get(i).lastKey) - omittedCount;
        }
        boolean usesAdjacentSides = first.adjacentSides.before.isLong() || last.adjacentSides.after.isLong();
        BreakSide before = (usesAdjacentSides ? first.adjacentSides : first.sides).before;
        BreakSide after = (usesAdjacentSides ? last.adjacentSides : last.sides).after;
        long gridStepCount = stepCounts[0] + omittedCount;
        BreakJoin join = (omittedCount == 0
                        ? BreakJoin.createLevelJoin(before, after, gridStepCount)
                        : BreakJoin.create(before, after, gridStepCount, fill))
                .fillPhases(before, stepCounts[0]);
        if (omittedCount == 0 && !join.changesLevel()) {
            return;
        }
        BreakShift later = shifts.isEmpty() ? null : shifts.getLast();
        for (int i = outage.size() - 1; i >= 0; i--) {
            Break gap = outage.get(i);
            BreakShift own = join.computeShift(i == 0 ? before : gap.adjacentSides.before, gap.lastKey, stepCounts[i]);
            shifts.add(
                    later == null
                            ? own
                            : own.addShift(
                                    later, later.getRise(endIndex, grid) - later.slope * (double) stepCounts[i]));
        }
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
        List<List<Break>> breaks = findBreakEnds(KeyRuns.of(series), grid, fill).stream()
                .map(endIndex -> Break.describeGaps(series, endIndex, grid, fill))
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

    private boolean isZero() {
        return slope == 0 && levels.stream().allMatch(level -> level == 0);
    }

    /** {@code rise} is the change of {@code later} from its own last reading to that of this shift. */
    private BreakShift addShift(BreakShift later, double rise) {
        double[] sums = new double[levels.size()];
        Arrays.setAll(sums, phase -> levels.get(phase) + later.levels.get(phase) + rise);
        return new BreakShift(lastKey, Doubles.asList(sums), slope + later.slope);
    }
}
