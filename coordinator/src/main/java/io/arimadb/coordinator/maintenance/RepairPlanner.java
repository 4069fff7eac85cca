package io.arimadb.coordinator.maintenance;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import io.arimadb.coordinator.catalog.ReplicaChange;
import io.arimadb.coordinator.placement.ReplicaGroups;
import io.arimadb.storage.BlockId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Decides which copies to make and which replicas to drop, so that each block ends up on exactly one replica set. A
 * replica is dropped only after its replacement is available.
 */
final class RepairPlanner {
    private final ReplicaView view;
    private final Set<Integer> failedWorkerIds;
    private final ReplicaGroups groups;
    private final CopyTargets targets;
    private final RandomGenerator random;
    private final int replicationFactor;
    private final Supplier<BlockSizes> sizes;
    private final Function<List<Integer>, List<Integer>> substituteFinder;

    /**
     * One copy to make.
     *
     * @param isUrgent false for a copy that only moves the block, or that substitutes for a replica in a zone that is down
     */
    record BlockCopy(
            BlockId blockId, long byteCount, List<Integer> sourceWorkerIds, int targetWorkerId, boolean isUrgent) {}

    /** At most one removal or copy for each block. The most urgent copies come first. */
    record Plan(List<ReplicaChange> removals, List<BlockCopy> copies) {}

    /**
     * Prepares the plans for {@code view}.
     *
     * @param failedWorkerIds the workers that have been down for so long that their replicas are replaced
     * @param isFailing selects the workers to which copies have recently failed
     */
    RepairPlanner(
            MaintenanceContext context, ReplicaView view, Set<Integer> failedWorkerIds, Predicate<Integer> isFailing) {
        this.random = context.getScheduler().getRandom();
        this.view = view;
        this.failedWorkerIds = failedWorkerIds;
        groups = context.policy().getGroups();
        targets = new CopyTargets(view, groups, isFailing);
        replicationFactor = view.getState().getReplicationFactor();
        sizes = Suppliers.memoize(() -> new BlockSizes(view.getState()));
        Map<List<Integer>, List<Integer>> substitutesByHolders = new HashMap<>();
        substituteFinder =
                holderIds -> substitutesByHolders.computeIfAbsent(holderIds, context.policy()::listSubstitutes);
    }

    /**
     * Plans the next step of each block that is not on its replica set.
     *
     * @param moves the replica sets that {@link DiskBalancer} has chosen
     * @param regroups whether blocks with enough replicas move too
     */
    Plan createPlan(Map<BlockId, List<Integer>> moves, boolean regroups) {
        Plan plan = new Plan(new ArrayList<>(), new ArrayList<>());
        view.getState().getAllReplicas().forEach((blockId, replicas) -> {
            boolean isUnderReplicated = listRetainedReplicas(blockId, replicas).size() < replicationFactor;
            List<Integer> move = isUnderReplicated ? null : moves.get(blockId);
            if (!isUnderReplicated && move == null && groups.isReplicaSet(replicas)) {
                return;
            }
            long byteCount = sizes.get().estimateBytes(blockId);
            List<Integer> replicaSet = move != null
                    ? move
                    : targets.chooseReplicaSet(replicas, byteCount, isUnderReplicated)
                            .orElse(List.of());
            List<Integer> surplusIds = listSurplusReplicas(blockId, replicas, replicaSet);
            if (!surplusIds.isEmpty()) {
                plan.removals.add(new ReplicaChange(blockId, List.of(), surplusIds));
            } else if (isUnderReplicated) {
                planRepair(blockId, replicas, replicaSet).ifPresent(plan.copies::add);
            } else if (regroups && (sizes.get().isLasting(blockId) || !groups.isSpread(replicas))) {
                planMove(blockId, replicas, replicaSet).ifPresent(plan.copies::add);
            }
        });
        plan.copies.sort(Comparator.comparing((BlockCopy copy) -> !copy.isUrgent())
                .thenComparingInt(
                        copy -> copy.isUrgent() ? copy.sourceWorkerIds().size() : 0));
        return plan;
    }

    /**
     * Returns replicas without which {@code replication_factor} available ones remain, on workers that stay. A failed member
     * of {@code replicaSet} remains too, so that its file counts again when its zone returns.
     */
    private List<Integer> listSurplusReplicas(BlockId blockId, List<Integer> replicas, List<Integer> replicaSet) {
        List<Integer> availableIds = view.listAvailableReplicas(blockId).stream()
                .filter(workerId -> !view.isDraining(workerId))
                .toList();
        if (availableIds.size() < replicationFactor) {
            return List.of();
        }
        Set<Integer> retainedIds = new HashSet<>(replicaSet);
        if (replicaSet.isEmpty()) {
            retainedIds.addAll(groups.spreadOverZones(List.of(), availableIds).subList(0, replicationFactor));
        } else if (!Set.copyOf(availableIds).containsAll(replicaSet)) {
            retainedIds.addAll(listRetainedReplicas(blockId, replicas));
        }
        return replicas.stream()
                .filter(workerId -> !retainedIds.contains(workerId))
                .toList();
    }

