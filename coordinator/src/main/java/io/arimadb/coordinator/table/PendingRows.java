package io.arimadb.coordinator.table;

import com.google.common.util.concurrent.Futures;
import io.arimadb.common.Blocking;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** The rows that a transaction has appended to one table after its last statement. Not thread-safe. */
final class PendingRows {
    /** Rows are appended in slices, so that a block of wide rows ends near its target size. */
    private static final int SLICE_BYTES = 1 << 20;

    /** While memory is short, a transaction's buffers are written as blocks when they total more than this. */
    private static final long MIN_BUFFER_BYTES = 2 * SLICE_BYTES;
    /** A string's two objects, apart from its characters. */
    private static final long TEXT_OVERHEAD_BYTES = 40;

    private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(5);

    private final WriteBuffers owner;
    private final TableSnapshot table;
    private final RowBatch.Builder buffer;
    private final long rowOverheadBytes;
    private final Set<Privilege> checkedPrivileges = EnumSet.noneOf(Privilege.class);
    private final List<Future<WrittenBlock>> writes = new ArrayList<>();
    private MemoryBudget.Reservation reservation;
    private Future<?> lastAdmission = Futures.immediateVoidFuture();

    PendingRows(WriteBuffers owner, TableSnapshot table) {
        this.owner = owner;
        this.table = table;
        reservation = owner.openReservation();
        this.buffer = RowBatch.builder(table.schema().getColumnTypes());
        rowOverheadBytes = TEXT_OVERHEAD_BYTES
                * table.schema().getColumnTypes().stream()
                        .filter(ColumnType::isStoredAsText)
                        .count();
    }

    TableSnapshot getTable() {
        return table;
    }

    long getBufferedBytes() {
        return buffer.getByteSize();
    }

    boolean isChecked(Privilege privilege) {
        return checkedPrivileges.contains(privilege);
    }

    void markChecked(Privilege privilege) {
        checkedPrivileges.add(privilege);
    }

    void addWrittenBlock(WrittenBlock block) {
        writes.add(Futures.immediateFuture(block));
    }

    /** Returns empty if no row is buffered. */
    Optional<RowBatch> copyBuffer() {
        if (buffer.getRowCount() == 0) {
            return Optional.empty();
        }
        RowBatch rows = buffer.build();
        buffer.appendRows(rows, 0, rows.getRowCount());
        return Optional.of(rows);
    }

    void append(RowBatch rows) {
        long sliceRowCount = Math.max(1, (long) rows.getRowCount() * SLICE_BYTES / (rows.getByteSize() + 1));
        for (int offset = 0; offset < rows.getRowCount(); ) {
            int count = (int) Math.min(
                    sliceRowCount,
                    Math.min(rows.getRowCount() - offset, BlockEncoder.MAX_ROW_COUNT - buffer.getRowCount()));
            reserveBuffer(count, rows.getByteSize() * count / rows.getRowCount());
            owner.appendRows(buffer, rows, offset, count);
            offset += count;
            if (buffer.getRowCount() == BlockEncoder.MAX_ROW_COUNT
                    || buffer.getByteSize() >= BlockEncoder.TARGET_BYTE_SIZE) {
                cutBlock();
            }
        }
    }

    /** Waits until the rows are durable, makes them a statement, and returns their table. */
    TableSnapshot flush() {
        cutBlock();
        awaitWrites();
        return table;
    }

    /** Makes a statement of the blocks that have been cut, and leaves the buffer as it is. */
    void awaitWrites() {
        if (!writes.isEmpty()) {
            owner.addStatement(TableStatements.appendBlocks(
                    table, writes.stream().map(Blocking::await).toList()));
            writes.clear();
        }
    }

    int deleteBufferedRows(KeyRangeSet deletedKeys) {
        RowBatch rows = buffer.build();
        long[] keys = rows.getColumn(table.schema().timeColumnIndex()).getLongs();
        RowBatch retained = rows.selectRows(IntStream.range(0, rows.getRowCount())
                .filter(index -> !deletedKeys.contains(keys[index]))
                .toArray());
        buffer.appendRows(retained, 0, retained.getRowCount());
        return rows.getRowCount() - retained.getRowCount();
    }

    void discard() {
        reservation.close();
        writes.forEach(write -> write.cancel(true));
    }

    boolean hasWrites() {
        return !writes.isEmpty();
    }

    boolean isEmpty() {
        return writes.isEmpty() && buffer.getRowCount() == 0;
    }

    /** Waits only after all of the transaction's buffers are being written, so that transactions cannot deadlock. */
    private void reserveBuffer(int addedRowCount, long addedBytes) {
        long byteCount = estimateHeapBytes(addedRowCount, addedBytes);
        if (byteCount <= reservation.getByteCount() || reservation.tryResizeOptional(byteCount)) {
            return;
        }
        checkWrites();
        owner.writeLargestBuffers(MIN_BUFFER_BYTES);
        Blocking.await(lastAdmission);
        if (!reservation.tryResizeInShare(estimateHeapBytes(addedRowCount, addedBytes))) {
            owner.writeLargestBuffers(0);
            reservation.close();
            reservation.resize(estimateHeapBytes(addedRowCount, addedBytes), MEMORY_TIMEOUT);
        }
    }

    /** Counts twice the size of the rows, because a column's array doubles when it grows. */
    private long estimateHeapBytes(int addedRowCount, long addedBytes) {
        return 2 * (buffer.getByteSize() + addedBytes) + rowOverheadBytes * (buffer.getRowCount() + addedRowCount);
    }

    private void checkWrites() {
        writes.stream().filter(Future::isDone).forEach(Blocking::await);
    }

    /** Blocks while too many bytes are in flight. */
    void cutBlock() {
        checkWrites();
        startWrite();
        Blocking.await(lastAdmission);
    }

    void startWrite() {
        if (buffer.getRowCount() > 0) {
            var write = owner.startWrite(buffer.build(), table, reservation);
            writes.add(write.result());
            lastAdmission = write.admission();
            reservation = owner.openReservation();
        } else {
            reservation.close();
        }
    }
}
