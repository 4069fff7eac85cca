package io.arimadb.coordinator.table;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.IdleMemoryReclaimer;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogRestore;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Grant;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects statements and the blocks that they write, and commits them as one catalog record. */
final class BlockTransaction implements Transaction {
    /** An idle transaction keeps this much, so that a slow series of small statements does not cause a block for each. */
    private static final int MAX_IDLE_BUFFER_BYTES = 64 << 10;

    /** A choice of replicas visits every worker, so a worker's blocks share one for this long. */
    private static final Duration TARGET_LIFETIME = Duration.ofSeconds(5);

    private final Catalog catalog;
    private final BlockClient client;
    private final ReplicaPolicy policy;
    private final ReplicatedTables tables;
    private final UserIdentity user;
    private final List<TableStatement> statements = new ArrayList<>();
    private final CatalogTransaction transaction;
    private final WriteBuffers buffers;
    private final Savepoints savepoints;
    private final TransactionReader reader;
    private final TransactionCommitter committer;
    private final IdleMemoryReclaimer.Timer idleTimer;
    private final Removals removals;
    private final TransactionMemory memory;
    private final RestoredSeries restoredSeries;
    private final WriteContext context;
    private final UniqueKeys uniqueKeys;

    private int viewCount;
    /** Whether the keys of a removal may depend on rows, so that it is valid only for the state that it has read. */
    private boolean hasDependentRemoval;

    BlockTransaction(
            Catalog catalog, BlockClient client, ReplicaPolicy policy, ReplicatedTables tables, UserIdentity user) {
        this.catalog = catalog;
        this.client = client;
        this.policy = policy;
        this.tables = tables;
        this.user = user;
        idleTimer = tables.getReclaimer().createTimer(this::writeIdleBuffers);
        memory = new TransactionMemory(tables.getBudget(), user);
        restoredSeries = new RestoredSeries(memory);
        transaction = new CatalogTransaction(catalog, () -> new ReplicaVerifier(catalog, client, policy));
        context = new WriteContext(catalog, client, policy, tables, user, transaction);
        buffers = new WriteBuffers(context, statements::add, this::checkUnusedKeys);
        savepoints = new Savepoints(statements, buffers, memory);
        reader = new TransactionReader(catalog, client, tables, user);
        removals = new Removals(tables.getPins(), reader::hasSameRows);
        uniqueKeys = new UniqueKeys(context, buffers, reader);
        committer = new TransactionCommitter(catalog, transaction, user, reader, removals, uniqueKeys);
    }

    @Override
    public synchronized void createTable(String tableName, TableSchema schema, long searchIdentity) {
        // Rows for a concurrently dropped table of this name must conflict, and its schema must not outlive it.
        buffers.findRows(tableName).ifPresent(PendingRows::flush);
        addCheckedStatement(TableStatements.createTable(tableName, schema, searchIdentity));
        buffers.removeTable(tableName);
    }

    @Override
    public synchronized void dropTable(String tableName) {
        TableSnapshot table = getOwnedRows(tableName).flush();
        addRemoval(readCheckedSnapshot(table), table, KeyRangeSet.ALL, List.of(TableStatements.dropTable(table)));
        buffers.removeTable(tableName);
    }

    @Override
    public synchronized void truncateTable(String tableName) {
        TableSnapshot table = getPendingRows(tableName, Privilege.TRUNCATE).flush();
        addRemoval(readCheckedSnapshot(table), table, KeyRangeSet.ALL, List.of(TableStatements.truncateTable(table)));
    }

    @Override
    public synchronized void renameTable(String tableName, String newName) {
        buffers.findRows(newName).ifPresent(PendingRows::flush);
        addCheckedStatement(TableStatements.renameTable(getOwnedRows(tableName).flush(), newName));
        buffers.removeTable(tableName);
        buffers.removeTable(newName);
    }

