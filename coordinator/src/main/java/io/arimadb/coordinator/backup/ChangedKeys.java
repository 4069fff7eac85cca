package io.arimadb.coordinator.backup;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.List;

/** Finds the keys that an incremental backup replaces. */
public final class ChangedKeys {
    /** Bounds a scan's request and the backup's record. */
    private static final int MAX_RANGE_COUNT = 100_000;

    private ChangedKeys() {}

    /**
     * Returns keys that include those of all rows that were written or deleted after {@code baseVersion}. The change log is precise, but
     * reaches back only a few thousand commits. The manifest is coarse, but has no such limit. Each covers all changes, and so does their
     * intersection.
     */
    static KeyRangeSet findChangedKeys(TableSnapshot table, long baseVersion) {
        KeyRangeSet manifestKeys = findInManifest(table, baseVersion);
        return new KeyRangeSet(table.getRangesChangedSince(baseVersion).ranges().stream()
                        .flatMap(range -> manifestKeys.intersect(range).stream())
                        .toList())
                .coarsen(MAX_RANGE_COUNT);
    }

    /** Returns times that include those of all rows that were written or deleted after {@code baseVersion}. The result is not empty. */
    static KeyRangeSet findChangedTimes(TableSnapshot table, long baseVersion) {
        KeyRangeSet times = new KeyRangeSet(table.changeLog().entries().stream()
                .filter(entry -> entry.version() > baseVersion)
                .map(entry ->
                        new KeyRange(entry.times().firstTime(), entry.times().lastTime()))
                .toList());
        return times.isEmpty() || baseVersion < table.changeLog().baseVersion() ? KeyRangeSet.ALL : times;
    }

    /** A tombstone stays while it overlaps an earlier block. Elsewhere a deletion can have left no trace, so all other keys count as changed. */
    public static KeyRangeSet findInManifest(TableSnapshot table, long baseVersion) {
        List<KeyRange> earlierRanges = new ArrayList<>();
        List<KeyRange> changedRanges = new ArrayList<>();
        for (BlockEntry block : table.getBlocks()) {
            (block.commitOrder().version() > baseVersion ? changedRanges : earlierRanges).add(block.keyRange());
        }
        table.tombstones().asList().stream()
                .filter(tombstone -> tombstone.commitOrder().version() > baseVersion)
                .forEach(tombstone -> changedRanges.add(tombstone.range()));
        changedRanges.addAll(new KeyRangeSet(earlierRanges).subtractFrom(KeyRange.ALL));
        return new KeyRangeSet(changedRanges);
    }
}
