package io.arimadb.coordinator.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.rpc.scheduler.SystemClock;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SortedRangesTest {
    private static final Duration TIMEOUT = Duration.ofMillis(1);

    private final Scheduler scheduler =
            new Scheduler(SystemClock.INSTANCE, new Random(0), Thread::startVirtualThread, RpcCalls::toException);
    private final SettableFuture<Boolean> sortEnd = SettableFuture.create();
    private final AtomicInteger sortedCount = new AtomicInteger();

    @Test
    void waitsBeyondTheTimeoutForASortThatAdvances() {
        SortedRanges.waitWhileAdvancing(scheduler, sortEnd, TIMEOUT, () -> {
            if (sortedCount.get() == 20) {
                sortEnd.set(true);
            }
            return sortedCount.incrementAndGet();
        });
        assertThat(sortEnd.resultNow()).isTrue();
    }

    @Test
    void leavesASortThatHasStopped() {
        SortedRanges.waitWhileAdvancing(scheduler, sortEnd, TIMEOUT, () -> Math.min(5, sortedCount.incrementAndGet()));
        assertThat(sortEnd).isNotDone();
    }
}
