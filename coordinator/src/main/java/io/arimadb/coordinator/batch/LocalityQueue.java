package io.arimadb.coordinator.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.rpc.scheduler.Attempt;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;

/** The batches that wait for a task slot, each under the workers that store its series. A batch is known by its index. Not thread-safe. */
final class LocalityQueue {
    private final Set<Integer> workerIds;
    private final Multiset<Integer> freeSlots;

    /** The holders of each batch, under each of them. No value is empty, and the next victim of a steal is first. */
    private final SequencedMap<Integer, NavigableMap<Long, List<Integer>>> batchesByHolder = new LinkedHashMap<>();

    /** Includes every worker that has both a free slot and a batch. */
    private final Set<Integer> candidateIds = new HashSet<>();

    /** {@code ownerId} is {@link Attempt#NO_WORKER} if the least busy worker is to run the batch. */
    record Assignment(long batchIndex, int ownerId) {}

    /** {@code slots} has each worker's id once for each task that it can run. */
    LocalityQueue(List<Integer> slots) {
        workerIds = Set.copyOf(slots);
        freeSlots = HashMultiset.create(slots);
    }

    void addBatch(long batchIndex, List<Integer> replicaIds) {
        List<Integer> liveIds = replicaIds.stream().filter(workerIds::contains).toList();
        List<Integer> holderIds = liveIds.isEmpty() ? List.of(Attempt.NO_WORKER) : liveIds;
        holderIds.forEach(
                id -> batchesByHolder.computeIfAbsent(id, _ -> new TreeMap<>()).put(batchIndex, holderIds));
        candidateIds.addAll(holderIds);
    }

    /** Removes the batches from {@code firstIndex} on. */
    void removeBatches(long firstIndex) {
        batchesByHolder.values().forEach(batches -> batches.tailMap(firstIndex).clear());
        batchesByHolder.values().removeIf(Map::isEmpty);
    }

    void releaseSlot(int ownerId) {
        if (ownerId != Attempt.NO_WORKER) {
            freeSlots.add(ownerId);
            candidateIds.add(ownerId);
        }
    }

    /** Takes the first batch of which a holder has a free slot, and that slot. */
    Optional<Assignment> pollLocalBatch() {
        candidateIds.removeIf(
                id -> !batchesByHolder.containsKey(id) || (id != Attempt.NO_WORKER && !freeSlots.contains(id)));
        return candidateIds.stream()
                .min(Comparator.comparingLong(this::getFirstIndex).thenComparingInt(id -> -freeSlots.count(id)))
                .map(id -> {
                    freeSlots.remove(id);
                    return new Assignment(removeFirstBatch(id), id);
                });
    }

    /** Takes a batch for any worker. The holders take turns, since each must send the rows. */
    Optional<Assignment> stealBatch() {
        return Optional.ofNullable(batchesByHolder.firstEntry()).map(victim -> {
            batchesByHolder.putLast(victim.getKey(), victim.getValue());
            return new Assignment(removeFirstBatch(victim.getKey()), Attempt.NO_WORKER);
        });
    }

    private long getFirstIndex(int holderId) {
        return getBatches(holderId).firstKey();
    }

    private long removeFirstBatch(int holderId) {
        Map.Entry<Long, List<Integer>> batch = getBatches(holderId).firstEntry();
        for (int id : batch.getValue()) {
            getBatches(id).remove(batch.getKey());
            if (getBatches(id).isEmpty()) {
                batchesByHolder.remove(id);
            }
        }
        return batch.getKey();
    }

    private NavigableMap<Long, List<Integer>> getBatches(int holderId) {
        return requireNonNull(batchesByHolder.get(holderId));
    }
}
