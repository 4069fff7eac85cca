package io.arimadb.coordinator.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.KeyRangeMessage;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Column;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.Tombstone;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.pcollections.PSortedMap;

/** Applies one transaction or compaction to the tables and the block locations. */
final class TableEditor {
    /** Above every statement index. */
    private static final long FIRST_COMPACTION_SEQUENCE = 1L << 31;

    private final CatalogState previous;
    private final StateBuilder next;
    /** By table name. A tombstone carries its commit order, so all those of a transaction can be applied at its end. */
    private final ListMultimap<String, Tombstone> pendingTombstones = ArrayListMultimap.create();

    /** By committed table name, the changes after the snapshot of the last checked statement. */
    private final Map<String, Changes> changesByTable = new HashMap<>();

    /** By the present name of a table that has been renamed or replaced, the id under which its searches are stored. */
    private final Map<String, Long> searchedIdsByName = new HashMap<>();

    /** By table name, the keys of the pending tombstones at which this transaction stores rows again that it does not delete. */
    private final ListMultimap<String, KeyRange> rewrittenRanges = ArrayListMultimap.create();

    /** The tables whose pending tombstones all come from deletes that have counted no row in the current version. */
    private final Set<String> namesWithoutRemovedRows = new HashSet<>();

    private record Changes(long snapshotVersion, TimeRange times, KeyRangeSet keys) {}

    /** A preview accepts blocks that were written to a worker that has since been removed: the commit replaces it. */
    private boolean isPreview;

    TableEditor(CatalogState previous, StateBuilder next) {
        this.previous = previous;
        this.next = next;
    }

    void commitTransaction(CatalogCommand.CommitTransaction commit, IdentityAssigner identities) {
        next.transactions = next.transactions.commitTransaction(commit.getTransactionId());
        applyStatements(new UserIdentity(commit.getActor(), commit.getActorId()), commit.getStatementsList());
        for (TableStatement statement : commit.getStatementsList()) {
            TableSnapshot table =
                    next.tables.get(statement.hasRenameTo() ? statement.getRenameTo() : statement.getTableName());
            if (table != null && table.id() == TableSnapshot.UNCOMMITTED_ID) {
                next.putTable(identities.identifyTable(table.withId(++next.lastTableId)));
            }
        }
        searchedIdsByName.forEach((name, tableId) -> next.searches = next.searches.moveSearches(
                tableId, requireNonNull(next.tables.get(name)), previous.getClusterVersion()));
    }

    void previewStatements(UserIdentity actor, List<TableStatement> statements) {
        isPreview = true;
        applyStatements(actor, statements);
    }

    private void applyStatements(UserIdentity actor, List<TableStatement> statements) {
        BitSet skippedIndexes = isPreview ? SupersededDeletes.findIndexes(statements) : new BitSet();
        for (int index = 0; index < statements.size(); index++) {
            if (skippedIndexes.get(index)) {
                continue;
            }
            TableStatement statement = statements.get(index);
            if (statement.hasCreate()) {
                createTable(previous.users.getUser(actor), statement);
            } else if (ViewEditor.isViewStatement(statement)) {
                new ViewEditor(previous, next).applyStatement(actor, statement);
            } else {
                changeTable(actor, statement, index);
            }
        }
        List.copyOf(pendingTombstones.keySet()).forEach(this::applyTombstones);
    }

    void replaceBlocks(CatalogCommand.ReplaceBlocks command) {
        boolean isExclusive =
                next.transactions.getOpenTransaction(command.getTransactionId()).compactsTable(command.getTableId());
        next.transactions = next.transactions.commitTransaction(command.getTransactionId());
        TableSnapshot table = next.getTable(command.getTableName(), command.getTableId());
        List<BlockId> removedIds = command.getRemovedBlockIdsList().stream()
                .map(BlockMessages::fromMessage)
                .filter(table.blocksById()::containsKey)
                .toList();
        // A compaction of format version 1 or 2 did not keep the tombstones that removed its sources.
        if (!isExclusive && removedIds.size() < command.getRemovedBlockIdsCount()) {
            throw new ArimadbException(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "a block of table \"%s\" was removed during its compaction".formatted(table.name()));
        }
        // The new blocks already reflect every tombstone up to the base version, and none after it.
        CommitOrder order = new CommitOrder(command.getBaseVersion(), FIRST_COMPACTION_SEQUENCE + previous.logIndex);
        table = addBlocks(retireBlocks(table, removedIds, _ -> true), command.getAddedBlocksList(), order);
        if (command.getReplacedRangesCount() > 0) {
            checkArgument(isExclusive, "transaction %s does not compact table %s", command.getTransactionId(), table);
            table = hideReplacedRows(table, command.getReplacedRangesList(), order);
        }
        next.putTable(dropSpentTombstones(table));
    }

