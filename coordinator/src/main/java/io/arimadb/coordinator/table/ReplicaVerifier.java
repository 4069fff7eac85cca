package io.arimadb.coordinator.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.membership.HeartbeatMembership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each block of a transaction {@code replication_factor} live replicas, in more than one zone, before its commit. A worker that
 * acknowledged a block may since have stopped, come back with an old or empty disk, lost a file or been decommissioned.
 * The commit does not wait for repair, which gives a stopped worker a minute to return.
 */
final class ReplicaVerifier {
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(3);
    private static final Duration LIVENESS_POLL_INTERVAL = Duration.ofMillis(200);
    private static final int MAX_CONCURRENT_COPIES = 4;
    private static final int MAX_ROUND_COUNT = 8;

    private final Catalog catalog;
    private final BlockClient client;
    private final ReplicaPolicy policy;
    /** The workers' statuses at a time before each listed replica was written or verified. */
    private Map<Integer, WorkerStatus> verifiedStatuses;

    /** Must be called before the transaction's first write. */
    ReplicaVerifier(Catalog catalog, BlockClient client, ReplicaPolicy policy) {
        this.catalog = catalog;
        this.client = client;
        this.policy = policy;
        verifiedStatuses = getStatuses();
    }

    /**
     * Replaces the statements by ones whose replicas are live and hold their blocks, or throws if too few can be
     * restored. Copying can take minutes, so it repeats until no listed worker has changed during a round.
     */
    void verifyReplicas(List<TableStatement> statements) {
        for (int roundCount = 0; roundCount < MAX_ROUND_COUNT; roundCount++) {
            Map<Integer, WorkerStatus> statuses = getStatuses();
            Set<Integer> suspectIds = listBlocks(statements)
                    .flatMap(block -> block.getReplicaWorkerIdsList().stream())
                    .filter(workerId -> !isUnchanged(workerId, statuses))
                    .collect(Collectors.toSet());
            if (suspectIds.isEmpty()
                    && listBlocks(statements)
                            .allMatch(block -> listSecondZoneWorkers(block).isEmpty())) {
                return;
            }
            statements.replaceAll(statement -> restoreReplicas(statement, suspectIds));
            verifiedStatuses = statuses;
        }
        throw new ArimadbException(
                ErrorCode.UNAVAILABLE,
                "cannot commit: workers failed in each of %d rounds of restoring the transaction's replicas"
                        .formatted(MAX_ROUND_COUNT));
    }

    private static Stream<WrittenBlock> listBlocks(List<TableStatement> statements) {
        return statements.stream().flatMap(statement -> statement.getAppend().getBlocksList().stream());
    }

    private Map<Integer, WorkerStatus> getStatuses() {
        return Maps.uniqueIndex(client.membership().getWorkers(), WorkerStatus::id);
    }

    private boolean isUnchanged(int workerId, Map<Integer, WorkerStatus> statuses) {
        WorkerStatus current = statuses.get(workerId);
        return current != null && current.hasKeptBlocksSince(verifiedStatuses.get(workerId));
    }

    private TableStatement restoreReplicas(TableStatement statement, Set<Integer> suspectIds) {
        if (!statement.hasAppend()) {
            return statement;
        }
        try {
            List<WrittenBlock> blocks = TaskGroup.mapConcurrently(
                    statement.getAppend().getBlocksList(),
                    MAX_CONCURRENT_COPIES,
                    block -> addSecondZone(restoreBlock(block, suspectIds)));
            return statement.toBuilder()
                    .setAppend(statement.getAppend().toBuilder().clearBlocks().addAllBlocks(blocks))
                    .build();
        } catch (ArimadbException e) {
            throw e.isRetryable()
                    ? new ArimadbException(
                            e.getCode(),
                            "cannot commit: rows written to table \"%s\" have lost a replica or lack one in a second zone, which cannot be restored: %s"
                                    .formatted(statement.getTableName(), e.getMessage()),
                            e)
                    : e;
        }
    }

