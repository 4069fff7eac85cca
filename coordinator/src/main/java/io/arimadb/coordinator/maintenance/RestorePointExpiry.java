package io.arimadb.coordinator.maintenance;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.RestorePoint;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.proto.SegmentUsage;
import io.arimadb.storage.BlockId;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Chooses the restore points to discard: for their age, for disk space, or because their rows are lost. */
final class RestorePointExpiry {
    /** Below the 80% at which clustering and repair stop, so that they can always push retained rows out. */
    static final double MAX_USED_RATIO = 0.75;

    private final ReplicaView view;
    private final CatalogState state;
    private final Set<Integer> abandonedWorkerIds;
    private final Map<Integer, Double> excessBytesByWorkerId = new HashMap<>();

    RestorePointExpiry(ReplicaView view) {
        this.view = view;
        state = view.getState();
        Collection<WorkerStatus> workers = view.getWorkers().values();
        abandonedWorkerIds = workers.stream()
                .filter(worker -> worker.draining() && !worker.live())
                .map(WorkerStatus::id)
                .collect(Collectors.toSet());
        for (WorkerStatus worker : workers) {
            long usedBytes = worker.segments().stream()
                    .mapToLong(SegmentUsage::getDiskUsedBytes)
                    .sum();
            double indexRatio = worker.segments().stream()
                    .mapToDouble(SegmentUsage::getIndexUsedRatio)
                    .max()
                    .orElse(0);
            double usedRatio = Math.max(indexRatio, (double) usedBytes / (usedBytes + worker.getFreeDiskBytes()));
            if (worker.live() && usedRatio > MAX_USED_RATIO) {
                excessBytesByWorkerId.put(worker.id(), usedBytes * (1 - MAX_USED_RATIO / usedRatio));
            }
        }
    }

    /** Returns the points that have outlasted the retention time, and those that keep a lost worker from leaving the cluster. */
    List<RestorePoint> listExpiredPoints(Instant now) {
        long oldestMicros =
                ChronoUnit.MICROS.between(Instant.EPOCH, now) - state.getUndo().retentionMicros();
        // After a recovery, any live worker may have the copy that a lost commit had recorded.
        boolean hasAllInventories = view.getWorkers().values().stream()
                .allMatch(worker -> !worker.live() || view.hasInventory(worker.id()));
        Predicate<BlockId> isLost = blockId -> hasAllInventories
                && state.isRetired(blockId)
                && abandonedWorkerIds.containsAll(state.getReplicas(blockId))
                && view.listUnrecordedCopies(blockId).isEmpty();
        return state.getUndo()
                .streamPoints()
                .filter(point -> point.removedMicros() <= oldestMicros
                        || (!abandonedWorkerIds.isEmpty()
                                && point.table().blocksById().keySet().stream().anyMatch(isLost)))
                .toList();
    }

    /** Returns the oldest points whose discarding brings each worker down to {@link #MAX_USED_RATIO}, as far as any can. Call it once. */
    List<RestorePoint> listDisplacedPoints() {
        if (excessBytesByWorkerId.isEmpty()) {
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
                    .anyMatch(excessBytesByWorkerId::containsKey)) {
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

    private void subtractBlock(BlockEntry block) {
        for (int workerId : state.getReplicas(block.id())) {
            excessBytesByWorkerId.computeIfPresent(
                    workerId, (_, byteCount) -> byteCount > block.byteCount() ? byteCount - block.byteCount() : null);
        }
    }

    private List<BlockEntry> listRetiredBlocks(RestorePoint point) {
        return point.table().getBlocks().stream()
                .filter(block -> state.isRetired(block.id()))
                .toList();
    }
}
