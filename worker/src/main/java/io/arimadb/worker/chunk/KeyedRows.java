package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.arimadb.common.TaskGroup;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.CountKeysRequest;
import io.arimadb.rpc.proto.CountKeysResponse;
import io.arimadb.rpc.proto.KeyGrid;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeyValueBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** The rows of some series of a table that is keyed by series.  */
public record KeyedRows(ReadingsReader reader, RowSource source, KeyCodec codec) {
    /** The fetched slices, the decoded pairs, and each series' copy of them. */
    public static final long BYTES_PER_ROW = 56;

    private static final Duration COUNT_HEDGE_DELAY = Duration.ofSeconds(1);
    private static final int MAX_CONCURRENT_COUNT_CALLS = 8;

    /** The rows that one series has in one partition. */
    public record Part(KeyRange keys, long rowCount) {}

    /** Returns the non-empty parts of each series, by ordinal and in time order. The ranges of {@code source} each lie in one partition. */
    public ListMultimap<Integer, Part> countRows(ChunkClient peers) {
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

    public static long sumRowCounts(Collection<Part> parts) {
        return parts.stream().mapToLong(Part::rowCount).sum();
    }

    /** Returns the non-NULL readings in {@code keys} by time, for each ordinal of {@code expectedRowCounts}. The caller has reserved them. See {@link ReadingsReader#readRanges}. */
    public Map<Integer, Readings> readSeries(
            List<KeyRange> keys, Map<Integer, Long> expectedRowCounts, int columnIndex, LongConsumer fetchListener) {
        Map<Integer, KeyValueBuffer> buffers = new HashMap<>();
        expectedRowCounts.forEach((ordinal, rowCount) ->
                buffers.computeIfAbsent(ordinal, _ -> new KeyValueBuffer()).reserve(Math.toIntExact(rowCount)));
        RowSource selection = source.toBuilder()
                .clearRanges()
                .addAllRanges(Lists.transform(new KeyRangeSet(keys).ranges(), BlockMessages::toMessage))
                .build();
        for (Readings range :
                keys.isEmpty() ? List.<Readings>of() : reader.readRanges(selection, columnIndex, fetchListener)) {
            for (int index = 0; index < range.count(); ) {
                int ordinal = codec.decodeOrdinal(range.keys()[index]);
                KeyValueBuffer buffer = requireNonNull(buffers.get(ordinal));
                for (; index < range.count() && codec.decodeOrdinal(range.keys()[index]) == ordinal; index++) {
                    buffer.append(codec.decodeTime(range.keys()[index]), range.values()[index]);
                }
            }
        }
        return ImmutableMap.copyOf(Maps.transformValues(
                buffers, buffer -> new Readings(buffer.getKeys(), buffer.getValues(), buffer.size())));
    }
}
