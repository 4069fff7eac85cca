package io.arimadb.worker.chunk;

import com.google.protobuf.ByteString;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.KeyValueSorter;
import io.arimadb.storage.codec.ByteReader;
import java.util.List;
import java.util.function.LongConsumer;

/** Reads one numeric column in key ranges, from this worker's blocks and its peers', without building a chunk. Thread-safe. */
public final class ReadingsReader {
    private final RangeExchange exchange;

    ReadingsReader(RangeExchange exchange) {
        this.exchange = exchange;
    }

    /** Waits for {@code byteCount} bytes for the rows of {@code source}, and for those that its tombstones need. */
    public MemoryBudget.Reservation reserveMemory(RowSource source, long byteCount) {
        return exchange.reserveMemory(createTemplate(source).build(), byteCount);
    }

    /** Returns the non-NULL readings of each range of {@code source}, by storage key. The caller has reserved them.
     *
     * @param fetchListener receives, from any thread, the bytes that came from other workers
     */
    public List<Readings> readRanges(RowSource source, int columnIndex, LongConsumer fetchListener) {
        return exchange.processRanges(
                createTemplate(source).addColumnIndexes(columnIndex).build(),
                source.getSourcesList(),
                source.getWorkerId(),
                slices -> {
                    fetchListener.accept(slices.remoteByteCount());
                    return decodeReadings(slices);
                });
    }

    private static FetchRowsRequest.Builder createTemplate(RowSource source) {
        return FetchRowsRequest.newBuilder()
                .setQueueKey(source.getQueueKey())
                .addAllRanges(source.getRangesList())
                .setTombstones(source.getTombstones());
    }

    private static Readings decodeReadings(RangeExchange.Slices slices) {
        KeyValueBuffer pairs = new KeyValueBuffer();
        try (Scratch scratch = Scratch.acquireForReading()) {
            for (ByteString part : slices.parts()) {
                for (ByteReader input = new ByteReader(part.toByteArray(), 0, part.size()); input.hasRemaining(); ) {
                    pairs.appendAll(scratch.decoder().decodeSlice(input));
                }
            }
        }
        new KeyValueSorter().sort(pairs);
        long[] keys = pairs.getKeys();
        double[] values = pairs.getValues();
        int count = 0;
        for (int index = 0; index < pairs.size(); index++) {
            keys[count] = keys[index];
            values[count] = values[index];
            count += KeyValueBuffer.isNull(values[index]) ? 0 : 1;
        }
        return new Readings(keys, values, count);
    }
}
