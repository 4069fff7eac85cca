package io.arimadb.worker.series;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.CountKeysRequest;
import io.arimadb.rpc.proto.CountKeysResponse;
import io.arimadb.rpc.proto.KeyGrid;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** Counts the rows of some series of a table that is keyed by series. The ranges of {@code source} each lie in one partition. */
record SeriesCounter(RowSource source, KeyCodec codec) {

    private static final Duration COUNT_HEDGE_DELAY = Duration.ofSeconds(1);
    private static final int MAX_CONCURRENT_COUNT_CALLS = 8;

    /** The rows that one series has in one partition. */
    record Part(KeyRange keys, long rowCount) {}

    /** Returns the non-empty parts of each series, by ordinal and in time order. */
    ListMultimap<Integer, Part> countRows(ChunkClient peers) {
        List<KeyGrid> grids = source.getRangesList().stream()
                .map(range -> KeyGrid.newBuilder()
                        .setFirstKey(range.getFirstKey())
                        .setWidthLog2(codec.offsetBitCount())
                        .setIntervalCount(
                                codec.decodeOrdinal(range.getLastKey()) - codec.decodeOrdinal(range.getFirstKey()) + 1)
                        .build())
                .toList();
        CountKeysRequest template = CountKeysRequest.newBuilder()
                .setQueueKey(source.getQueueKey())
                .addAllGrids(grids)
                .setTombstones(source.getTombstones())
                .build();
        List<CountKeysResponse> responses = TaskGroup.mapConcurrently(
                source.getSourcesList(),
                MAX_CONCURRENT_COUNT_CALLS,
                blocks -> peers.callAny(
                        blocks.getWorkerIdsList(),
                        COUNT_HEDGE_DELAY,
                        stub -> stub.countKeys(template.toBuilder()
                                .addAllBlocks(blocks.getBlocksList())
                                .build())));
        ListMultimap<Integer, Part> parts = ArrayListMultimap.create();
        List<KeyRange> intervals = ChunkMessages.listIntervals(grids);
        for (int index = 0; index < intervals.size(); index++) {
            long rowCount = 0;
            for (CountKeysResponse response : responses) {
                rowCount += response.getRowCounts(index);
            }
            if (rowCount > 0) {
                parts.put(
                        codec.decodeOrdinal(intervals.get(index).firstKey()), new Part(intervals.get(index), rowCount));
            }
        }
        return parts;
    }

    static long sumRowCounts(Collection<Part> parts) {
        return parts.stream().mapToLong(Part::rowCount).sum();
    }
}
