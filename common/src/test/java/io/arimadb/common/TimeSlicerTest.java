package io.arimadb.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class TimeSlicerTest {
    @Test
    void runsOtherKeysWhileComputationsExceedTheThreadCount() {
        CountDownLatch startLatch = new CountDownLatch(4);
        AtomicBoolean isStopped = new AtomicBoolean();
        try (FairExecutor executor = new FairExecutor("test", 1);
                TimeSlicer slicer = new TimeSlicer(executor);
                TaskGroup<Boolean> group = new TaskGroup<>()) {
            for (String key : List.of("a", "a", "b", "c")) {
                group.start(() -> slicer.call(key, () -> {
                    startLatch.countDown();
                    while (!isStopped.get()) {
                        TimeSlicer.yieldIfExpired();
                    }
                    return true;
                }));
            }
            Uninterruptibles.awaitUninterruptibly(startLatch);
            assertThat(executor.call("d", () -> isStopped.compareAndSet(false, true)))
                    .isTrue();
            while (group.getPendingCount() > 0) {
                assertThat(Blocking.await(group.takeFinished())).isTrue();
            }
        }
    }

    @Test
    void interruptsAComputationWhoseCallerIsInterrupted() {
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        CompletableFuture<ErrorCode> failure = new CompletableFuture<>();
        try (FairExecutor executor = new FairExecutor("test", 1);
                TimeSlicer slicer = new TimeSlicer(executor)) {
            try (TaskGroup<Boolean> group = new TaskGroup<>()) {
                group.start(() -> slicer.call("a", () -> {
                    start.complete(true);
                    try {
                        return Blocking.await(new CompletableFuture<Boolean>());
                    } catch (ArimadbException e) {
                        return failure.complete(e.getCode());
                    }
                }));
                Blocking.await(start);
            }
            assertThat(Blocking.await(failure)).isEqualTo(ErrorCode.QUERY_CANCELED);
        }
    }
}
