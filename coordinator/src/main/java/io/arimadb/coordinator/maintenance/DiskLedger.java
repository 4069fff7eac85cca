package io.arimadb.coordinator.maintenance;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The disk space that remains on each worker once the reserved ranges have all their replicas. Not thread-safe. */
final class DiskLedger {
    private final RangePlacement placement;
    private final double bytesPerRow;
    private final Map<Integer, Double> freeBytesByWorker = new HashMap<>();

    private final Map<TableRange, List<Integer>> replicasByRange = new HashMap<>();
    private final boolean hasRoomForAll;

    /** {@code rowCount} is the total of the ranges that may be reserved. */
    DiskLedger(RangePlacement placement, long rowCount) {
        this.placement = placement;
        bytesPerRow = placement.estimateRowBytes();
        placement
                .workers()
                .forEach(worker -> freeBytesByWorker.put(worker.id(), RangePlacement.getUsableBytes(worker)));
        hasRoomForAll = freeBytesByWorker.size() >= placement.state().getReplicationFactor()
                && Collections.min(freeBytesByWorker.values()) >= bytesPerRow * rowCount;
    }

    /**
     * Reserves space for {@code range} on {@code workerId} and its other replicas, in place of any earlier reservation of
     * the range. Changes nothing and returns false if one of them lacks the space.
     */
    boolean tryReserve(int workerId, TableRange range) {
        if (!freeBytesByWorker.containsKey(workerId)) {
            return false;
        }
        if (hasRoomForAll) {
            return true;
        }
        List<Integer> replicas = placement.estimateReplicas(range, workerId);
        List<Integer> earlier = replicasByRange.getOrDefault(range, List.of());
        double byteCount = bytesPerRow * range.rowCount();
        if (!replicas.stream()
                .allMatch(id -> earlier.contains(id) || freeBytesByWorker.getOrDefault(id, 0.0) >= byteCount)) {
            return false;
        }
        earlier.forEach(id -> freeBytesByWorker.merge(id, byteCount, Double::sum));
        replicas.forEach(id -> freeBytesByWorker.merge(id, -byteCount, Double::sum));
        replicasByRange.put(range, replicas);
        return true;
    }

    /** Returns whether every worker could still take {@code rowCount} rows. */
    boolean hasRoomEverywhere(long rowCount) {
        return freeBytesByWorker.values().stream().allMatch(freeBytes -> freeBytes >= bytesPerRow * rowCount);
    }
}
