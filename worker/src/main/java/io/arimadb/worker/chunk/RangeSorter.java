package io.arimadb.worker.chunk;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.SortRangesRequest;
import io.arimadb.rpc.proto.SortRangesResponse;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.block.EncodedBlock;
import io.arimadb.storage.block.SliceConcatenator;
import io.arimadb.storage.block.SliceSorter;
import io.arimadb.storage.codec.ByteWriter;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The worker's side of clustering: pulls all columns of some key ranges, and stores each range as a sorted block.
 *
 * @param blockSink makes an encoded block durable on this worker
 */
record RangeSorter(RangeExchange exchange, Consumer<byte[]> blockSink) {
    /** The sort of a short series uses gRPC, so that it does not queue behind a long one. */
    private static final int MIN_BULK_ROW_COUNT = 1 << 18;

    SortRangesResponse sortRanges(SortRangesRequest request) {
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
                .setIsBulk(request.getSourcesList().stream().noneMatch(BlockSource::hasRelayWorkerId)
                        && ranges.stream()
                                        .mapToLong(SortRangesRequest.Range::getRowCount)
                                        .sum()
                                >= MIN_BULK_ROW_COUNT)
                .build();
        IntSummaryStatistics rowCounts =
                ranges.stream().mapToInt(SortRangesRequest.Range::getRowCount).summaryStatistics();
        // Every range as slices and as a block, and one at a time as columns.
        long byteCount = request.getRowBytes() * (rowCounts.getSum() + 2L * rowCounts.getMax())
                + ChunkBuilder.BYTES_PER_SORTED_ROW * rowCounts.getMax();
        SortRangesResponse.Builder response = SortRangesResponse.newBuilder();
        try (MemoryBudget.Reservation _ = exchange.reserveMemory(template, byteCount)) {
            List<Map.Entry<EncodedBlock, Long>> results = exchange.processRanges(
                    template,
                    request.getSourcesList(),
                    request.getWorkerId(),
                    slices -> Map.entry(
                            sortRange(ranges.get(slices.rangeIndex()), slices, types, request.getKeyColumnIndex()),
                            slices.remoteByteCount()));
            for (Map.Entry<EncodedBlock, Long> result : results) {
                blockSink.accept(result.getKey().bytes());
                response.addBlocks(BlockMessages.toWrittenBlock(result.getKey(), List.of(request.getWorkerId())))
                        .setFetchedByteCount(response.getFetchedByteCount() + result.getValue());
            }
        }
        return response.build();
    }

    private static EncodedBlock sortRange(
            SortRangesRequest.Range range, RangeExchange.Slices slices, List<ColumnType> types, int keyColumnIndex) {
        return concatenateSlices(range, slices, types, keyColumnIndex)
                .orElseGet(() -> sortSlices(range, slices, types, keyColumnIndex));
    }

    private static Optional<EncodedBlock> concatenateSlices(
            SortRangesRequest.Range range, RangeExchange.Slices slices, List<ColumnType> types, int keyColumnIndex) {
        SliceConcatenator concatenator = new SliceConcatenator(
                types, keyColumnIndex, BlockMessages.fromMessage(range.getKeys()), range.getRowCount());
        ByteWriter buffer = Scratch.acquire().output();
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
            SortRangesRequest.Range range, RangeExchange.Slices slices, List<ColumnType> types, int keyColumnIndex) {
        Scratch scratch = Scratch.acquire();
        SliceSorter sorter = new SliceSorter(
                scratch.sorter(),
                types,
                keyColumnIndex,
                BlockMessages.fromMessage(range.getKeys()),
                range.getRowCount());
        slices.decodeParts(scratch.output(), range.getRowCount(), sorter::addSlice);
        return sorter.encodeBlock(BlockMessages.fromMessage(range.getBlockId()), scratch.output());
    }
}
