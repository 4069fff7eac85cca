package io.arimadb.worker.chunk;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.SortRangesRequest;
import io.arimadb.rpc.proto.SortRangesResponse;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import io.arimadb.storage.block.SliceConcatenator;
import io.arimadb.storage.block.SliceSorter;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.worker.block.RewriteMemory;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The worker's side of clustering: pulls all columns of some key ranges, and stores each range as a sorted block.
 *
 * @param blockSink makes an encoded block durable on this worker
 */
record RangeSorter(RangeExchange exchange, Consumer<byte[]> blockSink) {
    /** Short slices are larger than the pages that they become. */
    private static final long MAX_RANGE_SLICE_BYTES = 2L * BlockEncoder.MAX_FILE_SIZE;

    /** Sorts the ranges in as few batches as the memory budget allows. */
    SortRangesResponse sortRanges(SortRangesRequest request) {
        int rangeCount = request.getRangesCount();
        while (rangeCount > 1
                && estimateBytes(request, request.getRangesList().subList(0, rangeCount))
                        > exchange.budget().getMaxStepBytes()) {
            rangeCount = Math.ceilDiv(rangeCount, 2);
        }
        return sortInBatches(request, rangeCount, this::sortBatchOrEachRange).toBuilder()
                .putAllSourceLatencies(exchange.fetcher().takeLatencyReport())
                .build();
    }

    /** Sorts the ranges together, or one at a time if together they need more memory than the estimate allowed for. */
    private SortRangesResponse sortBatchOrEachRange(SortRangesRequest request) {
        try {
            return sortBatch(request, 0);
        } catch (ArimadbException e) {
            boolean canSplit = e.getCode() == ErrorCode.LIMIT_EXCEEDED && request.getRangesCount() > 1;
            if (!canSplit && e.getCode() != ErrorCode.OUT_OF_MEMORY) {
                throw e;
            }
        }
        return sortInBatches(
                request, 1, batch -> sortBatch(batch, exchange.budget().getMaxStepBytes()));
    }

    private static SortRangesResponse sortInBatches(
            SortRangesRequest request, int batchRangeCount, Function<SortRangesRequest, SortRangesResponse> sorter) {
        SortRangesResponse.Builder response = SortRangesResponse.newBuilder();
        for (List<SortRangesRequest.Range> ranges : Lists.partition(request.getRangesList(), batchRangeCount)) {
            SortRangesResponse part = sorter.apply(
                    request.toBuilder().clearRanges().addAllRanges(ranges).build());
            response.addAllBlocks(part.getBlocksList())
                    .setFetchedByteCount(response.getFetchedByteCount() + part.getFetchedByteCount());
        }
        return response.build();
    }

    /** Counts every range as slices and as a block, and one at a time as columns and in the sorter. */
    private static long estimateBytes(SortRangesRequest request, List<SortRangesRequest.Range> ranges) {
        IntSummaryStatistics rowCounts =
                ranges.stream().mapToInt(SortRangesRequest.Range::getRowCount).summaryStatistics();
        return (long) (2 * request.getSliceRowBytes() * rowCounts.getSum())
                + (2 * request.getRowBytes() + ChunkBuilder.BYTES_PER_SORTED_ROW) * rowCounts.getMax();
    }

