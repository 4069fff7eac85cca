package io.arimadb.coordinator.table;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.WorkerHealth;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses the replicas of new blocks. The workers, in order of id, form disjoint groups of {@code replication_factor},
 * and a block stays in one group, so few combinations of lost machines lose data. The last group also takes the workers
 * that are left over. Thread-safe.
 */
public final class BlockPlacement {
    private static final int SPARE_COUNT = 4;
    private static final long LOW_DISK_BYTES = 64 << 20;
    /** Workers that restart, or that reconnect to a restarted coordinator, are back within this many checks. */
    private static final int MAX_CHECK_COUNT = 50;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    private final Catalog catalog;
    private final Membership membership;
    private final WorkerHealth health;
    private final AtomicLong placedCount = new AtomicLong();

    public BlockPlacement(Catalog catalog, Membership membership, WorkerHealth health) {
        this.catalog = catalog;
        this.membership = membership;
        this.health = health;
    }

    /** Throws {@code UNAVAILABLE} if fewer than {@code replication_factor} workers take writes. */
    public BlockTarget chooseTarget(BlockId id) {
        int replicaCount = catalog.getLocalState().getReplicationFactor();
        List<Integer> workerIds = listCandidates(replicaCount);
        for (int checkCount = 0; workerIds.size() < replicaCount; checkCount++) {
            if (checkCount == MAX_CHECK_COUNT) {
                throw new ArimadbException(
                        ErrorCode.UNAVAILABLE,
                        "cannot write: the replication factor is %s, and only %s workers are available"
                                .formatted(replicaCount, workerIds.size()));
            }
            Blocking.sleep(CHECK_INTERVAL);
            workerIds = listCandidates(replicaCount);
        }
        return BlockTarget.newBuilder()
                .setId(BlockMessages.toMessage(id))
                .addAllReplicaWorkerIds(workerIds.subList(0, replicaCount))
                .addAllSpareWorkerIds(
                        workerIds.subList(replicaCount, Math.min(workerIds.size(), replicaCount + SPARE_COUNT)))
                .build();
    }

    /** Starts at the next worker in turn, continues with its group and then the others, and ends with slow or full ones. */
    private List<Integer> listCandidates(int replicaCount) {
        List<WorkerStatus> workers = new ArrayList<>(membership.getWorkers());
        workers.removeIf(WorkerStatus::draining);
        if (workers.size() >= replicaCount) {
            int firstIndex = (int) (placedCount.getAndIncrement() % workers.size());
            int lastGroupStart = (workers.size() / replicaCount - 1) * replicaCount;
            int groupStart = Math.min(firstIndex - firstIndex % replicaCount, lastGroupStart);
            int groupEnd = groupStart == lastGroupStart ? workers.size() : groupStart + replicaCount;
            Collections.rotate(workers.subList(groupStart, groupEnd), groupStart - firstIndex);
            Collections.rotate(workers, -groupStart);
        }
        List<Integer> preferredIds = new ArrayList<>();
        List<Integer> otherIds = new ArrayList<>();
        for (WorkerStatus worker : workers) {
            if (worker.live()) {
                boolean isPreferred = !health.isPenalized(worker.id()) && worker.getFreeDiskBytes() >= LOW_DISK_BYTES;
                (isPreferred ? preferredIds : otherIds).add(worker.id());
            }
        }
        preferredIds.addAll(otherIds);
        return preferredIds;
    }
}
