package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeySet;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.KeyValueSorter;
import io.arimadb.storage.SeriesKeys;
import io.arimadb.storage.block.SliceDecoder;
import io.arimadb.storage.codec.ByteReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Reads one numeric column of whole series, from this worker's blocks and its peers', without building a chunk. Thread-safe. */
public final class ReadingsReader {
    /** The fetched slices, the readings, and the scratch memory of their sort. */
    public static final long BYTES_PER_ROW = 48;

    private final RangeExchange exchange;
    private final SeriesCopies copies;

    /** The non-NULL readings of each series by time, and the bytes that came from other workers. */
    public record Result(Map<Integer, Readings> readingsByOrdinal, long fetchedByteCount) {
        public Readings getReadings(int ordinal) {
            return requireNonNull(readingsByOrdinal.get(ordinal));
        }
    }

    ReadingsReader(RangeExchange exchange) {
        this.exchange = exchange;
        copies = new SeriesCopies(exchange);
    }

    public SeriesCopies getCopies() {
        return copies;
    }

    /** Waits for {@code byteCount} bytes for the rows of {@code source}, and for those that its tombstones need. */
    public MemoryBudget.Reservation reserveMemory(RowSource source, long byteCount) {
        return exchange.reserveMemory(createTemplate(source).build(), byteCount);
    }

    /**
     * Reads {@code keys} from the blocks of {@code source}. The caller has reserved the rows.
     *
     * @param expectedRowCounts has each ordinal of {@code keys}. A count that is too low costs a copy
     */
    public Result readSeries(
            RowSource source, KeySet keys, KeyCodec codec, int columnIndex, Map<Integer, Long> expectedRowCounts) {
        return readSlices(source, keys, codec, List.of(columnIndex), SliceDecoder::decodeSlice, expectedRowCounts);
    }

    /**
     * As {@link #readSeries} for a table of one series, without the rows whose {@code valueColumnIndex} is NULL. Separate reads of the two columns could
     * not be joined, since the rows of a repeated time have no order.
     */
    public Result readRegressor(
            RowSource source, KeyRangeSet keys, int columnIndex, int valueColumnIndex, long expectedRowCount) {
        return readSlices(
                source,
                keys,
                KeyCodec.IDENTITY,
                List.of(columnIndex, valueColumnIndex),
                SliceDecoder::decodeMaskedSlice,
                Map.of(0, expectedRowCount));
    }

    private Result readSlices(
            RowSource source,
            KeySet keys,
            KeyCodec codec,
            List<Integer> columnIndexes,
            BiFunction<SliceDecoder, ByteReader, KeyValueBuffer> decoder,
            Map<Integer, Long> expectedRowCounts) {
        List<KeyRange> keyRanges = switch (keys) {
            case KeyRangeSet set -> set.ranges();
            case SeriesKeys series ->
                SeriesRanges.listRanges(series, SeriesRanges.listExtents(source, codec), source.hasCornerCodec());
        };
        FetchRowsRequest template = createTemplate(source)
                .addAllColumnIndexes(columnIndexes)
                .addAllRanges(Lists.transform(keyRanges, BlockMessages::toMessage))
                .build();
        return exchange.callWithSlices(
                template,
                BlockMessages.selectSources(source.getSourcesList(), keys),
                source.getWorkerId(),
                _ -> {},
                ranges -> exchange.executor()
                        .call(source.getQueueKey(), () -> decodeSeries(ranges, codec, decoder, expectedRowCounts)));
    }

    static FetchRowsRequest.Builder createTemplate(RowSource source) {
        FetchRowsRequest.Builder template =
                FetchRowsRequest.newBuilder().setQueueKey(source.getQueueKey()).setTombstones(source.getTombstones());
        return source.hasCornerCodec() ? template.setCornerCodec(source.getCornerCodec()) : template;
    }

    private static Result decodeSeries(
            List<RangeExchange.Slices> ranges,
            KeyCodec codec,
            BiFunction<SliceDecoder, ByteReader, KeyValueBuffer> decoder,
            Map<Integer, Long> expectedRowCounts) {
        Map<Integer, KeyValueBuffer> buffers = new HashMap<>();
        expectedRowCounts.forEach((ordinal, rowCount) ->
                buffers.computeIfAbsent(ordinal, _ -> new KeyValueBuffer()).reserve(Math.toIntExact(rowCount)));
        try (Scratch scratch = Scratch.acquireForReading()) {
            for (RangeExchange.Slices slices : ranges) {
                slices.readParts(
                        scratch.output(),
                        input -> distributeSlice(decoder.apply(scratch.decoder(), input), codec, buffers));
            }
        }
        KeyValueSorter sorter = new KeyValueSorter();
        Map<Integer, Readings> series = new HashMap<>();
        buffers.forEach((ordinal, pairs) -> {
            sorter.sort(pairs);
            pairs.removeNulls();
            series.put(ordinal, new Readings(pairs.getKeys(), pairs.getValues(), pairs.size()));
        });
        return new Result(
                series,
                ranges.stream().mapToLong(RangeExchange.Slices::remoteByteCount).sum());
    }

    /** Appends each run of one series in one partition to that series' buffer, with times for its keys. */
    private static void distributeSlice(KeyValueBuffer slice, KeyCodec codec, Map<Integer, KeyValueBuffer> buffers) {
        long[] keys = slice.getKeys();
        for (int start = 0, end; start < slice.size(); start = end) {
            long firstKey = keys[start];
            int ordinal = codec.decodeOrdinal(firstKey);
            long lastKey = codec.isPacked()
                    ? codec.getPartitionKeys(codec.getPartition(firstKey), ordinal, ordinal)
                            .lastKey()
                    : Long.MAX_VALUE;
            end = keys[slice.size() - 1] <= lastKey ? slice.size() : start + 1;
            while (end < slice.size() && keys[end] <= lastKey) {
                end++;
            }
            KeyValueBuffer series = requireNonNull(buffers.get(ordinal));
            int offset = series.size();
            series.resize(offset + end - start);
            System.arraycopy(slice.getValues(), start, series.getValues(), offset, end - start);
            long[] times = series.getKeys();
            long firstTime = codec.decodeTime(firstKey);
            long timeStep = codec.timeStep();
            for (int index = 0; index < end - start; index++) {
                times[offset + index] = firstTime + (keys[start + index] - firstKey) * timeStep;
            }
        }
    }
}
