package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.proto.CoordinatorStatus;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerReachGuardTest {
    @ParameterizedTest
    @CsvSource({"3, 0, true", "3, 6000, false", "2, 0, false"})
    void leaderYieldsOnlyToAHealthyPeerWithMoreWorkers(int peerWorkerCount, long diskDelayMillis, boolean isExpected) {
        assertYielding(2, peerWorkerCount, diskDelayMillis, 1, isExpected);
    }

    @Test
    void leaderDoesNotYieldForThreeOfAThousandWorkers() {
        assertYielding(997, 1000, 0, 1, false);
    }

    @ParameterizedTest
    @CsvSource({"900, 1, true", "950, 1, false", "950, 2, true", "997, 33, false", "997, 34, true", "998, 1000, false"})
    void smallerShareOfMissingWorkersHasALongerTimeout(int leaderWorkerCount, int timeoutCount, boolean isExpected) {
        assertYielding(leaderWorkerCount, 1000, 0, timeoutCount, isExpected);
    }

    private static void assertYielding(
            int leaderWorkerCount, int peerWorkerCount, long diskDelayMillis, int timeoutCount, boolean isExpected) {
        AtomicLong clock = new AtomicLong();
        WorkerReachGuard guard = new WorkerReachGuard(clock::get);
        CoordinatorStatus leader = CoordinatorStatus.newBuilder()
                .setLeader(true)
                .setLiveWorkerCount(leaderWorkerCount)
                .build();
        CoordinatorStatus peer = CoordinatorStatus.newBuilder()
                .setVoter(true)
                .setLiveWorkerCount(peerWorkerCount)
                .setDiskDelayMillis(diskDelayMillis)
                .build();

        guard.recordRound(leader, List.of(peer), 3);
        assertThat(guard.isYielding()).isFalse();
        clock.addAndGet(timeoutCount * WorkerReachGuard.SHORTAGE_TIMEOUT.toNanos());
        guard.recordRound(leader, List.of(peer), 3);

        assertThat(guard.isYielding()).isEqualTo(isExpected);
    }
}
