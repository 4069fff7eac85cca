package io.arimadb.coordinator.catalog;

import com.google.common.collect.Lists;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.List;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * The key ranges that a table's recent versions wrote or deleted.
 *
 * @param baseVersion every change after this version is in {@code entries}
 */
public record ChangeLog(long baseVersion, PVector<Entry> entries) {
    static final ChangeLog EMPTY = new ChangeLog(0, TreePVector.empty());
    static final int MAX_ENTRY_COUNT = 4096;

    /** One range that {@code version} changed. */
    public record Entry(long version, KeyRange range) {}

    ChangeLog addRanges(long version, List<KeyRange> ranges) {
        PVector<Entry> extended =
                entries.plusAll(Lists.transform(new KeyRangeSet(ranges).ranges(), range -> new Entry(version, range)));
        long newBaseVersion = baseVersion;
        while (extended.size() > MAX_ENTRY_COUNT) {
            newBaseVersion = extended.get(0).version();
            extended = extended.minus(0);
        }
        return new ChangeLog(newBaseVersion, extended);
    }

    KeyRangeSet getRangesChangedSince(long olderVersion) {
        if (olderVersion < baseVersion) {
            return KeyRangeSet.ALL;
        }
        List<KeyRange> ranges = new ArrayList<>();
        for (int index = entries.size() - 1; index >= 0 && entries.get(index).version() > olderVersion; index--) {
            ranges.add(entries.get(index).range());
        }
        return new KeyRangeSet(ranges);
    }
}
