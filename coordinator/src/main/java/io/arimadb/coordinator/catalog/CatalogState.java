package io.arimadb.coordinator.catalog;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.BlockId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;

/** The immutable catalog after some prefix of the log. Successive states share structure, so holding one is cheap. */
public final class CatalogState {
    public static final CatalogState EMPTY = new CatalogState(new StateBuilder());

    final long logIndex;
    final Lineage lineage;
    final ClusterSettings settings;
    final VersionRegistry versions;
    final CoordinatorSet coordinators;
    final PSortedMap<Integer, Session> sessions;
    final UserRegistry users;
    final WorkerRegistry workers;
    final GroupAssignment groups;
    final TransactionRegistry transactions;
    final PSortedMap<String, TableSnapshot> tables;
    final PSortedMap<String, StoredView> views;
    final long lastTableId;
    final BlockRegistry blocks;
    final UndoRegistry undo;
    final SearchRegistry searches;
    final ModelNames modelNames;
    /** 0 if searches never expire. */
    final long searchRetentionMicros;

    CatalogState(StateBuilder builder) {
        logIndex = builder.logIndex;
        lineage = builder.lineage;
        settings = builder.settings;
        versions = builder.versions;
        coordinators = builder.coordinators;
        sessions = builder.sessions;
        users = builder.users;
        workers = builder.workers;
        groups = builder.groups;
        transactions = builder.transactions;
        tables = builder.tables;
        views = builder.views;
        lastTableId = builder.lastTableId;
        blocks = builder.blocks;
        undo = builder.undo;
        searches = builder.searches;
        modelNames = builder.modelNames;
        searchRetentionMicros = builder.searchRetentionMicros;
    }

    /** Returns the log index of the last applied record, which orders states across coordinators. */
    public long getLogIndex() {
        return logIndex;
    }

    public Lineage getLineage() {
        return lineage;
    }

    /** Returns the cluster's random identity, which is empty until the cluster is created. */
    public String getClusterId() {
        return settings.clusterId();
    }

    public int getReplicationFactor() {
        return settings.replicationFactor();
    }

    /** Returns the maximum number of rows in a chunk, which never changes. */
    public int getChunkRows() {
        return settings.chunkRows();
    }

    public ClusterVersion getClusterVersion() {
        return versions.clusterVersion();
    }

    /** Returns the set of the last change of coordinators, which may not have started yet. */
    public CoordinatorSet getCoordinators() {
        return coordinators;
    }

    /** Returns whether the cluster has version 1 or none, from which it is upgraded by a full stop. */
    public boolean predatesRollingUpgrades() {
        return !getClusterId().isEmpty() && !getClusterVersion().isAtLeast(ClusterVersion.SECOND);
    }

    /** Returns the coordinators that have joined and are not removed, and then the workers that are not removed. */
    public List<NodeVersions> getNodeVersions() {
        return Stream.concat(
                        sessions.keySet().stream()
                                .map(id -> new NodeVersions(
                                        NodeVersions.NodeType.COORDINATOR,
                                        id,
                                        versions.coordinatorRanges().get(id))),
                        getWorkers().stream()
                                .filter(worker -> worker.state() != WorkerState.REMOVED)
                                .map(worker -> new NodeVersions(
                                        NodeVersions.NodeType.WORKER,
                                        worker.id(),
                                        versions.workerRanges().get(worker.id()))))
                .toList();
    }

    /** Returns whether {@code range} is the one that the worker has last reported. */
    public boolean hasWorkerVersions(int workerId, VersionRange range) {
        return range.equals(versions.workerRanges().get(workerId));
    }

    public Collection<User> getUsers() {
        return users.usersByName().values();
    }

    public Optional<User> findUser(String name) {
        return Optional.ofNullable(users.usersByName().get(name));
    }

    /** Returns nothing once the user is dropped, even if another has the name. */
    public Optional<User> findUser(UserIdentity identity) {
        return findUser(identity.name()).filter(_ -> users.hasUser(identity));
    }