    @Override
    public synchronized void replaceTable(String tableName, String successorName) {
        var _ = getOwnedRows(successorName).flush();
        TableSnapshot table = getOwnedRows(tableName).flush();
        addRemoval(
                readCheckedSnapshot(table),
                table,
                KeyRangeSet.ALL,
                List.of(TableStatements.replaceTable(table, successorName)));
        buffers.removeTable(tableName);
        buffers.removeTable(successorName);
    }

    @Override
    public synchronized void createView(StoredView view, boolean mayReplace) {
        addCheckedStatement(TableStatements.createView(view, mayReplace));
    }

    @Override
    public synchronized void dropView(String viewName) {
        addCheckedStatement(TableStatements.dropView(viewName));
    }

    @Override
    public synchronized void changeGrants(String tableName, Collection<Grant> grants, boolean isGranted) {
        addCheckedStatement(
                TableStatements.changeGrants(previewTable(readSnapshot(), tableName), tableName, grants, isGranted));
    }

    @Override
    public synchronized TableSchema getWritableSchema(String tableName, Privilege privilege) {
        return getPendingRows(tableName, privilege).getTable().schema();
    }

    @Override
    public void append(String tableName, RowBatch rows) {

        appendStoredRows(tableName, createEncoder(tableName, Privilege.INSERT).encodeRows(rows));
    }

    @Override
    public synchronized void checkKeys(String tableName) {
        runWithoutIdleWrites(() -> buffers.findRows(tableName).ifPresent(PendingRows::checkKeys));
    }

    @Override
    public synchronized void checkKeys(String tableName, KeySearch search) {
        runWithoutIdleWrites(() -> buffers.findRows(tableName)
                .ifPresent(pending -> pending.checkKeys(added -> {
                    KeyRangeSet keys = new KeyRangeSet(Lists.transform(added.listBlocks(), BlockEntry::keyRange));
                    try (SnapshotView view = openKeyView(readSnapshot(), added.getTable(), keys)) {
                        return search.checkBlocks(
                                new TableBlocks(added, /* isEmpty= */ false), view.listBlocks(tableName, keys));
                    }
                })));
    }

    @Override
    public KeyEncoder createKeyEncoder(String tableName) {
        return createEncoder(tableName, Privilege.INSERT);
    }

    @Override
    public BlockClient getBlockClient() {
        return client;
    }

    @Override
    public ClusterVersion getClusterVersion() {
        return catalog.getLocalState().getClusterVersion();
    }

    @Override
    public SeriesDictionary addSeries(String tableName, List<?> ids) {
        KeyEncoder encoder = createEncoder(tableName, Privilege.INSERT);
        return encoder.seriesAdder()
                .apply(ids.stream().distinct().map(encoder::encodeNewId).toList());
    }

    @Override
    public synchronized RowEditor startUpdate(String tableName, boolean addsRows, boolean hasOldValues) {
        var _ = getPendingRows(tableName, addsRows ? Privilege.INSERT : Privilege.DELETE);
        return new UpdateEditor(new EditTarget(tableName, Privilege.DELETE), addsRows, hasOldValues);
    }

    @Override
    public synchronized UpsertEditor startUpsert(String tableName, @Nullable ConflictAction action) {
        var _ = getPendingRows(tableName, action == null ? Privilege.INSERT : Privilege.DELETE);
        return new UpsertEditor(new EditTarget(tableName, Privilege.INSERT), action);
    }

    @Override
    public synchronized long deleteTimes(String tableName, List<TimeRange> times) {
        KeyCodec codec = getWritableSchema(tableName, Privilege.DELETE).getKeyCodec();
        KeyRangeSet cover = codec.coverTimes(times);
        return !codec.isPacked() || cover.equals(codec.findWholePartitions(times))
                ? deleteRanges(tableName, cover)
                : runOnOneSnapshot(() -> new EditTarget(tableName, Privilege.DELETE)
                        .applyEdit(Optional.empty(), edit -> edit.deleteTimes(times)));
    }

