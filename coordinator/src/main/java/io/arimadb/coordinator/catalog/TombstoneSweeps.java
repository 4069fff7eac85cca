package io.arimadb.coordinator.catalog;

import com.google.common.collect.ImmutableList;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.Tombstone;
import io.arimadb.storage.Tombstones;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Relates tombstones to blocks by sweeps. They run on the thread that applies the log, where comparing
 * all pairs would stall every session.
 */
final class TombstoneSweeps {
    private TombstoneSweeps() {}

    /**
     * Returns the blocks that a later one of {@code tombstones}, which are in commit order, encloses. Neighbouring tombstones must not be merged here: the
     * outcome of a logged compaction depends on which blocks have left the table.
     */
    static List<BlockId> findEnclosedBlocks(Collection<BlockEntry> blocks, List<Tombstone> tombstones) {
        List<BlockId> enclosedIds = new ArrayList<>();
        KeyRangeSet firstKeys = KeyRangeSet.ofKeys(
                blocks.stream().mapToLong(block -> block.keyRange().firstKey()));
        RangeIndex laterRanges = new RangeIndex();
        int index = tombstones.size() - 1;
        for (BlockEntry block : sortBlocks(blocks).reversed()) {
            while (index >= 0 && tombstones.get(index).commitOrder().isAfter(block.commitOrder())) {
                KeyRange range = tombstones.get(index--).range();
                if (firstKeys.overlaps(range)) {
                    laterRanges.addRange(range);
                }
            }
            if (laterRanges.encloses(block.keyRange())) {
                enclosedIds.add(block.id());
            }
        }
        return enclosedIds;
    }

    /** Returns the tombstones that overlap an earlier one of {@code blocks}. */
    static Tombstones findEffectiveTombstones(Collection<BlockEntry> blocks, Tombstones tombstones) {
        if (tombstones.isEmpty()) {
            return tombstones;
        }
        // With negated orders, the index gives each key its earliest block instead of its latest deletion.
        Tombstones earliestBlocks = Tombstones.of(blocks.stream()
                .map(block -> new Tombstone(block.keyRange(), negateOrder(block.commitOrder())))
                .toList());
        return tombstones.filter(
                tombstone -> earliestBlocks.deletesAny(tombstone.range(), negateOrder(tombstone.commitOrder())));
    }

    /** Returns those of {@code keys} at which a block of {@code table} can have a visible row. */
    static KeyRangeSet findVisibleKeys(TableSnapshot table, KeyRangeSet keys) {
        // The index gives each key its latest block. A tombstone that applies to that block applies to all earlier
        // ones.
        Tombstones latestBlocks = Tombstones.of(table.getBlocks().stream()
                .filter(block -> keys.overlaps(block.keyRange()))
                .map(block -> new Tombstone(block.keyRange(), block.commitOrder()))
                .toList());
        return new KeyRangeSet(latestBlocks.asList().stream()
                .flatMap(block -> keys.intersect(block.range()).stream()
                        .filter(part -> !table.tombstones().deletesAll(part, block.commitOrder())))
                .toList());
    }

    private static CommitOrder negateOrder(CommitOrder order) {
        return new CommitOrder(Long.MAX_VALUE - order.version(), -order.sequence());
    }

    private static List<BlockEntry> sortBlocks(Collection<BlockEntry> blocks) {
        return ImmutableList.sortedCopyOf(Comparator.comparing(BlockEntry::commitOrder), blocks);
    }
}
