package io.arimadb.coordinator.maintenance;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.RestorePoint;
import io.arimadb.coordinator.catalog.RetiredBlock;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.storage.BlockId;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses the restore points to discard: for their age, for disk space, or because their rows are lost. */
final class RestorePointExpiry {
    /** Below the 80% at which clustering and repair stop, so that they can always push retained rows out. */
    static final double MAX_USED_RATIO = 0.75;

    private final ReplicaView view;
    private final CatalogState state;
    private final Map<Integer, Double> excessBytesByWorkerId = new HashMap<>();
    private final Map<Integer, Double> excessBlockCountsByWorkerId = new HashMap<>();

    RestorePointExpiry(ReplicaView view) {
        this.view = view;
        state = view.getState();
        view.getWorkers().values().stream().filter(WorkerStatus::live).forEach(worker -> {
            double diskRatio = worker.getUsedDiskRatio(state.getClusterVersion());
            if (diskRatio > MAX_USED_RATIO) {
                excessBytesByWorkerId.put(worker.id(), worker.getUsedDiskBytes() * (1 - MAX_USED_RATIO / diskRatio));
            }
        });
    }

    /** Returns the points that have outlasted the retention time. */
    List<RestorePoint> listExpiredPoints(Instant now) {
        long oldestMicros =
                ChronoUnit.MICROS.between(Instant.EPOCH, now) - state.getUndo().retentionMicros();
        return state.getUndo()
                .streamPoints()
                .filter(point -> point.removedMicros() <= oldestMicros)
                .toList();
    }

    /** Returns the retired blocks that keep a draining worker in the cluster, and of which no worker is known to have a copy. */
    List<BlockId> listLostBlocks() {
        Collection<WorkerStatus> workers = view.getWorkers().values();
        // After a power loss, a draining worker is down like any other. After a recovery, any worker may have an
        // unrecorded copy.
        if (workers.stream().noneMatch(WorkerStatus::draining)
                || !workers.stream().allMatch(worker -> view.hasInventory(worker.id()) || isAbandoned(worker.id()))) {
            return List.of();
        }
        return state.getRetiredBlocks().stream()
                .map(RetiredBlock::id)
                .filter(blockId -> state.getReplicas(blockId).stream().anyMatch(view::isDraining)
                        && state.getReplicas(blockId).stream().allMatch(workerId -> hasLostReplica(workerId, blockId))
                        && view.listUnrecordedCopies(blockId).isEmpty())
                .toList();
    }

    /** Returns the points that have any of {@code blockIds}. */
    List<RestorePoint> listPointsWithBlocks(Set<BlockId> blockIds) {
        return state.getUndo()
                .streamPoints()
                .filter(point -> blockIds.stream().anyMatch(point.table().blocksById()::containsKey))
                .toList();
    }

    /** Returns the oldest points whose discarding brings each worker down to {@link #MAX_USED_RATIO}, as far as any can. Call it once. */
    List<RestorePoint> listDisplacedPoints() {
        countExcessBlocks();
        if (excessBytesByWorkerId.isEmpty() && excessBlockCountsByWorkerId.isEmpty()) {
            return List.of();
        }
        List<RestorePoint> points = state.getUndo()
                .streamPoints()
                .sorted(comparingLong(RestorePoint::removedMicros))
                .toList();
        // A block is free once all its points are gone.
        Multiset<BlockId> pointCounts = HashMultiset.create();
        points.forEach(point -> listRetiredBlocks(point).forEach(block -> pointCounts.add(block.id())));
        List<RestorePoint> displaced = new ArrayList<>();
        for (RestorePoint point : points) {
            List<BlockEntry> blocks = listRetiredBlocks(point);
            if (blocks.stream()
                    .flatMap(block -> state.getReplicas(block.id()).stream())
                    .anyMatch(workerId -> excessBytesByWorkerId.containsKey(workerId)
                            || excessBlockCountsByWorkerId.containsKey(workerId))) {
                displaced.add(point);
                for (BlockEntry block : blocks) {
                    if (pointCounts.remove(block.id(), 1) == 1) {
                        subtractBlock(block);
                    }
                }
            }
        }
        return displaced;
    }

    /** Only the decommissioning of a worker that is down declares its disk lost. */
    private boolean isAbandoned(int workerId) {
        return view.isDraining(workerId)
                && !state.findWorker(workerId)
                        .map(WorkerEntry::wasDecommissionedLive)
                        .orElse(true)
                && !requireNonNull(view.getWorkers().get(workerId)).live();
    }

    /** A replica that is unreadable during a disk fault may become readable again. */
    private boolean hasLostReplica(int workerId, BlockId blockId) {
        return isAbandoned(workerId)
                || (view.isMissing(blockId, workerId)
                        && !requireNonNull(view.getWorkers().get(workerId)).hasDiskFault());
    }

    /** A heartbeat has only the used fraction of the limit of blocks, so their number comes from the catalog. */
    private void countExcessBlocks() {
        List<WorkerStatus> fullWorkers = view.getWorkers().values().stream()
                .filter(worker -> worker.live() && worker.getUsedIndexRatio() > MAX_USED_RATIO)
                .toList();
        if (fullWorkers.isEmpty() || state.getUndo().streamPoints().findAny().isEmpty()) {
            return;
        }
        Multiset<Integer> workerIds = HashMultiset.create();
        state.getAllReplicas().values().forEach(workerIds::addAll);
        fullWorkers.forEach(worker -> excessBlockCountsByWorkerId.put(
                worker.id(), workerIds.count(worker.id()) * (1 - MAX_USED_RATIO / worker.getUsedIndexRatio())));
    }

    private void subtractBlock(BlockEntry block) {
        for (int workerId : state.getReplicas(block.id())) {
            excessBytesByWorkerId.computeIfPresent(
                    workerId, (_, byteCount) -> byteCount > block.byteCount() ? byteCount - block.byteCount() : null);
            excessBlockCountsByWorkerId.computeIfPresent(workerId, (_, count) -> count > 1 ? count - 1 : null);
        }
    }

    private List<BlockEntry> listRetiredBlocks(RestorePoint point) {
        return point.table().getBlocks().stream()
                .filter(block -> state.isRetired(block.id()))
                .toList();
    }
}