    /** Buffered rows are deleted in memory and follow the tombstone, so a series of corrections shares one block. */
    @Override
    public synchronized long deleteRanges(String tableName, KeyRangeSet keys) {
        PendingRows pending = getPendingRows(tableName, Privilege.DELETE);
        if (keys.isEmpty()) {
            return 0;
        }
        pending.checkKeys();
        pending.awaitWrites();
        CatalogState state = readCheckedSnapshot(pending.getTable());
        try (SnapshotView view = reader.createView(previewKeys(state, keys))) {
            long storedRowCount = DeletionCounter.countRows(view.openReader(tableName, keys));
            addDeletes(
                    state,
                    pending.getTable(),
                    keys,
                    Lists.transform(keys.ranges(), range -> TableStatements.deleteRange(pending.getTable(), range)),
                    storedRowCount);
            return storedRowCount + pending.deleteBufferedRows(keys);
        }
    }

    @Override
    public void generateTable(String tableName, SeriesSpecMessage series, LongConsumer progressListener) {
        createTable(tableName, TableGenerator.createSchema(series));
        if (series.getSeriesCount() > 0) {
            for (List<Long> ids : Iterables.partition(ContiguousSet.closed(1L, series.getSeriesCount()), 1 << 16)) {
                var _ = addSeries(tableName, ids);
            }
        }
        new TableGenerator(
                        client,
                        series,
                        count -> reserveBlocks(tableName, count),
                        block -> tables.getRegistrar().addBlock(tableName, block))
                .generateBlocks(progressListener)
                .forEach(block -> addBlock(tableName, block));
        markKeysChecked(tableName);
    }

    @Override
    public synchronized void markKeysChecked(String tableName) {
        getPendingRows(tableName, Privilege.INSERT).markKeysChecked();
    }

    @Override
    public IntFunction<BlockTarget> createBlockReserver() {
        Map<Integer, BlockTarget> targetsByWorker = CacheBuilder.newBuilder()
                .expireAfterWrite(TARGET_LIFETIME)
                .<Integer, BlockTarget>build()
                .asMap();
        return workerId -> {
            BlockId id = createBlockId();
            return targetsByWorker
                    .computeIfAbsent(workerId, _ -> policy.chooseTarget(id, List.of(workerId), _ -> true))
                    .toBuilder()
                    .setId(BlockMessages.toMessage(id))
                    .build();
        };
    }

    @Override
    public BlockTarget reserveBlock(String tableName) {
        BlockId id = createBlockId();
        return client.retryWhileUnavailable(() -> policy.chooseTarget(tableName, id));
    }

    @Override
    public List<BlockTarget> reserveBlocks(String tableName, int count) {
        return Stream.iterate(
                        reserveBlock(tableName),
                        target -> target.toBuilder()
                                .setId(BlockMessages.toMessage(createBlockId()))
                                .build())
                .limit(count)
                .toList();
    }

    @Override
    public synchronized void addBlock(String tableName, WrittenBlock block) {
        if (block.getRowCount() > 0) {
            getPendingRows(tableName, Privilege.INSERT).addWrittenBlock(block);
            tables.getRegistrar().addBlock(tableName, block);
        }
    }

    @Override
    public synchronized boolean tryRemoveBlocks(String tableName, Set<BlockId> blocks) {
        checkUsable();
        return buffers.findRows(tableName)
                .map(pending -> pending.tryRemoveWrittenBlocks(blocks))
                .orElse(blocks.isEmpty());
    }

    @Override
    public synchronized boolean hasTable(String tableName) {
        CatalogState committed = readSnapshot(state -> List.of(state.findUser(user), state.findTable(tableName)));
        return previewTable(committed, tableName).findTable(tableName).isPresent();
    }

