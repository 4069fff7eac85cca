package io.arimadb.coordinator.table;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.IdleMemoryReclaimer;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogRestore;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Grant;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.block.BlockEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects statements and the blocks that they write, and commits them as one catalog record. */
final class BlockTransaction implements Transaction {
    /** A savepoint copies a buffer up to this size, so that a driver's savepoint per row does not cause a block per row. */
    private static final int MAX_COPIED_BUFFER_BYTES = 64 << 10;

    /** Later savepoints write their buffers as blocks, which bounds the memory of the copies. */
    private static final int MAX_COPYING_SAVEPOINT_COUNT = 64;

    /** An idle transaction keeps this much, so that a slow series of small statements does not cause a block for each. */
    private static final int MAX_IDLE_BUFFER_BYTES = 64 << 10;

    /** A commit is sent again while nearby writes conflict with it in the change log, but not in their rows. */
    private static final int MAX_COMMIT_ATTEMPT_COUNT = 20;

    private record Savepoint(
            int statementCount,
            List<BufferCopy> buffers,
            @Nullable ArimadbException failure) {}

    private record BufferCopy(TableSnapshot table, RowBatch rows) {}

    private record HeldSnapshot(CatalogState state, SnapshotPins.Reader pins) {}

    private final Catalog catalog;
    private final BlockClient client;
    private final BlockPlacement placement;
    private final ReplicatedTables tables;
    private final UserIdentity user;
    private final List<TableStatement> statements = new ArrayList<>();
    /** For each table, the rows appended after its last statement in {@link #statements}. */
    private final Map<String, PendingRows> pendingByTable = new LinkedHashMap<>();

    private final List<Savepoint> savepoints = new ArrayList<>();
    private final IdleMemoryReclaimer.Timer idleTimer;
    private final Removals removals;
    private final TransactionMemory memory;

    private @Nullable HeldSnapshot snapshot;
    private @Nullable Long transactionId;
    private @Nullable ReplicaVerifier verifier;
    /** Why rows that earlier statements appended are lost. Only a rollback to before those statements clears it. */
    private @Nullable ArimadbException writeFailure;

    private int viewCount;
    /** Whether the keys of a removal may depend on rows, so that it is valid only for the state that it has read. */
    private boolean hasDependentRemoval;

    private int blockCount;
    private boolean isClosed;

    BlockTransaction(
            Catalog catalog, BlockClient client, BlockPlacement placement, ReplicatedTables tables, UserIdentity user) {
        this.catalog = catalog;
        this.client = client;
        this.placement = placement;
        this.tables = tables;
        this.user = user;
        idleTimer = tables.getReclaimer().createTimer(this::writeIdleBuffers);
        memory = new TransactionMemory(tables.getBudget(), user);
        removals = new Removals(tables.getPins(), this::hasSameRows);
    }

    @Override
    public synchronized void createTable(String tableName, TableSchema schema) {
        // Rows for a concurrently dropped table of this name must conflict, and its schema must not outlive it.
        Optional.ofNullable(pendingByTable.get(tableName)).ifPresent(PendingRows::flush);
        addCheckedStatement(TableStatements.createTable(tableName, schema));
        pendingByTable.remove(tableName);
    }

    @Override
    public synchronized void dropTable(String tableName) {
        TableSnapshot table = getOwnedRows(tableName).flush();
        addRemoval(readSnapshot(), table, KeyRangeSet.ALL, List.of(TableStatements.dropTable(table)));
        pendingByTable.remove(tableName);
    }

    @Override
    public synchronized void truncateTable(String tableName) {
        TableSnapshot table = getPendingRows(tableName, Privilege.TRUNCATE).flush();
        addRemoval(readSnapshot(), table, KeyRangeSet.ALL, List.of(TableStatements.truncateTable(table)));
    }

    @Override
    public synchronized void changeGrants(String tableName, Collection<Grant> grants, boolean isGranted) {
        addCheckedStatement(
                TableStatements.changeGrants(previewTable(readSnapshot(), tableName), tableName, grants, isGranted));
    }

    @Override
    public synchronized TableSchema getWritableSchema(String tableName, Privilege privilege) {
        return getPendingRows(tableName, privilege).table.schema();
    }

    @Override
    public synchronized void append(String tableName, RowBatch rows) {
        idleTimer.stop();
        PendingRows pending = getPendingRows(tableName, Privilege.INSERT);
        try {
            pending.append(rows);
        } finally {
            idleTimer.start();
        }
    }

