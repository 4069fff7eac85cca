package io.arimadb.coordinator.layout;

import com.google.common.collect.Lists;
import com.google.common.primitives.UnsignedLong;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.KeyGrid;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Halves the key space until each interval holds at most {@code chunkRows} rows or one key. The result depends on the
 * keys alone, not on the earlier plan that it starts from or on the intervals that it happens to count.
 *
 * @param keyExtent encloses all keys of the table
 * @param storedRowCount an upper bound of the table's row count
 * @param counter returns the exact row count of each interval of some grids
 */
record ChunkPlanner(int chunkRows, KeyRange keyExtent, long storedRowCount, Function<List<KeyGrid>, long[]> counter) {
    static final int MAX_CHUNK_COUNT = 1 << 17;
    /** The plan of an empty table. */
    static final List<CountedInterval> EMPTY_PLAN = List.of(new CountedInterval(KeyRange.ALL, 0));
    /** Finds a dense range beside far outliers in few rounds. */
    private static final int MIN_INTERVALS_PER_ROUND = 64;

    /** Those of some sorted, disjoint intervals from {@code firstIndex} up to {@code endIndex}. */
    private record Counts(long[] firstKeys, long[] firstRowIndexes, int firstIndex, int endIndex) {
        Counts slice(int newFirstIndex, int newEndIndex) {
            return new Counts(firstKeys, firstRowIndexes, newFirstIndex, newEndIndex);
        }
    }

    /**
     * Returns intervals that partition the key space, empty ones included.
     *
     * @param changedKeys covers all rows that differ from those of {@code earlierPlan}
     */
    List<CountedInterval> updatePlan(List<CountedInterval> earlierPlan, KeyRangeSet changedKeys) {
        List<CountedInterval> counted = new ArrayList<>();
        List<CountedInterval> estimated = new ArrayList<>();
        long addedRowCount = Math.max(0, storedRowCount - sumRowCounts(earlierPlan));
        for (CountedInterval interval : earlierPlan) {
            (changedKeys.overlaps(interval.range()) ? estimated : counted).add(interval);
        }
        estimated.removeIf(interval -> !interval.range().overlaps(keyExtent));
        int changedCount = estimated.size();
        estimated.replaceAll(
                interval -> new CountedInterval(interval.range(), interval.rowCount() + addedRowCount / changedCount));
        for (int round = 0; !estimated.isEmpty(); round++) {
            int minimumSplit = round == 0 ? 1 : Math.ceilDiv(MIN_INTERVALS_PER_ROUND, estimated.size());
            List<KeyGrid> grids =
                    List.copyOf(Lists.transform(estimated, interval -> createGrid(interval, minimumSplit)));
            estimated.clear();
            List<KeyRange> ranges = ChunkMessages.listIntervals(grids);
            long[] rowCounts = counter.apply(grids);
            for (int i = 0; i < rowCounts.length; i++) {
                (isLeaf(ranges.get(i), rowCounts[i]) ? counted : estimated)
                        .add(new CountedInterval(ranges.get(i), rowCounts[i]));
            }
            checkChunkCount(sumRowCounts(counted) + sumRowCounts(estimated));
        }
        counted.removeIf(interval -> interval.rowCount() == 0);
        counted.sort(Comparator.comparingLong(interval -> interval.range().firstKey()));
        List<CountedInterval> plan = new ArrayList<>();
        long[] firstKeys = new long[counted.size()];
        long[] firstRowIndexes = new long[counted.size() + 1];
        for (int i = 0; i < counted.size(); i++) {
            firstKeys[i] = counted.get(i).range().firstKey();
            firstRowIndexes[i + 1] = firstRowIndexes[i] + counted.get(i).rowCount();
        }
        addLeaves(KeyRange.ALL, new Counts(firstKeys, firstRowIndexes, 0, counted.size()), plan);
        return plan;
    }

    static long sumRowCounts(List<CountedInterval> intervals) {
        long rowCount = 0;
        for (CountedInterval interval : intervals) {
            rowCount += interval.rowCount();
        }
        return rowCount;
    }

    /** Covers the interval's keys with the widest aligned intervals that would be leaves if the keys were uniform. */
    private KeyGrid createGrid(CountedInterval interval, int minimumSplit) {
        KeyRange keys = interval.range().intersect(keyExtent).orElseThrow();
        double splitCount = Math.clamp((double) interval.rowCount() / chunkRows, minimumSplit, MAX_CHUNK_COUNT);
        double keyCount =
                UnsignedLong.fromLongBits(keys.lastKey() - keys.firstKey()).doubleValue() + 1;
        int widthLog2 = Math.clamp(Math.getExponent(keyCount / splitCount), 0, Long.SIZE - 1);
        long firstIndex = keys.firstKey() >> widthLog2;
        return KeyGrid.newBuilder()
                .setFirstKey(firstIndex << widthLog2)
                .setWidthLog2(widthLog2)
                .setIntervalCount(Math.toIntExact((keys.lastKey() >> widthLog2) - firstIndex + 1))
                .build();
    }

    private boolean isLeaf(KeyRange range, long rowCount) {
        return rowCount <= chunkRows || range.firstKey() == range.lastKey();
    }

    /** {@code counts} has the intervals inside {@code range}; none of them needs halving. */
    private void addLeaves(KeyRange range, Counts counts, List<CountedInterval> plan) {
        long rowCount = counts.firstRowIndexes[counts.endIndex] - counts.firstRowIndexes[counts.firstIndex];
        if (isLeaf(range, rowCount)) {
            plan.add(new CountedInterval(range, rowCount));
            return;
        }
        long middleKey = range.firstKey() + ((range.lastKey() - range.firstKey()) >>> 1);
        int found = Arrays.binarySearch(counts.firstKeys, counts.firstIndex, counts.endIndex, middleKey + 1);
        int middleIndex = found >= 0 ? found : -found - 1;
        addLeaves(new KeyRange(range.firstKey(), middleKey), counts.slice(counts.firstIndex, middleIndex), plan);
        addLeaves(new KeyRange(middleKey + 1, range.lastKey()), counts.slice(middleIndex, counts.endIndex), plan);
    }

    private void checkChunkCount(long rowCount) {
        long minimumChunkRows = Math.ceilDiv(rowCount, MAX_CHUNK_COUNT);
        if (chunkRows < minimumChunkRows) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the table has %s rows, and a cluster with --chunk-rows %s fits at most %s; back it up and restore it into a cluster with --chunk-rows %s or more"
                            .formatted(rowCount, chunkRows, (long) chunkRows * MAX_CHUNK_COUNT, minimumChunkRows));
        }
    }
}
