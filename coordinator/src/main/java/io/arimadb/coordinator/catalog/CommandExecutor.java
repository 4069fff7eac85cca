package io.arimadb.coordinator.catalog;

import com.google.protobuf.ByteString;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.StoredWorker;
import io.arimadb.storage.BlockId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.pcollections.TreePMap;

/** Applies the command of one record to a state builder, or refuses it with an {@code ArimadbException}. */
final class CommandExecutor {
    private final CatalogState previous;
    private final StateBuilder next;
    private final CatalogRecord record;
    private final IdentityAssigner identities;
    private long result;

    private CommandExecutor(CatalogState previous, StateBuilder next, CatalogRecord record) {
        this.previous = previous;
        this.next = next;
        this.record = record;
        identities = new IdentityAssigner(next, record);
    }

    /** Returns the command's result. */
    static long executeCommand(CatalogState previous, StateBuilder next, CatalogRecord record) {
        CommandExecutor executor = new CommandExecutor(previous, next, record);
        executor.dispatchCommand(record.getCommand());
        migrateState(previous, next, record);
        next.blocks = next.blocks.releaseAbortedBlocks(next.transactions);
        return executor.result;
    }

    /** Adds what the cluster version of {@code next} has beyond that of {@code previous}. */
    static void migrateState(CatalogState previous, StateBuilder next, CatalogRecord record) {
        if (!previous.getClusterVersion().isAtLeast(ClusterVersion.THIRD)
                && next.versions.clusterVersion().isAtLeast(ClusterVersion.THIRD)) {
            new IdentityAssigner(next, record).identifyCatalog();
            next.undo = next.undo.startHistory(record.getTimeMicros() - 1);
            if (record.getCommand().getRaiseClusterVersion().getMarksDrainingWorkers()) {
                next.workers = next.workers.markDrainingWorkersLive();
            }
        }
    }

    private void dispatchCommand(CatalogCommand command) {
        switch (command.getKindCase()) {
            case CREATE_CLUSTER -> createCluster(command.getCreateCluster());
            case START_SESSION -> startSession(command.getStartSession());
            case RAISE_CLUSTER_VERSION -> raiseClusterVersion(command.getRaiseClusterVersion());
            case CHANGE_COORDINATORS -> CoordinatorChanges.applyChange(previous, next, record);
            case REPORT_WORKER_VERSIONS -> reportWorkerVersions(command.getReportWorkerVersions());
            case CREATE_USER -> next.users = next.users.createUser(command.getCreateUser());
            case ALTER_USER -> next.users = next.users.alterUser(command.getAlterUser());
            case DROP_USER -> dropUser(command.getDropUser());
            case REGISTER_WORKER -> registerWorker(command.getRegisterWorker());
            case SET_WORKER_STATE -> setWorkerState(command.getSetWorkerState());
            case DECOMMISSION_WORKER -> decommissionWorker(command.getDecommissionWorker());
            case REMOVE_WORKER ->
                next.workers = next.workers.removeWorker(command.getRemoveWorker(), previous.logIndex + 1, next.blocks);
            case ASSIGN_GROUPS -> next.groups = GroupAssignment.fromMessage(command.getAssignGroups());
            case ADD_UNCOMMITTED_BLOCKS ->
                command.getAddUncommittedBlocks().getBlocksList().forEach(this::addUncommittedBlock);
            case BEGIN_TRANSACTION -> beginTransaction(command.getBeginTransaction());
            case UNDO -> result = new UndoExecutor(previous, next, command.getUndo(), record).executeCommand();
            case ADD_SERIES -> new TableEditor(previous, next).addSharedSeries(command.getAddSeries());
            case COMMIT_TRANSACTION -> commitTransaction(command.getCommitTransaction());
            case COMMIT_STAGED ->
                commitTransaction(
                        StagedCommits.parseCommit(previous.transactions.getOpenTransaction(command.getCommitStaged()))
                                .getCommit());
            case ABORT_TRANSACTION ->
                next.transactions = next.transactions.closeTransaction(command.getAbortTransaction());
            case STAGE_RESTORE -> next.transactions = next.transactions.stageRestore(command.getStageRestore());
            case COMMIT_RESTORE -> CatalogRestore.commitRestore(previous, next, command.getCommitRestore(), record);
            case CHANGE_REPLICAS -> changeReplicas(command.getChangeReplicas());
            case REPLACE_BLOCKS -> new TableEditor(previous, next).replaceBlocks(command.getReplaceBlocks());
            case RELEASE_BLOCKS -> releaseBlocks(command.getReleaseBlocks());
            case SUBMIT_SEARCH -> submitSearch(command.getSubmitSearch());
            case FINISH_FITS -> finishFits(command.getFinishFits());
            case CANCEL_SEARCH -> cancelSearch(command.getCancelSearch());
            case DELETE_SEARCH -> deleteSearch(getOwnedSearch(command.getDeleteSearch()));
            case MODEL_NAME ->
                result = ModelNames.executeCommand(previous, next, command.getModelName(), record.getTimeMicros());
            case SEARCH_CLEANUP ->
                result = new SearchCleanupExecutor(previous, next, command.getSearchCleanup()).executeCommand();
            case KIND_NOT_SET -> throw new IllegalArgumentException("catalog record has no command");
        }
    }

