package io.arimadb.storage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The packed keys that some series have at some times. They form up to one range for each series and partition, most of which may have no row, so only the two
 * factors are stored.
 *
 * @param units the values of time / timeStep
 */
public record SeriesKeys(KeyCodec codec, KeyRangeSet ordinals, KeyRangeSet units) implements KeySet {
    /** {@code ordinals} and {@code times} may repeat and be in any order. */
    public static SeriesKeys of(KeyCodec codec, Collection<Integer> ordinals, List<TimeRange> times) {
        return new SeriesKeys(
                codec,
                KeyRangeSet.ofKeys(ordinals.stream().mapToLong(Integer::longValue)),
                new KeyRangeSet(codec.convertToUnits(times)));
    }

    /** Decodes an element of {@link #listCorners}. */
    public static SeriesKeys fromCorners(KeyCodec codec, KeyRange corners) {
        return new SeriesKeys(
                codec,
                KeyRangeSet.of(
                        new KeyRange(codec.decodeOrdinal(corners.firstKey()), codec.decodeOrdinal(corners.lastKey()))),
                KeyRangeSet.of(
                        new KeyRange(codec.decodeUnit(corners.firstKey()), codec.decodeUnit(corners.lastKey()))));
    }

    /** Divides the set into rectangles of consecutive ordinals and consecutive times, and returns the smallest and the largest key of each. */
    public List<KeyRange> listCorners() {
        List<KeyRange> corners = new ArrayList<>();
        for (KeyRange run : ordinals.ranges()) {
            units.ranges().forEach(range -> corners.add(packRange(run.firstKey(), run.lastKey(), range)));
        }
        return corners;
    }

    @Override
    public KeyRangeSet decodeOrdinals(KeyCodec keyCodec) {
        return units.isEmpty() ? KeyRangeSet.EMPTY : ordinals;
    }

    @Override
    public TimeRange spanTimes(KeyCodec keyCodec) {
        return new TimeRange(
                units.ranges().getFirst().firstKey() * codec.timeStep(),
                units.ranges().getLast().lastKey() * codec.timeStep());
    }

    /** The result lies in one partition. */
    @Override
    public @Nullable KeyRange findFirstRange(KeyRange bounds) {
        long partition = codec.getPartition(bounds.firstKey());
        int ordinal = codec.decodeOrdinal(bounds.firstKey());
        KeyRange partitionUnits = getUnits(partition);
        KeyRange range = findInPartition(partition, ordinal);
        if (range != null && range.lastKey() < bounds.firstKey()) {
            // The bounds start in a selected series, after its first selected times.
            KeyRange later =
                    units.findFirstRange(new KeyRange(codec.decodeUnit(bounds.firstKey()), partitionUnits.lastKey()));
            range = later == null ? findInPartition(partition, ordinal + 1) : packRange(ordinal, ordinal, later);
        }
        if (range == null && units.findRangeAfter(partitionUnits.lastKey(), KeyRange.ALL) instanceof KeyRange later) {
            range = findInPartition(later.firstKey() >> codec.offsetBitCount(), 0);
        }
        return range == null ? null : range.intersect(bounds).orElse(null);
    }

    /** Returns the first range of {@code partition} whose ordinals are at least {@code minOrdinal}. */
    private @Nullable KeyRange findInPartition(long partition, int minOrdinal) {
        KeyRange partitionUnits = getUnits(partition);
        KeyRange selected = units.findFirstRange(partitionUnits);
        KeyRange run = ordinals.findFirstRange(new KeyRange(minOrdinal, Long.MAX_VALUE));
        return selected == null || run == null
                ? null
                : packRange(run.firstKey(), selected.equals(partitionUnits) ? run.lastKey() : run.firstKey(), selected);
    }

    private KeyRange packRange(long firstOrdinal, long lastOrdinal, KeyRange unitRange) {
        return new KeyRange(
                codec.packKey((int) firstOrdinal, unitRange.firstKey()),
                codec.packKey((int) lastOrdinal, unitRange.lastKey()));
    }

    private KeyRange getUnits(long partition) {
        return new KeyRange(partition << codec.offsetBitCount(), ((partition + 1) << codec.offsetBitCount()) - 1);
    }
}
