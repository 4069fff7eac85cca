package io.arimadb.worker.block;

import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.WorkingMemory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.AggregateBlocksRequest;
import io.arimadb.rpc.proto.BlockAggregate;
import io.arimadb.rpc.proto.ProbeBlockRequest;
import io.arimadb.rpc.proto.ProbeBlockResponse;
import io.arimadb.rpc.proto.ScanBlockRequest;
import io.arimadb.rpc.proto.ScanBlockResponse;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockCursor;
import io.arimadb.storage.block.KeyProber;
import io.arimadb.storage.codec.PageCodec;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.List;
import java.util.stream.Stream;

/** Evaluates scans, probes and aggregates on one block. */
public final class BlockQueries {
    private static final int TARGET_RESPONSE_BYTE_SIZE = 2 << 20;
    private static final long PAGE_COPY_COUNT = 4;

    private BlockQueries() {}

    static ScanBlockResponse scanBlock(Block block, Tombstones tombstones, ScanBlockRequest request) {
        return WorkingMemory.PROCESS.callWithBytes(
                estimatePageBytes(
                        block, request.getColumnIndexesList(), BlockMessages.toFilters(request.getFiltersList())),
                () -> readPage(block, tombstones, request));
    }

    static BlockAggregate aggregateBlock(Block block, KeyRangeSet deletedKeys, AggregateBlocksRequest request) {
        return WorkingMemory.PROCESS.callWithBytes(
                estimatePageBytes(
                        block, request.getColumnIndexesList(), BlockMessages.toFilters(request.getFiltersList())),
                () -> computeAggregate(block, deletedKeys, request));
    }

    static ProbeBlockResponse probeBlock(Block block, ProbeBlockRequest request) {
        ColumnVector keys =
                RowBatchCodec.decode(request.getKeys().toByteArray()).getColumn(0);
        KeyRangeSet deletedKeys = BlockMessages.getDeletedKeys(
                block, request.getBlock(), BlockMessages.fromMessage(request.getTombstones()));
        // The copy of the keys, two counts for each, and the response.
        return WorkingMemory.PROCESS.callWithBytes(
                4 * keys.getByteSize(),
                () -> ProbeBlockResponse.newBuilder()
                        .setCounts(UnsafeByteOperations.unsafeWrap(
                                RowBatchCodec.encode(KeyProber.countRows(block, deletedKeys, keys.copyLongs()))))
                        .build());
    }

    /** Covers one page of each column that is read: its buffer, its values and their copy in the response. */
    public static long estimatePageBytes(Block block, List<Integer> columnIndexes, List<ColumnFilter> filters) {
        return Stream.concat(columnIndexes.stream(), filters.stream().map(ColumnFilter::columnIndex))
                .mapToLong(index ->
                        BlockCursor.getColumnType(block.getColumnTypes(), index).isStoredAsText()
                                ? block.getMaxPageBytes(index)
                                : 0)
                .map(textBytes -> PAGE_COPY_COUNT * (textBytes + PageCodec.PAGE_ROW_COUNT * Long.BYTES))
                .sum();
    }

    private static ScanBlockResponse readPage(Block block, Tombstones tombstones, ScanBlockRequest request) {
        KeyRange range = request.hasRange() ? BlockMessages.fromMessage(request.getRange()) : KeyRange.ALL;
        var cursor = new BlockCursor(
                block,
                BlockMessages.fromMessage(request.getKeyCodec()),
                request.getColumnIndexesList(),
                range,
                BlockMessages.getDeletedKeys(block, request.getBlock(), tombstones),
                request.getDescending());
        int selectedRowCount = cursor.getRemainingRowCount();
        cursor.skipRows(request.getOffset());
        List<ColumnFilter> filters = BlockMessages.toFilters(request.getFiltersList());
        for (int count = request.getSkippedMatchCount(); count > 0 && cursor.getRemainingRowCount() > 0; ) {
            count -= cursor.readMatches(filters, count).getRowCount();
        }
        int limit = request.getLimit() == 0 ? Integer.MAX_VALUE : request.getLimit();
        long maxBytes = request.getMaxByteCount() == 0 ? Long.MAX_VALUE : request.getMaxByteCount();
        RowBatch.Builder rows = RowBatch.builder(cursor.getColumnTypes());
        while (cursor.getRemainingRowCount() > 0
                && rows.getRowCount() < limit
                && rows.getByteSize() < TARGET_RESPONSE_BYTE_SIZE) {
            int remainingRowCount = cursor.getRemainingRowCount();
            RowBatch batch = cursor.readMatches(filters, limit - rows.getRowCount());
            if (rows.getByteSize() + batch.getByteSize() > maxBytes && rows.getRowCount() + batch.getRowCount() > 1) {
                // Only the cursor knows the offset of a match, so the next iteration reads the rows that fit again.
                limit = Math.max(1, rows.getRowCount() + batch.countFirstRowsWithin(maxBytes - rows.getByteSize()));
                cursor.rewindTo(remainingRowCount);
            } else {
                rows.appendRows(batch, 0, batch.getRowCount());
            }
        }
        return ScanBlockResponse.newBuilder()
                .setRows(UnsafeByteOperations.unsafeWrap(RowBatchCodec.encode(rows.build())))
                .setFoundTombstones(true)
                .setRemainingRowCount(cursor.getRemainingRowCount())
                .setNextOffset(selectedRowCount - cursor.getRemainingRowCount())
                .build();
    }

    private static BlockAggregate computeAggregate(
            Block block, KeyRangeSet deletedKeys, AggregateBlocksRequest request) {
        KeyRange range = request.hasRange() ? BlockMessages.fromMessage(request.getRange()) : KeyRange.ALL;
        var cursor = new BlockCursor(
                block,
                BlockMessages.fromMessage(request.getKeyCodec()),
                request.getColumnIndexesList(),
                range,
                deletedKeys,
                false);
        List<ColumnFilter> filters = BlockMessages.toFilters(request.getFiltersList());
        BlockAggregate.Builder result = BlockAggregate.newBuilder();
        if (filters.isEmpty() && request.getColumnIndexesCount() == 0) {
            return result.setRowCount(cursor.getRemainingRowCount()).build();
        }
        List<ColumnAggregator> aggregators =
                cursor.getColumnTypes().stream().map(ColumnAggregator::new).toList();
        while (cursor.getRemainingRowCount() > 0) {
            RowBatch batch = cursor.readMatches(filters, Integer.MAX_VALUE);
            result.setRowCount(result.getRowCount() + batch.getRowCount());
            for (int columnIndex = 0; columnIndex < aggregators.size(); columnIndex++) {
                aggregators.get(columnIndex).addValues(batch.getColumn(columnIndex));
            }
        }
        aggregators.forEach(aggregator -> result.addColumns(aggregator.toMessage()));
        return result.build();
    }
}
