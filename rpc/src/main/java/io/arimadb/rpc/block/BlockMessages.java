package io.arimadb.rpc.block;

import com.google.common.collect.Lists;
import io.arimadb.model.generator.SeriesCollection;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.rpc.proto.BlockIdMessage;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.ColumnFilterMessage;
import io.arimadb.rpc.proto.CommitOrderMessage;
import io.arimadb.rpc.proto.KeyCodecMessage;
import io.arimadb.rpc.proto.KeyRangeMessage;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.rpc.proto.TombstonesMessage;
import io.arimadb.rpc.proto.VisibleBlock;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyBounds;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeySet;
import io.arimadb.storage.RankRange;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.Tombstone;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.EncodedBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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

    /** On the wire, a range of times has the message type of a range of keys. */
    public static KeyRangeMessage toTimeMessage(TimeRange times) {
        return toMessage(new KeyRange(times.firstTime(), times.lastTime()));
    }

    public static TimeRange toTimeRange(KeyRangeMessage message) {
        return new TimeRange(message.getFirstKey(), message.getLastKey());
    }

    public static KeyCodecMessage toMessage(KeyCodec codec) {
        return KeyCodecMessage.newBuilder()
                .setTimeStep(codec.timeStep())
                .setOffsetBitCount(codec.offsetBitCount())
                .setOrdinalBitCount(codec.ordinalBitCount())
                .build();
    }

    public static KeyCodec fromMessage(KeyCodecMessage message) {
        return message.getOrdinalBitCount() == 0
                ? KeyCodec.IDENTITY
                : new KeyCodec(message.getTimeStep(), message.getOffsetBitCount(), message.getOrdinalBitCount());
    }

    public static ColumnFilterMessage toMessage(ColumnFilter filter) {
        return ColumnFilterMessage.newBuilder()
                .setColumnIndex(filter.columnIndex())
                .addAllRanks(Lists.transform(filter.ranks(), BlockMessages::toRankMessage))
                .setMatchesNull(filter.matchesNull())
                .build();
    }

    public static List<ColumnFilter> toFilters(List<ColumnFilterMessage> messages) {
        return messages.stream()
                .map(message -> new ColumnFilter(
                        message.getColumnIndex(),
                        Lists.transform(message.getRanksList(), BlockMessages::toRankRange),
                        message.getMatchesNull()))
                .toList();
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

    /** Returns empty for a single series. */
    public static Optional<SeriesCollection> toSeriesCollection(SeriesSpecMessage message) {
        return message.getSeriesCount() == 0
                ? Optional.empty()
                : Optional.of(new SeriesCollection(toSeriesSpec(message), message.getSeriesCount()));
    }

    public static CommitOrderMessage toMessage(CommitOrder order) {
        return CommitOrderMessage.newBuilder()
                .setVersion(order.version())
                .setSequence(order.sequence())
                .build();
    }

    public static CommitOrder fromMessage(CommitOrderMessage message) {
        return new CommitOrder(message.getVersion(), message.getSequence());
    }

    public static TombstonesMessage toMessage(Tombstones tombstones) {
        TombstonesMessage.Builder message = TombstonesMessage.newBuilder();
        long previousKey = 0;
        for (Tombstone tombstone : tombstones.asList()) {
            KeyRange range = tombstone.range();
            message.addKeySteps(range.firstKey() - previousKey)
                    .addKeySteps(range.lastKey() - range.firstKey())
                    .addVersions(tombstone.commitOrder().version())
                    .addSequences(tombstone.commitOrder().sequence());
            previousKey = range.lastKey();
        }
        return message.build();
    }

    public static Tombstones fromMessage(TombstonesMessage message) {
        List<Tombstone> tombstones = new ArrayList<>(message.getVersionsCount());
        long lastKey = 0;
        for (int index = 0; index < message.getVersionsCount(); index++) {
            long firstKey = lastKey + message.getKeySteps(2 * index);
            lastKey = firstKey + message.getKeySteps(2 * index + 1);
            tombstones.add(new Tombstone(
                    new KeyRange(firstKey, lastKey),
                    new CommitOrder(message.getVersions(index), message.getSequences(index))));
        }
        return Tombstones.of(tombstones);
    }

    public static VisibleBlock toVisibleBlock(BlockId id, CommitOrder order) {
        return VisibleBlock.newBuilder()
                .setTransactionId(id.transactionId())
                .setSequence(id.sequence())
                .setCommitOrder(toMessage(order))
                .build();
    }

    public static BlockId getBlockId(VisibleBlock block) {
        return new BlockId(block.getTransactionId(), block.getSequence());
    }

    /** Returns the keys that {@code tombstones} delete from {@code block}, which {@code message} names. */
    public static KeyRangeSet getDeletedKeys(Block block, VisibleBlock message, Tombstones tombstones) {
        return tombstones.getDeletedKeys(block.getKeyRange(), fromMessage(message.getCommitOrder()));
    }

    public static WrittenBlock toWrittenBlock(EncodedBlock block, List<Integer> replicaWorkerIds) {
        return WrittenBlock.newBuilder()
                .setId(toMessage(block.id()))
                .setRowCount(block.rowCount())
                .setByteCount(block.bytes().length)
                .setKeyRange(toMessage(block.keyRange()))
                .addAllReplicaWorkerIds(replicaWorkerIds)
                .build();
    }

    /** Records the times and the ordinals of a block of packed keys, which lie within {@code bounds}. */
    public static void setBounds(WrittenBlock.Builder block, KeyBounds bounds, KeyCodec codec) {
        block.setTimes(toTimeMessage(bounds.getTimes(codec)));
        if (codec.spansPartitions(fromMessage(block.getKeyRange()))) {
            block.setOrdinals(toRankMessage(bounds.getOrdinals(codec)));
        }
    }

    /** On the wire, a range of ranks has the message type of a range of keys. */
    private static KeyRangeMessage toRankMessage(RankRange range) {
        return KeyRangeMessage.newBuilder()
                .setFirstKey(range.firstRank())
                .setLastKey(range.lastRank())
                .build();
    }

    private static RankRange toRankRange(KeyRangeMessage message) {
        return new RankRange(message.getFirstKey(), message.getLastKey());
    }

    /** Returns those of {@code sources} that can have one of {@code keys}. */
    public static List<BlockSource> selectSources(List<BlockSource> sources, KeySet keys) {
        return sources.stream()
                .filter(source -> source.getKeyRangesCount() == 0
                        ? !keys.isEmpty()
                        : source.getKeyRangesList().stream().anyMatch(range -> keys.overlaps(fromMessage(range))))
                .toList();
    }
}
