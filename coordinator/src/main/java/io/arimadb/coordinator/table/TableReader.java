package io.arimadb.coordinator.table;

import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.Tombstone;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.VisibleBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Column;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Reads some keys of a snapshot's blocks. Thread-safe. */
final class TableReader {
    private final TableSnapshot table;
    private final KeyRangeSet keys;
    private final KeyRange range;
    private final BlockClient client;
    private final Function<BlockId, List<Integer>> replicaFinder;
    /** All blocks of a shuffled table have the same tombstones, and so share one list of messages. */
    private final Map<KeyRangeSet, VisibleBlock> messagesByHiddenKeys = new ConcurrentHashMap<>();

    /**
     * Creates a reader of {@code keys}, which must not be empty.
     *
     * @param replicaFinder returns a block's current replicas, which repair may change during the read
     */
    TableReader(
            TableSnapshot table, KeyRangeSet keys, BlockClient client, Function<BlockId, List<Integer>> replicaFinder) {
        this.table = table;
        this.keys = keys;
        this.range = keys.ranges().getFirst().span(keys.ranges().getLast());
        this.client = client;
        this.replicaFinder = replicaFinder;
    }

    TableSnapshot getTable() {
        return table;
    }

    /** Returns the smallest range that encloses the keys. */
    KeyRange getRange() {
        return range;
    }

    BlockClient getClient() {
        return client;
    }

    List<Integer> getReplicas(BlockEntry block) {
        return replicaFinder.apply(block.id());
    }

    /** Returns an upper bound of the number of ranges in a result of {@link #toVisibleBlock}. */
    int getMaxHiddenRangeCount() {
        return table.tombstones().size() + keys.ranges().size();
    }

    /** Returns the blocks that can hold a visible row, in order of id. A lost block thus stops no read once deleted. */
    List<BlockEntry> listBlocks() {
        return table.getBlocks().stream()
                .filter(block ->
                        keys.overlaps(block.keyRange()) && !getHiddenKeys(block).encloses(clipRange(block)))
                .toList();
    }

    /** Returns whether every row of {@code block} is read. */
    boolean readsAllRows(BlockEntry block) {
        return keys.encloses(block.keyRange()) && getHiddenKeys(block).isEmpty();
    }

    /** Returns a block of {@link #listBlocks} as workers take it, together with {@link #getRange}. */
    VisibleBlock toVisibleBlock(BlockEntry block) {
        return messagesByHiddenKeys
                .computeIfAbsent(
                        getHiddenKeys(block), hiddenKeys -> BlockMessages.toVisibleBlock(block.id(), hiddenKeys))
                .toBuilder()
                .setTransactionId(block.id().transactionId())
                .setSequence(block.id().sequence())
                .build();
    }

    /** A failure names the block's keys, which its owner needs in order to delete and reload a lost range. */
    <T> T readBlock(BlockEntry block, Function<BlockServiceGrpc.BlockServiceBlockingStub, T> method) {
        try {
            return client.retryWhileUnavailable(() -> client.readReplica(getReplicas(block), method));
        } catch (ArimadbException e) {
            if (!e.isRetryable()) {
                throw e;
            }
            Column time = table.schema().getTimeColumn();
            throw new ArimadbException(
                    e.getCode(),
                    "cannot read rows of table \"%s\" with %s between '%s' and '%s': %s"
                            .formatted(
                                    table.name(),
                                    time.name(),
                                    time.type().formatKey(block.keyRange().firstKey()),
                                    time.type().formatKey(block.keyRange().lastKey()),
                                    e.getMessage()),
                    e);
        }
    }

    /** Returns the keys of the block within the range that are deleted or not to be read. */
    private KeyRangeSet getHiddenKeys(BlockEntry block) {
        KeyRange part = clipRange(block);
        List<KeyRange> hidden = new ArrayList<>(keys.subtractFrom(part));
        for (Tombstone tombstone : table.tombstones()) {
            if (tombstone.range().overlaps(part) && tombstone.appliesTo(block)) {
                hidden.add(tombstone.range());
            }
        }
        return new KeyRangeSet(hidden);
    }

    private KeyRange clipRange(BlockEntry block) {
        return block.keyRange().intersect(range).orElseThrow();
    }
}
