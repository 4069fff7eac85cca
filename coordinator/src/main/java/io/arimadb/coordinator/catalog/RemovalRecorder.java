package io.arimadb.coordinator.catalog;

import com.google.common.collect.Multimaps;
import io.arimadb.coordinator.catalog.RestorePoint.Operation;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.Tombstone;
import io.arimadb.storage.Tombstones;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Adds the restore points of one committed transaction, which leads from {@code previous} to {@code next}. */
record RemovalRecorder(CatalogState previous, StateBuilder next, CatalogRecord record) {
    void recordCommit(List<TableStatement> statements) {
        // An earlier release has released the blocks of its records, so their replay must not retain any.
        if (record.getFormatVersion() < ClusterVersion.FIRST.getCatalogFormat()) {
            return;
        }
        if (next.undo.startMicros() == 0) {
            next.undo = next.undo.withStart(record.getTimeMicros() - 1);
        }
        Multimaps.index(statements, TableStatement::getTableId).asMap().forEach(this::recordTable);
        for (long tableId = previous.lastTableId + 1; tableId <= next.lastTableId; tableId++) {
            next.undo = next.undo.withSince(tableId, record.getTimeMicros());
        }
    }

    private void recordTable(long tableId, Collection<TableStatement> statements) {
        if (tableId != TableSnapshot.UNCOMMITTED_ID) {
            recordRemoval(previous.getTable(statements.iterator().next().getTableName(), tableId), statements);
        }
    }

    private void recordRemoval(TableSnapshot table, Collection<TableStatement> statements) {
        Operation operation = Operation.DELETE;
        List<Tombstone> tombstones = new ArrayList<>();
        for (TableStatement statement : statements) {

            if (statement.hasDelete()) {
                TableStatements.listChangedRanges(statement)
                        .forEach(range -> tombstones.add(new Tombstone(range, CommitOrder.LAST)));
            } else if (statement.hasTruncate() || statement.hasDrop()) {
                tombstones.add(new Tombstone(KeyRange.ALL, CommitOrder.LAST));
                operation = statement.hasDrop() ? Operation.DROP : Operation.TRUNCATE;
            }
        }
        long rowCount = tombstones.isEmpty() ? 0 : estimateRemovedRows(table, Tombstones.of(tombstones));
        if (rowCount > 0 || operation == Operation.DROP) {
            addPoint(table, operation, Math.max(1, rowCount));
        }
    }

    private void addPoint(TableSnapshot table, Operation operation, long rowCount) {
        long sinceMicros = next.undo.getSinceMicros(table.id());
        // Coordinators' clocks differ, but a table's points must not overlap.
        long removedMicros = Math.max(record.getTimeMicros(), sinceMicros + 1);
        next.undo = operation == Operation.DROP
                ? next.undo.withoutSince(table.id())
                : next.undo.withSince(table.id(), removedMicros);
        if (next.undo.retentionMicros() > 0 && !TemporaryNames.isTemporary(table.name())) {
            UserIdentity owner = previous.users.getUser(table.owner()).identity();
            next.undo = next.undo.addPoint(new RestorePoint(
                    table.copyRows(table.id(), table.name(), table.owner()),
                    owner,
                    operation,
                    sinceMicros,
                    removedMicros,
                    rowCount));
        }
    }

    /** Returns 0 only if no block can lose a row. */
    private static long estimateRemovedRows(TableSnapshot table, Tombstones tombstones) {
        return table.getBlocks().stream()
                .filter(block -> tombstones.deletesAny(block.keyRange(), block.commitOrder()))
                .mapToLong(block -> Math.max(
                        1,
                        Math.round(block.rowCount()
                                * tombstones.estimateDeletedFraction(block.keyRange(), block.commitOrder()))))
                .sum();
    }
}