    /** Deletes the older copies of the rows in {@code ranges}, and retires the blocks that have no other rows. */
    private TableSnapshot hideReplacedRows(TableSnapshot table, List<KeyRangeMessage> ranges, CommitOrder order) {
        TableSnapshot hidden = table.withManifest(
                table.blocksById(),
                table.tombstones()
                        .plus(Lists.transform(
                                ranges, range -> new Tombstone(BlockMessages.fromMessage(range), order))));
        return retireBlocks(
                hidden,
                hidden.getBlocks().stream()
                        .filter(hidden::isFullyDeleted)
                        .map(BlockEntry::id)
                        .toList(),
                _ -> true);
    }

    /** The statement is in no transaction, so it can have a name that its writer has not committed yet. */
    void addSharedSeries(TableStatement statement) {
        TableSnapshot table = previous.getTable(statement.getTableName(), statement.getTableId());
        if (!statement.getActor().isEmpty()) {
            previous.checkPrivilege(
                    new UserIdentity(statement.getActor(), statement.getActorId()), table, Privilege.INSERT);
        }
        addSeries(table, statement);
    }

    /** Drops the tables of the SQL sessions that ended with the last process of a coordinator. */
    void dropTemporaryTables(int coordinatorId) {
        for (TableSnapshot table : previous.getTables()) {
            if (TemporaryNames.belongsTo(table.name(), coordinatorId)) {
                dropTable(table, new CommitOrder(table.version() + 1, 0));
                next.undo = next.undo.withoutSince(table.id());
            }
        }
    }

    private void addSeries(TableSnapshot table, TableStatement statement) {
        next.putTable(table.withSeries(CatalogMessages.addSeries(table.series(), statement.getAddSeries())));
    }

    private void createTable(User owner, TableStatement statement) {
        String name = statement.getTableName();
        next.checkNameIsFree(name);
        next.putTable(TableSnapshot.createEmpty(
                        TableSnapshot.UNCOMMITTED_ID,
                        name,
                        owner.name(),
                        CatalogMessages.toSchema(statement.getCreate()))
                .withIdentity(TableIdentity.NONE.withSearchIdentity(statement.getSearchIdentity())));
    }

    private void changeTable(UserIdentity actor, TableStatement statement, int statementIndex) {
        TableSnapshot table = next.getTable(statement.getTableName(), statement.getTableId());
        switch (statement.getKindCase()) {
            case APPEND ->
                previous.checkPrivilege(
                        actor, table, statement.getAppend().getIsRewrite() ? Privilege.DELETE : Privilege.INSERT);
            case DELETE -> previous.checkPrivilege(actor, table, Privilege.DELETE);
            case TRUNCATE -> previous.checkPrivilege(actor, table, Privilege.TRUNCATE);
            default -> previous.checkOwner(actor, table);
        }
        if (statement.getSnapshotVersion() > 0) {
            checkRangeIsUnchanged(statement);
        }
        long version = table.id() == TableSnapshot.UNCOMMITTED_ID
                ? table.version()
                : previous.getTable(table.name(), table.id()).version() + 1;
        CommitOrder order = new CommitOrder(version, statementIndex);
        switch (statement.getKindCase()) {
            case APPEND -> appendBlocks(table, statement, order);
            case DELETE -> deleteRanges(table, statement, order);
            case TRUNCATE -> deleteAllRows(table, order);
            case DROP -> {
                if (statement.getSuccessorName().isEmpty()) {
                    dropTable(table, order);
                } else {
                    replaceTable(table, statement.getSuccessorName(), order);
                }
            }
            case RENAME_TO -> renameTable(table.name(), statement.getRenameTo());
            case GRANT ->
                next.putTable(table.withGrants(table.grants().plusAll(resolveGrants(table, statement.getGrant()))));
            case REVOKE ->
                next.putTable(table.withGrants(table.grants().minusAll(resolveGrants(table, statement.getRevoke()))));
            case ADD_SERIES -> addSeries(table, statement);
            case CREATE, CREATE_VIEW, REPLACE_VIEW, DROP_VIEW, KIND_NOT_SET ->
                throw new IllegalArgumentException("unexpected statement " + statement.getKindCase());
        }
    }

    private void dropTable(TableSnapshot table, CommitOrder order) {
        deleteAllRows(table, order);
        var _ = removeName(table.name());
        searchedIdsByName.remove(table.name());
    }

