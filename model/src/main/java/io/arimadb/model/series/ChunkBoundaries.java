package io.arimadb.model.series;

import com.google.common.primitives.ImmutableIntArray;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * The chunks of a table: the key space, halved until each interval holds at most the cluster's {@code chunkRows} rows or one
 * key. The sequential fit derives those of the default size from the keys, since they are a long series' {@link ReferenceSeries}.
 */
public final class ChunkBoundaries {
    public static final int DEFAULT_CHUNK_ROWS = 1 << 20;

    /** The last key of each interval that has rows, ascending. */
    private final long[] lastKeys;

    public ChunkBoundaries(long[] lastKeys) {
        this.lastKeys = lastKeys;
    }

    /** {@code keys} maps a row index to its key, in ascending order, for all rows of a table. */
    public static ChunkBoundaries of(LongUnaryOperator keys, long rowCount, int chunkRows) {
        LongStream.Builder lastKeys = LongStream.builder();
        addIntervals(keys, 0, rowCount, Long.MIN_VALUE, Long.MAX_VALUE, chunkRows, lastKeys);
        return new ChunkBoundaries(lastKeys.build().toArray());
    }

    /** Returns the chunks of a table whose ascending keys are the first {@code rowCount} of {@code keys}. */
    public static ChunkBoundaries of(long[] keys, int rowCount, int chunkRows) {
        return of(row -> keys[(int) row], rowCount, chunkRows);
    }

    /** Returns those chunks for the default chunk size. */
    public static ChunkBoundaries ofDefaultSize(long[] keys, int rowCount) {
        return of(keys, rowCount, DEFAULT_CHUNK_ROWS);
    }

    /** Returns the row counts of the chunks of a series that has all rows of its table, at consecutive keys from 0. */
    public static int[] countConsecutiveRows(long rowCount, int chunkRows) {
        return of(LongUnaryOperator.identity(), rowCount, chunkRows).countRows(LongUnaryOperator.identity(), rowCount);
    }

    /** Returns the row counts of the non-empty chunks of a series of this table, whose keys are {@code keys}. */
    public int[] countRows(long[] keys) {
        return countRows(row -> keys[(int) row], keys.length);
    }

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
            LongUnaryOperator keys,
            long start,
            long end,
            long firstKey,
            long lastKey,
            int chunkRows,
            LongStream.Builder lastKeys) {
        if (end - start > chunkRows && firstKey != lastKey) {
            long middleKey = firstKey + ((lastKey - firstKey) >>> 1);
            long middle = findFirstAbove(keys, start, end, middleKey);
            addIntervals(keys, start, middle, firstKey, middleKey, chunkRows, lastKeys);
            addIntervals(keys, middle, end, middleKey + 1, lastKey, chunkRows, lastKeys);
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
