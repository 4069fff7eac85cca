package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.storage.BlockId;
import java.util.List;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The locations of all blocks that are in a table, retired, or registered by an open transaction.
 *
 * @param tableCountsBySharedId for each block that a restored table has had, the number of tables that list it, unless that is 0
 */
record BlockRegistry(
        PSortedMap<BlockId, List<Integer>> replicas,
        PSortedMap<BlockId, RetiredBlock> retired,
        PSortedMap<Long, PSortedMap<BlockId, UncommittedBlock>> uncommittedByTransactionId,
        PSortedMap<BlockId, Integer> tableCountsBySharedId) {
    static final BlockRegistry EMPTY =
            new BlockRegistry(TreePMap.empty(), TreePMap.empty(), TreePMap.empty(), TreePMap.empty());

    BlockRegistry putReplicas(BlockId blockId, List<Integer> workerIds) {
        return new BlockRegistry(
                replicas.plus(blockId, List.copyOf(workerIds)),
                retired,
                uncommittedByTransactionId,
                tableCountsBySharedId);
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
                        tableCountsBySharedId);
            }
        }
        return result;
    }

    /** Records that a restored table lists the block, which another table lists too or has retired. */
    BlockRegistry shareBlock(BlockId blockId) {
        int tableCount = retired.containsKey(blockId) ? 0 : tableCountsBySharedId.getOrDefault(blockId, 1);
        return withTableCount(blockId, tableCount + 1);
    }

    BlockRegistry withTableCount(BlockId blockId, int tableCount) {
        return new BlockRegistry(
                replicas,
                retired.minus(blockId),
                uncommittedByTransactionId,
                tableCount == 0
                        ? tableCountsBySharedId.minus(blockId)
                        : tableCountsBySharedId.plus(blockId, tableCount));
    }

    /** Records that a table no longer lists the block. The last table of a shared block retires it for all of them. */
    BlockRegistry removeFromTable(RetiredBlock block) {
        Integer tableCount = tableCountsBySharedId.get(block.id());
        if (tableCount == null) {
            return retireBlock(block);
        }
        BlockRegistry result = withTableCount(block.id(), tableCount - 1);
        // Another table may have compacted it.
        return tableCount > 1
                ? result
                : result.retireBlock(
                        new RetiredBlock(block.id(), RetiredBlock.SHARED_TABLE_ID, block.lastTransactionId(), true));
    }

    BlockRegistry retireBlock(RetiredBlock block) {
        return new BlockRegistry(
                replicas, retired.plus(block.id(), block), uncommittedByTransactionId, tableCountsBySharedId);
    }

    BlockRegistry markUnlisted(BlockId blockId) {
        RetiredBlock block = retired.get(blockId);
        return block == null
                ? this
                : retireBlock(new RetiredBlock(blockId, block.tableId(), block.lastTransactionId(), false));
    }

    BlockRegistry releaseBlock(BlockId blockId) {
        return new BlockRegistry(
                replicas.minus(blockId), retired.minus(blockId), uncommittedByTransactionId, tableCountsBySharedId);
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
                tableCountsBySharedId);
    }

    private static List<Integer> uniteWorkers(Stream<Integer> first, List<Integer> second) {
        return Stream.concat(first, second.stream()).distinct().toList();
    }
}
