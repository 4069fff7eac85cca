package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.VisibleBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TimeRange;

/**
 * A block in a table's manifest.
 *
 * @param rowCount includes rows that tombstones delete
 * @param ordinals enclose those of its series. {@link KeyRange#ALL} unless they are known and say more than {@code keyRange}
 * @param times enclose those of its rows. {@link TimeRange#ALL} in a table of one series, and if they are unknown
 */
public record BlockEntry(
        BlockId id,
        long rowCount,
        long byteCount,
        KeyRange keyRange,
        CommitOrder commitOrder,
        KeyRange ordinals,
        TimeRange times) {
    public boolean hasOrdinals() {
        return !ordinals.equals(KeyRange.ALL);
    }

    public boolean hasTimes() {
        return !times.equals(TimeRange.ALL);
    }

    /** Returns the smallest range that is known to enclose the times of its rows. */
    public TimeRange decodeTimes(KeyCodec codec) {
        return hasTimes() ? times : codec.decodeRange(keyRange);
    }

    public VisibleBlock toVisibleBlock() {
        return BlockMessages.toVisibleBlock(id, commitOrder);
    }
}
