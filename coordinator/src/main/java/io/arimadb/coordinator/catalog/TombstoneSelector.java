package io.arimadb.coordinator.catalog;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.TombstonesMessage;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeySet;
import io.arimadb.storage.Tombstones;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Gives each request for some blocks of a table its tombstones. Requests that need most of them share one message, so
 * that time and memory do not grow as requests times tombstones. Thread-safe.
 */
public final class TombstoneSelector {
    /** Finding the tombstones of a range takes about as long as sending this many. */
    private static final int MIN_TOMBSTONES_PER_EXTENT = 16;

    private final TableSnapshot table;
    private final KeySet keys;
    private final Supplier<TombstonesMessage> sharedMessage;

    /** Selects the tombstones that can delete any of {@code keys}. */
    public TombstoneSelector(TableSnapshot table, KeySet keys) {
        this.table = table;
        this.keys = keys;
        sharedMessage =
                Suppliers.memoize(() -> BlockMessages.toMessage(table.selectTombstones(table.getBlocks(), keys)));
    }

    public TombstonesMessage selectTombstones(Collection<BlockEntry> blocks) {
        if (blocks.stream().anyMatch(this::needsSharedMessage)) {
            return sharedMessage.get();
        }
        KeyRangeSet extents = new KeyRangeSet(
                blocks.stream().flatMap(block -> listExtents(block).stream()).toList());
        CommitOrder earliestOrder =
                blocks.stream().map(BlockEntry::commitOrder).reduce(CommitOrder.LAST, Comparators::min);
        return BlockMessages.toMessage(table.tombstones().select(keys, extents, earliestOrder));
    }

    /** Returns whether a request for {@code block} gets the shared message. */
    public boolean needsSharedMessage(BlockEntry block) {
        Tombstones tombstones = table.tombstones();
        return 2
                        * listExtents(block).stream()
                                .mapToDouble(extent -> tombstones.estimateCount(extent, block.commitOrder()))
                                .sum()
                > tombstones.size();
    }

    /**
     * Returns ranges that cover the rows of {@code block}. A block of a few series spans the tombstones of all the others, so it gets a range for each partition,
     * unless the tombstones are few.
     */
    private List<KeyRange> listExtents(BlockEntry block) {
        KeyCodec codec = table.schema().getKeyCodec();
        long firstPartition = codec.getPartition(block.keyRange().firstKey());
        long lastPartition = codec.getPartition(block.keyRange().lastKey());
        if (!block.hasOrdinals()
                || lastPartition - firstPartition >= table.tombstones().size() / MIN_TOMBSTONES_PER_EXTENT) {
            return List.of(block.keyRange());
        }
        return LongStream.rangeClosed(firstPartition, lastPartition)
                .mapToObj(partition ->
                        codec.getPartitionKeys(partition, (int) block.ordinals().firstKey(), (int)
                                block.ordinals().lastKey()))
                .toList();
    }
}
