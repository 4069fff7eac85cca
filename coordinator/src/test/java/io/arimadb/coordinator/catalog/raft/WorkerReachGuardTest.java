package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.proto.CoordinatorStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerReachGuardTest {
    private static final int TIMEOUT_SECONDS = (int) WorkerReachGuard.SHORTAGE_TIMEOUT.toSeconds();

    private final AtomicLong clock = new AtomicLong();
    private final WorkerReachGuard guard = new WorkerReachGuard(clock::get);

    @ParameterizedTest
    @CsvSource({
        "2, 3, 0, true",
        "2, 3, 6000, false",
        "2, 2, 0, false",
        "900, 1000, 0, true",
        "997, 1000, 0, true",
        "998, 1000, 0, false"
    })
    void leaderYieldsAfterTheTimeoutOnlyToAHealthyPeerWithMoreWorkers(
            int leaderWorkerCount, int peerWorkerCount, long diskDelayMillis, boolean isExpected) {
        runRound(peerWorkerCount, _ -> true, peerWorkerCount, diskDelayMillis);

        for (int second = 0; second < TIMEOUT_SECONDS; second++) {
            assertThat(guard.isYielding()).isFalse();
            runRound(peerWorkerCount, id -> id < leaderWorkerCount, peerWorkerCount, diskDelayMillis);
        }

        assertThat(guard.isYielding()).isEqualTo(isExpected);
    }

    /** The first 10 workers are down at every coordinator. Each other one is late at the leader for 4 of every 100 s. */
    @Test
    void leaderDoesNotYieldWhileTheLateWorkersChange() {
        for (int round = 0; round < 600; round++) {
            int second = round;
            runRound(1000, id -> id >= 10 && (id + second) % 100 >= 4, 990, 0);
            assertThat(guard.isYielding()).isFalse();
        }
    }

    @Test
    void leaderYieldsForThreeUnreachableWorkersAmongLateOnes() {
        for (int round = 0; round < TIMEOUT_SECONDS; round++) {
            int second = round;
            runRound(1000, id -> id >= 3 && (id + second) % 100 >= 4, 1000, 0);
        }

        assertThat(guard.isYielding()).isTrue();
    }

    private void runRound(int workerCount, IntPredicate isLiveAtLeader, int peerWorkerCount, long diskDelayMillis) {
        CoordinatorStatus peer = CoordinatorStatus.newBuilder()
                .setVoter(true)
                .setLiveWorkerCount(peerWorkerCount)
                .setDiskDelayMillis(diskDelayMillis)
                .build();
        clock.addAndGet(TimeUnit.SECONDS.toNanos(1));
        guard.recordRound(
                CoordinatorStatus.newBuilder().setLeader(true).build(),
                IntStream.range(0, workerCount).filter(isLiveAtLeader).boxed().toList(),
                List.of(peer),
                3);
    }
}
