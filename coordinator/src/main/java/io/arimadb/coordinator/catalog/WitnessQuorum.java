package io.arimadb.coordinator.catalog;

import java.util.List;

/**
 * How many workers store the position of a commit that some coordinator lacks, and how many a restarted coordinator must
 * hear from. Any two such sets share a worker.
 *
 * @param workers those that are not removed, in ascending order of id
 */
public record WitnessQuorum(List<WorkerEntry> workers, int replicationFactor) {
    public static WitnessQuorum of(CatalogState state) {
        return new WitnessQuorum(
                state.getWorkers().stream()
                        .filter(worker -> worker.state() != WorkerState.REMOVED)
                        .toList(),
                state.getReplicationFactor());
    }

    /** Never more than a write of rows needs. */
    public int getWriteCount() {
        return Math.min(replicationFactor, Math.ceilDiv(workers.size(), 2));
    }

    public int getReadCount() {
        return workers.isEmpty() ? 0 : workers.size() - getWriteCount() + 1;
    }
}
