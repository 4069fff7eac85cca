package io.arimadb.coordinator.catalog;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.storage.BlockId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The locations of all blocks that are in a table, retired, or registered by an open transaction.
 *
 * @param sharingsById for each block that a restored table has had, while any table lists it or its moved rows keep it needed for a recovery
 */
record BlockRegistry(
        PSortedMap<BlockId, List<Integer>> replicas,
        PSortedMap<BlockId, RetiredBlock> retired,
        PSortedMap<Long, PSortedMap<BlockId, UncommittedBlock>> uncommittedByTransactionId,
        PSortedMap<BlockId, Sharing> sharingsById) {
    static final BlockRegistry EMPTY =
            new BlockRegistry(TreePMap.empty(), TreePMap.empty(), TreePMap.empty(), TreePMap.empty());

    /**
     * @param tableCount the number of tables that list the block
     * @param movingTableIds the tables that have moved its rows to other blocks, and were not dropped or truncated since
     */
    record Sharing(int tableCount, ImmutableSortedSet<Long> movingTableIds) {
        /** Stands for any tables, so no DROP removes it. */
        static final ImmutableSortedSet<Long> UNKNOWN_TABLE_IDS = ImmutableSortedSet.of(RetiredBlock.SHARED_TABLE_ID);

        boolean mayHaveMovedRows() {
            return !movingTableIds.isEmpty();
        }

        boolean hasKnownMovingTables() {
            return mayHaveMovedRows() && !movingTableIds.equals(UNKNOWN_TABLE_IDS);
        }

        /** Returns the sharing after one of its tables has retired {@code block}. */
        Sharing removeTable(RetiredBlock block) {
            return new Sharing(
                    tableCount - 1,
                    block.isNeededForRecovery() && !movingTableIds.equals(UNKNOWN_TABLE_IDS)
                            ? ImmutableSortedSet.copyOf(Sets.union(movingTableIds, Set.of(block.tableId())))
                            : movingTableIds);
        }
    }

    BlockRegistry putReplicas(BlockId blockId, List<Integer> workerIds) {
        return new BlockRegistry(
                replicas.plus(blockId, List.copyOf(workerIds)), retired, uncommittedByTransactionId, sharingsById);
    }

    BlockRegistry putUncommittedBlock(UncommittedBlock block) {
        long transactionId = block.id().transactionId();
        return withUncommittedBlocks(
                transactionId, getUncommittedBlocks(transactionId).plus(block.id(), block));
    }

    PSortedMap<BlockId, UncommittedBlock> getUncommittedBlocks(long transactionId) {
        return uncommittedByTransactionId.getOrDefault(transactionId, TreePMap.empty());
    }

    /**
     * Adds {@code workerIds} to the replicas that repair gave the block before its commit. Replacing those would let a
     * removal that was planned before the commit leave too few.
     */
    BlockRegistry commitBlock(BlockId blockId, List<Integer> workerIds) {
        long transactionId = blockId.transactionId();
        return putReplicas(blockId, uniteWorkers(workerIds.stream(), replicas.getOrDefault(blockId, List.of())))
                .withUncommittedBlocks(
                        transactionId, getUncommittedBlocks(transactionId).minus(blockId));
    }

    /** Turns the blocks that closed transactions did not commit into garbage. */
    BlockRegistry releaseAbortedBlocks(TransactionRegistry transactions) {
        BlockRegistry result = this;
        for (long transactionId : uncommittedByTransactionId.keySet()) {
            if (transactions.isClosed(transactionId)) {
                result = new BlockRegistry(
                        result.replicas.minusAll(
                                getUncommittedBlocks(transactionId).keySet()),
                        retired,
                        result.uncommittedByTransactionId.minus(transactionId),
                        sharingsById);
            }
        }
        return result;
    }

    /** Records that a restored table lists the block, which another table lists too or has retired. */
    BlockRegistry shareBlock(BlockId blockId, ClusterVersion clusterVersion) {
        RetiredBlock block = retired.get(blockId);
        // The table id of a retired shared block is that of UNKNOWN_TABLE_IDS.
        Sharing sharing = sharingsById.getOrDefault(
                blockId,
                new Sharing(
                        block == null ? 1 : 0,
                        block != null && block.isNeededForRecovery()
                                ? ImmutableSortedSet.of(block.tableId())
                                : ImmutableSortedSet.of()));
        // The snapshots of earlier versions do not record whether the rows have moved.
        return withSharing(
                blockId,
                new Sharing(
                        sharing.tableCount + 1,
                        clusterVersion.isAtLeast(ClusterVersion.THIRD)
                                ? sharing.movingTableIds
                                : Sharing.UNKNOWN_TABLE_IDS));
    }

    BlockRegistry withSharing(BlockId blockId, Sharing sharing) {
        return new BlockRegistry(
                replicas,
                sharing.tableCount > 0 ? retired.minus(blockId) : retired,
                uncommittedByTransactionId,
                sharing.tableCount > 0 || sharing.hasKnownMovingTables()
                        ? sharingsById.plus(blockId, sharing)
                        : sharingsById.minus(blockId));
    }

    /** Records that a table no longer lists the block. The last table of a shared block retires it for all of them. */
    BlockRegistry removeFromTable(RetiredBlock block) {
        Sharing sharing = sharingsById.get(block.id());
        if (sharing == null) {
            return retireBlock(block);
        }
        Sharing remaining = sharing.removeTable(block);
        BlockRegistry result = withSharing(block.id(), remaining);
        return remaining.tableCount > 0
                ? result
                : result.retireBlock(new RetiredBlock(
                        block.id(),
                        RetiredBlock.SHARED_TABLE_ID,
                        block.lastTransactionId(),
                        remaining.mayHaveMovedRows()));
    }

    /** Records that all rows of a table are deleted, including those that it has moved out of shared blocks. */
    BlockRegistry removeMovingTable(long tableId) {
        BlockRegistry result = this;
        for (Map.Entry<BlockId, Sharing> entry : sharingsById.entrySet()) {
            Sharing sharing = entry.getValue();
            if (sharing.movingTableIds.contains(tableId)) {
                Sharing remaining = new Sharing(
                        sharing.tableCount,
                        ImmutableSortedSet.copyOf(Sets.difference(sharing.movingTableIds, Set.of(tableId))));
                result = result.withSharing(entry.getKey(), remaining);
                if (!remaining.mayHaveMovedRows()) {
                    result = result.markUnlisted(entry.getKey());
                }
            }
        }
        return result;
    }

    BlockRegistry retireBlock(RetiredBlock block) {
        return new BlockRegistry(replicas, retired.plus(block.id(), block), uncommittedByTransactionId, sharingsById);
    }

    BlockRegistry markUnlisted(BlockId blockId) {
        RetiredBlock block = retired.get(blockId);
        return block == null
                ? this
                : new BlockRegistry(
                        replicas,
                        retired.plus(
                                blockId, new RetiredBlock(blockId, block.tableId(), block.lastTransactionId(), false)),
                        uncommittedByTransactionId,
                        sharingsById.minus(blockId));
    }

    BlockRegistry releaseBlock(BlockId blockId) {
        return new BlockRegistry(
                replicas.minus(blockId),
                retired.minus(blockId),
                uncommittedByTransactionId,
                sharingsById.minus(blockId));
    }

    BlockRegistry changeReplicas(CatalogCommand.ChangeReplicas.Change change, WorkerRegistry workers) {
        BlockId blockId = BlockMessages.fromMessage(change.getBlockId());
        List<Integer> current = replicas.get(blockId);
        if (current == null || workers.isAnyRemoved(change.getAddedWorkerIdsList())) {
            return this;
        }
        Stream<Integer> retained = current.stream()
                .filter(workerId -> !change.getRemovedWorkerIdsList().contains(workerId));
        List<Integer> changed = uniteWorkers(retained, change.getAddedWorkerIdsList());
        return changed.isEmpty() ? this : putReplicas(blockId, changed);
    }

    boolean hasReplicaOn(int workerId) {
        return replicas.values().stream().anyMatch(workerIds -> workerIds.contains(workerId));
    }

    private BlockRegistry withUncommittedBlocks(long transactionId, PSortedMap<BlockId, UncommittedBlock> blocks) {
        return new BlockRegistry(
                replicas,
                retired,
                blocks.isEmpty()
                        ? uncommittedByTransactionId.minus(transactionId)
                        : uncommittedByTransactionId.plus(transactionId, blocks),
                sharingsById);
    }

    private static List<Integer> uniteWorkers(Stream<Integer> first, List<Integer> second) {
        return Stream.concat(first, second.stream()).distinct().toList();
    }
}
