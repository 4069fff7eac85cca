package io.arimadb.rpc.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.RpcCalls;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuorumJobTest {
    private final Scheduler scheduler =
            new Scheduler(SystemClock.INSTANCE, new Random(1), Thread::startVirtualThread, RpcCalls::toException);

    @Test
    void failedCandidateIsReplacedFromItsZone() {
        assertThat(collectResults(Set.of(2))).containsExactlyInAnyOrder(0, 1, 5);
    }

    @Test
    void secondFailureInAZoneIsReplacedFromAnother() {
        assertThat(collectResults(Set.of(0, 3))).containsExactlyInAnyOrder(1, 2, 4);
    }

    /** Needs three of the workers 0 to 8, which take three zones in turn. */
    private List<Integer> collectResults(Set<Integer> failingIds) {
        QuorumJob<Integer> job = new QuorumJob<>(
                IntStream.range(0, 9)
                        .mapToObj(workerId -> new QuorumJob.Candidate<Integer>(
                                workerId,
                                workerId % 3,
                                () -> failingIds.contains(workerId)
                                        ? Futures.immediateFailedFuture(
                                                new ArimadbException(ErrorCode.UNAVAILABLE, "down"))
                                        : Futures.immediateFuture(workerId)))
                        .toList(),
                3,
                Duration.ofDays(1));
        scheduler.runJob(job, RetryPolicy.withoutBackoff(_ -> true));
        return job.getResults();
    }
}
