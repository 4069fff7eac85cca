package io.arimadb.coordinator.table;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.RowBatch;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The {@link PendingRows} of each table that a transaction writes. Not thread-safe. */
final class WriteBuffers {
    private final ReplicatedTables tables;
    private final UserIdentity user;
    private final CatalogTransaction transaction;
    private final Consumer<TableStatement> statementListener;
    private final Map<String, PendingRows> pendingByTable = new LinkedHashMap<>();

    /** {@code statementListener} receives the statements that append durable blocks. */
    WriteBuffers(
            ReplicatedTables tables,
            UserIdentity user,
            CatalogTransaction transaction,
            Consumer<TableStatement> statementListener) {
        this.tables = tables;
        this.user = user;
        this.transaction = transaction;
        this.statementListener = statementListener;
    }

    PendingRows openRows(TableSnapshot table) {
        transaction.checkOpen();
        return pendingByTable.computeIfAbsent(table.name(), _ -> new PendingRows(this, table));
    }

    Optional<PendingRows> findRows(String tableName) {
        return Optional.ofNullable(pendingByTable.get(tableName));
    }

    Collection<PendingRows> getAllRows() {
        return pendingByTable.values();
    }

    /** Forgets the table, whose rows must have been flushed. */
    void removeTable(String tableName) {
        pendingByTable.remove(tableName);
    }

    /** Forgets all tables, whose rows must have been flushed or discarded. */
    void removeAllTables() {
        pendingByTable.clear();
    }

    /** Returns the only rows that the transaction has appended, if they are all buffered and few enough for {@link GroupCommitter}. */
    Optional<PendingRows> findSmallAppend() {
        List<PendingRows> appends =
                pendingByTable.values().stream().filter(rows -> !rows.isEmpty()).toList();
        return appends.size() == 1
                        && !appends.getFirst().hasWrites()
                        && appends.getFirst().getBufferedBytes() <= GroupCommitter.MAX_TRANSACTION_BYTES
                ? Optional.of(appends.getFirst())
                : Optional.empty();
    }

    void flushAll() {
        pendingByTable.values().forEach(PendingRows::flush);
    }

    void discardAll() {
        pendingByTable.values().forEach(PendingRows::discard);
    }

    /** Starts writing buffers as blocks until the others total at most {@code maxRetainedBytes}. */
    void writeLargestBuffers(long maxRetainedBytes) {
        long retainedBytes = 0;
        for (PendingRows pending : ImmutableList.sortedCopyOf(
                Comparator.comparingLong(PendingRows::getBufferedBytes), pendingByTable.values())) {
            retainedBytes += pending.getBufferedBytes();
            if (retainedBytes > maxRetainedBytes) {
                pending.startWrite();
            }
        }
    }

    MemoryBudget.Reservation openReservation() {
        return tables.getBudget().openReservation(user, "a write buffer");
    }

    void appendRows(RowBatch.Builder buffer, RowBatch rows, int offset, int count) {
        tables.appendRows(user, buffer, rows, offset, count);
    }

    ReplicatedTables.BlockWrite startWrite(RowBatch rows, TableSnapshot table, MemoryBudget.Reservation reservation) {
        return tables.startWrite(transaction.createBlockId(), rows, table, reservation);
    }

    void addStatement(TableStatement statement) {
        statementListener.accept(statement);
    }
}
