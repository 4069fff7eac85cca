package io.arimadb.coordinator.catalog;

import static java.util.Objects.requireNonNullElseGet;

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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.pcollections.PSortedMap;

/**
 * Encodes or decodes a sequence of table snapshots, oldest first. Each is a delta against its predecessor, so hundreds
 * of searches that pin one large table cost one manifest, in the file and after loading.
 */
public final class TableCodec {
    private final Map<Long, TableSnapshot> predecessorsByTableId = new HashMap<>();

    public StoredTable.Builder encodeTable(TableSnapshot table) {
        List<StoredTable.Builder> parts = new ArrayList<>();
        encodeParts(table, Integer.MAX_VALUE, parts::add);
        return parts.getFirst();
    }

    /**
     * Encodes {@code table} as consecutive deltas, of which the last completes it. Each has at most {@code maxPartSize} blocks and tombstones,
     * and as many series.
     */
    void encodeParts(TableSnapshot table, int maxPartSize, Consumer<StoredTable.Builder> sink) {
        boolean isFirst = !predecessorsByTableId.containsKey(table.id());
        TableSnapshot known = requireNonNullElseGet(
                predecessorsByTableId.put(table.id(), table),
                () -> TableSnapshot.createEmpty(table.id(), table.name(), table.owner(), table.schema()));
        PartWriter parts = new PartWriter(table, maxPartSize, sink);
        Sets.difference(known.blocksById().keySet(), table.blocksById().keySet())
                .forEach(blockId -> parts.reserveElement().addRemovedBlockIds(BlockMessages.toMessage(blockId)));
        table.getBlocks().stream()
                .filter(block -> !known.blocksById().containsKey(block.id()))
                .forEach(block -> parts.reserveElement().addAddedBlocks(encodeBlock(block)));
        known.tombstones()
                .listMissingFrom(table.tombstones())
                .forEach(tombstone -> parts.reserveElement()
                        .addRemovedTombstoneKeys(tombstone.range().firstKey()));
        table.tombstones()
                .listMissingFrom(known.tombstones())
                .forEach(tombstone ->
                        parts.reserveElement().addTombstones(encodeRange(tombstone.range(), tombstone.commitOrder())));
        parts.addSeries(known.series().size());
        // A table of many series merges its old changes, so a later snapshot cannot inherit them.
        long knownVersion = isFirst || table.schema().hasSeriesColumn() ? 0 : known.version();
        sink.accept(parts.current.mergeFrom(encodeChanges(table, knownVersion).build()));
    }

    /** Passes a delta on when it is full. */
    private static final class PartWriter {
        private final TableSnapshot table;
        private final int maxPartSize;
        private final Consumer<StoredTable.Builder> sink;
        private StoredTable.Builder current;
        private int elementCount;

        PartWriter(TableSnapshot table, int maxPartSize, Consumer<StoredTable.Builder> sink) {
            this.table = table;
            this.maxPartSize = maxPartSize;
            this.sink = sink;
            current = encodeProperties(table).setInheritsTombstones(true);
        }

        /** Returns a delta with room for one block or tombstone. */
        StoredTable.Builder reserveElement() {
            if (elementCount == maxPartSize) {
                startPart();
            }
            elementCount++;
            return current;
        }

        void addSeries(int knownCount) {
            int seriesCount = table.series().size();
            current.setReplacesSeries(seriesCount < knownCount);
            for (int ordinal = seriesCount < knownCount ? 0 : knownCount; ordinal < seriesCount; ) {
                if (current.hasAddedSeries()) {
                    startPart();
                }
                int endOrdinal = ordinal + Math.min(maxPartSize, seriesCount - ordinal);
                current.setAddedSeries(CatalogMessages.toMessage(table.series(), ordinal, endOrdinal));
                ordinal = endOrdinal;
            }
        }

        private void startPart() {
            sink.accept(current);
            current = encodeProperties(table).setInheritsTombstones(true);
            elementCount = 0;
        }
    }

    /** Encodes everything but the manifest and the series. */
    static StoredTable encodeDefinition(TableSnapshot table) {
        return encodeProperties(table)
                .mergeFrom(encodeChanges(table, 0).build())
                .build();
    }

    private static StoredTable.Builder encodeProperties(TableSnapshot table) {
        StoredTable.Builder message = StoredTable.newBuilder()
                .setId(table.id())
                .setName(table.name())
                .setOwner(table.owner())
                .setSchema(CatalogMessages.toMessage(table.schema()))
                .setVersion(table.version())
                .addAllGrants(CatalogMessages.toMessages(table.grants()));
        return table.identity().equals(TableIdentity.NONE)
                ? message
                : message.setIdentity(table.identity().toMessage());
    }

    private static StoredTable.Builder encodeChanges(TableSnapshot table, long knownVersion) {
        return StoredTable.newBuilder()
                .setChangeLogBaseVersion(table.changeLog().baseVersion())
                .addAllAddedChanges(table.changeLog().entries().stream()
                        .filter(change -> change.version() > knownVersion)
                        .map(TableCodec::encodeChange)
                        .toList());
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

    private static StoredTable.Block encodeBlock(BlockEntry block) {
        StoredTable.Block.Builder message = StoredTable.Block.newBuilder()
                .setId(BlockMessages.toMessage(block.id()))
                .setRowCount(block.rowCount())
                .setByteCount(block.byteCount())
                .setRange(encodeRange(block.keyRange(), block.commitOrder()));
        if (block.hasTimes()) {
            message.setTimes(BlockMessages.toTimeMessage(block.times()));
        }
        return (block.hasOrdinals() ? message.setOrdinals(BlockMessages.toMessage(block.ordinals())) : message).build();
    }

    private static BlockEntry decodeBlock(StoredTable.Block message) {
        return new BlockEntry(
                BlockMessages.fromMessage(message.getId()),
                message.getRowCount(),
                message.getByteCount(),
                decodeRange(message.getRange()),
                decodeOrder(message.getRange()),
                message.hasOrdinals() ? BlockMessages.fromMessage(message.getOrdinals()) : KeyRange.ALL,
                message.hasTimes() ? BlockMessages.toTimeRange(message.getTimes()) : TimeRange.ALL);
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
