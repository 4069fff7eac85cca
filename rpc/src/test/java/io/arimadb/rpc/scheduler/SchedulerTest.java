package io.arimadb.rpc.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.RpcCalls;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SchedulerTest {
    private static final Duration NEVER = Duration.ofDays(1);

    private final Scheduler scheduler =
            new Scheduler(SystemClock.INSTANCE, new Random(1), Thread::startVirtualThread, RpcCalls::toException);

    @Test
    void overtakesAndInterruptsACandidateThatNeverAnswers() {
        var started = new CompletableFuture<Integer>();
        var interrupted = new CompletableFuture<Boolean>();
        int result = scheduler.callAnyWorker(List.of(1, 2), Duration.ofMillis(1), candidate -> {
            if (candidate == 2) {
                return started.join() + 1;
            }
            try {
                started.complete(1);
                return Blocking.await(new CompletableFuture<Integer>());
            } finally {
                interrupted.complete(Thread.currentThread().isInterrupted());
            }
        });
        assertThat(result).isEqualTo(2);
        assertThat(interrupted.join()).isTrue();
        assertThat(scheduler.getHealth().isPenalized(1)).isTrue();
        assertThat(scheduler.getHealth().isPenalized(2)).isFalse();
    }

    @Test
    void triesTheNextCandidateOnlyAfterARetryableFailure() {
        assertThat(callWithFirstFailure(ErrorCode.UNAVAILABLE)).isEqualTo(2);
        assertThatThrownBy(() -> callWithFirstFailure(ErrorCode.SYNTAX_ERROR)).hasMessage("first failed");
    }

    private int callWithFirstFailure(ErrorCode code) {
        return scheduler.callAnyWorker(List.of(1, 2), NEVER, candidate -> {
            if (candidate == 1) {
                throw new ArimadbException(code, "first failed");
            }
            return candidate;
        });
    }
}