    private void renameTable(String name, String newName) {
        next.checkNameIsFree(newName);
        TableSnapshot table = removeName(name);
        next.putTable(table.withName(newName));
        searchedIdsByName.put(newName, requireNonNullElse(searchedIdsByName.remove(name), table.id()));
    }

    private void replaceTable(TableSnapshot table, String successorName, CommitOrder order) {
        long searchedId = searchedIdsByName.getOrDefault(table.name(), table.id());
        UnboundViews.bindColumns(
                previous, next, table.name(), Lists.transform(table.schema().getNamedColumns(), Column::name));
        TableSnapshot predecessor = removeName(table.name());
        next.putTable(predecessor);
        if (retainsRewrittenBlocks()) {
            deleteRange(predecessor, new Tombstone(KeyRange.ALL, order));
            rewrittenRanges.put(predecessor.name(), KeyRange.ALL);
            var _ = removeName(predecessor.name());
        } else {
            dropTable(predecessor, order);
        }
        checkArgument(
                next.getTable(successorName, TableSnapshot.UNCOMMITTED_ID)
                        .schema()
                        .getKeyCodec()
                        .equals(table.schema().getKeyCodec()),
                "table %s has other keys than %s",
                successorName,
                table);
        next.putTable(removeName(successorName).succeedTable(predecessor));
        searchedIdsByName.put(table.name(), searchedId);
    }

    /** Frees the name of a table, and returns the table with its pending tombstones applied. */
    private TableSnapshot removeName(String name) {
        if (pendingTombstones.containsKey(name)) {
            applyTombstones(name);
        }
        TableSnapshot table = requireNonNull(next.tables.get(name));
        next.tables = next.tables.minus(name);
        return table;
    }

    private void checkRangeIsUnchanged(TableStatement statement) {
        TableSnapshot committed = previous.getTable(statement.getTableName(), statement.getTableId());
        TimeRange times =
                TableStatements.findChangedTimes(statement, committed.schema().getKeyCodec());
        Changes changes = changesByTable.compute(
                committed.name(),
                (_, cached) -> cached != null
                                && cached.snapshotVersion() == statement.getSnapshotVersion()
                                && cached.times().equals(times)
                        ? cached
                        : new Changes(
                                statement.getSnapshotVersion(),
                                times,
                                committed.getRangesChangedSince(statement.getSnapshotVersion(), times)));
        if (TableStatements.listChangedRanges(statement).stream().anyMatch(changes.keys()::overlaps)) {
            throw TableStatements.createConflictError(statement.getTableName());
        }
    }

    /** Refuses an unknown or replaced grantee, and omits the owner, who always has every privilege. */
    private List<Grant> resolveGrants(TableSnapshot table, TableStatement.Grants message) {
        message.getGrantsList().stream()
                .filter(grant -> !grant.getGrantee().equals(Grant.PUBLIC))
                .forEach(grant -> previous.users.getUser(new UserIdentity(grant.getGrantee(), grant.getGranteeId())));
        return CatalogMessages.toGrants(message.getGrantsList()).stream()
                .filter(grant -> !grant.grantee().equals(table.owner()))
                .toList();
    }

    /** Returns whether a block is retired as by a compaction if some of its rows were only written again. */
    private boolean retainsRewrittenBlocks() {
        return previous.getClusterVersion().isAtLeast(ClusterVersion.THIRD);
    }

    private void appendBlocks(TableSnapshot table, TableStatement append, CommitOrder order) {
        if (append.getAppend().getIsRewrite() && retainsRewrittenBlocks()) {
            rewrittenRanges.putAll(table.name(), TableStatements.listChangedRanges(append));
        }
        next.putTable(addBlocks(table, append.getAppend().getBlocksList(), order)
                .withChange(
                        order.version(),
                        TableStatements.listChangedRanges(append),
                        KeyRangeSet.ALL,
                        TableStatements.findChangedTimes(append, table.schema().getKeyCodec()),
                        previous.getClusterVersion()));
    }

    /** Only the first delete of a SQL statement has the count of all. */
    private void deleteRanges(TableSnapshot table, TableStatement delete, CommitOrder order) {
        TableStatement.RemovedRows removed = delete.getRemovedRows();
        boolean followsEmptyDelete = namesWithoutRemovedRows.contains(table.name());
        boolean removesNoRows = delete.hasRemovedRows()
                ? removed.getRowCount() == 0
                        && table.id() != TableSnapshot.UNCOMMITTED_ID
                        && removed.getCountedVersion() == order.version() - 1
                        && (followsEmptyDelete || !pendingTombstones.containsKey(table.name()))
                : followsEmptyDelete;
        TableStatements.listChangedRanges(delete).forEach(range -> deleteRange(table, new Tombstone(range, order)));
        if (removesNoRows && previous.getClusterVersion().isAtLeast(ClusterVersion.THIRD)) {
            namesWithoutRemovedRows.add(table.name());
        }
    }

