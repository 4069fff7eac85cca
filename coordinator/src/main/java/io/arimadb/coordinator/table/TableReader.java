package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.ScanBlockRequest;
import io.arimadb.rpc.proto.ScanBlockResponse;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.List;
import java.util.function.Function;

/** Reads a key range of a snapshot's blocks. */
record TableReader(
        TableSnapshot table, KeyRange range, BlockClient client, Function<BlockId, List<Integer>> replicaFinder) {
    /** A position among the selected rows of a block. */
    record Position(BlockEntry block, int offset) {}

    /** Rows of one block, and the position after them. */
    record Page(RowBatch rows, Position end, boolean isLast) {}

    List<BlockEntry> listBlocks() {
        return table.getBlocks().stream()
                .filter(block -> block.keyRange().overlaps(range))
                .toList();
    }

    Page readPage(Position start, List<Integer> columnIndexes, boolean isDescending, long maxRowCount) {
        ScanBlockRequest request = ScanBlockRequest.newBuilder()
                .setBlock(table.toVisibleBlock(start.block))
                .addAllColumnIndexes(columnIndexes)
                .setRange(BlockMessages.toMessage(range))
                .setDescending(isDescending)
                .setOffset(start.offset)
                .setLimit(Math.clamp(maxRowCount, 1, Integer.MAX_VALUE))
                .build();
        ScanBlockResponse response =
                client.readReplica(replicaFinder.apply(start.block.id()), stub -> stub.scanBlock(request));
        RowBatch rows = RowBatchCodec.decode(response.getRows().toByteArray());
        return new Page(
                rows,
                new Position(start.block, start.offset + rows.getRowCount()),
                response.getRemainingRowCount() == 0);
    }
}
