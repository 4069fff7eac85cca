package io.arimadb.coordinator.catalog;

import com.google.common.collect.Lists;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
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

    /** More ranges are coarsened, so that scattered corrections do not displace the whole log. */
    private static final int MAX_ADDED_COUNT = 1024;

    /** A statement on a table of many series reads each range of times separately. */
    private static final int MAX_TIME_RANGE_COUNT = 16;

    /** From cluster version 2 on, a full log with times does not merge this many newest entries, against which small commits are checked. */
    private static final int EXACT_ENTRY_COUNT = MAX_ENTRY_COUNT / 2;

    /** It then keeps at most this many, so that the next commits need not copy it. */
    private static final int COMPACTED_ENTRY_COUNT = MAX_ENTRY_COUNT * 7 / 8;

    /**
     * One range that {@code version} changed.
     *
     * @param hasNoRows whether it is a deleted range that no block could match, or in which its statement counted no row. Snapshots of earlier releases lack this
     *     flag, so it may differ between replicas, and no command's outcome may depend on it.
     * @param times encloses the changed times. A range of packed keys that spans several series has all times of its partition
     */
    public record Entry(long version, KeyRange range, boolean hasNoRows, TimeRange times) {
        public Entry(long version, KeyRange range, boolean hasNoRows) {
            this(version, range, hasNoRows, TimeRange.ALL);
        }
    }

    /** {@code rowKeys} covers every row that was written or deleted in {@code ranges}. */
    ChangeLog addRanges(
            long version, List<KeyRange> ranges, KeyRangeSet rowKeys, TimeRange times, ClusterVersion clusterVersion) {
        PVector<Entry> extended = entries.plusAll(Lists.transform(
                new KeyRangeSet(ranges).coarsen(MAX_ADDED_COUNT).ranges(),
                range -> new Entry(version, range, !rowKeys.overlaps(range), times)));
        if (extended.size() <= MAX_ENTRY_COUNT) {
            return createTrimmed(baseVersion, extended);
        }
        if (times.equals(TimeRange.ALL)) {
            return retainNewest(extended, MAX_ENTRY_COUNT);
        }
        return clusterVersion.isAtLeast(ClusterVersion.SECOND)
                ? retainNewest(
                        mergeOldVersions(extended, extended.size() - EXACT_ENTRY_COUNT, Integer.MAX_VALUE),
                        COMPACTED_ENTRY_COUNT)
                : retainNewest(
                        mergeOldVersions(extended, extended.size(), extended.size() - MAX_ENTRY_COUNT),
                        MAX_ENTRY_COUNT);
    }

    private ChangeLog retainNewest(PVector<Entry> allEntries, int maxCount) {
        return createTrimmed(
                allEntries.size() > maxCount
                        ? allEntries.get(allEntries.size() - maxCount - 1).version()
                        : baseVersion,
                allEntries);
    }

    /**
     * Makes room by merging the entries of each version before {@code endIndex}, until {@code maxRemovedCount} are gone. A write to many series has up to {@link
     * #MAX_ADDED_COUNT} entries, so the log would otherwise forget it four commits later.
     */
    private static PVector<Entry> mergeOldVersions(PVector<Entry> entries, int endIndex, int maxRemovedCount) {
        int index = 0;
        List<Entry> merged = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            boolean mayMerge = index < endIndex && index - merged.size() < maxRemovedCount;
            index++;
            if (mayMerge && !merged.isEmpty() && merged.getLast().version() == entry.version()) {
                Entry last = merged.removeLast();
                merged.add(new Entry(
                        entry.version(),
                        last.range().span(entry.range()),
                        last.hasNoRows() && entry.hasNoRows(),
                        last.times().span(entry.times())));
            } else {
                merged.add(entry);
            }
        }
        return merged.size() == entries.size() ? entries : TreePVector.from(merged);
    }

    static ChangeLog createTrimmed(long baseVersion, PVector<Entry> entries) {
        PVector<Entry> trimmed = entries;
        while (!trimmed.isEmpty() && trimmed.get(0).version() <= baseVersion) {
            trimmed = trimmed.minus(0);
        }
        return new ChangeLog(baseVersion, trimmed);
    }

    /** Returns ascending, disjoint ranges that cover the times of all changes after {@code olderVersion}. */
    List<TimeRange> listTimesChangedSince(long olderVersion, KeyCodec codec) {
        if (olderVersion < baseVersion) {
            return List.of(TimeRange.ALL);
        }
        List<KeyRange> ranges = new ArrayList<>();
        for (int index = entries.size() - 1; index >= 0 && entries.get(index).version() > olderVersion; index--) {
            Entry entry = entries.get(index);
            TimeRange keyTimes = codec.decodeRange(entry.range());
            new KeyRange(keyTimes.firstTime(), keyTimes.lastTime())
                    .intersect(new KeyRange(
                            entry.times().firstTime(), entry.times().lastTime()))
                    .ifPresent(ranges::add);
        }
        return Lists.transform(
                new KeyRangeSet(ranges).coarsen(MAX_TIME_RANGE_COUNT).ranges(),
                range -> new TimeRange(range.firstKey(), range.lastKey()));
    }

    KeyRangeSet getRangesChangedSince(long olderVersion, Predicate<Entry> filter) {
        if (olderVersion < baseVersion) {
            return KeyRangeSet.ALL;
        }
        List<KeyRange> ranges = new ArrayList<>();
        for (int index = entries.size() - 1; index >= 0 && entries.get(index).version() > olderVersion; index--) {
            if (filter.test(entries.get(index))) {
                ranges.add(entries.get(index).range());
            }
        }
        return new KeyRangeSet(ranges);
    }
}
