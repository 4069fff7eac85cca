package io.arimadb.storage;

/** Deletes the rows in {@code range} of every block with an earlier commit order. */
public record Tombstone(KeyRange range, CommitOrder commitOrder) {
    Tombstone withKeys(long firstKey, long lastKey) {
        return new Tombstone(new KeyRange(firstKey, lastKey), commitOrder);
    }
}
