package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.storage.BlockId;
import java.util.List;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The locations of all blocks that are in a table or retired. */
record BlockRegistry(PSortedMap<BlockId, List<Integer>> replicas, PSortedMap<BlockId, RetiredBlock> retired) {
    static final BlockRegistry EMPTY = new BlockRegistry(TreePMap.empty(), TreePMap.empty());

    BlockRegistry putReplicas(BlockId blockId, List<Integer> workerIds) {
        return new BlockRegistry(replicas.plus(blockId, List.copyOf(workerIds)), retired);
    }

    BlockRegistry retireBlock(RetiredBlock block) {
        return new BlockRegistry(replicas, retired.plus(block.id(), block));
    }

    BlockRegistry releaseBlock(BlockId blockId) {
        return new BlockRegistry(replicas.minus(blockId), retired.minus(blockId));
    }

    BlockRegistry changeReplicas(CatalogCommand.ChangeReplicas.Change change, WorkerRegistry workers) {
        BlockId blockId = BlockMessages.fromMessage(change.getBlockId());
        List<Integer> current = replicas.get(blockId);
        if (current == null || workers.isAnyRemoved(change.getAddedWorkerIdsList())) {
            return this;
        }
        Stream<Integer> retained = current.stream()
                .filter(workerId -> !change.getRemovedWorkerIdsList().contains(workerId));
        List<Integer> changed = Stream.concat(retained, change.getAddedWorkerIdsList().stream())
                .distinct()
                .toList();
        return changed.isEmpty() ? this : putReplicas(blockId, changed);
    }

    boolean hasReplicaOn(int workerId) {
        return replicas.values().stream().anyMatch(workerIds -> workerIds.contains(workerId));
    }
}
