package io.arimadb.coordinator.catalog;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import io.arimadb.coordinator.catalog.RestorePoint.Operation;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.Tombstone;
import io.arimadb.storage.Tombstones;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adds the restore points of one committed transaction, which leads from {@code previous} to {@code next}, and the names that it frees. */
record RemovalRecorder(CatalogState previous, StateBuilder next, CatalogRecord record) {
    void recordCommit(List<TableStatement> statements) {
        // An earlier release has released the blocks of its records, so their replay must not retain any.
        if (record.getFormatVersion() < ClusterVersion.FIRST.getCatalogFormat()) {
            return;
        }
        if (next.undo.startMicros() == 0) {
            next.undo = next.undo.withStart(record.getTimeMicros() - 1);
        }
        groupByTable(statements).asMap().forEach((tableId, own) -> {
            TableSnapshot table = previous.getTable(own.iterator().next().getTableName(), tableId);
            long releasedMicros = recordRemoval(table, own);
            if (hasThirdVersion() && !TemporaryNames.isTemporary(table.name())) {
                recordName(table, own, releasedMicros);
            }
        });
        for (long tableId = previous.lastTableId + 1; tableId <= next.lastTableId; tableId++) {
            next.undo = next.undo.withSince(tableId, record.getTimeMicros());
        }
    }

    /** Groups by the id of a committed table. The statements on the table that ADD COLUMN has put in its position belong to it too. */
    private ListMultimap<Long, TableStatement> groupByTable(List<TableStatement> statements) {
        ListMultimap<Long, TableStatement> groups =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        Map<String, Long> replacedIdsByName = new HashMap<>();
        for (TableStatement statement : statements) {
            Long replacedId = replacedIdsByName.remove(statement.getTableName());
            long tableId = replacedId == null ? statement.getTableId() : replacedId;
            if (tableId == TableSnapshot.UNCOMMITTED_ID) {
                continue;
            }
            groups.put(tableId, statement);
            if (hasThirdVersion() && (replacedId != null || isReplacement(statement)) && !endsTable(statement)) {
                replacedIdsByName.put(
                        statement.hasRenameTo() ? statement.getRenameTo() : statement.getTableName(), tableId);
            }
        }
        return groups;
    }

    /** Returns the time of the commit in the table's own history. */
    private long recordRemoval(TableSnapshot table, Collection<TableStatement> statements) {
        Operation operation = statements.stream()
                .map(statement -> statement.hasDrop()
                        ? Operation.DROP
                        : statement.hasTruncate() ? Operation.TRUNCATE : Operation.DELETE)
                .reduce(Operation.DELETE, Comparators::max);
        long rowCount = hasThirdVersion()
                ? countRemovedRows(table, statements)
                : estimateRemovedRows(table, listRemovedRanges(statements));
        long sinceMicros = next.undo.getSinceMicros(table.id());
        long renamedMicros = next.undo.names().getRenamedMicros(table.id());
        // Coordinators' clocks differ, but a table's points must not overlap.
        long removedMicros = Math.max(record.getTimeMicros(), Math.max(sinceMicros, renamedMicros) + 1);
        if (rowCount == 0 && operation != Operation.DROP) {
            return removedMicros;
        }
        next.undo = operation == Operation.DROP
                ? next.undo.withoutSince(table.id())
                : next.undo.withSince(table.id(), removedMicros);
        if (next.undo.retentionMicros() > 0 && !TemporaryNames.isTemporary(table.name())) {
            next.undo = next.undo.addPoint(new RestorePoint(
                    table.copyRows(table.id(), table.name(), table.owner()),
                    previous.users.getUser(table.owner()).identity(),
                    operation,
                    sinceMicros,
                    renamedMicros,
                    removedMicros,
                    Math.max(1, rowCount)));
        }
        return removedMicros;
    }

