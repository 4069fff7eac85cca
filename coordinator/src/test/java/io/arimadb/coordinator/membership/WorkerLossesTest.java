package io.arimadb.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.scheduler.NoResponseException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerLossesTest {
    private static final NoResponseException FAILURE = new NoResponseException(new IOException("connection reset"));

    private final Map<Integer, WorkerStatus> statusesById = new TreeMap<>();
    private final WorkerLosses losses = new WorkerLosses(new Membership() {
        @Override
        public List<WorkerStatus> getWorkers() {
            return List.copyOf(statusesById.values());
        }

        @Override
        public Optional<WorkerStatus> getStatus(int workerId) {
            return Optional.ofNullable(statusesById.get(workerId));
        }
    });

    @Test
    void failsAtTheFourthExitOfRestartedWorkers() {
        addWorkers(2);
        for (int bootId = 1; bootId <= 3; bootId++) {
            losses.recordFailure(bootId % 2, /* wasProbed= */ true, FAILURE);
            setStatus(bootId % 2, /* isLive= */ true, bootId);
            losses.checkSpareWorker();
        }

        assertThatThrownBy(() -> losses.recordFailure(0, /* wasProbed= */ true, FAILURE))
                .hasMessageContaining("workers stopped responding 4 times")
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    }

    @Test
    void sparesTheLastWorkerUntilAnotherReturns() {
        addWorkers(3);
        for (int workerId = 0; workerId < 2; workerId++) {
            losses.checkSpareWorker();
            losses.recordFailure(workerId, /* wasProbed= */ true, FAILURE);
            setStatus(workerId, /* isLive= */ false, 0);
        }

        assertThatThrownBy(losses::checkSpareWorker).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        setStatus(0, /* isLive= */ true, 1);
        assertThatCode(losses::checkSpareWorker).doesNotThrowAnyException();
    }

    @Test
    void countsALostZoneOnce() {
        addWorkers(12);
        for (int workerId = 0; workerId < 11; workerId++) {
            setStatus(workerId, /* isLive= */ false, 0);
            losses.recordFailure(workerId, /* wasProbed= */ false, FAILURE);
        }

        assertThatCode(losses::checkSpareWorker).doesNotThrowAnyException();
    }

    private void addWorkers(int workerCount) {
        IntStream.range(0, workerCount).forEach(id -> setStatus(id, /* isLive= */ true, 0));
    }

    private void setStatus(int workerId, boolean isLive, long bootId) {
        statusesById.put(
                workerId,
                new WorkerStatus(
                        workerId, new NodeAddress("127.0.0.1", 1), "", isLive, false, bootId, 1, 0, List.of()));
    }
}
