package io.arimadb.coordinator.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.NodeAddress;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowStartTest {
    private final SlowStart slowStart = new SlowStart();
    private final List<WorkerStatus> workers = List.of(createWorker(3, 0), createWorker(2, 0), createWorker(1, 0));

    @Test
    void firstSearchGoesToTheLowestId() {
        assertThat(assignSearches(workers, 1)).containsExactly(1);
    }

    @Test
    void newWorkersGetASearchOnlyOnceTheCompiledOneIsFull() {
        recordSearches(workers.get(1), 100);

        assertThat(assignSearches(workers, 8)).containsOnly(2);
        assertThat(assignSearches(workers, 10)).containsOnlyOnce(1, 3);
    }

    @Test
    void compiledWorkersShareTheLoadEqually() {
        workers.forEach(worker -> recordSearches(worker, 100 * worker.id()));

        assertThat(assignSearches(workers, 3)).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void restartedWorkerStartsAgain() {
        recordSearches(workers.get(0), 100);
        recordSearches(workers.get(1), 10);
        WorkerStatus restarted = createWorker(3, 1);
        recordSearches(restarted, 1);

        assertThat(assignSearches(List.of(restarted, workers.get(1)), 6)).containsOnly(2);
    }

    private void recordSearches(WorkerStatus worker, int count) {
        Collections.nCopies(count, worker).forEach(slowStart::recordSearch);
    }

    /** Returns the worker id of each of {@code count} concurrent searches. */
    private Multiset<Integer> assignSearches(List<WorkerStatus> candidates, int count) {
        Multiset<Integer> workerIds = HashMultiset.create();
        while (workerIds.size() < count) {
            workerIds.add(Collections.min(candidates, slowStart.createOrder(worker -> workerIds.count(worker.id())))
                    .id());
        }
        return workerIds;
    }

    private static WorkerStatus createWorker(int id, long bootId) {
        return new WorkerStatus(id, new NodeAddress("127.0.0.1", id), "", true, false, bootId, 8, 0, List.of());
    }
}
