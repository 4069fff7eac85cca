package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import java.util.List;
import java.util.function.Function;

/**
 * Reads a key range of a snapshot's blocks.
 *
 * @param replicaFinder returns a block's current replicas, which repair may change during the read
 */
record TableReader(
        TableSnapshot table, KeyRange range, BlockClient client, Function<BlockId, List<Integer>> replicaFinder) {
    /** Returns the blocks that overlap the range, in order of id. */
    List<BlockEntry> listBlocks() {
        return table.getBlocks().stream()
                .filter(block -> block.keyRange().overlaps(range))
                .toList();
    }

    <T> T readBlock(BlockEntry block, Function<BlockServiceGrpc.BlockServiceBlockingStub, T> method) {
        return client.retryWhileUnavailable(() -> client.readReplica(replicaFinder.apply(block.id()), method));
    }
}
