package io.arimadb.coordinator.layout;

import com.google.common.collect.ImmutableList;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;

/**
 * The keys that changed at some times since one version of a table. It follows the table's change log, which a commit for each of
 * many series would overflow between two searches. Thread-safe.
 */
final class TrackedChanges {
    /** Closing the gaps between more ranges mostly adds other series in the same partitions. */
    private static final int MAX_RANGE_COUNT = 1024;

    static final long MAX_BYTE_COUNT = 40L * MAX_RANGE_COUNT;

    private final long firstVersion;
    private final TimeRange times;
    private long lastVersion;
    private KeyRangeSet keys = KeyRangeSet.EMPTY;

    TrackedChanges(long firstVersion, TimeRange times) {
        this.firstVersion = firstVersion;
        this.times = times;
        lastVersion = firstVersion;
    }

    /** Adds the changes up to {@code table}, unless it has been passed. */
    synchronized void advanceTo(TableSnapshot table) {
        if (table.version() > lastVersion) {
            keys = getChangedKeys(table).coarsen(MAX_RANGE_COUNT);
            lastVersion = table.version();
        }
    }

    /** Returns a superset of the keys in which {@code table} differs from the first version. */
    synchronized KeyRangeSet getChangedKeys(TableSnapshot table) {
        if (table.version() <= firstVersion) {
            return table.getRangesChangedSince(firstVersion, times);
        }
        return table.version() <= lastVersion
                ? keys
                : new KeyRangeSet(ImmutableList.<KeyRange>builder()
                        .addAll(keys.ranges())
                        .addAll(table.getRangesChangedSince(lastVersion, times).ranges())
                        .build());
    }
}
