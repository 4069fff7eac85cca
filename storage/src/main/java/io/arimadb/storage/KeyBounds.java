package io.arimadb.storage;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The least and the greatest of some keys in two orders. Consecutive parts of a file that is sorted in either order have disjoint bounds in it,
 * even though their ranges of packed keys overlap.
 *
 * @param byTime positions in the order of time and then of ordinal
 * @param bySeries positions in the order of ordinal and then of time
 */
public record KeyBounds(KeyRange byTime, KeyRange bySeries) {
    public static final KeyBounds ALL = new KeyBounds(KeyRange.ALL, KeyRange.ALL);

    /** Returns the bounds of the first {@code count} keys, of which there is at least one. */
    public static KeyBounds ofKeys(long[] keys, int count, KeyCodec codec) {
        long minByTime = Long.MAX_VALUE;
        long maxByTime = Long.MIN_VALUE;
        long minBySeries = Long.MAX_VALUE;
        long maxBySeries = Long.MIN_VALUE;
        int ordinalBitCount = codec.ordinalBitCount();
        for (int index = 0; index < count; index++) {
            long byTime = codec.decodeUnit(keys[index]) << ordinalBitCount | codec.decodeOrdinal(keys[index]);
            long bySeries = Long.rotateRight(byTime ^ Long.MIN_VALUE, ordinalBitCount) ^ Long.MIN_VALUE;
            minByTime = Math.min(minByTime, byTime);
            maxByTime = Math.max(maxByTime, byTime);
            minBySeries = Math.min(minBySeries, bySeries);
            maxBySeries = Math.max(maxBySeries, bySeries);
        }
        return new KeyBounds(new KeyRange(minByTime, maxByTime), new KeyRange(minBySeries, maxBySeries));
    }

    public boolean mayShareKey(KeyBounds other) {
        return byTime.overlaps(other.byTime) && bySeries.overlaps(other.bySeries);
    }

    /** Returns the indexes of those {@code bounds} that {@linkplain #mayShareKey may share a key} with another. The parts of a sorted input need no pairwise test. */
    public static IntStream findOverlappingIndexes(List<KeyBounds> bounds) {
        BitSet candidates = findOverlaps(Lists.transform(bounds, KeyBounds::byTime));
        candidates.and(findOverlaps(Lists.transform(bounds, KeyBounds::bySeries)));
        int[] indexes = candidates.stream().toArray();
        return Arrays.stream(indexes)
                .filter(index -> Arrays.stream(indexes)
                        .anyMatch(other -> other != index && bounds.get(index).mayShareKey(bounds.get(other))));
    }

    private static BitSet findOverlaps(List<KeyRange> ranges) {
        BitSet overlapping = new BitSet();
        // Of the earlier ranges, the one that ends last.
        int longestIndex = -1;
        for (int index : IntStream.range(0, ranges.size())
                .boxed()
                .sorted(Comparator.comparingLong(index -> ranges.get(index).firstKey()))
                .toList()) {
            if (longestIndex >= 0 && ranges.get(index).overlaps(ranges.get(longestIndex))) {
                overlapping.set(index);
                overlapping.set(longestIndex);
            }
            if (longestIndex < 0
                    || ranges.get(index).lastKey() > ranges.get(longestIndex).lastKey()) {
                longestIndex = index;
            }
        }
        return overlapping;
    }

    /** Returns the first and the last time of the keys. */
    public TimeRange getTimes(KeyCodec codec) {
        return new TimeRange(
                (byTime.firstKey() >> codec.ordinalBitCount()) * codec.timeStep(),
                (byTime.lastKey() >> codec.ordinalBitCount()) * codec.timeStep());
    }

    /** Returns the least and the greatest ordinal of the keys. */
    public RankRange getOrdinals(KeyCodec codec) {
        return new RankRange(getOrdinal(bySeries.firstKey(), codec), getOrdinal(bySeries.lastKey(), codec));
    }

    private static long getOrdinal(long position, KeyCodec codec) {
        return Long.rotateLeft(position ^ Long.MIN_VALUE, codec.ordinalBitCount()) & (codec.getMaxSeriesCount() - 1);
    }
}
