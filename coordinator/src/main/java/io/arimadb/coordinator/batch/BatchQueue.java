package io.arimadb.coordinator.batch;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.arimadb.rpc.scheduler.Attempt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives each worker that has a free slot a group of series that it stores, or if none is left, any other. One thread iterates, and any releases slots. */
final class BatchQueue extends AbstractIterator<BatchQueue.Batch> {
    private final List<List<Integer>> groups;
    private final ListMultimap<Integer, Integer> groupIndexesByWorker = LinkedListMultimap.create();
    private final BitSet takenIndexes = new BitSet();
    private final Queue<Integer> freeSlots;

    /**
     * @param workerId the worker whose slot the batch occupies
     * @param isLocal whether that worker stores its rows
     */
    record Batch(List<Integer> ordinals, int workerId, boolean isLocal) {}

    /** {@code slots} has each worker's id once for each task that it can run. */
    BatchQueue(List<List<Integer>> groups, Function<List<Integer>, List<Integer>> holderFinder, List<Integer> slots) {
        this.groups = new ArrayList<>(groups);
        // Consecutive ordinals are in the same blocks, whose replicas would serve all running tasks.
        Collections.shuffle(this.groups, new Random(0));
        freeSlots = new ConcurrentLinkedQueue<>(slots);
        for (int index = 0; index < groups.size(); index++) {
            for (int workerId : holderFinder.apply(this.groups.get(index))) {
                groupIndexesByWorker.put(workerId, index);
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
        List<Integer> localIndexes = groupIndexesByWorker.get(workerId);
        while (!localIndexes.isEmpty() && takenIndexes.get(localIndexes.getFirst())) {
            localIndexes.removeFirst();
        }
        int index = localIndexes.isEmpty() ? firstIndex : localIndexes.getFirst();
        takenIndexes.set(index);
        return new Batch(groups.get(index), workerId, !localIndexes.isEmpty());
    }
}