    private void createCluster(CatalogCommand.CreateCluster command) {
        if (previous.getClusterId().isEmpty()) {
            next.settings =
                    new ClusterSettings(command.getClusterId(), command.getReplicationFactor(), command.getChunkRows());
            next.versions = next.versions.withClusterVersion(ClusterVersion.fromMessage(command.getClusterVersion()));
            next.users = next.users.putUser(
                    new User(UserIdentity.FIRST_ADMINISTRATOR, command.getAdministratorVerifier(), true));
        }
    }

    private void startSession(CatalogCommand.StartSession command) {
        next.transactions = next.transactions.closeTransactionsOf(record.getCoordinatorId());
        new TableEditor(previous, next).dropTemporaryTables(record.getCoordinatorId());
        if (command.hasSupportedVersions()) {
            if (previous.predatesRollingUpgrades()) {
                next.versions =
                        next.versions.withClusterVersion(ClusterVersion.fromCatalogFormat(record.getFormatVersion()));
            }
            next.versions = next.versions.putCoordinatorRange(
                    record.getCoordinatorId(), VersionRange.fromMessage(command.getSupportedVersions()));
        }
    }

    private void reportWorkerVersions(CatalogCommand.ReportWorkerVersions command) {
        next.versions = next.versions.putWorkerRange(
                command.getWorkerId(), VersionRange.fromMessage(command.getSupportedVersions()));
    }

    private void raiseClusterVersion(CatalogCommand.RaiseClusterVersion command) {
        previous.users.checkAdministrator(
                new UserIdentity(command.getActor(), command.getActorId()), "raise the cluster version");
        next.versions =
                next.versions.raiseVersion(new ClusterVersion(command.getClusterVersion()), previous.getNodeVersions());
    }

    private void dropUser(CatalogCommand.ChangeUser change) {
        next.users = next.users.dropUser(change, previous.getTables(), previous.getViews());
        List<Grant> grants = Arrays.stream(Privilege.values())
                .map(privilege -> new Grant(change.getName(), privilege))
                .toList();
        previous.getTables().stream()
                .filter(table -> grants.stream().anyMatch(table.grants()::contains))
                .forEach(table -> next.putTable(table.withGrants(table.grants().minusAll(grants))));
    }

    private void registerWorker(StoredWorker worker) {
        WorkerEntry entry = next.workers.createRegistration(
                CatalogMessages.toWorker(worker).address(),
                worker.getZone(),
                worker.getDiskId(),
                worker.getPreviousDiskId(),
                previous.logIndex + 1);
        if (record.getFormatVersion() > 1) {
            entry.checkNotRemoved();
        }
        next.workers = next.workers.putWorker(entry);
        result = entry.id();
    }

    private void setWorkerState(StoredWorker worker) {
        next.workers = next.workers.setState(
                worker.getId(), WorkerState.valueOf(worker.getState()), previous.logIndex + 1, next.blocks);
    }

    private void decommissionWorker(CatalogCommand.DecommissionWorker command) {
        previous.users.checkAdministrator(
                new UserIdentity(command.getActor(), command.getActorId()), "decommission a worker");
        next.workers = next.workers.decommissionWorker(
                command.getWorkerId(),
                command.getDownWorkerIdsList(),
                previous.getReplicationFactor(),
                previous.logIndex + 1,
                previous.getClusterVersion());
    }