    /** Buffered rows are deleted in memory and follow the tombstone, so a series of corrections shares one block. */
    @Override
    public synchronized long deleteRanges(String tableName, KeyRangeSet keys) {
        PendingRows pending = getPendingRows(tableName, Privilege.DELETE);
        if (keys.isEmpty()) {
            return 0;
        }
        pending.awaitWrites();
        // Replaying deletions of other ranges would make a long series of corrections cubic in its length.
        List<TableStatement> relevantStatements = statements.stream()
                .filter(statement ->
                        !statement.hasDelete() || keys.overlaps(BlockMessages.fromMessage(statement.getDelete())))
                .toList();
        CatalogState state = readSnapshot();
        try (SnapshotView view = createView(state.previewStatements(user, relevantStatements))) {
            long storedRowCount = DeletionCounter.countRows(view.openReader(tableName, keys));
            addRemoval(
                    state,
                    pending.table,
                    keys,
                    Lists.transform(keys.ranges(), range -> TableStatements.deleteRange(pending.table, range)));
            return storedRowCount + pending.deleteBufferedRows(keys);
        }
    }

    @Override
    public void generateTable(String tableName, SeriesSpecMessage series, LongConsumer progressListener) {
        createTable(tableName, TableGenerator.SCHEMA);
        new TableGenerator(
                        client,
                        series,
                        () -> reserveBlock(tableName),
                        block -> tables.getRegistrar().addBlock(tableName, block))
                .generateBlocks(progressListener)
                .forEach(block -> addBlock(tableName, block));
    }

    @Override
    public BlockTarget reserveBlock(String tableName) {
        BlockId id = createBlockId();
        return client.retryWhileUnavailable(() -> placement.chooseTarget(tableName, id));
    }

    @Override
    public synchronized void addBlock(String tableName, WrittenBlock block) {
        if (block.getRowCount() > 0) {
            getPendingRows(tableName, Privilege.INSERT).writes.add(Futures.immediateFuture(block));
            tables.getRegistrar().addBlock(tableName, block);
        }
    }

    @Override
    public synchronized boolean hasTable(String tableName) {
        CatalogState committed = readSnapshot(state -> List.of(state.findUser(user), state.findTable(tableName)));
        return previewTable(committed, tableName).findTable(tableName).isPresent();
    }

    @Override
    public synchronized boolean hasWritten(String tableName) {
        PendingRows pending = pendingByTable.get(tableName);
        return (pending != null && !pending.isEmpty())
                || statements.stream()
                        .anyMatch(statement -> statement.getTableName().equals(tableName)
                                && !statement.hasGrant()
                                && !statement.hasRevoke());
    }

    @Override
    public synchronized boolean isEmpty() {
        return statements.isEmpty() && pendingByTable.values().stream().allMatch(PendingRows::isEmpty);
    }

    @Override
    public synchronized ReadView openView() {
        checkUsable();
        viewCount++;
        pendingByTable.values().forEach(PendingRows::flush);
        // The view confirms each table that is read.
        ReadView view = createView(
                statements.isEmpty()
                        ? readSnapshot(state -> state.findUser(user))
                        : readSnapshot().previewStatements(user, statements));
        if (transactionId != null) {
            tables.getRegistrar().flushBlocks(transactionId);
        }
        return view;
    }

    @Override
    public <T> T runOnOneSnapshot(Supplier<T> statement) {
        boolean wasHeld = snapshot != null;
        int earlierViewCount = viewCount;
        holdSnapshot();
        try {
            return statement.get();
        } finally {
            hasDependentRemoval |= viewCount > earlierViewCount;
            if (!wasHeld) {
                requireNonNull(snapshot).pins().close();
                snapshot = null;
            }
        }
    }

    @Override
    public synchronized void holdSnapshot() {
        if (snapshot == null) {
            CatalogState state = catalog.read();
            snapshot = new HeldSnapshot(state, tables.getPins().openReader(state));
            for (TableSnapshot table : state.getTables()) {
                snapshot.pins().addTable(table.id());
            }
        }
    }

    @Override
    public synchronized void addSavepoint() {
        List<BufferCopy> buffers = List.of();
        try {
            buffers = writeFailure == null ? copyBuffers() : buffers;
        } catch (ArimadbException e) {
            writeFailure = e;
        }
        savepoints.add(new Savepoint(statements.size(), buffers, writeFailure));
    }