    private void recordName(TableSnapshot table, Collection<TableStatement> statements, long timeMicros) {
        if (statements.stream().noneMatch(statement -> statement.hasRenameTo() || endsTable(statement))
                || (next.tables.get(table.name()) instanceof TableSnapshot holder
                        && holder.identity().value() == table.identity().value())) {
            return;
        }
        NameHistory names = next.undo
                .names()
                .addRelease(
                        new NameHistory.Release(table.name(), table.identity().value(), timeMicros));
        boolean keepsId = statements.stream().noneMatch(TableStatement::hasDrop);
        next.undo = next.undo.withNames(keepsId ? names.withRename(table.id(), timeMicros) : names);
    }

    private boolean hasThirdVersion() {
        return previous.getClusterVersion().isAtLeast(ClusterVersion.THIRD);
    }

    /**
     * Sums the counts of the deletes, which include rows of the transaction itself. A TRUNCATE or DROP needs no worker, so it counts the stored
     * rows of the blocks that can have a visible one.
     */
    private static long countRemovedRows(TableSnapshot table, Collection<TableStatement> statements) {
        if (statements.stream().anyMatch(statement -> statement.hasTruncate() || endsTable(statement))) {
            return table.getBlocks().stream()
                    .filter(block -> !table.isFullyDeleted(block))
                    .mapToLong(BlockEntry::rowCount)
                    .sum();
        }
        List<TableStatement> deletes =
                statements.stream().filter(TableStatement::hasDelete).toList();
        if (deletes.isEmpty()) {
            return 0;
        }
        KeyRangeSet visibleKeys = TombstoneSweeps.findVisibleKeys(table, new KeyRangeSet(listRemovedRanges(deletes)));
        if (visibleKeys.isEmpty()) {
            return 0;
        }
        List<KeyRange> uncountedRanges = findUncountedKeys(table, deletes.getFirst(), visibleKeys).ranges().stream()
                .flatMap(range -> visibleKeys.intersect(range).stream())
                .toList();
        return deletes.stream()
                        .mapToLong(delete -> delete.getRemovedRows().getRowCount())
                        .sum()
                + estimateRemovedRows(table, uncountedRanges);
    }

    /**
     * The deletes of an earlier release have no count. A DELETE outside a transaction block has no snapshot version, and so also removes the
     * rows that were committed after its count.
     */
    private static KeyRangeSet findUncountedKeys(TableSnapshot table, TableStatement firstDelete, KeyRangeSet keys) {
        if (!firstDelete.hasRemovedRows()) {
            return KeyRangeSet.ALL;
        }
        return firstDelete.getSnapshotVersion() > 0 || firstDelete.getTableId() != table.id()
                ? KeyRangeSet.EMPTY
                : table.getRangesChangedSince(
                        firstDelete.getRemovedRows().getCountedVersion(),
                        TableStatements.findTimes(keys.ranges(), table.schema().getKeyCodec()));
    }

    private static List<KeyRange> listRemovedRanges(Collection<TableStatement> statements) {
        return statements.stream()
                .filter(statement -> statement.hasDelete() || statement.hasTruncate() || statement.hasDrop())
                .flatMap(statement -> TableStatements.listChangedRanges(statement).stream())
                .toList();
    }

    /** Assumes evenly spaced keys. Returns 0 only if no block can lose a row. */
    private static long estimateRemovedRows(TableSnapshot table, List<KeyRange> ranges) {
        if (ranges.isEmpty()) {
            return 0;
        }
        Tombstones tombstones = Tombstones.of(Lists.transform(ranges, range -> new Tombstone(range, CommitOrder.LAST)));
        return table.getBlocks().stream()
                .filter(block -> tombstones.deletesAny(block.keyRange(), block.commitOrder()))
                .mapToLong(block -> Math.max(
                        1,
                        Math.round(block.rowCount()
                                * tombstones.estimateDeletedFraction(block.keyRange(), block.commitOrder()))))
                .sum();
    }

    private static boolean isReplacement(TableStatement statement) {
        return !statement.getSuccessorName().isEmpty();
    }

    private static boolean endsTable(TableStatement statement) {
        return statement.hasDrop() && !isReplacement(statement);
    }
}
