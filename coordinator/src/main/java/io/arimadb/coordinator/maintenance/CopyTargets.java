package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.placement.ReplicaGroups;
import io.arimadb.rpc.block.DiskReserve;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The workers that can receive copies in one plan, and the disk space that the planned copies leave them. Not thread-safe. */
final class CopyTargets {
    /** Urgent copies leave this part of a worker's disk budget to users' writes. Others leave the {@link DiskReserve}. */
    private static final double MIN_FREE_DISK_FRACTION = 0.1;

    private final ReplicaView view;
    private final ReplicaGroups groups;
    private final Set<Integer> writableIds = new HashSet<>();
    private final Map<Integer, Long> plannedBytesByWorker = new HashMap<>();

    /** {@code isFailing} selects the workers to which copies have recently failed. */
    CopyTargets(ReplicaView view, ReplicaGroups groups, Predicate<Integer> isFailing) {
        this.view = view;
        this.groups = groups;
        for (WorkerStatus worker : view.getWorkers().values()) {
            if (worker.isWritable() && view.hasInventory(worker.id()) && !isFailing.test(worker.id())) {
                writableIds.add(worker.id());
            }
        }
    }

    boolean isWritable(int workerId) {
        return writableIds.contains(workerId);
    }

    /** A worker that is down counts as having the space, so that its blocks wait for its return or its replacement. */
    boolean hasDiskSpace(int workerId, long byteCount, boolean isUrgent) {
        WorkerStatus worker = view.getWorkers().get(workerId);
        if (worker == null || !worker.live()) {
            return true;
        }
        long budgetBytes = worker.getDiskBudgetBytes();
        long usedBytes = getUsedBytes(workerId);
        return isUrgent
                ? budgetBytes - usedBytes >= MIN_FREE_DISK_FRACTION * budgetBytes
                : DiskReserve.getUsableBytes(budgetBytes, usedBytes) >= byteCount;
    }

    void reserveBytes(int workerId, long byteCount) {
        plannedBytesByWorker.merge(workerId, byteCount, Long::sum);
    }

    /**
     * Returns the replica set that a block on {@code replicaIds} reaches with the fewest copies, among those with the disk
     * space. So the blocks of a group follow it when a member is replaced.
     */
    Optional<List<Integer>> chooseReplicaSet(List<Integer> replicaIds, long byteCount, boolean isUrgent) {
        Predicate<List<Integer>> fits = set -> set.stream()
                .allMatch(workerId -> replicaIds.contains(workerId) || hasDiskSpace(workerId, byteCount, isUrgent));
        Comparator<List<Integer>> order = Comparator.<List<Integer>>comparingLong(
                        set -> -set.stream().filter(replicaIds::contains).count())
                .thenComparing(set -> !writableIds.containsAll(set))
                .thenComparingLong(set -> set.stream()
                        .filter(workerId -> !replicaIds.contains(workerId))
                        .mapToLong(this::getUsedBytes)
                        .sum());
        return replicaIds.stream()
                .flatMap(workerId -> groups.listContainingSets(workerId).stream())
                .filter(fits)
                .min(order)
                .or(() -> groups.listMembers().stream()
                        .map(groups::getReplicaSet)
                        .filter(fits)
                        .min(order));
    }

    private long getUsedBytes(int workerId) {
        WorkerStatus worker = view.getWorkers().get(workerId);
        return (worker == null ? 0 : worker.getDiskBudgetBytes() - worker.getWritableDiskBytes())
                + plannedBytesByWorker.getOrDefault(workerId, 0L);
    }
}
