package io.arimadb.rpc.search;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.SeriesKeys;
import io.arimadb.storage.TimeRange;
import java.util.ArrayList;
import java.util.List;

/** The storage keys of series in a table that is keyed by series. */
public final class SeriesRanges {
    private SeriesRanges() {}

    /**
     * Returns the ranges by which a request names {@code keys}. Before cluster version 3, workers accept no corners, so they are the keys in {@code extents},
     * ascending and each in one partition.
     */
    public static List<KeyRange> listRanges(SeriesKeys keys, List<KeyRange> extents, boolean usesCorners) {
        if (usesCorners) {
            return keys.listCorners();
        }
        List<KeyRange> ranges = new ArrayList<>();
        for (KeyRange extent : extents) {
            for (KeyRange range = keys.findFirstRange(extent);
                    range != null;
                    range = keys.findRangeAfter(range.lastKey(), extent)) {
                ranges.add(range);
            }
        }
        return ranges;
    }

    /** Returns whole partitions that hold all rows of the series of {@code source}. */
    public static List<KeyRange> listExtents(RowSource source, KeyCodec codec) {
        return codec.coverPartitions(Lists.transform(source.getRangesList(), BlockMessages::fromMessage));
    }

    /** Returns the keys of all series of {@code chunks}, which are of one table, at all their times. */
    public static SeriesKeys getKeys(List<DerivedChunk> chunks) {
        return SeriesKeys.of(
                BlockMessages.fromMessage(chunks.getFirst().getKeyCodec()),
                chunks.stream()
                        .flatMap(chunk -> chunk.getPiecesList().stream())
                        .map(DerivedChunk.Piece::getOrdinal)
                        .toList(),
                Lists.transform(chunks, SeriesRanges::getTimes));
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
