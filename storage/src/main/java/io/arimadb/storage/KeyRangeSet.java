package io.arimadb.storage;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of keys.
 *
 * @param ranges sorted, disjoint and not adjacent; the constructor sorts and merges its argument
 */
public record KeyRangeSet(List<KeyRange> ranges) implements KeySet {
    public static final KeyRangeSet EMPTY = of();
    public static final KeyRangeSet ALL = of(KeyRange.ALL);

    private static final int MIN_BUCKET_BITS = 8;
    private static final int MAX_BUCKET_BITS = 14;

    public KeyRangeSet {
        List<KeyRange> merged = new ArrayList<>();
        for (KeyRange range : ImmutableList.sortedCopyOf(Comparator.comparingLong(KeyRange::firstKey), ranges)) {
            boolean isConnected = !merged.isEmpty()
                    && (merged.getLast().overlaps(range) || merged.getLast().lastKey() + 1 == range.firstKey());
            merged.add(isConnected ? merged.removeLast().span(range) : range);
        }
        ranges = List.copyOf(merged);
    }

    public static KeyRangeSet of(KeyRange... ranges) {
        return new KeyRangeSet(List.of(ranges));
    }

    public static KeyRangeSet ofKeys(LongStream keys) {
        long[] sortedKeys = keys.toArray();
        Arrays.sort(sortedKeys);
        List<KeyRange> runs = new ArrayList<>();
        for (int start = 0, end = 1; start < sortedKeys.length; start = end++) {
            while (end < sortedKeys.length && Long.compareUnsigned(sortedKeys[end] - sortedKeys[end - 1], 1) <= 0) {
                end++;
            }
            runs.add(new KeyRange(sortedKeys[start], sortedKeys[end - 1]));
        }
        return new KeyRangeSet(runs);
    }

    /**
     * Returns at most {@code maxRangeCount} ranges that cover the first {@code count} keys, which lie in {@code extent} in any
     * order. Ranges are at least 1/256 of the extent apart, or 1/16,384 for that many keys.
     */
    public static KeyRangeSet coverKeys(long[] keys, int count, KeyRange extent, int maxRangeCount) {
        int bucketBits = Math.clamp(IntMath.log2(count, RoundingMode.FLOOR), MIN_BUCKET_BITS, MAX_BUCKET_BITS);
        int shift =
                Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(extent.lastKey() - extent.firstKey()) - bucketBits);
        LongSummaryStatistics[] buckets = new LongSummaryStatistics[1 << bucketBits];
        Arrays.setAll(buckets, _ -> new LongSummaryStatistics());
        for (int i = 0; i < count; i++) {
            buckets[(int) ((keys[i] - extent.firstKey()) >>> shift)].accept(keys[i]);
        }
        List<KeyRange> ranges = new ArrayList<>();
        for (int i = 0; i < buckets.length; i++) {
            if (buckets[i].getCount() > 0) {
                KeyRange range = new KeyRange(buckets[i].getMin(), buckets[i].getMax());
                ranges.add(
                        i > 0 && buckets[i - 1].getCount() > 0
                                ? ranges.removeLast().span(range)
                                : range);
            }
        }
        return new KeyRangeSet(ranges).coarsen(maxRangeCount);
    }

    @Override
    public @Nullable KeyRange findFirstRange(KeyRange bounds) {
        int index = KeyRange.findStartIndex(ranges, bounds);
        return index < ranges.size() ? ranges.get(index).intersect(bounds).orElse(null) : null;
    }

    @Override
    public KeyRangeSet decodeOrdinals(KeyCodec codec) {
        return codec.decodeOrdinals(ranges);
    }

    @Override
    public TimeRange spanTimes(KeyCodec codec) {
        return ranges.stream().map(codec::decodeRange).reduce(TimeRange::span).orElseThrow();
    }

    @Override
    public boolean isEmpty() {
        return ranges.isEmpty();
    }

    public boolean contains(long key) {
        return overlaps(new KeyRange(key, key));
    }

    @Override
    public boolean overlaps(KeyRange range) {
        int index = KeyRange.findStartIndex(ranges, range);
        return index < ranges.size() && ranges.get(index).overlaps(range);
    }

    public boolean encloses(KeyRange range) {
        int index = KeyRange.findStartIndex(ranges, range);
        return index < ranges.size() && ranges.get(index).encloses(range);
    }

    /** Returns the parts of {@code range} that are not in this set, in key order. */
    public List<KeyRange> subtractFrom(KeyRange range) {
        List<KeyRange> parts = new ArrayList<>(1);
        long firstKey = range.firstKey();
        for (int index = KeyRange.findStartIndex(ranges, range);
                index < ranges.size() && ranges.get(index).overlaps(range);
                index++) {
            KeyRange excluded = ranges.get(index);
            if (firstKey < excluded.firstKey()) {
                parts.add(new KeyRange(firstKey, excluded.firstKey() - 1));
            }
            if (excluded.lastKey() >= range.lastKey()) {
                return parts;
            }
            firstKey = excluded.lastKey() + 1;
        }
        parts.add(new KeyRange(firstKey, range.lastKey()));
        return parts;
    }

    /** Returns the parts of this set that are in {@code range}, in key order. */
    public List<KeyRange> intersect(KeyRange range) {
        return Lists.transform(
                ranges.subList(KeyRange.findStartIndex(ranges, range), KeyRange.findEndIndex(ranges, range)),
                part -> part.intersect(range).orElseThrow());
    }

    /** Returns a superset of at most {@code maxRangeCount} ranges, by closing the shortest gaps. */
    public KeyRangeSet coarsen(int maxRangeCount) {
        if (ranges.size() <= maxRangeCount) {
            return this;
        }
        List<KeyRange> covering = new ArrayList<>(ranges);
        subtractFrom(ranges.getFirst().span(ranges.getLast())).stream()
                .sorted(Comparator.comparingDouble(KeyRange::countKeys))
                .limit((long) ranges.size() - maxRangeCount)
                .forEach(covering::add);
        return new KeyRangeSet(covering);
    }
}
