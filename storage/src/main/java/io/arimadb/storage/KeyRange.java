package io.arimadb.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.UnsignedLong;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A non-empty interval of storage keys. Both bounds are inclusive. {@link KeyCodec} converts it to times. */
public record KeyRange(long firstKey, long lastKey) {
    public static final KeyRange ALL = new KeyRange(Long.MIN_VALUE, Long.MAX_VALUE);

    public KeyRange {
        checkArgument(firstKey <= lastKey, "firstKey %s exceeds lastKey %s", firstKey, lastKey);
    }

    public boolean contains(long key) {
        return firstKey <= key && key <= lastKey;
    }

    public boolean encloses(KeyRange other) {
        return firstKey <= other.firstKey && other.lastKey <= lastKey;
    }

    public boolean overlaps(KeyRange other) {
        return firstKey <= other.lastKey && other.firstKey <= lastKey;
    }

    public Optional<KeyRange> intersect(KeyRange other) {
        return overlaps(other)
                ? Optional.of(new KeyRange(Math.max(firstKey, other.firstKey), Math.min(lastKey, other.lastKey)))
                : Optional.empty();
    }

    /** Returns the smallest range that encloses this range and {@code other}. */
    public KeyRange span(KeyRange other) {
        return new KeyRange(Math.min(firstKey, other.firstKey), Math.max(lastKey, other.lastKey));
    }

    /** Returns the index of the first of the sorted, disjoint {@code ranges} that does not lie before {@code range}. */
    public static int findStartIndex(List<KeyRange> ranges, KeyRange range) {
        return countLeading(ranges, candidate -> candidate.lastKey < range.firstKey);
    }

    /** Returns the index of the first of the sorted, disjoint {@code ranges} that lies after {@code range}. */
    public static int findEndIndex(List<KeyRange> ranges, KeyRange range) {
        return countLeading(ranges, candidate -> candidate.firstKey <= range.lastKey);
    }

    /** Returns the number of keys, which can exceed a long. */
    public double countKeys() {
        return UnsignedLong.fromLongBits(lastKey - firstKey).doubleValue() + 1;
    }

    private static int countLeading(List<KeyRange> ranges, Predicate<KeyRange> isLeading) {
        int low = 0;
        int high = ranges.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isLeading.test(ranges.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
