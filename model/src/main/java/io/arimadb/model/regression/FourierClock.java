package io.arimadb.model.regression;

import io.arimadb.model.readings.TimeGrid;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;

/** Converts times to <em>positions</em>: the intervals since the start of 1970 on the local clock. Fastest for consecutive grid times. Not thread-safe. */
final class FourierClock {

    private static final long MICROS_PER_SECOND = 1_000_000;

    private final TimeGrid grid;
    private final ZoneId zone;
    /** The indexes of other grids follow the local clock already. */
    private final boolean needsOffset;

    /** The zone's offset, in intervals, from {@link #offsetStartKey} up to {@link #offsetEndKey}. */
    private long offset;

    private long offsetStartKey;
    private long offsetEndKey;
    /** The grid time after that of {@link #lastPosition}. */
    private long nextKey = Long.MAX_VALUE;

    private long lastPosition;

    FourierClock(Design design) {
        grid = design.grid();
        zone = design.zone();
        needsOffset = grid.isEquallySpaced();
    }

    long computePosition(long key) {
        if (key == nextKey && key < offsetEndKey) {
            nextKey += grid.step();
            return ++lastPosition;
        }
        return lookUpPosition(key);
    }

    /** Writes the position modulo {@code cycleLength} of every {@code stride}th of {@code times}, from {@code first} up to {@code end}, to the same index of {@code phases}. */
    void computePhases(double[] times, int first, int stride, int end, int cycleLength, int[] phases) {
        long step = grid.step();
        for (int index = first; index < end; ) {
            int phase = Math.floorMod(lookUpPosition((long) times[index]), cycleLength);
            long key = nextKey;
            long endKey = needsOffset ? offsetEndKey : Long.MIN_VALUE;
            phases[index] = phase;
            for (index += stride; index < end && times[index] == (double) key && key < endKey; index += stride) {
                phase = phase + 1 < cycleLength ? phase + 1 : 0;
                phases[index] = phase;
                key += step;
            }
        }
    }

    /** Returns whether {@code rowCount} rows at distinct grid times from {@code firstKey} to {@code lastKey} have consecutive positions. */
    boolean isConsecutive(long firstKey, long lastKey, long rowCount) {
        long firstPosition = computePosition(firstKey);
        return (!needsOffset || grid.getKey(grid.getIndex(lastKey)) < offsetEndKey)
                && computePosition(lastKey) - firstPosition == rowCount - 1;
    }

    private long lookUpPosition(long key) {
        long index = grid.getIndex(key);
        if (!needsOffset) {
            return index;
        }
        long gridKey = grid.getKey(index);
        if (gridKey < offsetStartKey || gridKey >= offsetEndKey) {
            ZoneOffsetTransition next = zone.getRules().nextTransition(TimeGrid.toInstant(gridKey));
            offset = Math.floorDiv(TimeGrid.toLocalKey(gridKey, zone), grid.step()) - index;
            offsetStartKey = gridKey;
            offsetEndKey = next == null ? Long.MAX_VALUE : next.toEpochSecond() * MICROS_PER_SECOND;
        }
        nextKey = gridKey + grid.step();
        lastPosition = index + offset;
        return lastPosition;
    }
}
