package io.arimadb.coordinator.catalog;

import com.google.common.collect.ImmutableList;
import io.arimadb.storage.BlockId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Relates tombstones to blocks by sweeps in commit order. They run on the thread that applies the log, where comparing
 * all pairs would stall every session. All lists of tombstones are in commit order.
 */
final class TombstoneSweeps {
    private TombstoneSweeps() {}

    /**
     * Returns the blocks that one later tombstone encloses. Neighbouring tombstones must not be merged here: the
     * outcome of a logged compaction depends on which blocks have left the table.
     */
    static List<BlockId> findEnclosedBlocks(Collection<BlockEntry> blocks, List<Tombstone> tombstones) {
        List<BlockId> enclosedIds = new ArrayList<>();
        RangeIndex laterRanges = new RangeIndex();
        int index = tombstones.size() - 1;
        for (BlockEntry block : sortBlocks(blocks).reversed()) {
            while (index >= 0 && tombstones.get(index).isLaterThan(block)) {
                laterRanges.addRange(tombstones.get(index--).range());
            }
            if (laterRanges.encloses(block.keyRange())) {
                enclosedIds.add(block.id());
            }
        }
        return enclosedIds;
    }

    /** Returns both lists together, without the tombstones that a later one of {@code added} encloses. */
    static List<Tombstone> appendTombstones(List<Tombstone> existing, List<Tombstone> added) {
        List<Tombstone> retained = new ArrayList<>();
        RangeIndex laterRanges = new RangeIndex();
        for (Tombstone tombstone : added.reversed()) {
            if (!laterRanges.encloses(tombstone.range())) {
                retained.add(tombstone);
                laterRanges.addRange(tombstone.range());
            }
        }
        existing.reversed().stream()
                .filter(tombstone -> !laterRanges.encloses(tombstone.range()))
                .forEach(retained::add);
        return retained.reversed();
    }

    /** Returns the tombstones that apply to at least one of {@code blocks}. */
    static List<Tombstone> findEffectiveTombstones(Collection<BlockEntry> blocks, List<Tombstone> tombstones) {
        List<BlockEntry> sortedBlocks = tombstones.isEmpty() ? List.of() : sortBlocks(blocks);
        List<Tombstone> effective = new ArrayList<>();
        RangeIndex earlierRanges = new RangeIndex();
        int index = 0;
        for (Tombstone tombstone : tombstones) {
            while (index < sortedBlocks.size() && tombstone.isLaterThan(sortedBlocks.get(index))) {
                earlierRanges.addRange(sortedBlocks.get(index++).keyRange());
            }
            if (earlierRanges.overlaps(tombstone.range())) {
                effective.add(tombstone);
            }
        }
        return List.copyOf(effective);
    }

    private static List<BlockEntry> sortBlocks(Collection<BlockEntry> blocks) {
        return ImmutableList.sortedCopyOf(Comparator.comparing(BlockEntry::commitOrder), blocks);
    }
}