    /** Stores no block unless all of them fit in memory. */
    private SortRangesResponse sortBatch(SortRangesRequest request, long minReservedBytes) {
        List<ColumnType> types = request.getColumnTypeCodesList().stream()
                .map(ColumnType::fromCode)
                .toList();
        List<SortRangesRequest.Range> ranges = request.getRangesList();
        FetchRowsRequest template = FetchRowsRequest.newBuilder()
                .setQueueKey(request.getQueueKey())
                .addAllColumnIndexes(IntStream.range(0, types.size())
                        .filter(index -> index != request.getKeyColumnIndex())
                        .boxed()
                        .toList())
                .addAllRanges(Lists.transform(ranges, SortRangesRequest.Range::getKeys))
                .setTombstones(request.getTombstones())
                .setIsBulk(RangeExchange.isBulk(
                        request.getSourcesList(),
                        ranges.stream()
                                .mapToLong(SortRangesRequest.Range::getRowCount)
                                .sum()))
                .build();
        long sorterBytes = ChunkBuilder.BYTES_PER_SORTED_ROW
                * ranges.stream()
                        .mapToInt(SortRangesRequest.Range::getRowCount)
                        .max()
                        .orElseThrow();
        long byteCount = estimateBytes(request, ranges);
        SortRangesResponse.Builder response = SortRangesResponse.newBuilder();
        // This is only the initial size of a reservation that grows with each allocation.
        long initialBytes =
                Math.clamp(byteCount, minReservedBytes, exchange.budget().getMaxStepBytes());
        RewriteMemory memory = new RewriteMemory(exchange.budget(), exchange.reserveMemory(template, initialBytes));
        try (memory) {
            memory.addBytes(sorterBytes);
            List<Map.Entry<EncodedBlock, Long>> results = exchange.processRanges(
                    template,
                    request.getSourcesList(),
                    request.getWorkerId(),
                    memory::addBytes,
                    slices -> Map.entry(
                            sortRange(
                                    ranges.get(slices.rangeIndex()),
                                    slices,
                                    types,
                                    request.getKeyColumnIndex(),
                                    memory),
                            slices.remoteByteCount()));
            for (Map.Entry<EncodedBlock, Long> result : results) {
                blockSink.accept(result.getKey().bytes());
                response.addBlocks(BlockMessages.toWrittenBlock(result.getKey(), List.of(request.getWorkerId())))
                        .setFetchedByteCount(response.getFetchedByteCount() + result.getValue());
            }
        } catch (ArimadbException e) {
            throw memory.findRefusal().orElse(e);
        }
        return response.build();
    }

    /** Leaves the size of the result counted in {@code memory}. */
    private static EncodedBlock sortRange(
            SortRangesRequest.Range range,
            RangeExchange.Slices slices,
            List<ColumnType> types,
            int keyColumnIndex,
            RewriteMemory memory) {
        AtomicLong addedBytes = new AtomicLong();
        LongConsumer counter = byteCount -> {
            addedBytes.addAndGet(byteCount);
            memory.addBytes(byteCount);
        };
        long sliceBytes = slices.parts().stream().mapToLong(ByteString::size).sum();
        if (sliceBytes > MAX_RANGE_SLICE_BYTES) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a range of %d rows has %d bytes; the limit for sorting is %d"
                            .formatted(range.getRowCount(), sliceBytes, MAX_RANGE_SLICE_BYTES));
        }
        // A contiguous copy of the slices, and a block of their size.
        counter.accept(2 * sliceBytes);
        try (Scratch scratch = Scratch.acquireForSorting()) {
            EncodedBlock block = concatenateSlices(range, slices, types, keyColumnIndex, scratch.output())
                    .orElseGet(() -> sortSlices(range, slices, types, keyColumnIndex, counter, scratch));
            memory.removeBytes(addedBytes.get() - block.bytes().length);
            return block;
        }
    }

    private static Optional<EncodedBlock> concatenateSlices(
            SortRangesRequest.Range range,
            RangeExchange.Slices slices,
            List<ColumnType> types,
            int keyColumnIndex,
            ByteWriter buffer) {
        SliceConcatenator concatenator = new SliceConcatenator(
                types, keyColumnIndex, BlockMessages.fromMessage(range.getKeys()), range.getRowCount());
        buffer.reserve(slices.parts().stream().mapToInt(ByteString::size).sum());
        int offset = 0;
        for (ByteString part : slices.parts()) {
            part.copyTo(buffer.getBytes(), offset);
            if (!concatenator.addSlices(buffer.getBytes(), offset, part.size())) {
                return Optional.empty();
            }
            offset += part.size();
        }
        return concatenator.encodeBlock(BlockMessages.fromMessage(range.getBlockId()));
    }

    private static EncodedBlock sortSlices(
            SortRangesRequest.Range range,
            RangeExchange.Slices slices,
            List<ColumnType> types,
            int keyColumnIndex,
            LongConsumer counter,
            Scratch scratch) {
        SliceSorter sorter = new SliceSorter(
                scratch.sorter(),
                types,
                keyColumnIndex,
                BlockMessages.fromMessage(range.getKeys()),
                range.getRowCount());
        counter.accept(sorter.computeColumnBytes());
        slices.decodeParts(scratch.output(), range.getRowCount(), input -> {
            int rowCount = sorter.addSlice(input);
            long textBytes = sorter.takeDecodedTextBytes();
            if (textBytes > 0) {
                counter.accept(textBytes);
            }
            return rowCount;
        });
        return sorter.encodeBlock(
                BlockMessages.fromMessage(range.getBlockId()),
                scratch.output(),
                pageBytes -> counter.accept(RewriteMemory.BYTES_PER_ENCODED_BYTE * pageBytes));
    }
}
