package io.arimadb.rpc.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.rpc.RpcCalls;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** One call that takes an hour of virtual time, under a timeout of a minute. */
class StallTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Duration CALL_DURATION = Duration.ofHours(1);

    private final VirtualClock clock = new VirtualClock();
    private final Scheduler scheduler = new Scheduler(clock, new Random(1), clock.events::add, RpcCalls::toException);
    private final List<String> reports = new ArrayList<>();
    private final RetryPolicy policy = RetryPolicy.withBackoff(ArimadbException::isRetryable, TIMEOUT)
            .withListener(new RetryPolicy.OutageListener() {
                @Override
                public void onFailure(ArimadbException failure) {
                    reports.add(failure.getMessage());
                }
            });

    @Test
    void callWithoutActivityIsReportedAndTimesOut() {
        assertThatThrownBy(() -> scheduler.runJob(new LongJob(() -> 7), policy))
                .hasMessageContaining("worker 1 is not advancing");

        assertThat(reports).isNotEmpty();
        assertThat(Duration.ofNanos(clock.getNanos())).isBetween(TIMEOUT, TIMEOUT.plusSeconds(10));
    }

    @Test
    void callWhoseWorkerComputesOutlastsTheTimeout() {
        scheduler.runJob(new LongJob(clock::getNanos), policy);

        assertThat(reports).isEmpty();
        assertThat(Duration.ofNanos(clock.getNanos())).isEqualTo(CALL_DURATION);
    }

    private final class LongJob implements Job, Attempt<Boolean> {
        private final LongSupplier marker;
        private boolean isDone;

        LongJob(LongSupplier marker) {
            this.marker = marker;
        }

        @Override
        public int getTaskCount() {
            return 1;
        }

        @Override
        public boolean detectsStalls() {
            return true;
        }

        @Override
        public boolean isDone(int taskIndex) {
            return isDone;
        }

        @Override
        public List<? extends Attempt<?>> assignTasks(List<Integer> taskIndexes, JobState state) {
            return List.of(this);
        }

        @Override
        public int getWorkerId() {
            return 1;
        }

        @Override
        public List<Integer> getTaskIndexes() {
            return List.of(0);
        }

        @Override
        public ListenableFuture<Boolean> startCall() {
            return clock.startTimer(CALL_DURATION.toNanos());
        }

        @Override
        public void acceptResult(Boolean result, long elapsedNanos) {
            isDone = true;
        }

        @Override
        public Optional<ListenableFuture<Long>> startActivityProbe() {
            return Optional.of(Futures.immediateFuture(marker.getAsLong()));
        }

        @Override
        public long getHedgeDelayNanos(long elapsedNanos) {
            return NO_HEDGE;
        }
    }

    private static final class VirtualClock implements Clock {
        final Queue<Runnable> events = new ArrayDeque<>();
        private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::expiryNanos));
        private long nowNanos;

        private record Timer(long expiryNanos, SettableFuture<Boolean> expiry) {}

        @Override
        public long getNanos() {
            return nowNanos;
        }

        @Override
        public ListenableFuture<Boolean> startTimer(long delayNanos) {
            Timer timer = new Timer(nowNanos + delayNanos, SettableFuture.create());
            timers.add(timer);
            return timer.expiry;
        }

        @Override
        public void advanceUntilDone(ListenableFuture<?> future) {
            while (!future.isDone()) {
                if (events.isEmpty()) {
                    Timer timer = timers.remove();
                    nowNanos = timer.expiryNanos;
                    timer.expiry.set(true);
                } else {
                    events.remove().run();
                }
            }
        }
    }
}
