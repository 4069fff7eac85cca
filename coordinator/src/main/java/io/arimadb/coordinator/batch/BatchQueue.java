package io.arimadb.coordinator.batch;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.arimadb.rpc.scheduler.Attempt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives each worker that has a free slot a group of series that it stores. Once none is left, it takes those of one other worker at a time, so that it opens few
 * connections. One thread iterates, and any releases slots.
 */
final class BatchQueue extends AbstractIterator<BatchQueue.Batch> {
    private final List<List<Integer>> groups;
    private final List<List<Integer>> holderIds;
    private final ListMultimap<Integer, Integer> groupIndexesByHolder = LinkedListMultimap.create();
    private final Map<Integer, Integer> victimIdsByWorker = new HashMap<>();
    private final BitSet takenIndexes = new BitSet();
    private final Queue<Integer> freeSlots;

    /** {@code workerId} is that of the batch's slot, or {@link Attempt#NO_WORKER}. */
    record Batch(List<Integer> ordinals, int workerId) {}

    /** {@code slots} has each worker's id once for each task that it can run. Fewer groups than that get no worker, so the least busy ones run them. */
    BatchQueue(List<List<Integer>> groups, Function<List<Integer>, List<Integer>> holderFinder, List<Integer> slots) {
        this.groups = new ArrayList<>(groups);
        // Consecutive ordinals are in the same blocks, whose replicas would serve all running tasks.
        Collections.shuffle(this.groups, new Random(0));
        holderIds = this.groups.stream().map(holderFinder).toList();
        freeSlots = new ConcurrentLinkedQueue<>(groups.size() < slots.size() ? List.of() : slots);
        for (int index = 0; index < groups.size(); index++) {
            for (int workerId : holderIds.get(index)) {
                groupIndexesByHolder.put(workerId, index);
            }
        }
    }

    void releaseSlot(Batch batch) {
        freeSlots.add(batch.workerId);
    }

    @Override
    protected @Nullable Batch computeNext() {
        int firstIndex = takenIndexes.nextClearBit(0);
        if (firstIndex == groups.size()) {
            return endOfData();
        }
        int workerId = Objects.requireNonNullElse(freeSlots.poll(), Attempt.NO_WORKER);
        int index = findGroup(workerId)
                .or(() -> findGroup(victimIdsByWorker.getOrDefault(workerId, workerId)))
                .orElseGet(() -> {
                    holderIds.get(firstIndex).stream().findFirst().ifPresent(id -> victimIdsByWorker.put(workerId, id));
                    return firstIndex;
                });
        takenIndexes.set(index);
        return new Batch(groups.get(index), workerId);
    }

    private Optional<Integer> findGroup(int holderId) {
        List<Integer> indexes = groupIndexesByHolder.get(holderId);
        while (!indexes.isEmpty() && takenIndexes.get(indexes.getFirst())) {
            indexes.removeFirst();
        }
        return indexes.isEmpty() ? Optional.empty() : Optional.of(indexes.getFirst());
    }
}
