package io.arimadb.coordinator.table;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The savepoints of a transaction, each with its statement count and copies of its small buffers. Not thread-safe. */
final class Savepoints {
    /** A savepoint copies a buffer up to this size, so that a driver's savepoint per row does not cause a block per row. */
    private static final int MAX_COPIED_BUFFER_BYTES = 64 << 10;

    /** Later savepoints write their buffers as blocks, which bounds the memory of the copies. */
    private static final int MAX_COPYING_SAVEPOINT_COUNT = 64;

    private final List<TableStatement> statements;
    private final WriteBuffers buffers;
    private final TransactionMemory memory;
    private final List<Savepoint> savepoints = new ArrayList<>();

    /** Why rows that earlier statements appended are lost. Only a rollback to before those statements clears it. */
    private @Nullable ArimadbException writeFailure;

    private record Savepoint(
            int statementCount,
            List<BufferCopy> copies,
            @Nullable ArimadbException failure) {}

    private record BufferCopy(TableSnapshot table, RowBatch rows) {}

    /** A rollback removes elements from {@code statements}. */
    Savepoints(List<TableStatement> statements, WriteBuffers buffers, TransactionMemory memory) {
        this.statements = statements;
        this.buffers = buffers;
        this.memory = memory;
    }

    void addSavepoint() {
        List<BufferCopy> copies = List.of();
        try {
            copies = writeFailure == null ? copyBuffers() : copies;
        } catch (ArimadbException e) {
            writeFailure = e;
        }
        savepoints.add(new Savepoint(statements.size(), copies, writeFailure));
    }

    int getStatementCount(int index) {
        return savepoints.get(index).statementCount();
    }

    /** The discarded blocks are in no statement, so they become garbage when the transaction ends. */
    void rollBackTo(int index) {
        Savepoint savepoint = savepoints.get(index);
        buffers.discardAll();
        buffers.removeAllTables();
        statements.subList(savepoint.statementCount(), statements.size()).clear();
        releaseFrom(index + 1);
        writeFailure = savepoint.failure();
        savepoint.copies().forEach(copy -> buffers.openRows(copy.table()).append(copy.rows()));
    }

    void releaseFrom(int index) {
        savepoints.subList(index, savepoints.size()).clear();
        memory.shrinkTo(
                statements,
                savepoints.stream()
                        .limit(MAX_COPYING_SAVEPOINT_COUNT)
                        .flatMap(savepoint -> savepoint.copies().stream())
                        .mapToLong(copy -> copy.rows().getByteSize())
                        .sum());
    }

    /** Throws {@code SERIALIZATION_FAILURE} if {@link #addSavepoint} has met a write failure. */
    void checkNoRowsLost() {
        if (writeFailure != null) {
            throw new ArimadbException(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "the rows of an earlier statement could not be written, so roll back and repeat the transaction: "
                            + writeFailure.getMessage(),
                    writeFailure);
        }
    }

    /** Makes statements of all appended rows except those of small buffers, and returns copies of these. */
    private List<BufferCopy> copyBuffers() {
        List<BufferCopy> copies = new ArrayList<>();
        for (PendingRows pending : buffers.getAllRows()) {
            if (pending.getBufferedBytes() > MAX_COPIED_BUFFER_BYTES
                    || savepoints.size() >= MAX_COPYING_SAVEPOINT_COUNT
                    || !memory.tryReserveCopy(pending.getBufferedBytes())) {
                pending.cutBlock();
            }
            pending.awaitWrites();
            pending.copyBuffer().ifPresent(rows -> copies.add(new BufferCopy(pending.getTable(), rows)));
        }
        return copies;
    }
}
