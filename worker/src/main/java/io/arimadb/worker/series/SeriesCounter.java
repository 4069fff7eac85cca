package io.arimadb.worker.series;

import com.google.common.collect.Lists;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.CountKeysRequest;
import io.arimadb.rpc.proto.CountKeysResponse;
import io.arimadb.rpc.proto.KeyGrid;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.SeriesKeys;
import io.arimadb.storage.TimeRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the rows of some series of a table that is keyed by series. */
record SeriesCounter(RowSource source, KeyCodec codec) {

    private static final Duration COUNT_HEDGE_DELAY = Duration.ofSeconds(1);
    private static final int MAX_CONCURRENT_COUNT_CALLS = 8;

    /** Returns, for each ordinal, the rows of its series in the partitions that overlap its times. */
    Map<Integer, Long> countRows(ChunkClient peers, Map<Integer, TimeRange> timesByOrdinal) {
        List<KeyRange> extents = SeriesRanges.listExtents(source, codec);
        List<KeyRange> ranges = new ArrayList<>();
        Map<Integer, Long> rowCounts = new HashMap<>();
        timesByOrdinal.forEach((ordinal, times) -> {
            SeriesKeys keys = SeriesKeys.of(codec, List.of(ordinal), List.of(codec.coverPartitionTimes(times)));
            ranges.addAll(SeriesRanges.listRanges(keys, extents, source.hasCornerCodec()));
            rowCounts.put(ordinal, 0L);
        });
        ranges.sort(Comparator.comparingLong(KeyRange::firstKey));
        CountKeysRequest template = createTemplate(ranges);
        List<CountKeysResponse> responses = TaskGroup.mapConcurrently(
                BlockMessages.selectSources(source.getSourcesList(), new KeyRangeSet(ranges)),
                MAX_CONCURRENT_COUNT_CALLS,
                blocks -> peers.callAny(
                        blocks.getWorkerIdsList(),
                        COUNT_HEDGE_DELAY,
                        stub -> stub.countKeys(template.toBuilder()
                                .addAllBlocks(blocks.getBlocksList())
                                .build())));
        for (CountKeysResponse response : responses) {
            for (int index = 0; index < ranges.size(); index++) {
                rowCounts.merge(
                        codec.decodeOrdinal(ranges.get(index).firstKey()), response.getRowCounts(index), Long::sum);
            }
        }
        return rowCounts;
    }

    private CountKeysRequest createTemplate(List<KeyRange> ranges) {
        CountKeysRequest.Builder template =
                CountKeysRequest.newBuilder().setQueueKey(source.getQueueKey()).setTombstones(source.getTombstones());
        if (source.hasCornerCodec()) {
            template.setCornerCodec(source.getCornerCodec())
                    .addAllCorners(Lists.transform(ranges, BlockMessages::toMessage));
        } else {
            ranges.forEach(range -> template.addGrids(KeyGrid.newBuilder()
                    .setFirstKey(range.firstKey())
                    .setWidthLog2(codec.offsetBitCount())
                    .setIntervalCount(1)
                    .build()));
        }
        return template.build();
    }
}
