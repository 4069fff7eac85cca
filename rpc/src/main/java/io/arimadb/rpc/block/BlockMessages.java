package io.arimadb.rpc.block;

import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.rpc.proto.BlockIdMessage;
import io.arimadb.rpc.proto.KeyRangeMessage;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.rpc.proto.VisibleBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;

/** Converts between storage types and their messages. */
public final class BlockMessages {
    private BlockMessages() {}

    public static BlockIdMessage toMessage(BlockId id) {
        return BlockIdMessage.newBuilder()
                .setTransactionId(id.transactionId())
                .setSequence(id.sequence())
                .build();
    }

    public static KeyRangeMessage toMessage(KeyRange range) {
        return KeyRangeMessage.newBuilder()
                .setFirstKey(range.firstKey())
                .setLastKey(range.lastKey())
                .build();
    }

    public static BlockId fromMessage(BlockIdMessage message) {
        return new BlockId(message.getTransactionId(), message.getSequence());
    }

    public static KeyRange fromMessage(KeyRangeMessage message) {
        return new KeyRange(message.getFirstKey(), message.getLastKey());
    }

    public static SeriesSpec toSeriesSpec(SeriesSpecMessage message) {
        return new SeriesSpec(
                message.getRowCount(),
                message.getArList(),
                message.getD(),
                message.getMaList(),
                message.getMean(),
                message.getNoiseScale(),
                message.getSeed(),
                message.getShuffle(),
                SeriesSpec.Shape.valueOf(message.getShape().name()));
    }

    public static VisibleBlock toVisibleBlock(BlockId id, KeyRangeSet deletedKeys) {
        VisibleBlock.Builder block =
                VisibleBlock.newBuilder().setTransactionId(id.transactionId()).setSequence(id.sequence());
        deletedKeys.ranges().forEach(range -> block.addDeletedRanges(toMessage(range)));
        return block.build();
    }

    public static BlockId getBlockId(VisibleBlock block) {
        return new BlockId(block.getTransactionId(), block.getSequence());
    }

    public static KeyRangeSet getDeletedRanges(VisibleBlock block) {
        return block.getDeletedRangesCount() == 0
                ? KeyRangeSet.EMPTY
                : new KeyRangeSet(block.getDeletedRangesList().stream()
                        .map(BlockMessages::fromMessage)
                        .toList());
    }
}
