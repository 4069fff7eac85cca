package io.arimadb.coordinator.table;

import com.google.common.util.concurrent.Futures;
import io.arimadb.common.Blocking;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.block.BlockEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The rows that a transaction has appended to one table after its last statement. Not thread-safe. */
final class PendingRows {
    /** Rows are appended in slices, so that a block of wide rows ends near its target size. */
    private static final int SLICE_BYTES = 1 << 20;

    /** While memory is short, a transaction's buffers are written as blocks when they total more than this. */
    private static final long MIN_BUFFER_BYTES = 2 * SLICE_BYTES;
    /** A string's two objects, apart from its characters. */
    private static final long TEXT_OVERHEAD_BYTES = 40;

    /** Each statement compares its keys with all those in the buffer. */
    private static final int MAX_CHECKED_ROW_COUNT = 1 << 14;

    /** A sorted key and its two counts, and those of one probe. */
    private static final long PROBE_BYTES_PER_KEY = 6 * Long.BYTES;

    private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(5);

    private final WriteBuffers owner;
    private final SeriesRegistrar series;
    private final RowBatch.Builder buffer;
    private final long rowOverheadBytes;
    private final Set<Privilege> checkedPrivileges = EnumSet.noneOf(Privilege.class);
    private final List<Future<WrittenBlock>> writes = new ArrayList<>();
    private MemoryBudget.Reservation reservation;
    private Future<?> lastAdmission = Futures.immediateVoidFuture();
    /** The leading rows of the buffer whose keys are known to be unique. */
    private int checkedRowCount;

    private boolean checksKeys;
    private boolean hasUncheckedWrites;

    PendingRows(WriteBuffers owner, TableSnapshot table) {
        this.owner = owner;
        series = new SeriesRegistrar(
                owner.getContext().catalog(), owner.getContext().user(), table);
        checksKeys = table.schema().hasPrimaryKey() && owner.hasKeyChecker();
        reservation = owner.openReservation();
        this.buffer = RowBatch.builder(table.schema().getColumnTypes());
        rowOverheadBytes = TEXT_OVERHEAD_BYTES
                * table.schema().getColumnTypes().stream()
                        .filter(ColumnType::isStoredAsText)
                        .count();
    }

    /** Returns the table with the series of all rows. */
    TableSnapshot getTable() {
        return series.getTable();
    }

    /** See {@link SeriesRegistrar#addSeries}. */
    SeriesDictionary addSeries(List<byte[]> encodedIds) {
        return series.addSeries(encodedIds);
    }

    /** See {@link SeriesRegistrar#markSeriesLogged}. */
    void markSeriesLogged() {
        series.markSeriesLogged();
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
        hasUncheckedWrites = checksKeys;
    }

    /** See {@link Transaction#tryRemoveBlocks}. */
    boolean tryRemoveWrittenBlocks(Set<BlockId> blocks) {
        Predicate<Future<WrittenBlock>> isRemoved = write -> write.state() == Future.State.SUCCESS
                && blocks.contains(BlockMessages.fromMessage(write.resultNow().getId()));
        if (writes.stream().filter(isRemoved).count() != blocks.size()) {
            return false;
        }
        writes.removeIf(isRemoved);
        return true;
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

    /** {@code rows} are as a block stores them. */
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
        return getTable();
    }

    /** Makes a statement of the blocks that have been cut, once their keys are checked. The buffer stays unless they were not. */
    void awaitWrites() {
        awaitWrites(_ -> false);
    }

    private void awaitWrites(Predicate<TableReader> blockChecker) {
        series.takeStatement().ifPresent(owner::addStatement);
        if (hasUncheckedWrites) {
            startWrite();
        }
        if (!writes.isEmpty()) {
            List<WrittenBlock> blocks = writes.stream().map(Blocking::await).toList();
            if (hasUncheckedWrites) {
                WriteContext context = owner.getContext();
                TableReader reader = context.openBlocks(getTable(), blocks);
                if (!blockChecker.test(reader)) {
                    context.readKeys(reader, List.of(), keys -> owner.checkKeys(getTable(), keys));
                }
                hasUncheckedWrites = false;
            }
            owner.addStatement(TableStatements.appendBlocks(getTable(), blocks));
            writes.clear();
        }
    }

    /** Throws {@code UNIQUE_VIOLATION} if the rows violate the table's primary key. No row becomes a statement without this check. */
    void checkKeys() {
        checkKeys(_ -> false);
    }

    /** {@code blockChecker} gets the unchecked blocks, and returns whether it has checked their keys. */
    void checkKeys(Predicate<TableReader> blockChecker) {
        if (!checksKeys) {
            return;
        }
        awaitWrites(blockChecker);
        if (checkedRowCount < buffer.getRowCount()) {
            try (var _ =
                    owner.getContext().chargeBytes(PROBE_BYTES_PER_KEY * (buffer.getRowCount() - checkedRowCount))) {
                long[] keys = sortBufferedKeys(checkedRowCount);
                findBufferedKey(keys).ifPresent(key -> {
                    throw UniqueKeys.createViolation(getTable(), key);
                });
                owner.checkKeys(getTable(), keys);
            }
            markKeysChecked();
        }
        if (checkedRowCount > MAX_CHECKED_ROW_COUNT) {
            cutBlock();
        }
    }

    /** Call it before the first row, to store rows whose keys may repeat. */
    void disableKeyChecks() {
        checksKeys = false;
    }

    /** Call it if the rows since the last {@link #checkKeys} are known to have unique keys. */
    void markKeysChecked() {
        checkedRowCount = buffer.getRowCount();
        hasUncheckedWrites = false;
    }

    /** Returns one of {@code sortedKeys} that a buffered row has whose key is checked. */
    OptionalLong findBufferedKey(long[] sortedKeys) {
        return Arrays.stream(getBufferedKeys(), 0, checkedRowCount)
                .filter(key -> Arrays.binarySearch(sortedKeys, key) >= 0)
                .findFirst();
    }

    /** Returns the keys of the buffered rows from {@code startIndex}, in ascending order. */
    long[] sortBufferedKeys(int startIndex) {
        long[] keys = Arrays.copyOfRange(getBufferedKeys(), startIndex, buffer.getRowCount());
        Arrays.sort(keys);
        return keys;
    }

    private long[] getBufferedKeys() {
        return buffer.getColumn(getTable().schema().timeColumnIndex()).getLongs();
    }

    /** Call {@link #checkKeys} first. */
    int deleteBufferedRows(KeyRangeSet deletedKeys) {
        long[] keys = getBufferedKeys();
        RowBatch rows = buffer.build();
        RowBatch retained = rows.selectRows(IntStream.range(0, rows.getRowCount())
                .filter(index -> !deletedKeys.contains(keys[index]))
                .toArray());
        buffer.appendRows(retained, 0, retained.getRowCount());
        checkedRowCount = retained.getRowCount();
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
            hasUncheckedWrites |= checksKeys && checkedRowCount < buffer.getRowCount();
            checkedRowCount = 0;
            var write = owner.startWrite(buffer.build(), getTable(), reservation);
            writes.add(write.result());
            lastAdmission = write.admission();
            reservation = owner.openReservation();
        } else {
            reservation.close();
        }
    }
}
