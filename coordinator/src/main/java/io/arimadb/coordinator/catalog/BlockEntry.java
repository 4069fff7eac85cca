package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.VisibleBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;

/** A block in a table's manifest. {@code rowCount} includes rows that tombstones delete. */
public record BlockEntry(BlockId id, long rowCount, long byteCount, KeyRange keyRange, CommitOrder commitOrder) {
    public VisibleBlock toVisibleBlock() {
        return BlockMessages.toVisibleBlock(id, commitOrder);
    }
}