    private void addUncommittedBlock(CatalogCommand.AddUncommittedBlocks.Block block) {
        BlockId id = BlockMessages.fromMessage(block.getId());
        List<Integer> workerIds = block.getWorkerIdsList().stream()
                .filter(workerId -> !next.workers.isAnyRemoved(List.of(workerId)))
                .toList();
        if (previous.isTransactionOpen(id.transactionId())
                && !next.blocks.replicas().containsKey(id)
                && !workerIds.isEmpty()) {
            next.blocks = next.blocks
                    .putReplicas(id, workerIds)
                    .putUncommittedBlock(new UncommittedBlock(id, block.getTableName(), block.getByteCount()));
        }
    }

    private void beginTransaction(CatalogCommand.BeginTransaction command) {
        if (command.getIsCompaction()) {
            command.getPinnedTableIdsList()
                    .forEach(tableId -> next.transactions = next.transactions.closeCompaction(tableId));
        }
        result = next.transactions.lastId() + 1;
        next.transactions = next.transactions.putTransaction(new OpenTransaction(
                result,
                record.getCoordinatorId(),
                List.copyOf(command.getPinnedTableIdsList()),
                command.hasPinnedSinceId() ? command.getPinnedSinceId() : result,
                ByteString.EMPTY,
                TreePMap.empty(),
                command.getIsCompaction()));
    }

    private void commitTransaction(CatalogCommand.CommitTransaction command) {
        new TableEditor(previous, next).commitTransaction(command, identities);
        new RemovalRecorder(previous, next, record).recordCommit(command.getStatementsList());
        if (command.getBeginsNextTransaction()) {
            beginTransaction(CatalogCommand.BeginTransaction.getDefaultInstance());
        }
    }

    private void changeReplicas(CatalogCommand.ChangeReplicas command) {
        next.transactions = next.transactions.commitTransaction(command.getTransactionId());
        command.getChangesList().forEach(change -> next.blocks = next.blocks.changeReplicas(change, next.workers));
    }

    private void releaseBlocks(CatalogCommand.ReleaseBlocks command) {
        command.getBlockIdsList().stream()
                .map(BlockMessages::fromMessage)
                .filter(previous::isReleasable)
                .forEach(blockId -> next.blocks = next.blocks.releaseBlock(blockId));
        command.getUnlistedBlockIdsList()
                .forEach(blockId -> next.blocks = next.blocks.markUnlisted(BlockMessages.fromMessage(blockId)));
    }

    private void submitSearch(SearchDefinition definition) {
        UserIdentity owner =
                previous.users.getUser(UserIdentity.ofOwner(definition)).identity();
        Optional<Search> earlier = previous.findSearchOfRequest(owner, definition.getRequestId());
        if (earlier.isEmpty()) {
            TableSnapshot table = next.getTable(definition.getTableName(), definition.getTableId());
            next.searches = next.searches.submitSearch(
                    identities.identifySearch(definition, next.searches.lastSearchId() + 1),
                    table,
                    previous::getTable,
                    record.getTimeMicros());
        }
        result = earlier.map(Search::id).orElse(next.searches.lastSearchId());
    }

    private void finishFits(CatalogCommand.FinishFits command) {
        for (FitOutcome outcome : command.getOutcomesList()) {
            next.searches = next.searches.finishFit(outcome.toBuilder()
                    .setFinishedMicros(record.getTimeMicros())
                    .build());
        }
    }

    private void cancelSearch(CatalogCommand.ChangeSearch change) {
        next.searches = next.searches.cancelSearch(getOwnedSearch(change), change.getActor(), record.getTimeMicros());
    }

    private void deleteSearch(Search search) {
        previous.modelNames.checkDeletable(search);
        next.searches = next.searches.deleteSearch(search);
    }

    private Search getOwnedSearch(CatalogCommand.ChangeSearch change) {
        Search search = previous.getSearch(change.getSearchId());
        previous.users.checkOwner(
                new UserIdentity(change.getActor(), change.getActorId()),
                UserIdentity.ofOwner(search.definition()),
                "search_id " + search.id());
        return search;
    }
}
