package io.arimadb.rpc.search;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The storage keys of series in a table that is keyed by series. */
public final class SeriesRanges {
    private SeriesRanges() {}

    /** Returns ascending ranges, each in one partition, with exactly the keys in {@code extents} that {@code ordinals} have at {@code times}. */
    public static List<KeyRange> listRanges(
            KeyCodec codec, List<KeyRange> extents, Collection<Integer> ordinals, TimeRange times) {
        List<KeyRange> ranges = new ArrayList<>();
        for (KeyRange run : new KeyRangeSet(ordinals.stream()
                        .map(ordinal -> new KeyRange(ordinal, ordinal))
                        .toList())
                .ranges()) {
            extents.forEach(extent ->
                    ranges.addAll(codec.encodeSeries((int) run.firstKey(), (int) run.lastKey(), times, extent)));
        }
        ranges.sort(Comparator.comparingLong(KeyRange::firstKey));
        return ranges;
    }

    /** Returns the keys that {@code chunks} read. They differ only in their pieces. */
    public static List<KeyRange> listRanges(List<DerivedChunk> chunks) {
        DerivedChunk first = chunks.getFirst();
        return listRanges(
                BlockMessages.fromMessage(first.getKeyCodec()),
                Lists.transform(first.getExtentsList(), BlockMessages::fromMessage),
                chunks.stream()
                        .flatMap(chunk -> chunk.getPiecesList().stream())
                        .map(DerivedChunk.Piece::getOrdinal)
                        .toList(),
                getTimes(first));
    }

    public static TimeRange getTimes(DerivedChunk chunk) {
        return new TimeRange(chunk.getTimes().getFirstKey(), chunk.getTimes().getLastKey());
    }

    /** Returns a superset of the ordinals that have one of {@code keys} at {@code times}, each with a lower bound of those keys' partitions. */
    public static RangeMap<Integer, Long> findFirstPartitions(KeyCodec codec, KeyRangeSet keys, TimeRange times) {
        RangeMap<Integer, Long> partitions = TreeRangeMap.create();
        for (KeyRange range : keys.ranges().reversed()) {
            if (codec.decodeRange(range).overlaps(times)) {
                long partition = codec.getPartition(range.firstKey());
                partitions.put(
                        partition == codec.getPartition(range.lastKey())
                                ? Range.closed(
                                        codec.decodeOrdinal(range.firstKey()), codec.decodeOrdinal(range.lastKey()))
                                : Range.all(),
                        partition);
            }
        }
        return partitions;
    }
}
