package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.VisibleBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TableSchema;
import java.util.Collection;
import java.util.List;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * An immutable view of a table. Snapshots with equal {@code id} and {@code version} have the same rows, though
 * compaction may have put them in different blocks. Use those two as a key: {@code equals} compares whole manifests.
 *
 * @param id never reused; {@link #UNCOMMITTED_ID} in the preview of the transaction that creates the table
 * @param version the number of committed transactions that changed the table, including the one that created it
 * @param tombstones in commit order
 * @param grants the privileges of users other than the owner; changing them leaves {@code version} as it is
 */
public record TableSnapshot(
        long id,
        String name,
        String owner,
        TableSchema schema,
        long version,
        PSortedMap<BlockId, BlockEntry> blocksById,
        List<Tombstone> tombstones,
        ChangeLog changeLog,
        PSortedSet<Grant> grants) {
    public static final long UNCOMMITTED_ID = 0;

    static TableSnapshot createEmpty(long id, String name, String owner, TableSchema schema) {
        return new TableSnapshot(
                id, name, owner, schema, 1, TreePMap.empty(), List.of(), ChangeLog.EMPTY, TreePSet.empty());
    }

    /** Returns the manifest, ordered by block id. */
    public Collection<BlockEntry> getBlocks() {
        return blocksById.values();
    }

    /** Returns the sorted, disjoint ranges whose rows are deleted from {@code block}. */
    public KeyRangeSet getDeletedRanges(BlockEntry block) {
        if (tombstones.isEmpty()) {
            return KeyRangeSet.EMPTY;
        }
        return new KeyRangeSet(tombstones.stream()
                .filter(tombstone -> tombstone.appliesTo(block))
                .map(Tombstone::range)
                .toList());
    }

    /** Returns whether tombstones cover all keys of {@code block}, so that no reader needs it. */
    public boolean isFullyDeleted(BlockEntry block) {
        return getDeletedRanges(block).encloses(block.keyRange());
    }

    /** Returns {@code block} with its tombstones resolved, as workers take it. */
    public VisibleBlock toVisibleBlock(BlockEntry block) {
        return BlockMessages.toVisibleBlock(block.id(), getDeletedRanges(block));
    }

    /**
     * Returns sorted, disjoint ranges that cover every row written or deleted after {@code olderVersion}. It returns all
     * keys if the change log does not reach back that far, or if {@code olderVersion} is newer than this snapshot.
     */
    public KeyRangeSet getRangesChangedSince(long olderVersion) {
        return olderVersion > version ? KeyRangeSet.ALL : changeLog.getRangesChangedSince(olderVersion);
    }

    TableSnapshot withManifest(PSortedMap<BlockId, BlockEntry> newBlocks, List<Tombstone> newTombstones) {
        return new TableSnapshot(id, name, owner, schema, version, newBlocks, newTombstones, changeLog, grants);
    }

    TableSnapshot withChange(long newVersion, List<KeyRange> ranges) {
        return new TableSnapshot(
                id,
                name,
                owner,
                schema,
                newVersion,
                blocksById,
                tombstones,
                changeLog.addRanges(newVersion, ranges),
                grants);
    }

    TableSnapshot withId(long newId) {
        return new TableSnapshot(newId, name, owner, schema, version, blocksById, tombstones, changeLog, grants);
    }

    TableSnapshot withGrants(PSortedSet<Grant> newGrants) {
        return new TableSnapshot(id, name, owner, schema, version, blocksById, tombstones, changeLog, newGrants);
    }

    @Override
    public String toString() {
        return "%s (id %d, version %d)".formatted(name, id, version);
    }
}