    @Override
    public synchronized boolean hasWritten(String tableName) {
        return !buffers.findRows(tableName).map(PendingRows::isEmpty).orElse(true)
                || statements.stream()
                        .anyMatch(statement -> (statement.getTableName().equals(tableName)
                                        || statement.getRenameTo().equals(tableName))
                                && !statement.hasGrant()
                                && !statement.hasRevoke());
    }

    @Override
    public synchronized boolean isEmpty() {
        return statements.isEmpty() && buffers.getAllRows().stream().allMatch(PendingRows::isEmpty);
    }

    @Override
    public synchronized ReadView openView() {
        checkUsable();
        viewCount++;
        buffers.flushAll();
        // The view confirms each table that is read.
        ReadView view = reader.createView(
                statements.isEmpty()
                        ? readSnapshot(state -> state.findUser(user))
                        : readCheckedSnapshot(_ -> true).previewStatements(user, statements));
        transaction.findId().ifPresent(tables.getRegistrar()::flushBlocks);
        return view;
    }

    @Override
    public <T> T runOnOneSnapshot(Supplier<T> statement) {
        boolean wasHeld = reader.isSnapshotHeld();
        int earlierViewCount = viewCount;
        holdSnapshot();
        try {
            return statement.get();
        } finally {
            hasDependentRemoval |= viewCount > earlierViewCount;
            if (!wasHeld) {
                reader.close();
            }
        }
    }

    @Override
    public synchronized void holdSnapshot() {
        reader.holdSnapshot();
    }

    @Override
    public synchronized void addSavepoint() {
        savepoints.addSavepoint();
    }

    @Override
    public synchronized void rollBackToSavepoint(int index) {
        removals.truncateRemovals(savepoints.getStatementCount(index));
        savepoints.rollBackTo(index);
        idleTimer.start();
    }

    @Override
    public synchronized void releaseSavepoint(int index) {
        savepoints.releaseFrom(index);
    }

