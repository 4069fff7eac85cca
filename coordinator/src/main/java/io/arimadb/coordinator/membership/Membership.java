package io.arimadb.coordinator.membership;

import java.util.List;
import java.util.Optional;

/** One coordinator's view of the workers. Liveness is a hint for placement and scheduling; safety never rests on it. */
public interface Membership {
    /** Returns every registered worker, live or not, in ascending order of id. */
    List<WorkerStatus> getWorkers();

    /** Returns the status of a worker, or empty if {@code workerId} is not registered. */
    Optional<WorkerStatus> getStatus(int workerId);

    /** Returns the ids of the live workers, including draining ones, in ascending order. */
    default List<Integer> getLiveWorkers() {
        return getWorkers().stream()
                .filter(WorkerStatus::live)
                .map(WorkerStatus::id)
                .toList();
    }

    default boolean isLive(int workerId) {
        return getStatus(workerId).map(WorkerStatus::live).orElse(false);
    }
}
