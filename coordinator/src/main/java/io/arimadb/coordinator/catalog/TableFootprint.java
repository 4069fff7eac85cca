package io.arimadb.coordinator.catalog;

import com.google.common.collect.MapMaker;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.Tombstones;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The series ids and tombstones of some table snapshots, in which whatever they share counts once. Not thread-safe. */
final class TableFootprint {
    private static final long BYTES_PER_REFERENCE = 4;

    /** By the identities of two lists. The leader asks many times a second, and each comparison visits every tombstone. */
    private static final Map<Tombstones, Map<Tombstones, Integer>> MISSING_COUNTS =
            new MapMaker().weakKeys().makeMap();

    private final boolean sharesAcrossTables;
    private final Set<SegmentKey> countedSegments = new HashSet<>();
    private final Map<Long, NavigableMap<Long, Tombstones>> listsByTableId = new HashMap<>();

    private record SegmentKey(long tableId, SeriesDictionary.Segment segment) {}

    /** Before cluster version 3, a snapshot file has the ids of each table separately, and so has the heap once the file is loaded. */
    TableFootprint(ClusterVersion version) {
        sharesAcrossTables = version.isAtLeast(ClusterVersion.THIRD);
    }

    /** Returns the bytes that {@link #addTable} would add. */
    long measureTable(TableSnapshot table) {
        return measureTombstones(table)
                + streamSegments(table)
                        .filter(key -> !countedSegments.contains(key))
                        .mapToLong(key -> key.segment.getHeapBytes())
                        .sum();
    }

    void addTable(TableSnapshot table) {
        streamSegments(table).forEach(countedSegments::add);
        if (!table.tombstones().isEmpty()) {
            listsByTableId.computeIfAbsent(table.id(), _ -> new TreeMap<>()).put(table.version(), table.tombstones());
        }
    }

    private Stream<SegmentKey> streamSegments(TableSnapshot table) {
        return table.series().getSegments().stream()
                .map(segment -> new SegmentKey(sharesAcrossTables ? 0 : table.id(), segment));
    }

    /** Each version with a deletion has its own list, whose elements are mostly those of the nearest versions. */
    private long measureTombstones(TableSnapshot table) {
        Tombstones own = table.tombstones();
        NavigableMap<Long, Tombstones> lists = listsByTableId.get(table.id());
        long unsharedBytes = Tombstones.BYTES_PER_TOMBSTONE * own.size();
        return lists == null || own.isEmpty()
                ? unsharedBytes
                : Stream.concat(
                                Stream.ofNullable(lists.floorEntry(table.version())),
                                Stream.ofNullable(lists.higherEntry(table.version())))
                        .mapToLong(entry -> measureDifference(own, entry.getValue()))
                        .reduce(unsharedBytes, Math::min);
    }

    @SuppressWarnings("ReferenceEquality") // Only the same list takes no memory.
    private static long measureDifference(Tombstones own, Tombstones other) {
        if (own == other) {
            return 0;
        }
        int missingCount = MISSING_COUNTS
                .computeIfAbsent(own, _ -> new MapMaker().weakKeys().makeMap())
                .computeIfAbsent(other, _ -> own.listMissingFrom(other).size());
        return BYTES_PER_REFERENCE * own.size() + Tombstones.BYTES_PER_TOMBSTONE * missingCount;
    }
}