    /** Makes statements of all appended rows except those of small buffers, and returns copies of these. */
    private List<BufferCopy> copyBuffers() {
        List<BufferCopy> buffers = new ArrayList<>();
        for (PendingRows pending : pendingByTable.values()) {
            if (pending.buffer.getByteSize() > MAX_COPIED_BUFFER_BYTES
                    || savepoints.size() >= MAX_COPYING_SAVEPOINT_COUNT
                    || !memory.tryReserveCopy(pending.buffer.getByteSize())) {
                pending.cutBlock();
            }
            pending.awaitWrites();
            if (pending.buffer.getRowCount() > 0) {
                RowBatch rows = pending.buffer.build();
                pending.buffer.appendRows(rows, 0, rows.getRowCount());
                buffers.add(new BufferCopy(pending.table, rows));
            }
        }
        return buffers;
    }

    /** The discarded blocks are in no statement, so they become garbage when the transaction ends. */
    @Override
    public synchronized void rollBackToSavepoint(int index) {
        Savepoint savepoint = savepoints.get(index);
        pendingByTable.values().forEach(PendingRows::discard);
        pendingByTable.clear();
        statements.subList(savepoint.statementCount(), statements.size()).clear();
        removals.truncateRemovals(savepoint.statementCount());
        releaseSavepoint(index + 1);
        writeFailure = savepoint.failure();
        savepoint.buffers().forEach(copy -> openPendingRows(copy.table()).append(copy.rows()));
        idleTimer.start();
    }

    @Override
    public synchronized void releaseSavepoint(int index) {
        savepoints.subList(index, savepoints.size()).clear();
        memory.shrinkTo(
                statements,
                savepoints.stream()
                        .limit(MAX_COPYING_SAVEPOINT_COUNT)
                        .flatMap(savepoint -> savepoint.buffers().stream())
                        .mapToLong(copy -> copy.rows().getByteSize())
                        .sum());
    }

    @Override
    public synchronized void commit() {
        prepareCommit();
        if (!statements.isEmpty() || transactionId != null) {
            commitCheckedStatements();
        }
        markClosed();
    }

    @Override
    public synchronized OptionalLong commitSingleRemoval() {
        if (statements.isEmpty() || hasDependentRemoval) {
            commit();
            return OptionalLong.empty();
        }
        prepareCommit();
        CommitObserver observer = new CommitObserver(getTransactionId());
        try (var _ = catalog.addChangeListener(observer)) {
            catalog.execute(CatalogCommands.commitTransaction(getTransactionId(), user, statements));
            observer.accept(catalog.getLocalState());
        }
        try {
            return statements.getLast().hasDelete()
                    ? recountRows(removals.findLastRemoval().orElseThrow(), observer)
                    : OptionalLong.empty();
        } finally {
            markClosed();
        }
    }

    @Override
    public synchronized void createRestoredTable(TableSnapshot emptyTable) {
        pendingByTable.values().forEach(PendingRows::flush);
        pendingByTable.clear();
        statements.add(TableStatements.createTable(emptyTable.name(), emptyTable.schema()));
        openPendingRows(emptyTable).checkedPrivileges.add(Privilege.INSERT);
    }

    @Override
    public synchronized void stageRestoredOutcomes(List<FitOutcome> outcomes) {
        CatalogRestore.stageOutcomes(catalog, getTransactionId(), outcomes);
    }

    @Override
    public synchronized void commitRestore(StoredCatalog backup) {
        prepareCommit();
        CatalogRestore.publishBackup(
                catalog,
                CatalogCommands.commitTransaction(getTransactionId(), user, statements)
                        .getCommitTransaction(),
                backup);
        markClosed();
    }

    /** If a commit's outcome is unknown, the log orders it against the abort, so exactly one of them takes effect. */
    @Override
    public synchronized void abort() {
        pendingByTable.values().forEach(PendingRows::discard);
        if (!isClosed && transactionId != null) {
            LoggedTransactions.abortInBackground(catalog, transactionId);
        }
        markClosed();
    }

    private synchronized void writeIdleBuffers() {
        if (!isClosed) {
            writeLargestBuffers(MAX_IDLE_BUFFER_BYTES);
        }
    }

    /** Starts writing buffers as blocks until the others total at most {@code maxRetainedBytes}. */
    private void writeLargestBuffers(long maxRetainedBytes) {
        long retainedBytes = 0;
        for (PendingRows pending : ImmutableList.sortedCopyOf(
                Comparator.comparingLong(rows -> rows.buffer.getByteSize()), pendingByTable.values())) {
            retainedBytes += pending.buffer.getByteSize();
            if (retainedBytes > maxRetainedBytes) {
                pending.startWrite();
            }
        }
    }