    /** Throws {@code INVALID_AUTHORIZATION_SPECIFICATION}, which ends a session, if {@code user} has been dropped. */
    public void checkUserExists(UserIdentity user) {
        if (findUser(user).isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_AUTHORIZATION_SPECIFICATION, "user \"%s\" was dropped".formatted(user.name()));
        }
    }

    /** Throws {@code INSUFFICIENT_PRIVILEGE} unless {@code actor} may drop {@code table}. A commit checks again. */
    public void checkOwner(UserIdentity actor, TableSnapshot table) {
        users.checkOwner(actor, users.getUser(table.owner()).identity(), "table \"" + table.name() + "\"");
    }

    /** Throws {@code INSUFFICIENT_PRIVILEGE} unless {@code actor} has {@code privilege}. A commit checks again. */
    public void checkPrivilege(UserIdentity actor, TableSnapshot table, Privilege privilege) {
        users.checkPrivilege(actor, table, privilege);
    }

    /** Returns all workers in id order, including removed ones. */
    public Collection<WorkerEntry> getWorkers() {
        return workers.workersById().values();
    }

    public Optional<WorkerEntry> findWorker(int workerId) {
        return Optional.ofNullable(workers.workersById().get(workerId));
    }

    public Optional<WorkerEntry> findWorkerByDiskId(String diskId) {
        return workers.findByDiskId(diskId);
    }

    public GroupAssignment getGroupAssignment() {
        return groups;
    }

    public Collection<OpenTransaction> getOpenTransactions() {
        return transactions.open().values();
    }

    public long getLastTransactionId() {
        return transactions.lastId();
    }

    public boolean isTransactionOpen(long transactionId) {
        return transactions.open().containsKey(transactionId);
    }

    /** Returns the blocks that open transactions have registered. */
    public List<UncommittedBlock> getUncommittedBlocks() {
        return blocks.uncommittedByTransactionId().values().stream()
                .flatMap(blocksById -> blocksById.values().stream())
                .toList();
    }

    public Optional<UncommittedBlock> findUncommittedBlock(BlockId blockId) {
        return Optional.ofNullable(
                blocks.getUncommittedBlocks(blockId.transactionId()).get(blockId));
    }

    public long getLastTableId() {
        return lastTableId;
    }

    /** Returns all tables in name order. */
    public Collection<TableSnapshot> getTables() {
        return tables.values();
    }

    public Optional<TableSnapshot> findTable(String name) {
        return Optional.ofNullable(tables.get(name));
    }

    /** Throws {@code UNDEFINED_TABLE} if there is no such table. */
    public TableSnapshot getTable(String name) {
        return findTable(name).orElseThrow(() -> createUndefinedTableException(name));
    }

    /** Returns the committed table {@code tableId}, which is called {@code name} unless it has been renamed. */
    public Optional<TableSnapshot> findTable(String name, long tableId) {
        return findTable(name)
                .filter(table -> table.id() == tableId)
                .or(() -> getTables().stream()
                        .filter(table -> table.id() == tableId)
                        .findFirst());
    }

    /** As {@link #findTable(String, long)}, and throws {@code SERIALIZATION_FAILURE} if the table has been dropped. */
    public TableSnapshot getTable(String name, long tableId) {
        return findTable(name, tableId).orElseThrow(() -> TableStatements.createDropError(name));
    }

    /** Returns the views that users have created, in name order. */
    public Collection<StoredView> getViews() {
        return views.values();
    }

    public Optional<StoredView> findView(String name) {
        return Optional.ofNullable(views.get(name));
    }

    /** A table that was named after a file often has capitals, which an unquoted identifier loses. */
    private ArimadbException createUndefinedTableException(String name) {
        if (views.containsKey(name)) {
            return new ArimadbException(
                    ErrorCode.WRONG_OBJECT_TYPE,
                    "\"%s\" is a view, not a table; CREATE TABLE AS stores its rows, and DROP VIEW removes it"
                            .formatted(name));
        }
        String hint = tables.keySet().stream()
                .filter(name::equalsIgnoreCase)
                .findFirst()
                .map(
                        "; did you mean \"%s\"? Names are case-sensitive, and unquoted identifiers become lower case"
                                ::formatted)
                .orElse("");
        return new ArimadbException(ErrorCode.UNDEFINED_TABLE, "table \"%s\" does not exist%s".formatted(name, hint));
    }

    /** Returns the tables and replicas as a transaction sees them after {@code statements}, or throws as its commit would. */
    public CatalogState previewStatements(UserIdentity actor, List<TableStatement> statements) {
        StateBuilder builder = new StateBuilder(this);
        new TableEditor(this, builder).previewStatements(actor, statements);
        return new CatalogState(builder);
    }

    /** Returns this state, in which the table {@code name}, if it exists, also has its grants of the {@code later} state. */
    public CatalogState withLaterGrants(String name, CatalogState later) {
        Optional<TableSnapshot> granted = findTable(name)
                .flatMap(table -> later.findTable(name, table.id())
                        .map(TableSnapshot::grants)
                        .filter(grants -> !table.grants().containsAll(grants))
                        .map(grants -> table.withGrants(table.grants().plusAll(grants))));
        if (granted.isEmpty()) {
            return this;
        }
        StateBuilder builder = new StateBuilder(this);
        builder.putTable(granted.get());
        return new CatalogState(builder);
    }

    /** Returns the workers that hold a block of a table, a retired block or an uncommitted one; empty for any other block. */
    public List<Integer> getReplicas(BlockId blockId) {
        return blocks.replicas().getOrDefault(blockId, List.of());
    }

    /** Returns the workers of every block that is in a table, retired or uncommitted. */
    public Map<BlockId, List<Integer>> getAllReplicas() {
        return blocks.replicas();
    }

    public Collection<RetiredBlock> getRetiredBlocks() {
        return blocks.retired().values();
    }

    public boolean isRetired(BlockId blockId) {
        return blocks.retired().containsKey(blockId);
    }

    public UndoRegistry getUndo() {
        return undo;
    }

    /** Returns the retired blocks that no running search, open transaction or restore point needs. */
    public List<BlockId> getReleasableBlocks() {
        return blocks.retired().keySet().stream().filter(this::isReleasable).toList();
    }

    /** Returns whether the block is retired, and {@link RetiredBlock#isNeededForRecovery}. */
    public boolean isNeededForRecovery(BlockId blockId) {
        RetiredBlock block = blocks.retired().get(blockId);
        return block != null && block.isNeededForRecovery();
    }

    /**
     * Returns whether the block's transaction is closed and nothing references the block. Once true, it stays true, so
     * a lagging state is safe to ask. A block of a history that was lost is never garbage.
     */
    public boolean isGarbage(BlockId blockId) {
        return transactions.isClosed(blockId.transactionId())
                && !lineage.isSkipped(blockId.transactionId())
                && !blocks.replicas().containsKey(blockId);
    }

    /** Returns how long a finished search is kept, or 0 if searches never expire. */
    public long getSearchRetentionMicros() {
        return searchRetentionMicros;
    }

    public ModelNames getModelNames() {
        return modelNames;
    }

    /** Returns all searches in id order. */
    public Collection<Search> getSearches() {
        return searches.searchesById().values();
    }

    /** Returns a view of the searches in descending order of id. */
    public Collection<Search> getNewestSearches() {
        return searches.searchesById().descendingMap().values();
    }

    public Optional<Search> findSearch(long searchId) {
        return Optional.ofNullable(searches.searchesById().get(searchId));
    }

    /** Throws {@code UNDEFINED_OBJECT} if there is no such search. */
    public Search getSearch(long searchId) {
        return searches.getSearch(searchId);
    }

    public Optional<Search> findSearchOfFit(long fitId) {
        return searches.findSearchOfFit(fitId);
    }

    public Optional<Search> findSearchOfRequest(UserIdentity owner, String requestId) {
        return searches.findSearchOfRequest(new SearchRegistry.RequestKey(owner, requestId));
    }

    /** Returns the snapshot of each search that has a running fit, by ascending search id. */
    public PSortedMap<Long, TableSnapshot> getPinnedSnapshots() {
        return searches.pinnedSnapshots();
    }

    public boolean isReleasable(BlockId blockId) {
        RetiredBlock block = blocks.retired().get(blockId);
        return block != null && !isPinned(block) && !undo.retainsBlock(block);
    }

    /** Returns whether a running search or an open transaction may read the block. */
    public boolean isPinned(RetiredBlock block) {
        return transactions.isPinned(block)
                || searches.streamPinnedTables()
                        .anyMatch(table -> block.canBelongTo(table.id())
                                && table.blocksById().containsKey(block.id()));
    }
}