    @Override
    public synchronized void commit() {
        checkUsable();
        Optional<PendingRows> smallAppend =
                statements.isEmpty() && transaction.findId().isEmpty() ? buffers.findSmallAppend() : Optional.empty();
        if (smallAppend.isPresent()) {
            if (tryCommitInGroup(smallAppend.get())) {
                return;
            }
            transaction.useSpares(tables.getSpares());
        }
        prepareCommit();
        if (!restoredSeries.isEmpty()) {
            buffers.removeAllTables();
            committer.commitRestoredTables(statements, restoredSeries);
        } else if (!statements.isEmpty() || transaction.findId().isPresent()) {
            committer.commitCheckedStatements(statements);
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
        CommitObserver observer = committer.commitUncheckedStatements(statements);
        try {
            return statements.getLast().hasDelete() ? committer.recountRows(observer) : OptionalLong.empty();
        } finally {
            markClosed();
        }
    }

    @Override
    public synchronized void createRestoredTable(TableSnapshot emptyTable) {
        buffers.flushAll();
        buffers.removeAllTables();
        statements.add(TableStatements.createTable(
                emptyTable.name(), emptyTable.schema(), emptyTable.identity().searchIdentity()));
        PendingRows pending = buffers.openRows(emptyTable);
        pending.markChecked(Privilege.INSERT);
        pending.disableKeyChecks();
        // Before version 3, a snapshot has the staged ids in one field, which a coordinator holds twice to load it.
        if (emptyTable.schema().hasSeriesColumn() && getClusterVersion().isAtLeast(ClusterVersion.THIRD)) {
            restoredSeries.putSeries(emptyTable);
        }
    }

    @Override
    public synchronized void stageRestoredOutcomes(List<FitOutcome> outcomes) {
        CatalogRestore.stageOutcomes(catalog, transaction.getId(), outcomes);
    }

    @Override
    public synchronized void commitRestore(StoredCatalog backup) {
        prepareCommit();
        buffers.removeAllTables();
        committer.commitRestore(statements, restoredSeries, backup);
        markClosed();
    }

    @Override
    public synchronized void abort() {
        buffers.discardAll();
        transaction.abort();
        markClosed();
    }

    @VisibleForTesting
    WriteContext getContext() {
        return context;
    }

    /** Returns false, with the transaction open, if a conflict of keys has refused the batch. It may be that of another transaction. */
    private boolean tryCommitInGroup(PendingRows pending) {
        boolean hasPrimaryKey = pending.getTable().schema().hasPrimaryKey();
        Optional<TableSnapshot> table = hasPrimaryKey ? findCheckedTable(pending) : Optional.of(pending.getTable());
        if (table.isEmpty()) {
            return false;
        }
        boolean isOpen = false;
        try {
            tables.getGroupCommitter()
                    .commitRows(user, table.get(), pending.copyBuffer().orElseThrow());
        } catch (ArimadbException e) {
            isOpen = hasPrimaryKey && e.getCode() == ErrorCode.SERIALIZATION_FAILURE;
            if (!isOpen) {
                throw e;
            }
        } finally {
            if (!isOpen) {
                buffers.discardAll();
                markClosed();
            }
        }
        return !isOpen;
    }

    private Optional<TableSnapshot> findCheckedTable(PendingRows pending) {
        pending.checkKeys();
        return uniqueKeys.findCheckedTable(pending.getTable().id());
    }

    private synchronized void appendStoredRows(String tableName, RowBatch rows) {
        runWithoutIdleWrites(() -> getPendingRows(tableName, Privilege.INSERT).append(rows));
    }

    /** The timer's thread serves all transactions, and would wait for this one's lock. */
    private void runWithoutIdleWrites(Runnable action) {
        idleTimer.stop();
        try {
            action.run();
        } finally {
            idleTimer.start();
        }
    }

    private synchronized KeyEncoder createEncoder(String tableName, Privilege privilege) {
        PendingRows pending = getPendingRows(tableName, privilege);
        return new KeyEncoder(pending.getTable(), ids -> registerSeries(pending, ids));
    }

    private synchronized SeriesDictionary registerSeries(PendingRows pending, List<byte[]> encodedIds) {
        if (pending.getTable().id() != TableSnapshot.UNCOMMITTED_ID) {
            return pending.addSeries(encodedIds);
        }
        if (restoredSeries.hasTable(pending.getTable().name())) {
            SeriesDictionary series = pending.addSeries(encodedIds);
            pending.markSeriesLogged();
            restoredSeries.putSeries(pending.getTable());
            return series;
        }
        // A refused statement may be repeated in this transaction, and would not reserve for ids that the table has
        // kept.
        memory.reserveSeries(sumNewSeriesBytes()
                + encodedIds.stream()
                        .mapToLong(id -> id.length + SeriesDictionary.MAX_OVERHEAD_BYTES_PER_ID)
                        .sum());
        SeriesDictionary series = pending.addSeries(encodedIds);
        memory.reserveSeries(sumNewSeriesBytes());
        return series;
    }

    private long sumNewSeriesBytes() {
        return buffers.getAllRows().stream()
                .map(PendingRows::getTable)
                .filter(table -> table.id() == TableSnapshot.UNCOMMITTED_ID)
                .mapToLong(table -> table.series().getHeapBytes())
                .sum();
    }

    private void checkUnusedKeys(TableSnapshot table, long[] keys) {
        try (SnapshotView view = openKeyView(readSnapshot(), table, KeyCounts.getSpan(keys))) {
            uniqueKeys.checkKeys(view, table, keys);
        }
    }

    /** Returns a view in which a statement looks for {@code keys} of {@code table}, which must still exist. */
    private SnapshotView openKeyView(CatalogState committed, TableSnapshot table, KeyRangeSet keys) {
        // A tombstone of this transaction must not hide a later row that has one of the keys.
        var _ = removals.advanceRemovals(committed, tableId -> tableId == table.id());
        CatalogState preview = previewKeys(committed, keys);
        if (preview.findTable(table.name())
                .filter(current -> current.id() == table.id())
                .isEmpty()) {
            throw TableStatements.createDropError(table.name());
        }
        if (table.id() != TableSnapshot.UNCOMMITTED_ID) {
            uniqueKeys.addCheckedTable(committed.getTable(table.name(), table.id()));
        }
        return reader.createView(preview);
    }

    private CatalogState previewKeys(CatalogState committed, KeyRangeSet keys) {
        return committed.previewStatements(user, UniqueKeys.selectStatements(statements, keys));
    }

    private synchronized void writeIdleBuffers() {
        if (!transaction.isClosed()) {
            buffers.writeLargestBuffers(MAX_IDLE_BUFFER_BYTES);
        }
    }

    private void markClosed() {
        transaction.markClosed();
        idleTimer.stop();
        removals.close();
        memory.close();
        reader.close();
    }

    /** Replays only the statements of {@code tableName}, so that a command on many tables does not replay all for each. */
    private CatalogState previewTable(CatalogState committed, String tableName) {
        boolean changesNames = statements.stream().anyMatch(TableStatements::changesName);
        return committed.previewStatements(
                user,
                statements.stream()
                        .filter(statement ->
                                changesNames || statement.getTableName().equals(tableName))
                        .toList());
    }

    /**
     * Returns the committed state on which a statement reads or removes rows of the tables whose ids {@code isRead} accepts. The
     * transaction's earlier writes are replayed after all commits of that state, so this throws if they conflict with one.
     */
    private CatalogState readCheckedSnapshot(LongPredicate isRead) {
        CatalogState state = readSnapshot();
        var _ = committer.advanceChecks(state, statements, isRead);
        return state;
    }

    private CatalogState readCheckedSnapshot(TableSnapshot table) {
        return readCheckedSnapshot(tableId -> tableId == table.id());
    }

    /** Returns the committed state in which a statement finds names, privileges and used keys. Rows need {@link #readCheckedSnapshot}. */
    private CatalogState readSnapshot() {
        return readSnapshot(Function.identity());
    }

    private CatalogState readSnapshot(Function<CatalogState, ?> selector) {
        checkUsable();
        return reader.readState(selector);
    }

    /** The first of {@code deletes} records the {@code rowCount} of all, for the table's restore point. */
    private void addDeletes(
            CatalogState state, TableSnapshot table, KeyRangeSet keys, List<TableStatement> deletes, long rowCount) {
        long countedVersion = table.id() == TableSnapshot.UNCOMMITTED_ID
                ? 0
                : state.getTable(table.name(), table.id()).version();
        List<TableStatement> counted = new ArrayList<>(deletes);
        counted.set(0, TableStatements.withRemovedRows(counted.getFirst(), rowCount, countedVersion));
        addRemoval(state, table, keys, counted);
    }

    private void addRemoval(CatalogState state, TableSnapshot table, KeyRangeSet keys, List<TableStatement> added) {
        memory.reserveStatements(statements, added);
        removals.addRemoval(state, table, keys, statements.size(), statements.size() + added.size());
        statements.addAll(added);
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

    /** Reads the catalog only at the first use of {@code privilege} on the table. Later uses check the local state. */
    private PendingRows getPendingRows(String tableName, Privilege privilege) {
        checkUsable();
        PendingRows pending = buffers.findRows(tableName).orElse(null);
        if (pending == null || !pending.isChecked(privilege)) {
            CatalogState state = previewTable(reader.readStateWithGrants(tableName), tableName);
            state.checkPrivilege(user, state.getTable(tableName), privilege);
            pending = buffers.openRows(state.getTable(tableName));
            pending.markChecked(privilege);
        }
        checkLatestState(pending.getTable(), (state, table) -> state.checkPrivilege(user, table, privilege));
        return pending;
    }

    private PendingRows getOwnedRows(String tableName) {
        CatalogState state = previewTable(readSnapshot(), tableName);
        state.checkOwner(user, state.getTable(tableName));
        checkLatestState(state.getTable(tableName), (latest, table) -> latest.checkOwner(user, table));
        return buffers.openRows(state.getTable(tableName));
    }

    /** Runs {@code check} on the latest committed version of {@code table}, since neither a snapshot nor an earlier write preserves a privilege. */
    private void checkLatestState(TableSnapshot table, BiConsumer<CatalogState, TableSnapshot> check) {
        if (table.id() != TableSnapshot.UNCOMMITTED_ID) {
            CatalogState state = catalog.getLocalState();
            state.findTable(table.name(), table.id()).ifPresent(latest -> check.accept(state, latest));
        }
    }

    private void checkUsable() {
        transaction.checkOpen();
        savepoints.checkNoRowsLost();
    }

    private void prepareCommit() {
        checkUsable();
        buffers.flushAll();
        transaction.verifyReplicas(statements);
    }

    private synchronized BlockId createBlockId() {
        return transaction.createBlockId();
    }

    /** The table of an UPDATE, DELETE or upsert. */
    private final class EditTarget implements SpooledEditor.Target {
        private final String tableName;
        private final Privilege privilege;

        EditTarget(String tableName, Privilege privilege) {
            this.tableName = tableName;
            this.privilege = privilege;
        }

        @Override
        public WriteContext getContext() {
            return context;
        }

        @Override
        public KeyEncoder getEncoder() {
            return createEncoder(tableName, privilege);
        }

        @Override
        public void markUpsertedKeys(TableSnapshot table, KeyRangeSet keys) {
            uniqueKeys.markUpsertedKeys(table.id(), keys);
        }

        /** Buffered rows with other keys follow the tombstones, so a series of upserts shares one block. */
        @Override
        public long applyEdit(Optional<long[]> keys, Consumer<TableEdit> action) {
            synchronized (BlockTransaction.this) {
                idleTimer.stop();
                hasDependentRemoval = true;
                PendingRows pending = getPendingRows(tableName, privilege);
                TableSnapshot table = pending.getTable();
                pending.checkKeys();
                if (!table.schema().hasPrimaryKey()
                        || keys.isEmpty()
                        || pending.findBufferedKey(keys.get()).isPresent()) {
                    pending.cutBlock();
                }
                pending.awaitWrites();
                CatalogState state = readCheckedSnapshot(table);
                try (TableEdit edit = new TableEdit(
                        context,
                        openKeyView(state, table, keys.map(KeyCounts::getSpan).orElse(KeyRangeSet.ALL)),
                        getEncoder())) {
                    int statementCount = statements.size();
                    action.accept(edit);
                    // A subquery of the action may have flushed the buffer, whose rows the edit has not seen.
                    List<TableStatement> flushed = List.copyOf(statements.subList(statementCount, statements.size()));
                    statements.subList(statementCount, statements.size()).clear();
                    List<WrittenBlock> keptBlocks = edit.getRewriter().finishBlocks(memory.isNearLimit());
                    KeyRangeSet deletedKeys = edit.getRewriter().getDeletedKeys();
                    if (!deletedKeys.isEmpty()) {
                        addDeletes(
                                state,
                                table,
                                deletedKeys,
                                List.of(TableStatements.deleteRanges(table, deletedKeys)),
                                edit.getRemovedRowCount());
                    }
                    if (!keptBlocks.isEmpty()) {
                        statements.add(TableStatements.appendRewrittenBlocks(table, keptBlocks));
                    }
                    statements.addAll(flushed);
                    edit.moveNewRows(pending);
                    idleTimer.start();
                    return edit.getChangedRowCount();
                }
            }
        }
    }
}
