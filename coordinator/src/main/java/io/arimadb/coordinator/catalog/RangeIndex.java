package io.arimadb.coordinator.catalog;

import io.arimadb.storage.KeyRange;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A growing collection of key ranges with logarithmic queries. Unlike a {@code KeyRangeSet}, it does not merge
 * neighbours, so it tells whether one single range encloses another.
 */
final class RangeIndex {
    /** No stored range encloses another, so the last keys ascend with the first keys. */
    private final NavigableMap<Long, Long> lastKeysByFirstKey = new TreeMap<>();

    void addRange(KeyRange range) {
        if (!encloses(range)) {
            Map.Entry<Long, Long> next;
            while ((next = lastKeysByFirstKey.ceilingEntry(range.firstKey())) != null
                    && next.getValue() <= range.lastKey()) {
                lastKeysByFirstKey.remove(next.getKey());
            }
            lastKeysByFirstKey.put(range.firstKey(), range.lastKey());
        }
    }

    boolean encloses(KeyRange range) {
        Map.Entry<Long, Long> candidate = lastKeysByFirstKey.floorEntry(range.firstKey());
        return candidate != null && candidate.getValue() >= range.lastKey();
    }
}
