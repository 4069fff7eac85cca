package io.arimadb.worker.chunk;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.PageCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** The receiving side of a redistribution: pulls the slices of key ranges from this worker's blocks and from its peers'. */
record RangeExchange(
        BlockSliceReader sliceReader,
        RowFetcher fetcher,
        FairExecutor executor,
        MemoryBudget budget,
        BufferPool buffers) {
    /** A batch waits only for batches that are running, and its caller can cancel it, so this is a safeguard. */
    private static final Duration QUEUE_TIMEOUT = Duration.ofHours(1);

    /** A tombstone as a message and in an index. Slices cut at its ends have headers of about the same size. */
    private static final long BYTES_PER_TOMBSTONE = 256;

    /** A short series uses gRPC, so that it does not queue behind a long one. */
    private static final int MIN_BULK_ROW_COUNT = 1 << 18;

    /** The slices of one range, of which {@code remoteByteCount} came from other workers. */
    record Slices(int rangeIndex, List<ByteString> parts, long remoteByteCount) {
        /** Copies each part to {@code buffer}, and has {@code sliceReader} consume its slices one at a time. */
        void readParts(ByteWriter buffer, Consumer<ByteReader> sliceReader) {
            for (ByteString part : parts) {
                buffer.reserve(part.size() + PageCodec.PADDING_BYTES);
                part.copyTo(buffer.getBytes(), 0);
                ByteReader input = new ByteReader(buffer.getBytes(), 0, part.size());
                while (input.hasRemaining()) {
                    sliceReader.accept(input);
                }
            }
        }

        /** As {@link #readParts}, where {@code decoder} returns each slice's row count, and checks the total. */
        void decodeParts(ByteWriter buffer, int expectedRowCount, ToIntFunction<ByteReader> decoder) {
            long[] rowCount = {0};
            readParts(buffer, input -> rowCount[0] += decoder.applyAsInt(input));
            checkRowCount(rowCount[0], expectedRowCount);
        }
    }

    static void checkRowCount(long rowCount, int expectedRowCount) {
        checkState(
                rowCount == expectedRowCount, "fetched %s rows for a range, expected %s", rowCount, expectedRowCount);
    }

    /** Returns whether a fetch of {@code rowCount} rows uses the bulk transport. */
    static boolean isBulk(List<BlockSource> sources, long rowCount) {
        return rowCount >= MIN_BULK_ROW_COUNT && sources.stream().noneMatch(BlockSource::hasRelayWorkerId);
    }

    /** Waits for {@code byteCount} bytes for the rows of {@code template}, and for those that its tombstones need. */
    MemoryBudget.Reservation reserveMemory(FetchRowsRequest template, long byteCount) {
        long totalBytes =
                byteCount + BYTES_PER_TOMBSTONE * template.getTombstones().getVersionsCount();
        return budget.reserveStep(template.getQueueKey(), "a redistribution", totalBytes, QUEUE_TIMEOUT);
    }

    /**
     * Applies {@code reader} to the sources that list {@code workerId} first, and to the others. If a local block is corrupt or missing,
     * it calls it again with all as remote ones, since a fetch falls back on the other replicas.
     */
    static <T> T callWithLocalSources(
            List<BlockSource> sources, int workerId, BiFunction<List<BlockSource>, List<BlockSource>, T> reader) {
        Map<Boolean, List<BlockSource>> sourcesByLocality =
                sources.stream().collect(Collectors.partitioningBy(source -> source.getWorkerIds(0) == workerId));
        List<BlockSource> localSources = sourcesByLocality.getOrDefault(true, List.of());
        try {
            return reader.apply(localSources, sourcesByLocality.getOrDefault(false, List.of()));
        } catch (ArimadbException e) {
            if (!e.isRetryable() || e.getCode() == ErrorCode.OUT_OF_MEMORY || localSources.isEmpty()) {
                throw e;
            }
            return reader.apply(List.of(), sources);
        }
    }

    /** Fetches the ranges of {@code template} from peers alone, and applies {@code consumer} to each on the executor. */
    <T> List<T> processRemoteRanges(
            FetchRowsRequest template, List<BlockSource> sources, Function<Slices, T> consumer) {
        return fetchAndConsume(template, List.of(), sources, _ -> {}, ranges -> mapRanges(template, ranges, consumer));
    }

    /**
     * Fetches the ranges of {@code template}, and applies {@code consumer} to each on the executor.
     *
     * @param workerId this worker, which reads directly the sources that list it first
     * @param sizeListener receives the size of all rows that arrive, and throws to refuse them
     */
    <T> List<T> processRanges(
            FetchRowsRequest template,
            List<BlockSource> sources,
            int workerId,
            LongConsumer sizeListener,
            Function<Slices, T> consumer) {
        return callWithSlices(
                template, sources, workerId, sizeListener, ranges -> mapRanges(template, ranges, consumer));
    }

    private <T> List<T> mapRanges(FetchRowsRequest template, List<Slices> ranges, Function<Slices, T> consumer) {
        return executor.callAll(
                template.getQueueKey(),
                Lists.<Slices, Callable<T>>transform(ranges, slices -> () -> consumer.apply(slices)));
    }

    /** Applies {@code consumer} to the slices of all ranges on the calling thread. They are valid until it returns. It may be called twice. */
    <T> T callWithSlices(
            FetchRowsRequest template,
            List<BlockSource> sources,
            int workerId,
            LongConsumer sizeListener,
            Function<List<Slices>, T> consumer) {
        return callWithLocalSources(
                sources, workerId, (local, remote) -> fetchAndConsume(template, local, remote, sizeListener, consumer));
    }

    private <T> T fetchAndConsume(
            FetchRowsRequest template,
            List<BlockSource> localSources,
            List<BlockSource> remoteSources,
            LongConsumer sizeListener,
            Function<List<Slices>, T> consumer) {
        BufferLease lease = buffers.openLease(sizeListener);
        List<FetchRowsResponse> responses = new ArrayList<>(fetcher.fetchResponses(template, remoteSources, lease));
        int remoteCount = responses.size();
        for (BlockSource source : localSources) {
            responses.add(sliceReader.fetchRows(
                    template.toBuilder().addAllBlocks(source.getBlocksList()).build(), lease));
        }
        List<Slices> ranges = new ArrayList<>();
        for (int index = 0; index < template.getRangesCount(); index++) {
            List<ByteString> parts = new ArrayList<>();
            long remoteByteCount = 0;
            for (int sourceIndex = 0; sourceIndex < responses.size(); sourceIndex++) {
                ByteString part = responses.get(sourceIndex).getEncodedRows(index);
                if (!part.isEmpty()) {
                    parts.add(part);
                    remoteByteCount += sourceIndex < remoteCount ? part.size() : 0;
                }
            }
            ranges.add(new Slices(index, parts, remoteByteCount));
        }
        T result = consumer.apply(ranges);
        lease.releaseBuffers();
        return result;
    }
}
