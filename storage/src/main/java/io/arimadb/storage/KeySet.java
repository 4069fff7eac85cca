package io.arimadb.storage;

import org.jspecify.annotations.Nullable;

/** An immutable set of keys that can be searched without a list of its ranges. */
public sealed interface KeySet permits KeyRangeSet, SeriesKeys {
    /** Returns consecutive members that start with the smallest one in {@code bounds} and lie within it, or null if it has none. */
    @Nullable
    KeyRange findFirstRange(KeyRange bounds);

    /** Returns exactly the ordinals of the members. */
    KeyRangeSet decodeOrdinals(KeyCodec codec);

    /** Returns a range that encloses the times of the members, of which there must be one. */
    TimeRange spanTimes(KeyCodec codec);

    /** As {@link #findFirstRange}, for the part of {@code bounds} after {@code key}, which is not before it. */
    default @Nullable KeyRange findRangeAfter(long key, KeyRange bounds) {
        return key < bounds.lastKey() ? findFirstRange(new KeyRange(key + 1, bounds.lastKey())) : null;
    }

    default boolean overlaps(KeyRange range) {
        return findFirstRange(range) != null;
    }

    default boolean isEmpty() {
        return !overlaps(KeyRange.ALL);
    }
}
