package io.arimadb.coordinator.table;

import com.google.common.collect.Iterables;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.proto.TableStatement;
import java.time.Duration;
import java.util.List;

/** Bounds and reserves what a transaction keeps besides its write buffers. Not thread-safe. */
final class TransactionMemory implements AutoCloseable {
    /** A deleted key takes 17 bytes in a record, and about 140 as objects. */
    private static final long HEAP_BYTES_PER_RECORD_BYTE = 10;

    /** A packed range takes as much heap as another, so it counts as twice this many bytes even if it has fewer. */
    private static final long MIN_BYTES_PER_KEY_STEP = 6;

    /** Small transactions never queue. */
    private static final long MAX_UNRESERVED_BYTES = 4 << 10;

    private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(5);

    private final MemoryBudget.Reservation statementBytes;
    private final MemoryBudget.Reservation copyBytes;
    private final MemoryBudget.Reservation seriesBytes;
    private final MemoryBudget.Reservation restoredSeriesBytes;
    private final long maxShareBytes;
    private long copiedBytes;

    TransactionMemory(MemoryBudget budget, UserIdentity user) {
        maxShareBytes = budget.getMaxShareBytes();
        statementBytes = budget.openReservation(user, "the statements of a transaction");
        seriesBytes = budget.openReservation(user, "the series of new tables");
        // A share of its own leaves room for the restore's rows.
        restoredSeriesBytes = budget.openReservation(user + " (restores)", "the series of restored tables");
        copyBytes = budget.openReservation(user, "the rows of savepoints");
    }

    /** Reserves for {@code statements} with {@code added}, or throws if no commit could hold them. */
    void reserveStatements(List<TableStatement> statements, List<TableStatement> added) {
        Iterable<TableStatement> allStatements = Iterables.concat(statements, added);
        long recordBytes = sumRecordBytes(allStatements);
        if (recordBytes > Catalog.MAX_RECORD_BYTES
                && sumRecordBytes(Iterables.filter(allStatements, statement -> !isPackedDeletion(statement)))
                        > Catalog.MAX_RECORD_BYTES) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the catalog record of this transaction would have %d bytes and the limit is %d; use smaller transactions"
                            .formatted(recordBytes, Catalog.MAX_RECORD_BYTES));
        }
        if (recordBytes > MAX_UNRESERVED_BYTES) {
            statementBytes.resize(HEAP_BYTES_PER_RECORD_BYTE * recordBytes, MEMORY_TIMEOUT);
        }
    }

    /** Returns whether {@code statement} deletes several ranges, so that its commit may be logged in fragments. */
    static boolean isPackedDeletion(TableStatement statement) {
        return statement.getDeletedKeyStepsCount() > 0;
    }

    /** Returns whether the statements have reserved more than half of the memory that their user can have. */
    boolean isNearLimit() {
        return statementBytes.getByteCount() > maxShareBytes / 2;
    }

    /** Reserves for the dictionaries of the tables that the transaction creates, and their copies in its statements and previews. */
    void reserveSeries(long dictionaryBytes) {
        if (dictionaryBytes > MAX_UNRESERVED_BYTES) {
            seriesBytes.resize(3 * dictionaryBytes, MEMORY_TIMEOUT);
        }
    }

    /**
     * Reserves for one copy of the dictionaries of a restore, and the catalog's limit covers the other. They may take a whole share, which is that limit,
     * so this waits for three quarters of a share at most. Only one restore at a time can have so much.
     */
    void reserveRestoredSeries(long dictionaryBytes) {
        if (dictionaryBytes > maxShareBytes) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the series ids of the backup exceed the catalog's limit of %d MiB, a third of the coordinator's heap; give all coordinators a larger heap"
                            .formatted(maxShareBytes >> 20));
        }
        if (dictionaryBytes > MAX_UNRESERVED_BYTES) {
            long queuedBytes = Math.min(dictionaryBytes, maxShareBytes / 4 * 3);
            restoredSeriesBytes.resize(Math.max(queuedBytes, restoredSeriesBytes.getByteCount()), MEMORY_TIMEOUT);
            restoredSeriesBytes.forceResize(dictionaryBytes);
        }
    }

    /** Returns whether a savepoint may copy a buffer of {@code bufferBytes}. */
    boolean tryReserveCopy(long bufferBytes) {
        boolean isReserved = copyBytes.tryResizeOptional(estimateCopyBytes(copiedBytes + bufferBytes));
        copiedBytes += isReserved ? bufferBytes : 0;
        return isReserved;
    }

    /** Releases what exceeds the remaining {@code statements} and copies of {@code bufferBytes} in all. */
    void shrinkTo(List<TableStatement> statements, long bufferBytes) {
        if (statementBytes.getByteCount() > 0) {
            statementBytes.shrinkTo(HEAP_BYTES_PER_RECORD_BYTE * sumRecordBytes(statements));
        }
        copiedBytes = bufferBytes;
        copyBytes.shrinkTo(estimateCopyBytes(bufferBytes));
    }

    @Override
    public void close() {
        statementBytes.close();
        copyBytes.close();
        seriesBytes.close();
        restoredSeriesBytes.close();
    }

    /** A copy's arrays can be twice as large as its rows. */
    private static long estimateCopyBytes(long bufferBytes) {
        return bufferBytes > MAX_UNRESERVED_BYTES ? 2 * bufferBytes : 0;
    }

    /** A commit with many series is logged in fragments, so those do not count. */
    private static long sumRecordBytes(Iterable<TableStatement> statements) {
        long byteCount = 0;
        for (TableStatement statement : statements) {
            byteCount += statement.hasAddSeries()
                    ? 0
                    : Math.max(
                            statement.getSerializedSize(),
                            MIN_BYTES_PER_KEY_STEP * statement.getDeletedKeyStepsCount());
        }
        return byteCount;
    }
}
