package io.arimadb.coordinator.catalog;

import io.arimadb.storage.KeyRange;

/** Deletes the rows in {@code range} of every block with an earlier commit order. */
public record Tombstone(KeyRange range, CommitOrder commitOrder) {
    public boolean appliesTo(BlockEntry block) {
        return range.overlaps(block.keyRange()) && isLaterThan(block);
    }

    boolean isLaterThan(BlockEntry block) {
        return block.commitOrder().compareTo(commitOrder) < 0;
    }
}