    private void markClosed() {
        isClosed = true;
        idleTimer.stop();
        removals.close();
        memory.close();
        if (snapshot != null) {
            snapshot.pins().close();
        }
    }

    private SnapshotView createView(CatalogState state) {
        return new SnapshotView(
                catalog,
                state,
                client,
                tables.getPins().openReader(state),
                (reader, request) -> tables.openScan(user, reader, request));
    }

    /** Replays only the statements of {@code tableName}, so that a command on many tables does not replay all for each. */
    private CatalogState previewTable(CatalogState committed, String tableName) {
        return committed.previewStatements(
                user,
                statements.stream()
                        .filter(statement -> statement.getTableName().equals(tableName))
                        .toList());
    }

    /** Returns the committed state that a statement reads. */
    private CatalogState readSnapshot() {
        return readSnapshot(Function.identity());
    }

    private CatalogState readSnapshot(Function<CatalogState, ?> selector) {
        checkUsable();
        Blocking.checkInterrupted();
        CatalogState state = catalog.read(selector);
        state.checkUserExists(user);
        return snapshot != null ? snapshot.state() : state;
    }

    private void addRemoval(CatalogState state, TableSnapshot table, KeyRangeSet keys, List<TableStatement> added) {
        memory.reserveStatements(statements, added);
        removals.addRemoval(state, table, keys, statements.size(), statements.size() + added.size());
        statements.addAll(added);
    }

    /** A refused commit leaves the transaction open. */
    private void commitCheckedStatements() {
        for (int attempt = 1; ; attempt++) {
            try {
                catalog.execute(CatalogCommands.commitTransaction(
                        getTransactionId(), user, removals.addSnapshotVersions(statements)));
                return;
            } catch (ArimadbException e) {
                if (e.getCode() != ErrorCode.SERIALIZATION_FAILURE
                        || attempt == MAX_COMMIT_ATTEMPT_COUNT
                        || !removals.advanceRemovals(catalog.getLocalState())) {
                    throw e;
                }
            }
        }
    }

    private boolean hasSameRows(TableSnapshot first, TableSnapshot second, KeyRangeSet keys) {
        try (SnapshotView view = createView(catalog.getLocalState())) {
            TableReader firstReader = view.openReader(first, keys);
            TableReader secondReader = view.openReader(second, keys);
            return DeletionCounter.countRows(firstReader) == DeletionCounter.countRows(secondReader)
                    && computeDigest(firstReader).equals(computeDigest(secondReader));
        }
    }

    private RowDigest computeDigest(TableReader reader) {
        TableSnapshot table = reader.getTable();
        ScanRequest request = new ScanRequest(
                table.name(),
                IntStream.range(0, table.schema().columns().size()).boxed().toList(),
                reader.getRange(),
                ScanRequest.RowOrder.UNORDERED,
                ScanRequest.NO_LIMIT);
        try (RowCursor cursor = tables.openScan(user, reader, request)) {
            return RowDigest.computeDigest(cursor);
        }
    }