    private WrittenBlock restoreBlock(WrittenBlock block, Set<Integer> suspectIds) {
        WrittenBlock restored = block;
        for (int index = 0; index < block.getReplicaWorkerIdsCount(); index++) {
            int workerId = block.getReplicaWorkerIds(index);
            if (suspectIds.contains(workerId)) {
                WrittenBlock current = restored;
                int holderId = client.retryWhileUnavailable(() -> restoreReplica(current, workerId));
                restored =
                        current.toBuilder().setReplicaWorkerIds(index, holderId).build();
            }
        }
        return restored;
    }

    /** Returns a worker with an intact copy: preferably {@code workerId}, then one that repair has chosen. */
    private int restoreReplica(WrittenBlock block, int workerId) {
        BlockId id = BlockMessages.fromMessage(block.getId());

        List<Integer> replicas = block.getReplicaWorkerIdsList();
        List<Integer> repairedReplicas = catalog.getLocalState().getReplicas(id);
        List<Integer> otherIds =
                replicas.stream().filter(replicaId -> replicaId != workerId).toList();
        List<Integer> candidates = Stream.of(
                        List.of(workerId),
                        repairedReplicas,
                        policy.listSubstitutes(otherIds.isEmpty() ? replicas : otherIds))
                .flatMap(List::stream)
                .distinct()
                .filter(candidateId -> candidateId == workerId || !replicas.contains(candidateId))
                .filter(client.membership()::isLive)
                .toList();
        return copyBlock(block, candidates);
    }

    /**
     * Adds a replica to a block whose writes to all other zones have failed or straggled. It stops waiting once those
     * zones count as down or as unable to write. Repair drops the surplus replica.
     */
    private WrittenBlock addSecondZone(WrittenBlock block) {
        List<Integer> candidates = listSecondZoneWorkers(block);
        if (candidates.isEmpty()) {
            return block;
        }
        Future<Integer> copy = client.getScheduler()
                .startBlockingCall(() -> client.retryWhileUnavailable(() -> copyBlock(block, candidates)));
        try {
            while (!Blocking.waitUntilDone(copy, LIVENESS_POLL_INTERVAL)) {
                if (listSecondZoneWorkers(block).isEmpty()) {
                    return block;
                }
            }
            return block.toBuilder().addReplicaWorkerIds(Blocking.await(copy)).build();
        } catch (ArimadbException e) {
            if (copy.state() == Future.State.FAILED && waitUntilNoSecondZone(block)) {
                return block;
            }
            throw e;
        } finally {
            copy.cancel(true);
        }
    }

    /** Waits for the heartbeats that follow a failed copy, which tell whether the workers' disks have failed. */
    private boolean waitUntilNoSecondZone(WrittenBlock block) {
        long pollCount = HeartbeatMembership.HEARTBEAT_TIMEOUT.dividedBy(LIVENESS_POLL_INTERVAL);
        for (; pollCount > 0 && !listSecondZoneWorkers(block).isEmpty(); pollCount--) {
            Blocking.sleep(LIVENESS_POLL_INTERVAL);
        }
        return listSecondZoneWorkers(block).isEmpty();
    }

    private List<Integer> listSecondZoneWorkers(WrittenBlock block) {
        return policy.listSecondZoneWorkers(block.getReplicaWorkerIdsList());
    }

    /** Returns the first of {@code candidates} that has copied the block. */
    private int copyBlock(WrittenBlock block, List<Integer> candidates) {
        List<Integer> repairedReplicas = catalog.getLocalState().getReplicas(BlockMessages.fromMessage(block.getId()));
        List<Integer> sources = Stream.concat(repairedReplicas.stream(), block.getReplicaWorkerIdsList().stream())
                .distinct()
                .filter(client.membership()::isLive)
                .toList();
        return client.getScheduler().callAnyWorker(candidates, HEDGE_DELAY, candidateId -> {
            client.getStub(candidateId)
                    .withDeadlineAfter(COPY_TIMEOUT)
                    .copyBlock(CopyBlockRequest.newBuilder()
                            .setId(block.getId())
                            .addAllSourceWorkerIds(Iterables.filter(sources, sourceId -> !sourceId.equals(candidateId)))
                            .build());
            return candidateId;
        });
    }
}
