package io.arimadb.coordinator.batch;

import io.arimadb.coordinator.membership.WorkerStatus;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntFunction;

/**
 * Prefers the workers that have compiled the optimizer. A worker's capacity grows from one search to one for each core as it finishes searches. So a light load
 * stays on one worker, and no new process runs many threads of unoptimized code, which starve its compiler. See journal/analysts-under-load.md. Thread-safe.
 */
final class SlowStart {
    private static final int SEARCHES_PER_ADDED_CORE = 2;

    private final Map<Integer, History> historiesByWorkerId = new ConcurrentHashMap<>();

    private record History(long bootId, long searchCount) {}

    void recordSearch(WorkerStatus worker) {
        historiesByWorkerId.merge(
                worker.id(),
                new History(worker.bootId(), 1),
                (last, first) -> last.bootId == first.bootId ? new History(last.bootId, last.searchCount + 1) : first);
    }

    /** Orders the workers by their load with one more search. The last criterion lets a new leader choose the same worker as its predecessor. */
    Comparator<WorkerStatus> createOrder(ToIntFunction<WorkerStatus> runningCount) {
        return Comparator.<WorkerStatus>comparingDouble(
                        worker -> (runningCount.applyAsInt(worker) + 1.0) / getCapacity(worker))
                .thenComparingLong(worker -> -getSearchCount(worker))
                .thenComparingInt(WorkerStatus::id);
    }

    int getCapacity(WorkerStatus worker) {
        return Math.clamp(1 + getSearchCount(worker) / SEARCHES_PER_ADDED_CORE, 1, Math.max(1, worker.coreCount()));
    }

    private long getSearchCount(WorkerStatus worker) {
        History history = historiesByWorkerId.get(worker.id());
        return history != null && history.bootId == worker.bootId() ? history.searchCount : 0;
    }
}
