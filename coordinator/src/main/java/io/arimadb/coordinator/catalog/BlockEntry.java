package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.VisibleBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;

/**
 * A block in a table's manifest.
 *
 * @param rowCount includes rows that tombstones delete
 * @param ordinals enclose those of its series. {@link KeyRange#ALL} unless they are known and say more than {@code keyRange}
 */
public record BlockEntry(
        BlockId id, long rowCount, long byteCount, KeyRange keyRange, CommitOrder commitOrder, KeyRange ordinals) {
    public boolean hasOrdinals() {
        return !ordinals.equals(KeyRange.ALL);
    }

    public VisibleBlock toVisibleBlock() {
        return BlockMessages.toVisibleBlock(id, commitOrder);
    }
}
