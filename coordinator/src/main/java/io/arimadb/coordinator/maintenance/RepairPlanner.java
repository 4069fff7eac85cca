package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.ReplicaChange;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.storage.BlockId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Decides which copies to make and which replicas to drop. A replica is dropped only after its replacement is available. */
final class RepairPlanner {
    /** Spreads the repair of one worker over a few others, adding few combinations of workers that share a block. */
    private static final int TARGET_CHOICE_COUNT = 4;
    /** New replicas leave this part of a worker's disk budget to users' writes. */
    private static final double MIN_FREE_DISK_FRACTION = 0.1;

    private final ReplicaView view;
    private final Set<Integer> failedWorkerIds;
    private final RandomGenerator random;
    private final int replicationFactor;
    private final Set<Integer> writableIds = new HashSet<>();
    private final NavigableSet<Integer> idsWithFreeDisk = new TreeSet<>();

    /** One copy to make. Fewer {@code sourceWorkerIds} make it more urgent. */
    record BlockCopy(BlockId blockId, List<Integer> sourceWorkerIds, int targetWorkerId) {}

    /**
     * Prepares the plans for {@code view}.
     *
     * @param failedWorkerIds the workers that have been down for so long that their replicas are replaced
     */
    RepairPlanner(ReplicaView view, Set<Integer> failedWorkerIds, Scheduler scheduler) {
        this.random = scheduler.getRandom();
        this.view = view;
        this.failedWorkerIds = failedWorkerIds;
        replicationFactor = view.getState().getReplicationFactor();
        for (WorkerStatus worker : view.getWorkers().values()) {
            if (worker.isWritable()
                    && view.hasInventory(worker.id())
                    && !scheduler.getHealth().isPenalized(worker.id())) {
                writableIds.add(worker.id());

                if (worker.getFreeDiskBytes() >= MIN_FREE_DISK_FRACTION * worker.getDiskBudgetBytes()) {
                    idsWithFreeDisk.add(worker.id());
                }
            }
        }
    }

    /** Returns at most one copy for each block, the most urgent first. */
    List<BlockCopy> planCopies() {
        List<BlockCopy> copies = new ArrayList<>();
        view.getState().getAllReplicas().forEach((blockId, replicas) -> {
            if (countRetainedReplicas(blockId, replicas) < replicationFactor) {
                List<Integer> sources = new ArrayList<>(view.listAvailableReplicas(blockId));
                Collections.shuffle(sources, random);
                sources.addAll(view.listUnrecordedCopies(blockId));
                if (!sources.isEmpty()) {
                    chooseTarget(blockId, replicas)
                            .ifPresent(target -> copies.add(new BlockCopy(blockId, sources, target)));
                }
            }
        });
        copies.sort(Comparator.comparingInt(copy -> copy.sourceWorkerIds().size()));
        return copies;
    }

    /** Returns the changes that each leave {@code replication_factor} available replicas on workers that stay. */
    List<ReplicaChange> planRemovals() {
        List<ReplicaChange> removals = new ArrayList<>();
        view.getState().getAllReplicas().forEach((blockId, replicas) -> {
            if (replicas.size() > replicationFactor) {
                List<Integer> retained = view.listAvailableReplicas(blockId).stream()
                        .filter(workerId -> !view.isDraining(workerId))
                        .limit(replicationFactor)
                        .toList();
                if (retained.size() == replicationFactor) {
                    removals.add(new ReplicaChange(
                            blockId,
                            List.of(),
                            replicas.stream()
                                    .filter(workerId -> !retained.contains(workerId))
                                    .toList()));
                }
            }
        });
        return removals;
    }

    private int countRetainedReplicas(BlockId blockId, List<Integer> replicas) {
        int count = 0;
        for (Integer workerId : replicas) {
            if (!failedWorkerIds.contains(workerId)
                    && !view.isDraining(workerId)
                    && !view.isMissing(blockId, workerId)) {
                count++;
            }
        }
        return count;
    }

    /** Prefers a replica that lost its file, then a worker that has a copy, then one of the next workers by id. */
    private Optional<Integer> chooseTarget(BlockId blockId, List<Integer> replicas) {
        return Stream.concat(
                        replicas.stream().filter(workerId -> view.isMissing(blockId, workerId)),
                        view.listUnrecordedCopies(blockId).stream().filter(workerId -> !replicas.contains(workerId)))
                .filter(writableIds::contains)
                .findFirst()
                .or(() -> chooseNewWorker(replicas));
    }

    private Optional<Integer> chooseNewWorker(List<Integer> replicas) {
        int lastId = Collections.max(replicas);
        List<Integer> choices = Stream.concat(
                        idsWithFreeDisk.tailSet(lastId).stream(), idsWithFreeDisk.headSet(lastId).stream())
                .filter(workerId -> !replicas.contains(workerId))
                .limit(TARGET_CHOICE_COUNT)
                .toList();
        return choices.isEmpty() ? Optional.empty() : Optional.of(choices.get(random.nextInt(choices.size())));
    }
}
