package io.arimadb.coordinator.catalog;

import com.google.common.collect.Lists;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRangeSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Creates the commands of {@link Catalog#execute}. An {@code actor} is the user whose privileges are checked. */
public final class CatalogCommands {
    private CatalogCommands() {}

    /** Sets the cluster's identity, gives it this release's latest version and creates its first administrator. It has no effect on an existing cluster. */
    public static CatalogCommand createCluster(
            String clusterId, int replicationFactor, int chunkRows, String administratorVerifier) {
        return CatalogCommand.newBuilder()
                .setCreateCluster(CatalogCommand.CreateCluster.newBuilder()
                        .setClusterId(clusterId)
                        .setReplicationFactor(replicationFactor)
                        .setChunkRows(chunkRows)
                        .setClusterVersion(VersionRange.SUPPORTED.maxVersion())
                        .setAdministratorVerifier(administratorVerifier))
                .build();
    }

    /** Refused unless every node of {@link CatalogState#getNodeVersions} supports {@code version}. */
    public static CatalogCommand raiseClusterVersion(UserIdentity actor, ClusterVersion version) {
        return CatalogCommand.newBuilder()
                .setRaiseClusterVersion(CatalogCommand.RaiseClusterVersion.newBuilder()
                        .setActor(actor.name())
                        .setActorId(actor.id())
                        .setClusterVersion(version.number())
                        .setMarksDrainingWorkers(version.isAtLeast(ClusterVersion.THIRD)))
                .build();
    }

    public static CatalogCommand reportWorkerVersions(int workerId, VersionRange supportedVersions) {
        return CatalogCommand.newBuilder()
                .setReportWorkerVersions(CatalogCommand.ReportWorkerVersions.newBuilder()
                        .setWorkerId(workerId)
                        .setSupportedVersions(supportedVersions.toMessage()))
                .build();
    }

    public static CatalogCommand createUser(UserIdentity actor, User user) {
        return CatalogCommand.newBuilder()
                .setCreateUser(buildUserChange(actor, user.name())
                        .setId(user.identity().id())
                        .setVerifier(user.verifier())
                        .setAdministrator(user.isAdministrator()))
                .build();
    }

    /** Changes the attributes that are not null. Users may change their own verifier; the rest needs an administrator. */
    public static CatalogCommand alterUser(
            UserIdentity actor, String name, @Nullable String verifier, @Nullable Boolean isAdministrator) {
        CatalogCommand.ChangeUser.Builder change = buildUserChange(actor, name);
        Optional.ofNullable(verifier).ifPresent(change::setVerifier);
        Optional.ofNullable(isAdministrator).ifPresent(change::setAdministrator);
        return CatalogCommand.newBuilder().setAlterUser(change).build();
    }

    /** Refused for a user who owns a table, and for the last administrator. Revokes the user's privileges. */
    public static CatalogCommand dropUser(UserIdentity actor, String name) {
        return CatalogCommand.newBuilder()
                .setDropUser(buildUserChange(actor, name))
                .build();
    }

    /**
     * The result is the worker's id. A known {@code diskId} keeps its id and state and takes the new address; an unknown
     * one takes over the id of the worker at its address, if that is not removed, or gets a new id, and is active.
     */
    public static CatalogCommand registerWorker(NodeAddress address, String diskId) {
        return registerWorker(address, "", diskId);
    }

    /** As {@link #registerWorker(NodeAddress, String)}, and sets the worker's zone. */
    public static CatalogCommand registerWorker(NodeAddress address, String zone, String diskId) {
        return CatalogCommand.newBuilder()
                .setRegisterWorker(CatalogMessages.toMessage(
                        new WorkerEntry(0, address, zone, diskId, WorkerState.ACTIVE, 0, 0, false)))
                .build();
    }

    /** As {@link #registerWorker}, but the worker of {@code previousDiskId}, if any, keeps its id and state. */
    public static CatalogCommand replaceDiskId(NodeAddress address, String previousDiskId, String diskId) {
        return replaceDiskId(address, "", previousDiskId, diskId);
    }

    /** As {@link #replaceDiskId(NodeAddress, String, String)}, and sets the worker's zone. */
    public static CatalogCommand replaceDiskId(NodeAddress address, String zone, String previousDiskId, String diskId) {
        CatalogCommand.Builder command = registerWorker(address, zone, diskId).toBuilder();
        command.getRegisterWorkerBuilder().setPreviousDiskId(previousDiskId);
        return command.build();
    }

    public static CatalogCommand assignGroups(GroupAssignment assignment) {
        return CatalogCommand.newBuilder()
                .setAssignGroups(assignment.toMessage())
                .build();
    }

    /**
     * Starts moving a worker's replicas to other workers. Refused if fewer than {@code replication_factor} active
     * workers would remain.
     */
    public static CatalogCommand decommissionWorker(UserIdentity actor, int workerId) {
        return decommissionWorker(actor, workerId, List.of());
    }

    /** If {@code workerId} is live, the workers of {@code downWorkerIds} do not count as remaining. */
    public static CatalogCommand decommissionWorker(UserIdentity actor, int workerId, List<Integer> downWorkerIds) {
        return CatalogCommand.newBuilder()
                .setDecommissionWorker(CatalogCommand.DecommissionWorker.newBuilder()
                        .setActor(actor.name())
                        .setActorId(actor.id())
                        .setWorkerId(workerId)
                        .addAllDownWorkerIds(downWorkerIds))
                .build();
    }

    /** Refused unless the worker is draining and the catalog lists no replica on it. */
    public static CatalogCommand removeWorker(int workerId) {
        return CatalogCommand.newBuilder().setRemoveWorker(workerId).build();
    }

    /** The result is the transaction id. A restart of the executing coordinator aborts the transaction. */
    public static CatalogCommand beginTransaction() {
        return beginTransaction(List.of());
    }

    /** Also keeps every block that the given tables have from now on, until the transaction closes. */
    public static CatalogCommand beginTransaction(Collection<Long> pinnedTableIds) {
        return CatalogCommand.newBuilder()
                .setBeginTransaction(
                        CatalogCommand.BeginTransaction.newBuilder().addAllPinnedTableIds(pinnedTableIds))
                .build();
    }

    /**
     * Begins the table's only compaction, closing any other. Until it closes, the table keeps every block and every tombstone,
     * so its result is right whatever is written meanwhile. Its base snapshot must be read after this command.
     */
    public static CatalogCommand beginCompaction(long tableId) {
        return CatalogCommand.newBuilder()
                .setBeginTransaction(CatalogCommand.BeginTransaction.newBuilder()
                        .addPinnedTableIds(tableId)
                        .setIsCompaction(true))
                .build();
    }

    /** Begins a transaction that keeps the tables' blocks as of {@code snapshot}, unless they are already released. */
    public static CatalogCommand pinTables(CatalogState snapshot, Collection<Long> tableIds) {
        return CatalogCommand.newBuilder()
                .setBeginTransaction(CatalogCommand.BeginTransaction.newBuilder()
                        .addAllPinnedTableIds(tableIds)
                        .setPinnedSinceId(snapshot.transactions.lastId()))
                .build();
    }

    /**
     * Lists the replicas of durable blocks, each with its table's name, until their transactions close. Skips a block
     * that is already listed or whose transaction is closed.
     */
    public static CatalogCommand addUncommittedBlocks(List<Map.Entry<WrittenBlock, String>> blocks) {
        CatalogCommand.AddUncommittedBlocks.Builder command = CatalogCommand.AddUncommittedBlocks.newBuilder();
        for (Map.Entry<WrittenBlock, String> entry : blocks) {
            command.addBlocksBuilder()
                    .setId(entry.getKey().getId())
                    .setTableName(entry.getValue())
                    .setByteCount(entry.getKey().getByteCount())
                    .addAllWorkerIds(entry.getKey().getReplicaWorkerIdsList());
        }
        return CatalogCommand.newBuilder().setAddUncommittedBlocks(command).build();
    }

    /**
     * Applies statements from {@link TableStatements} atomically and in order, adds 1 to the version of each table that
     * they change, and closes the transaction. A refused commit leaves the transaction open.
     */
    public static CatalogCommand commitTransaction(
            long transactionId, UserIdentity actor, List<TableStatement> statements) {
        return CatalogCommand.newBuilder()
                .setCommitTransaction(CatalogCommand.CommitTransaction.newBuilder()
                        .setTransactionId(transactionId)
                        .setActor(actor.name())
                        .setActorId(actor.id())
                        .addAllStatements(statements))
                .build();
    }

    /** Makes a command from {@link #commitTransaction} also do what {@link #beginTransaction()} does, unless it is refused. */
    public static CatalogCommand beginNextTransaction(CatalogCommand commit) {
        return commit.toBuilder()
                .setCommitTransaction(commit.getCommitTransaction().toBuilder().setBeginsNextTransaction(true))
                .build();
    }

    /** Has no effect on a closed transaction. */
    public static CatalogCommand abortTransaction(long transactionId) {
        return CatalogCommand.newBuilder().setAbortTransaction(transactionId).build();
    }

    /**
     * Commits a repair and closes its transaction. Skips a change whose block is unknown, that adds a removed worker, or
     * that would leave no replica.
     */
    public static CatalogCommand changeReplicas(long transactionId, List<ReplicaChange> changes) {
        CatalogCommand.ChangeReplicas.Builder command =
                CatalogCommand.ChangeReplicas.newBuilder().setTransactionId(transactionId);
        for (ReplicaChange change : changes) {
            command.addChangesBuilder()
                    .setBlockId(BlockMessages.toMessage(change.blockId()))
                    .addAllAddedWorkerIds(change.addedWorkerIds())
                    .addAllRemovedWorkerIds(change.removedWorkerIds());
        }
        return CatalogCommand.newBuilder().setChangeReplicas(command).build();
    }

    /**
     * Commits a compaction and closes its transaction. {@code addedBlocks} must hold exactly the rows of {@code
     * removedBlockIds} that are visible in {@code base}. Later tombstones still apply to them, and tombstones that no
     * longer apply to any block are dropped. The table keeps its version. Fails with {@code SERIALIZATION_FAILURE} if a
     * removed block has left the table.
     */
    public static CatalogCommand replaceBlocks(
            long transactionId,
            TableSnapshot base,
            Collection<BlockId> removedBlockIds,
            List<WrittenBlock> addedBlocks) {
        CatalogCommand.ReplaceBlocks.Builder command = CatalogCommand.ReplaceBlocks.newBuilder()
                .setTransactionId(transactionId)
                .setTableName(base.name())
                .setTableId(base.id())
                .setBaseVersion(base.version());
        removedBlockIds.forEach(blockId -> command.addRemovedBlockIds(BlockMessages.toMessage(blockId)));
        command.addAllAddedBlocks(addedBlocks);
        return CatalogCommand.newBuilder().setReplaceBlocks(command).build();
    }

    /** Commits a {@link #beginCompaction} whose {@code addedBlocks} hold all rows that {@code base} has in {@code keys}. */
    public static CatalogCommand replaceRanges(
            long transactionId, TableSnapshot base, KeyRangeSet keys, List<WrittenBlock> addedBlocks) {
        CatalogCommand.Builder command = replaceBlocks(transactionId, base, List.of(), addedBlocks).toBuilder();
        command.getReplaceBlocksBuilder()
                .addAllReplacedRanges(Lists.transform(keys.ranges(), BlockMessages::toMessage));
        return command.build();
    }

    /** Turns retired blocks into garbage, skipping those not in {@link CatalogState#getReleasableBlocks}. */
    public static CatalogCommand releaseBlocks(Collection<BlockId> blockIds) {
        CatalogCommand.ReleaseBlocks.Builder command = CatalogCommand.ReleaseBlocks.newBuilder();
        blockIds.forEach(blockId -> command.addBlockIds(BlockMessages.toMessage(blockId)));
        return CatalogCommand.newBuilder().setReleaseBlocks(command).build();
    }

    /**
     * Records that no lagging coordinator lists these retired blocks, which a later leader could not tell, and passes
     * {@code catchUpIndex} on to that leader. See {@link Catalog#raiseCatchUpIndex}.
     */
    public static CatalogCommand markBlocksUnlisted(Collection<BlockId> blockIds, long catchUpIndex) {
        CatalogCommand.ReleaseBlocks.Builder command =
                CatalogCommand.ReleaseBlocks.newBuilder().setCatchUpIndex(catchUpIndex);
        blockIds.forEach(blockId -> command.addUnlistedBlockIds(BlockMessages.toMessage(blockId)));
        return CatalogCommand.newBuilder().setReleaseBlocks(command).build();
    }

    /** Pins the table's current snapshot. The result is the search id: the earlier one if the request id repeats. */
    public static CatalogCommand submitSearch(SearchDefinition definition) {
        return CatalogCommand.newBuilder().setSubmitSearch(definition).build();
    }

    /** Skips fits that have already finished. */
    public static CatalogCommand finishFits(List<FitOutcome> outcomes) {
        return CatalogCommand.newBuilder()
                .setFinishFits(CatalogCommand.FinishFits.newBuilder().addAllOutcomes(outcomes))
                .build();
    }

    /** Fails the running fits of a search. */
    public static CatalogCommand cancelSearch(UserIdentity actor, long searchId) {
        return CatalogCommand.newBuilder()
                .setCancelSearch(buildSearchChange(actor, searchId))
                .build();
    }

    /** Deletes a finished search with its models. */
    public static CatalogCommand deleteSearch(UserIdentity actor, long searchId) {
        return CatalogCommand.newBuilder()
                .setDeleteSearch(buildSearchChange(actor, searchId))
                .build();
    }

    private static CatalogCommand.ChangeUser.Builder buildUserChange(UserIdentity actor, String name) {
        return CatalogCommand.ChangeUser.newBuilder()
                .setActor(actor.name())
                .setActorId(actor.id())
                .setName(name);
    }

    private static CatalogCommand.ChangeSearch.Builder buildSearchChange(UserIdentity actor, long searchId) {
        return CatalogCommand.ChangeSearch.newBuilder()
                .setActor(actor.name())
                .setActorId(actor.id())
                .setSearchId(searchId);
    }
}