    /** Counts the rows that a committed DELETE has removed, unless they are those that it counted before. */
    private OptionalLong recountRows(Removals.Removal removal, CommitObserver observer) {
        String tableName = removal.table().name();
        try (SnapshotView view = createView(observer.findPreviousState(removal.table())
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.UNAVAILABLE, "this coordinator has skipped the version that it changed")))) {
            return removal.findChangedKeys(view.getCatalogState().getTable(tableName))
                            .isEmpty()
                    ? OptionalLong.empty()
                    : OptionalLong.of(DeletionCounter.countRows(view.openReader(tableName, removal.keys())));
        } catch (ArimadbException e) {
            throw new ArimadbException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the DELETE has committed, but its row count is unknown: " + e.getMessage(),
                    e);
        }
    }

    private void addCheckedStatement(TableStatement statement) {
        memory.reserveStatements(statements, List.of(statement));
        statements.add(statement);
        try {
            previewTable(readSnapshot(), statement.getTableName());
        } catch (RuntimeException e) {
            statements.removeLast();
            throw e;
        }
    }

    /** Reads the catalog only at the first use of {@code privilege} on the table. */
    private PendingRows getPendingRows(String tableName, Privilege privilege) {
        checkUsable();
        PendingRows pending = pendingByTable.get(tableName);
        if (pending == null || !pending.checkedPrivileges.contains(privilege)) {
            CatalogState state = previewTable(readSnapshot(), tableName);
            state.checkPrivilege(user, state.getTable(tableName), privilege);
            pending = openPendingRows(state.getTable(tableName));
            pending.checkedPrivileges.add(privilege);
        }
        return pending;
    }

    private PendingRows getOwnedRows(String tableName) {
        CatalogState state = previewTable(readSnapshot(), tableName);
        state.checkOwner(user, state.getTable(tableName));
        return openPendingRows(state.getTable(tableName));
    }

    private PendingRows openPendingRows(TableSnapshot table) {
        checkState(!isClosed, "the transaction has ended");
        return pendingByTable.computeIfAbsent(table.name(), _ -> new PendingRows(table));
    }

    private void checkUsable() {
        checkState(!isClosed, "the transaction has ended");
        if (writeFailure != null) {
            throw new ArimadbException(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "the rows of an earlier statement could not be written, so roll back and repeat the transaction: "
                            + writeFailure.getMessage(),
                    writeFailure);
        }
    }

    private void prepareCommit() {
        checkUsable();
        pendingByTable.values().forEach(PendingRows::flush);
        if (verifier != null) {
            verifier.verifyReplicas(statements);
        }
    }

    private synchronized BlockId createBlockId() {
        if (verifier == null) {
            verifier = new ReplicaVerifier(catalog, client, placement);
        }
        return new BlockId(getTransactionId(), blockCount++);
    }

    private long getTransactionId() {
        checkState(!isClosed, "the transaction has ended");
        if (transactionId == null) {
            transactionId = LoggedTransactions.begin(catalog, CatalogCommands.beginTransaction());
        }
        return transactionId;
    }

    private final class PendingRows {
        /** Rows are appended in slices, so that a block of wide rows ends near its target size. */
        private static final int SLICE_BYTES = 1 << 20;

        /** While memory is short, a transaction's buffers are written as blocks when they total more than this. */
        private static final long MIN_BUFFER_BYTES = 2 * SLICE_BYTES;
        /** A string's two objects, apart from its characters. */
        private static final long TEXT_OVERHEAD_BYTES = 40;

        private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(5);

        final TableSnapshot table;
        final RowBatch.Builder buffer;
        final long rowOverheadBytes;
        final Set<Privilege> checkedPrivileges = EnumSet.noneOf(Privilege.class);
        final List<Future<WrittenBlock>> writes = new ArrayList<>();

        MemoryBudget.Reservation reservation = openReservation();
        Future<?> lastAdmission = Futures.immediateVoidFuture();

        PendingRows(TableSnapshot table) {
            this.table = table;
            this.buffer = RowBatch.builder(table.schema().getColumnTypes());
            rowOverheadBytes = TEXT_OVERHEAD_BYTES
                    * table.schema().getColumnTypes().stream()
                            .filter(ColumnType::isStoredAsText)
                            .count();
        }

        void append(RowBatch rows) {
            long sliceRowCount = Math.max(1, (long) rows.getRowCount() * SLICE_BYTES / (rows.getByteSize() + 1));
            for (int offset = 0; offset < rows.getRowCount(); ) {
                int count = (int) Math.min(
                        sliceRowCount,
                        Math.min(rows.getRowCount() - offset, BlockEncoder.MAX_ROW_COUNT - buffer.getRowCount()));
                reserveBuffer(count, rows.getByteSize() * count / rows.getRowCount());
                tables.appendRows(user, buffer, rows, offset, count);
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
                statements.add(TableStatements.appendBlocks(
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

        boolean isEmpty() {
            return writes.isEmpty() && buffer.getRowCount() == 0;
        }

        private MemoryBudget.Reservation openReservation() {
            return tables.getBudget().openReservation(user, "a write buffer");
        }

        /** Waits only after all of the transaction's buffers are being written, so that transactions cannot deadlock. */
        private void reserveBuffer(int addedRowCount, long addedBytes) {
            long byteCount = estimateHeapBytes(addedRowCount, addedBytes);
            if (byteCount <= reservation.getByteCount() || reservation.tryResizeOptional(byteCount)) {
                return;
            }
            checkWrites();
            writeLargestBuffers(MIN_BUFFER_BYTES);
            Blocking.await(lastAdmission);
            if (!reservation.tryResizeInShare(estimateHeapBytes(addedRowCount, addedBytes))) {
                writeLargestBuffers(0);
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
        private void cutBlock() {
            checkWrites();
            startWrite();
            Blocking.await(lastAdmission);
        }

        void startWrite() {
            if (buffer.getRowCount() > 0) {
                var write = tables.startWrite(createBlockId(), buffer.build(), table, reservation);
                writes.add(write.result());
                lastAdmission = write.admission();
                reservation = openReservation();
            } else {
                reservation.close();
            }
        }
    }
}
