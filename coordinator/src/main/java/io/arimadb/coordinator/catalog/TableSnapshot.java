package io.arimadb.coordinator.catalog;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.MapMaker;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeySet;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.Tombstones;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;
import org.pcollections.TreePVector;

/**
 * An immutable view of a table. Snapshots with equal {@code id} and {@code version} have the same rows, though
 * compaction may have put them in different blocks. Use those two as a key: {@code equals} compares whole manifests.
 *
 * @param id never reused; {@link #UNCOMMITTED_ID} in the preview of the transaction that creates the table
 * @param version the number of committed transactions that changed the table, including the one that created it
 *
 * @param grants the privileges of users other than the owner; changing them leaves {@code version} as it is
 * @param series has the series of every row, and can have others; adding to it leaves {@code version} as it is
 */
public record TableSnapshot(
        long id,
        String name,
        String owner,
        TableSchema schema,
        long version,
        PSortedMap<BlockId, BlockEntry> blocksById,
        Tombstones tombstones,
        ChangeLog changeLog,
        PSortedSet<Grant> grants,
        SeriesDictionary series,
        TableIdentity identity) {
    public static final long UNCOMMITTED_ID = 0;

    private static final int MIN_CACHED_BLOCK_COUNT = 256;

    /** By the identity of a manifest. Background loops ask many times a second, and each sum visits every block. */
    private static final Map<Map<BlockId, BlockEntry>, Long> ROW_COUNTS =
            new MapMaker().weakKeys().makeMap();

    public static TableSnapshot createEmpty(long id, String name, String owner, TableSchema schema) {
        return new TableSnapshot(
                id,
                name,
                owner,
                schema,
                1,
                TreePMap.empty(),
                Tombstones.EMPTY,
                ChangeLog.EMPTY,
                TreePSet.empty(),
                SeriesDictionary.EMPTY,
                TableIdentity.NONE);
    }

    /** Returns the id by which tables of models from before cluster version 3 know this table, or 0 if it is newer. */
    public long getLegacyId() {
        return identity.value() == 0 ? id : identity.legacyId();
    }

    /** Returns whether {@code definition}, of a row of a table of models, was fitted on this table. */
    public boolean isSourceOf(SearchDefinition definition) {
        return definition.getTableIdentity() == 0
                ? definition.getTableId() == getLegacyId()
                : definition.getTableIdentity() == identity.value();
    }

    /** Returns the manifest, ordered by block id. */
    public Collection<BlockEntry> getBlocks() {
        return blocksById.values();
    }

    /** Returns whether tombstones cover all keys of {@code block}, so that no reader needs it. */
    public boolean isFullyDeleted(BlockEntry block) {
        return tombstones.deletesAll(block.keyRange(), block.commitOrder());
    }

    /** Includes the rows that tombstones delete. */
    public long sumStoredRows() {
        return blocksById.size() < MIN_CACHED_BLOCK_COUNT
                ? sumRows(blocksById)
                : ROW_COUNTS.computeIfAbsent(blocksById, TableSnapshot::sumRows);
    }

    /** Returns the size of one replica of every block. */
    public long sumStoredBytes() {
        return getBlocks().stream().mapToLong(BlockEntry::byteCount).sum();
    }

    /** Returns the size of a decoded row. */
    public long estimateRowBytes() {
        return Math.max(
                (long) schema.columns().size() * Long.BYTES, 2 * sumStoredBytes() / Math.max(1, sumStoredRows()));
    }

    /** Estimates the fraction of a block's rows that are deleted, as if its keys were evenly spaced. */
    public double estimateDeletedFraction(BlockEntry block) {
        return tombstones.estimateDeletedFraction(block.keyRange(), block.commitOrder());
    }

    /** Returns a filter that passes every block that stores one of {@code keys}, deleted or not. */
    public Predicate<BlockEntry> createBlockFilter(KeySet keys) {
        Supplier<KeyRangeSet> ordinals = Suppliers.memoize(() -> keys.decodeOrdinals(schema.getKeyCodec()));
        Supplier<TimeRange> times = Suppliers.memoize(() -> keys.spanTimes(schema.getKeyCodec()));
        return block -> keys.overlaps(block.keyRange())
                && (!block.hasTimes() || times.get().overlaps(block.times()))
                && (!block.hasOrdinals() || ordinals.get().overlaps(block.ordinals()));
    }

    /** Returns whether {@code block} can have a visible row with one of {@code keys}. */
    public boolean canHaveRows(BlockEntry block, KeySet keys) {
        return !tombstones.deletesAll(keys, block.keyRange(), block.commitOrder());
    }

    /** Returns the tombstones that can delete any of {@code keys} from {@code blocks}. */
    public Tombstones selectTombstones(Collection<BlockEntry> blocks, KeySet keys) {
        KeyRangeSet extents =
                new KeyRangeSet(blocks.stream().map(BlockEntry::keyRange).toList());
        CommitOrder earliestOrder =
                blocks.stream().map(BlockEntry::commitOrder).reduce(CommitOrder.LAST, Comparators::min);
        return tombstones.select(keys, extents, earliestOrder);
    }

    /**
     * Returns sorted, disjoint ranges that cover every row written or deleted after {@code olderVersion}. It returns all
     * keys if the change log does not reach back that far, or if {@code olderVersion} is newer than this snapshot.
     */
    public KeyRangeSet getRangesChangedSince(long olderVersion) {
        return getRangesChangedSince(olderVersion, TimeRange.ALL);
    }

    /** Like {@link #getRangesChangedSince(long)}, and may omit the rows outside {@code times}. */
    public KeyRangeSet getRangesChangedSince(long olderVersion, TimeRange times) {
        return olderVersion > version
                ? KeyRangeSet.ALL
                : changeLog.getRangesChangedSince(
                        olderVersion, entry -> entry.times().overlaps(times));
    }

    /** Returns ascending, disjoint ranges that cover the time of every row written or deleted after {@code olderVersion}, which is not newer than this snapshot. */
    public List<TimeRange> listTimesChangedSince(long olderVersion) {
        return changeLog.listTimesChangedSince(olderVersion, schema.getKeyCodec());
    }

    /** Like {@link #getRangesChangedSince}, without the deleted ranges that no block could match. Not for conflict checks. */
    public KeyRangeSet getRowRangesChangedSince(long olderVersion) {
        return getRowRangesChangedSince(olderVersion, TimeRange.ALL);
    }

    private KeyRangeSet getRowRangesChangedSince(long olderVersion, TimeRange times) {
        return olderVersion > version
                ? KeyRangeSet.ALL
                : changeLog.getRangesChangedSince(
                        olderVersion,
                        entry -> !entry.hasNoRows() && entry.times().overlaps(times));
    }

    /** Returns whether {@link #getRowRangesChangedSince} contains a key whose time lies in {@code times}. */
    public boolean hasChangedRowsSince(long olderVersion, TimeRange times) {
        KeyRangeSet changedKeys = getRowRangesChangedSince(olderVersion, times);
        return schema().getKeyCodec().coverTimes(List.of(times)).ranges().stream()
                .anyMatch(changedKeys::overlaps);
    }

    /** Returns ranges that cover every row that differs from {@code other}, a snapshot of the same table. */
    public KeyRangeSet getRangesThatDiffer(TableSnapshot other) {
        return other.version <= version ? getRangesChangedSince(other.version) : other.getRangesChangedSince(version);
    }

    public TableSnapshot withManifest(PSortedMap<BlockId, BlockEntry> newBlocks, Tombstones newTombstones) {
        return new TableSnapshot(
                id, name, owner, schema, version, newBlocks, newTombstones, changeLog, grants, series, identity);
    }

    TableSnapshot withChange(
            long newVersion,
            List<KeyRange> ranges,
            KeyRangeSet rowKeys,
            TimeRange times,
            ClusterVersion clusterVersion) {
        return new TableSnapshot(
                id,
                name,
                owner,
                schema,
                newVersion,
                blocksById,
                tombstones,
                changeLog.addRanges(newVersion, ranges, rowKeys, times, clusterVersion),
                grants,
                series,
                identity);
    }

    /** Returns a table with the same blocks and version, and without grants or a record of earlier changes. */
    TableSnapshot copyRows(long newId, String newName, String newOwner) {
        return new TableSnapshot(
                newId,
                newName,
                newOwner,
                schema,
                version,
                blocksById,
                tombstones,
                new ChangeLog(version, TreePVector.empty()),
                TreePSet.empty(),
                series,
                identity);
    }

    TableSnapshot withId(long newId) {
        return new TableSnapshot(
                newId, name, owner, schema, version, blocksById, tombstones, changeLog, grants, series, identity);
    }

    TableSnapshot withIdentity(TableIdentity newIdentity) {
        return new TableSnapshot(
                id, name, owner, schema, version, blocksById, tombstones, changeLog, grants, series, newIdentity);
    }

    TableSnapshot withName(String newName) {
        return new TableSnapshot(
                id, newName, owner, schema, version, blocksById, tombstones, changeLog, grants, series, identity);
    }

    /** Returns this table as the next version of {@code predecessor}, which has the same keys. */
    TableSnapshot succeedTable(TableSnapshot predecessor) {
        return new TableSnapshot(
                id,
                predecessor.name,
                predecessor.owner,
                schema,
                predecessor.version + 1,
                blocksById,
                tombstones,
                predecessor.changeLog,
                predecessor.grants,
                series,
                predecessor.identity);
    }

    TableSnapshot withGrants(PSortedSet<Grant> newGrants) {
        return new TableSnapshot(
                id, name, owner, schema, version, blocksById, tombstones, changeLog, newGrants, series, identity);
    }

    /** Throws {@code LIMIT_EXCEEDED} if the keys have too few bits for {@code newSeries}. */
    public TableSnapshot withSeries(SeriesDictionary newSeries) {
        int maxSeriesCount = schema.getKeyCodec().getMaxSeriesCount();
        if (newSeries.size() > maxSeriesCount) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "table \"%s\" would have had %d series since its creation; the limit at its time_resolution is %d"
                            .formatted(name, newSeries.size(), maxSeriesCount));
        }
        return new TableSnapshot(
                id, name, owner, schema, version, blocksById, tombstones, changeLog, grants, newSeries, identity);
    }

    @Override
    public String toString() {
        return "%s (id %d, version %d)".formatted(name, id, version);
    }

    private static long sumRows(Map<BlockId, BlockEntry> manifest) {
        return manifest.values().stream().mapToLong(BlockEntry::rowCount).sum();
    }
}
