package io.arimadb.coordinator.catalog;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.StoredTable;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.Tombstone;
import io.arimadb.storage.Tombstones;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.pcollections.PSortedMap;

/**
 * Encodes or decodes a sequence of table snapshots, oldest first. Each is a delta against its predecessor, so hundreds
 * of searches that pin one large table cost one manifest, in the file and after loading.
 */
public final class TableCodec {
    private final Map<Long, TableSnapshot> predecessorsByTableId = new HashMap<>();

    public StoredTable.Builder encodeTable(TableSnapshot table) {
        TableSnapshot predecessor = predecessorsByTableId.put(table.id(), table);
        Set<BlockId> knownIds =
                predecessor == null ? Set.of() : predecessor.blocksById().keySet();
        // A table of many series merges its old changes, so a later snapshot cannot inherit them.
        long knownVersion = predecessor == null || table.schema().hasSeriesColumn() ? 0 : predecessor.version();
        StoredTable.Builder message = encodeDefinition(table, knownVersion);
        table.getBlocks().stream()
                .filter(block -> !knownIds.contains(block.id()))
                .map(TableCodec::encodeBlock)
                .forEach(message::addAddedBlocks);
        Sets.difference(knownIds, table.blocksById().keySet())
                .forEach(blockId -> message.addRemovedBlockIds(BlockMessages.toMessage(blockId)));
        encodeTombstones(
                predecessor == null ? Tombstones.EMPTY : predecessor.tombstones(), table.tombstones(), message);
        int knownSeriesCount = predecessor == null ? 0 : predecessor.series().size();
        if (table.series().size() < knownSeriesCount) {
            message.setReplacesSeries(true);
            knownSeriesCount = 0;
        }
        if (table.series().size() > knownSeriesCount) {
            message.setAddedSeries(CatalogMessages.toMessage(
                    table.series(), knownSeriesCount, table.series().size()));
        }
        return message;
    }

    /** Encodes everything but the manifest and the changes up to {@code knownVersion}. */
    static StoredTable.Builder encodeDefinition(TableSnapshot table, long knownVersion) {
        StoredTable.Builder message = StoredTable.newBuilder();
        if (!table.identity().equals(TableIdentity.NONE)) {
            message.setIdentity(table.identity().toMessage());
        }
        return message.setChangeLogBaseVersion(table.changeLog().baseVersion())
                .addAllAddedChanges(table.changeLog().entries().stream()
                        .filter(change -> change.version() > knownVersion)
                        .map(TableCodec::encodeChange)
                        .toList())
                .setId(table.id())
                .setName(table.name())
                .setOwner(table.owner())
                .setSchema(CatalogMessages.toMessage(table.schema()))
                .setVersion(table.version())
                .addAllGrants(CatalogMessages.toMessages(table.grants()));
    }

    public TableSnapshot decodeTable(StoredTable message) {
        TableSnapshot base = predecessorsByTableId.computeIfAbsent(
                message.getId(),
                id -> TableSnapshot.createEmpty(
                        id, message.getName(), message.getOwner(), CatalogMessages.toSchema(message.getSchema())));
        PSortedMap<BlockId, BlockEntry> blocks = base.blocksById()
                .minusAll(Lists.transform(message.getRemovedBlockIdsList(), BlockMessages::fromMessage))
                .plusAll(Maps.uniqueIndex(
                        Lists.transform(message.getAddedBlocksList(), TableCodec::decodeBlock), BlockEntry::id));
        List<Tombstone> tombstones = Lists.transform(
                message.getTombstonesList(), range -> new Tombstone(decodeRange(range), decodeOrder(range)));
        Set<Long> removedKeys = Set.copyOf(message.getRemovedTombstoneKeysList());
        Tombstones inherited = base.tombstones()
                .filter(tombstone -> message.getInheritsTombstones()
                        && !removedKeys.contains(tombstone.range().firstKey()));
        ChangeLog changeLog = ChangeLog.createTrimmed(
                message.getChangeLogBaseVersion(),
                (base.schema().hasSeriesColumn() ? ChangeLog.EMPTY : base.changeLog())
                        .entries()
                        .plusAll(decodeChanges(message)));
        TableSnapshot table = new TableSnapshot(
                base.id(),
                message.getName(),
                base.owner(),
                base.schema(),
                message.getVersion(),
                blocks,
                inherited.plus(tombstones),
                changeLog,
                CatalogMessages.toGrants(message.getGrantsList()),
                CatalogMessages.addSeries(
                        message.getReplacesSeries() ? SeriesDictionary.EMPTY : base.series(), message.getAddedSeries()),
                TableIdentity.fromMessage(message.getIdentity()));
        predecessorsByTableId.put(table.id(), table);
        return table;
    }

