package io.arimadb.coordinator.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Restores a transaction's replicas before its commit. A worker that acknowledged a block may since have come back with
 * an old or empty disk, lost a file or been decommissioned, and repair does not cover uncommitted blocks.
 */
final class ReplicaVerifier {
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(3);
    private static final int MAX_CONCURRENT_COPIES = 4;

    private final BlockClient client;
    private final BlockPlacement placement;
    private final Map<Integer, WorkerStatus> initialStatuses;

    /** Must be called before the transaction's first write. */
    ReplicaVerifier(BlockClient client, BlockPlacement placement) {
        this.client = client;
        this.placement = placement;
        initialStatuses = Maps.uniqueIndex(client.membership().getWorkers(), WorkerStatus::id);
    }

    /** Returns {@code statement} with replicas that hold its blocks, or throws if too few can be restored. */
    TableStatement verifyReplicas(TableStatement statement) {
        if (!statement.hasAppend()) {
            return statement;
        }
        List<WrittenBlock> blocks = TaskGroup.mapConcurrently(
                statement.getAppend().getBlocksList(),
                MAX_CONCURRENT_COPIES,
                block -> verifyBlock(statement.getTableName(), block));
        return statement.toBuilder()
                .setAppend(TableStatement.Append.newBuilder().addAllBlocks(blocks))
                .build();
    }

    private WrittenBlock verifyBlock(String tableName, WrittenBlock block) {
        WrittenBlock verified = block;
        for (int index = 0; index < block.getReplicaWorkerIdsCount(); index++) {
            int workerId = block.getReplicaWorkerIds(index);
            if (!isUnchanged(workerId)) {
                WrittenBlock current = verified;
                int holderId = client.retryWhileUnavailable(() -> restoreReplica(tableName, current, workerId));
                verified =
                        current.toBuilder().setReplicaWorkerIds(index, holderId).build();
            }
        }
        return verified;
    }

    private boolean isUnchanged(int workerId) {
        WorkerStatus initial = initialStatuses.get(workerId);
        WorkerStatus current = client.membership().getStatus(workerId).orElse(null);
        return initial != null
                && current != null
                && initial.bootId() == current.bootId()
                && initial.lostBlockCount() == current.lostBlockCount();
    }

    /** Returns {@code workerId} once it has an intact copy, or another worker that took the copy instead. */
    private int restoreReplica(String tableName, WrittenBlock block, int workerId) {
        BlockTarget target = placement.chooseTarget(tableName, BlockMessages.fromMessage(block.getId()));
        List<Integer> candidates =
                Lists.newArrayList(Iterables.concat(target.getReplicaWorkerIdsList(), target.getSpareWorkerIdsList()));
        candidates.removeAll(block.getReplicaWorkerIdsList());
        if (client.membership().isLive(workerId)) {
            candidates.addFirst(workerId);
        }
        return client.getScheduler().callAnyWorker(candidates, HEDGE_DELAY, candidateId -> {
            client.getStub(candidateId)
                    .withDeadlineAfter(COPY_TIMEOUT)
                    .copyBlock(CopyBlockRequest.newBuilder()
                            .setId(block.getId())
                            .addAllSourceWorkerIds(
                                    Iterables.filter(block.getReplicaWorkerIdsList(), id -> id != candidateId))
                            .build());
            return candidateId;
        });
    }
}
