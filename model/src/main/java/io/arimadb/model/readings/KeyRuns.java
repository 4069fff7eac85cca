package io.arimadb.model.readings;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Objects;

/**
 * Ascending keys as runs at one spacing, so that work on a regular series costs what its gaps cost. The arrays are never changed.
 *
 * @param step the distance between the keys within a run
 * @param firstRows the row at which each run starts, and then the number of rows
 */
public record KeyRuns(long step, long[] firstKeys, int[] firstRows) {
    private static final int STEP_SAMPLE_COUNT = 9;

    /** Reads keys in constant time if each row is near the one before. Not thread-safe. */
    public final class Cursor {
        private int run;

        public int getCount() {
            return getRowCount();
        }

        public long getKey(int row) {
            moveTo(row);
            return getKeyInRun(run, row);
        }

        /** Returns the first row after {@code row} that is not known to be {@code spacing} after its predecessor. */
        public int skipSpacing(int row, long spacing) {
            moveTo(row);
            return spacing == step ? firstRows[run + 1] : row + 1;
        }

        /** Returns the first row after {@code row} that is not known to be one grid time after its predecessor. */
        public int skipRegularRows(int row, TimeGrid grid) {
            return grid.isEquallySpaced() ? skipSpacing(row, grid.step()) : row + 1;
        }

        private void moveTo(int row) {
            while (row < firstRows[run]) {
                run--;
            }
            while (row >= firstRows[run + 1]) {
                run++;
            }
        }
    }

    /** Collects runs in order. */
    public static final class Builder {
        private final long step;
        private long[] firstKeys = {};
        private int[] firstRows = {0};
        private int runCount;

        public Builder(long step) {
            this.step = step;
        }

        public void addRun(long firstKey, int rowCount) {
            firstKeys = Longs.ensureCapacity(firstKeys, runCount + 1, runCount);
            firstRows = Ints.ensureCapacity(firstRows, runCount + 2, runCount);
            firstKeys[runCount] = firstKey;
            firstRows[runCount + 1] = firstRows[runCount] + rowCount;
            runCount++;
        }

        public KeyRuns build() {
            return new KeyRuns(step, Arrays.copyOf(firstKeys, runCount), Arrays.copyOf(firstRows, runCount + 1));
        }
    }

    /** The step is the median of a few spacings. */
    public static KeyRuns of(Readings readings) {
        long[] keys = readings.keys();
        long[] spacings = new long[STEP_SAMPLE_COUNT];
        for (int i = 0; i < spacings.length && readings.count() > 1; i++) {
            int row = (int) ((readings.count() - 1L) * i / spacings.length);
            spacings[i] = keys[row + 1] - keys[row];
        }
        Arrays.sort(spacings);
        long step = spacings[spacings.length / 2];
        // Each row may start a run, and growing arrays would then take three times the memory of the result.
        int runCount = 0;
        for (int row = 0; row < readings.count(); row = findRunEnd(readings, row, step)) {
            runCount++;
        }
        long[] firstKeys = new long[runCount];
        int[] firstRows = new int[runCount + 1];
        for (int run = 0; run < runCount; run++) {
            firstKeys[run] = keys[firstRows[run]];
            firstRows[run + 1] = findRunEnd(readings, firstRows[run], step);
        }
        return new KeyRuns(step, firstKeys, firstRows);
    }

    private static int findRunEnd(Readings readings, int firstRow, long step) {
        long[] keys = readings.keys();
        int end = firstRow + 1;
        while (end < readings.count() && keys[end] - keys[end - 1] == step) {
            end++;
        }
        return end;
    }

    /** Moves the numbers among the first {@code slotCount} of {@code slots} to its start, and returns their keys. NaN is an empty slot. */
    public static KeyRuns compactSlots(long firstKey, long step, double[] slots, int slotCount) {
        Builder runs = new Builder(step);
        for (int start = 0, rowCount = 0; start < slotCount; start++) {
            int end = findEmptySlot(slots, start, slotCount);
            if (end > start) {
                System.arraycopy(slots, start, slots, rowCount, end - start);
                runs.addRun(firstKey + start * step, end - start);
                rowCount += end - start;
                start = end;
            }
        }
        return runs.build();
    }

    public static KeyRuns createProgression(long firstKey, long step, int rowCount) {
        return new KeyRuns(step, new long[] {firstKey}, new int[] {0, rowCount});
    }

    public int getRowCount() {
        return firstRows[firstKeys.length];
    }

    public long getKey(int row) {
        return getKeyInRun(findRun(row), row);
    }

    public long[] readKeys(int firstRow, int count) {
        Objects.checkFromIndexSize(firstRow, count, getRowCount());
        long[] keys = new long[count];
        for (int run = findRun(firstRow), index = 0; index < count; run++) {
            int end = Math.min(count, firstRows[run + 1] - firstRow);
            for (long key = getKeyInRun(run, firstRow + index); index < end; key += step) {
                keys[index++] = key;
            }
        }
        return keys;
    }

    /** Pairs the keys with the first elements of {@code values}. */
    public Readings toReadings(double[] values) {
        return new Readings(readKeys(0, getRowCount()), values, getRowCount());
    }

    /** Requires at least one row, distinct keys and finite values, the last of which is {@code lastValue}. */
    public ReadingStatistics describeReadings(double lastValue) {
        int rowCount = getRowCount();
        long minimumStep = rowCount > firstKeys.length ? step : Long.MAX_VALUE;
        long maximumStep = rowCount > firstKeys.length ? step : 0;
        for (int run = 1; run < firstKeys.length; run++) {
            long distance = Readings.getDistance(getKeyInRun(run - 1, firstRows[run] - 1), firstKeys[run]);
            minimumStep = Math.min(minimumStep, distance);
            maximumStep = Math.max(maximumStep, distance);
        }
        Reading last = new Reading(getKey(rowCount - 1), lastValue);
        return new ReadingStatistics(
                rowCount, firstKeys[0], last, minimumStep, maximumStep, Occurrences.NONE, Occurrences.NONE);
    }

    public Cursor createCursor() {
        return new Cursor();
    }

    private static int findEmptySlot(double[] slots, int start, int end) {
        for (int slot = start; slot < end; slot++) {
            if (Double.isNaN(slots[slot])) {
                return slot;
            }
        }
        return end;
    }

    private int findRun(int row) {
        int index = Arrays.binarySearch(firstRows, row);
        return index >= 0 ? index : -index - 2;
    }

    private long getKeyInRun(int run, int row) {
        return firstKeys[run] + (row - firstRows[run]) * step;
    }
}
