package io.arimadb.model.series;

import com.google.common.primitives.ImmutableIntArray;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * The chunks of the default layout: the key space, halved until each interval holds at most {@link #MAX_ROW_COUNT} rows
 * or one key. A fit chooses its start on them whatever its own chunks are, and so does the sequential fit.
 */
public final class CanonicalTiles {
    public static final int MAX_ROW_COUNT = 1 << 20;

    /** The last key of each interval that has rows, ascending. */
    private final long[] lastKeys;

    private CanonicalTiles(long[] lastKeys) {
        this.lastKeys = lastKeys;
    }

    /** {@code keys} maps a row index to its key, in ascending order, for all rows of a table. */
    public static CanonicalTiles of(LongUnaryOperator keys, long rowCount) {
        LongStream.Builder lastKeys = LongStream.builder();
        addIntervals(keys, 0, rowCount, Long.MIN_VALUE, Long.MAX_VALUE, lastKeys);
        return new CanonicalTiles(lastKeys.build().toArray());
    }

    /** Returns the row counts of the tiles of a series that has all rows of its table, at consecutive keys from 0. */
    public static int[] countConsecutiveRows(long rowCount) {
        return of(LongUnaryOperator.identity(), rowCount).countRows(LongUnaryOperator.identity(), rowCount);
    }

    /** Returns the row counts of the non-empty tiles of a series of this table, whose keys are {@code keys}. */
    public int[] countRows(LongUnaryOperator keys, long rowCount) {
        ImmutableIntArray.Builder rowCounts = ImmutableIntArray.builder();
        long start = 0;
        for (long lastKey : lastKeys) {
            long end = findFirstAbove(keys, start, rowCount, lastKey);
            if (end > start) {
                rowCounts.add(Math.toIntExact(end - start));
            }
            start = end;
        }
        return rowCounts.build().toArray();
    }

    private static void addIntervals(
            LongUnaryOperator keys, long start, long end, long firstKey, long lastKey, LongStream.Builder lastKeys) {
        if (end - start > MAX_ROW_COUNT && firstKey != lastKey) {
            long middleKey = firstKey + ((lastKey - firstKey) >>> 1);
            long middle = findFirstAbove(keys, start, end, middleKey);
            addIntervals(keys, start, middle, firstKey, middleKey, lastKeys);
            addIntervals(keys, middle, end, middleKey + 1, lastKey, lastKeys);
        } else if (end > start) {
            lastKeys.add(lastKey);
        }
    }

    private static long findFirstAbove(LongUnaryOperator keys, long start, long end, long key) {
        long low = start;
        long high = end;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (keys.applyAsLong(middle) > key) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