    static List<ChangeLog.Entry> decodeChanges(StoredTable message) {
        return Lists.transform(
                message.getAddedChangesList(),
                range -> new ChangeLog.Entry(
                        range.getVersion(),
                        decodeRange(range),
                        range.getHasNoRows(),
                        range.hasTimes() ? BlockMessages.toTimeRange(range.getTimes()) : TimeRange.ALL));
    }

    private static StoredTable.OrderedRange encodeChange(ChangeLog.Entry change) {
        StoredTable.OrderedRange.Builder message =
                encodeRange(change.range(), new CommitOrder(change.version(), 0)).toBuilder()
                        .setHasNoRows(change.hasNoRows());
        return (change.times().equals(TimeRange.ALL)
                        ? message
                        : message.setTimes(BlockMessages.toTimeMessage(change.times())))
                .build();
    }

    private static void encodeTombstones(Tombstones known, Tombstones current, StoredTable.Builder message) {
        message.setInheritsTombstones(true);
        if (!known.equals(current)) {
            Set<Tombstone> knownSet = ImmutableSet.copyOf(known.asList());
            Set<Tombstone> currentSet = ImmutableSet.copyOf(current.asList());
            Sets.difference(currentSet, knownSet)
                    .forEach(tombstone ->
                            message.addTombstones(encodeRange(tombstone.range(), tombstone.commitOrder())));
            Sets.difference(knownSet, currentSet)
                    .forEach(tombstone ->
                            message.addRemovedTombstoneKeys(tombstone.range().firstKey()));
        }
    }

    private static StoredTable.Block encodeBlock(BlockEntry block) {
        StoredTable.Block.Builder message = StoredTable.Block.newBuilder()
                .setId(BlockMessages.toMessage(block.id()))
                .setRowCount(block.rowCount())
                .setByteCount(block.byteCount())
                .setRange(encodeRange(block.keyRange(), block.commitOrder()));
        return (block.hasOrdinals() ? message.setOrdinals(BlockMessages.toMessage(block.ordinals())) : message).build();
    }

    private static BlockEntry decodeBlock(StoredTable.Block message) {
        return new BlockEntry(
                BlockMessages.fromMessage(message.getId()),
                message.getRowCount(),
                message.getByteCount(),
                decodeRange(message.getRange()),
                decodeOrder(message.getRange()),
                message.hasOrdinals() ? BlockMessages.fromMessage(message.getOrdinals()) : KeyRange.ALL);
    }

    private static StoredTable.OrderedRange encodeRange(KeyRange range, CommitOrder order) {
        return StoredTable.OrderedRange.newBuilder()
                .setRange(BlockMessages.toMessage(range))
                .setVersion(order.version())
                .setSequence(order.sequence())
                .build();
    }

    private static KeyRange decodeRange(StoredTable.OrderedRange message) {
        return BlockMessages.fromMessage(message.getRange());
    }

    private static CommitOrder decodeOrder(StoredTable.OrderedRange message) {
        return new CommitOrder(message.getVersion(), message.getSequence());
    }
}