    private void deleteRange(TableSnapshot table, Tombstone tombstone) {
        namesWithoutRemovedRows.remove(table.name());
        pendingTombstones.put(table.name(), tombstone);
    }

    /** The blocks that compactions have retired then have only deleted rows too, so no recovery needs them. */
    private void deleteAllRows(TableSnapshot table, CommitOrder order) {
        deleteRange(table, new Tombstone(KeyRange.ALL, order));
        rewrittenRanges.removeAll(table.name());
        if (!isPreview) {
            next.blocks = next.blocks.removeMovingTable(table.id());
            for (RetiredBlock block : previous.getRetiredBlocks()) {
                if (block.tableId() == table.id() && block.isNeededForRecovery()) {
                    next.blocks = next.blocks.markUnlisted(block.id());
                }
            }
        }
    }

    /** Retires the blocks inside a pending tombstone's range, and stores the tombstones that cut other blocks. */
    private void applyTombstones(String tableName) {
        List<Tombstone> added = pendingTombstones.removeAll(tableName);
        TableSnapshot table = requireNonNull(next.tables.get(tableName));
        List<KeyRange> ranges = Lists.transform(added, Tombstone::range);
        KeyRangeSet rowKeys = namesWithoutRemovedRows.remove(tableName)
                ? KeyRangeSet.EMPTY
                : TombstoneSweeps.findVisibleKeys(table, new KeyRangeSet(ranges));
        KeyRangeSet rewrittenKeys = new KeyRangeSet(rewrittenRanges.removeAll(tableName));
        table = retireBlocks(
                        table,
                        TombstoneSweeps.findEnclosedBlocks(table.getBlocks(), added),
                        block -> rewrittenKeys.overlaps(block.keyRange()))
                .withChange(
                        added.getFirst().commitOrder().version(),
                        ranges,
                        rowKeys,
                        TableStatements.findTimes(ranges, table.schema().getKeyCodec()),
                        previous.getClusterVersion());
        next.putTable(dropSpentTombstones(
                table.withManifest(table.blocksById(), table.tombstones().plus(added))));
    }

    private TableSnapshot addBlocks(TableSnapshot table, List<WrittenBlock> blocks, CommitOrder order) {
        PSortedMap<BlockId, BlockEntry> manifest = table.blocksById();
        boolean storesOrdinals = previous.getClusterVersion().isAtLeast(ClusterVersion.SECOND);
        boolean storesTimes = previous.getClusterVersion().isAtLeast(ClusterVersion.THIRD);
        for (WrittenBlock block : blocks) {
            if (!isPreview && next.workers.isAnyRemoved(block.getReplicaWorkerIdsList())) {
                throw new ArimadbException(
                        ErrorCode.SERIALIZATION_FAILURE,
                        "one of workers %s was decommissioned during a write to table \"%s\""
                                .formatted(block.getReplicaWorkerIdsList(), table.name()));
            }
            WrittenBlock.Builder stored = block.toBuilder();
            if (!storesOrdinals) {
                stored.clearOrdinals();
            }
            if (!storesTimes) {
                stored.clearTimes();
            }
            BlockEntry entry = CatalogMessages.toBlockEntry(stored.build(), order);
            manifest = manifest.plus(entry.id(), entry);
            next.blocks = next.blocks.commitBlock(entry.id(), block.getReplicaWorkerIdsList());
        }
        return table.withManifest(manifest, table.tombstones());
    }

    private TableSnapshot retireBlocks(
            TableSnapshot table, List<BlockId> blockIds, Predicate<BlockEntry> hasMovedRows) {
        for (BlockId blockId : blockIds) {
            boolean isNeededForRecovery =
                    hasMovedRows.test(requireNonNull(table.blocksById().get(blockId)));
            next.blocks = next.blocks.removeFromTable(
                    new RetiredBlock(blockId, table.id(), next.transactions.lastId(), isNeededForRecovery));
        }
        return table.withManifest(table.blocksById().minusAll(blockIds), table.tombstones());
    }

    /** A running compaction may add blocks to which a tombstone applies that is spent now. */
    private TableSnapshot dropSpentTombstones(TableSnapshot table) {
        return next.transactions.findCompaction(table.id()).isPresent()
                ? table
                : table.withManifest(
                        table.blocksById(),
                        TombstoneSweeps.findEffectiveTombstones(table.getBlocks(), table.tombstones()));
    }
}
