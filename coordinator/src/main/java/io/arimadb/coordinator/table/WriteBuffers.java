package io.arimadb.coordinator.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.RowBatch;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link PendingRows} of each table that a transaction writes. Not thread-safe. */
final class WriteBuffers {
    private final WriteContext context;
    private final @Nullable KeyChecker keyChecker;
    private final Consumer<TableStatement> statementListener;
    private final Map<String, PendingRows> pendingByTable = new LinkedHashMap<>();

    /** Throws {@code UNIQUE_VIOLATION} unless the ascending keys are distinct, and absent from the table as the statements have left it. */
    interface KeyChecker {
        void checkKeys(TableSnapshot table, long[] keys);
    }

    /** {@code statementListener} receives the statements that add series and append durable blocks. Without a {@code keyChecker}, no primary key is checked. */
    WriteBuffers(WriteContext context, Consumer<TableStatement> statementListener, @Nullable KeyChecker keyChecker) {
        this.context = context;
        this.keyChecker = keyChecker;
        this.statementListener = statementListener;
    }

    PendingRows openRows(TableSnapshot table) {
        context.transaction().checkOpen();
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
        return context.tables().getBudget().openReservation(context.user(), "a write buffer");
    }

    void appendRows(RowBatch.Builder buffer, RowBatch rows, int offset, int count) {
        context.tables().appendRows(context.user(), buffer, rows, offset, count);
    }

    ReplicatedTables.BlockWrite startWrite(RowBatch rows, TableSnapshot table, MemoryBudget.Reservation reservation) {
        return context.tables().startWrite(context.transaction().createBlockId(), rows, table, reservation);
    }

    WriteContext getContext() {
        return context;
    }

    boolean hasKeyChecker() {
        return keyChecker != null;
    }

    void checkKeys(TableSnapshot table, long[] keys) {
        requireNonNull(keyChecker).checkKeys(table, keys);
    }

    void addStatement(TableStatement statement) {
        statementListener.accept(statement);
    }
}
