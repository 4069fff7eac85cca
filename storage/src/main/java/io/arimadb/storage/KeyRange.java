package io.arimadb.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Optional;

/** A non-empty interval of keys. Both bounds are inclusive. */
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
}
