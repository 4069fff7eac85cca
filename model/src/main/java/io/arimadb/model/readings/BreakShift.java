package io.arimadb.model.readings;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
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

        /** Whether only stray readings separate it from the previous long gap, whose sides then show the same jump. */
        private final boolean continuesOutage;

        private final BreakSide before;
        private final BreakSide after;

        /** @param readings reaching {@link #getSideLength} readings past {@code endIndex} on each side, or to the end of the series */
        public Break(Readings readings, int endIndex, TimeGrid grid, GapFill fill) {
            lastKey = readings.keys()[endIndex - 1];
            nextKey = readings.keys()[endIndex];
            isShortened = fill.isBreak(grid.countMissing(lastKey, nextKey));
            long[] keys = readings.keys();
            continuesOutage = IntStream.range(Math.max(1, endIndex - getSideLength(fill) / 16), endIndex)
                    .anyMatch(i -> fill.canShift(grid.countMissing(keys[i - 1], keys[i])));
            before = BreakSide.describe(readings, endIndex - 1, -1, grid, fill);
            after = BreakSide.describe(readings, endIndex, 1, grid, fill);
        }

        public static int getSideLength(GapFill fill) {
            return BreakSide.getWideCount(fill);
        }

        public static long estimateBytes(GapFill fill) {
            return 512 + 4L * Double.BYTES * fill.getPeriod();
        }
    }

    /** Returns the index of each reading that ends a gap for which {@link GapFill#canShift} holds. */
    public static List<Integer> findBreakEnds(KeyRuns keys, TimeGrid grid, GapFill fill) {
        List<Integer> endIndexes = new ArrayList<>();
        GapLayout.visitGaps(keys, grid, null, (endIndex, missingCount) -> {
            if (fill.canShift(missingCount)) {
                endIndexes.add(endIndex);
            }
        });
        return endIndexes;
    }

    /** Returns the total shift before each of a series' {@code breaks}, ascending, up to the last that is not zero. */
    public static List<BreakShift> accumulateShifts(List<Break> breaks, TimeGrid grid, GapFill fill) {
        List<BreakShift> shifts = new ArrayList<>();
        for (int end = breaks.size(), start; end > 0; end = start) {
            start = end - 1;
            if (!breaks.get(start).isShortened) {
                addJumpShift(breaks.get(start), grid, fill, shifts);
                continue;
            }
            for (int i = start - 1; i >= 0 && !breaks.get(start).before.isLong(); i--) {
                start = breaks.get(i).isShortened ? i : start;
            }
            addOutageShifts(
                    breaks.subList(start, end).stream()
                            .filter(gap -> gap.isShortened)
                            .toList(),
                    grid,
                    fill,
                    shifts);
        }
        return shifts.stream().dropWhile(BreakShift::isZero).toList().reversed();
    }

    /** Appends a shift to {@code shifts}, which descend in time, if {@code gap} has a jump. */
    private static void addJumpShift(Break gap, TimeGrid grid, GapFill fill, List<BreakShift> shifts) {
        double jump = BreakJoin.measureJump(gap.before, gap.after, grid.countMissing(gap.lastKey, gap.nextKey) + 1);
        if (jump == 0 || gap.continuesOutage) {
            return;
        }
        BreakShift later = shifts.isEmpty() ? null : shifts.getLast();
        BreakShift own = new BreakShift(gap.lastKey, Collections.nCopies(fill.getPeriod(), jump), 0);
        shifts.add(later == null ? own : own.addShift(later, later.getRise(grid.getIndex(gap.lastKey), grid)));
    }

    /** Appends one shift for each break of {@code outage} to {@code shifts}, which descend in time. */
    private static void addOutageShifts(List<Break> outage, TimeGrid grid, GapFill fill, List<BreakShift> shifts) {
        BreakShift later = shifts.isEmpty() ? null : shifts.getLast();
        long endIndex = grid.getIndex(outage.getLast().nextKey);
        BreakJoin join = BreakJoin.create(
                outage.getFirst().before,
                outage.getLast().after,
                endIndex - grid.getIndex(outage.getFirst().lastKey),
                fill);
        long omittedCount = 0;
        for (Break next : outage.reversed()) {
            long missingCount = grid.countMissing(next.lastKey, next.nextKey);
            omittedCount += missingCount - fill.getLength(missingCount);
            long stepCount = endIndex - grid.getIndex(next.lastKey) - omittedCount;
            BreakShift own = join.computeShift(next.before, next.lastKey, stepCount);
            shifts.add(
                    later == null
                            ? own
                            : own.addShift(later, later.getRise(endIndex, grid) - later.slope * (double) stepCount));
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
        List<Break> breaks = findBreakEnds(KeyRuns.of(series), grid, fill).stream()
                .map(endIndex -> new Break(series, endIndex, grid, fill))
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