    /** Prefers a member of {@code replicaSet}, then a replica that lost its file or a worker that has a copy, then a substitute. */
    private Optional<BlockCopy> planRepair(BlockId blockId, List<Integer> replicas, List<Integer> replicaSet) {
        List<Integer> sourceIds = listSources(blockId);
        if (sourceIds.isEmpty()) {
            return Optional.empty();
        }
        List<Integer> availableIds = view.listAvailableReplicas(blockId);
        // If several members lack the blocks, each gets a part first, which gives all blocks a second copy sooner.
        Optional<Integer> preferredId = Stream.of(
                        rotateForBlock(replicaSet, blockId), replicas, view.listUnrecordedCopies(blockId))
                .flatMap(List::stream)
                .filter(workerId -> targets.isWritable(workerId) && !availableIds.contains(workerId))
                .findFirst();
        boolean isUrgent = availableIds.size() < 2 || Collections.disjoint(replicaSet, failedWorkerIds);
        if (preferredId.isPresent()) {
            reserveCopies(blockId, replicas, replicaSet);
            return Optional.of(createCopy(blockId, sourceIds, preferredId.get(), isUrgent));
        }
        // Each holder has other substitutes, so the remaining zones share the copies.
        List<Integer> holderIds = rotateForBlock(listRetainedReplicas(blockId, replicas), blockId);
        long byteCount = sizes.get().estimateBytes(blockId);
        return substituteFinder.apply(holderIds.isEmpty() ? sourceIds.subList(0, 1) : holderIds).stream()
                .filter(workerId -> !replicas.contains(workerId)
                        && targets.isWritable(workerId)
                        && targets.hasDiskSpace(workerId, byteCount, isUrgent))
                .findFirst()
                .map(workerId -> {
                    targets.reserveBytes(workerId, byteCount);
                    return createCopy(blockId, sourceIds, workerId, isUrgent);
                });
    }

    /** Starts no move that cannot be completed now. */
    private Optional<BlockCopy> planMove(BlockId blockId, List<Integer> replicas, List<Integer> replicaSet) {
        List<Integer> availableIds = view.listAvailableReplicas(blockId);
        List<Integer> targetIds = replicaSet.stream()
                .filter(workerId -> !availableIds.contains(workerId))
                .toList();
        long byteCount = sizes.get().estimateBytes(blockId);
        if (targetIds.isEmpty()
                || availableIds.isEmpty()
                || !targetIds.stream()
                        .allMatch(id -> targets.isWritable(id) && targets.hasDiskSpace(id, byteCount, false))) {
            return Optional.empty();
        }
        reserveCopies(blockId, replicas, replicaSet);
        return Optional.of(createCopy(blockId, listSources(blockId), targetIds.getFirst(), false));
    }

    private static List<Integer> rotateForBlock(List<Integer> workerIds, BlockId blockId) {
        List<Integer> rotated = new ArrayList<>(workerIds);
        Collections.rotate(rotated, Hashing.consistentHash(blockId.hashCode(), Math.max(1, rotated.size())));
        return rotated;
    }

    private void reserveCopies(BlockId blockId, List<Integer> replicas, List<Integer> replicaSet) {
        replicaSet.stream()
                .filter(workerId -> !replicas.contains(workerId))
                .forEach(workerId -> targets.reserveBytes(workerId, sizes.get().estimateBytes(blockId)));
    }

    private BlockCopy createCopy(BlockId blockId, List<Integer> sourceIds, int targetId, boolean isUrgent) {
        return new BlockCopy(blockId, sizes.get().estimateBytes(blockId), sourceIds, targetId, isUrgent);
    }

    private List<Integer> listSources(BlockId blockId) {
        List<Integer> sourceIds = new ArrayList<>(view.listAvailableReplicas(blockId));
        Collections.shuffle(sourceIds, random);
        sourceIds.addAll(view.listUnrecordedCopies(blockId));
        return sourceIds;
    }

    /** Returns the replicas that need no replacement. */
    private List<Integer> listRetainedReplicas(BlockId blockId, List<Integer> replicas) {
        return replicas.stream()
                .filter(workerId -> !failedWorkerIds.contains(workerId)
                        && !view.isDraining(workerId)
                        && !view.isMissing(blockId, workerId))
                .toList();
    }
}
