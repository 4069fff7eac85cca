package io.arimadb.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
    @Test
    void processorTimeOfABlockedKeyStaysTheSame() {
        CompletableFuture<Thread> blockedThread = new CompletableFuture<>();
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try (FairExecutor threads = new FairExecutor("test", 2)) {
            var blocked =
                    threads.submit("stalled", () -> blockedThread.complete(Thread.currentThread()) && release.join());
            await().atMost(Duration.ofMinutes(2)).until(() -> {
                long stalledNanos = threads.sumProcessorNanos("stalled");
                long queuedNanos = threads.sumProcessorNanos("queued");
                threads.call("other", () -> BigInteger.TEN.pow(100_000));
                return blockedThread.isDone()
                        && threads.sumProcessorNanos("stalled") == stalledNanos
                        && threads.sumProcessorNanos("queued") > queuedNanos;
            });
            release.complete(true);
            assertThat(blocked.join()).isTrue();
        }
    }

    @Test
    void cancellationInterruptsOnlyTheCancelablePartOfATask() {
        var started = new CompletableFuture<Boolean>();
        var isInterruptedAfterwards = new CompletableFuture<Boolean>();
        try (var executor = new FairExecutor("test", 1)) {
            var task = executor.submit("search", () -> {
                try {
                    FairExecutor.runCancelably(() -> {
                        started.complete(true);
                        Blocking.sleep(Duration.ofDays(1));
                    });
                    return true;
                } finally {
                    isInterruptedAfterwards.complete(Thread.currentThread().isInterrupted());
                }
            });
            started.join();

            task.cancel(false);

            assertThat(isInterruptedAfterwards)
                    .succeedsWithin(Duration.ofMinutes(2))
                    .isEqualTo(false);
        }
    }

    @Test
    void batchTasksLeaveAThreadFreeAndYieldToQueuedInteractiveTasks() {
        var release = new CompletableFuture<Boolean>();
        var runningCount = new AtomicInteger();
        try (var executor = new FairExecutor("test", 2)) {
            var batchTasks = IntStream.range(0, 6)
                    .mapToObj(index -> executor.submit(
                            Priority.BATCH.toQueueKey("table " + index),
                            () -> runningCount.incrementAndGet() > 0 && release.join()))
                    .toList();
            await().atMost(Duration.ofMinutes(2)).until(() -> runningCount.get() == 2);

            assertThat(executor.callAll("analyst", Collections.nCopies(20, runningCount::get)))
                    .containsOnly(2);

            release.complete(true);
            assertThat(batchTasks).allMatch(CompletableFuture::join);
        }
    }

    @Test
    void batchTaskIsNotStarvedByInteractiveOnes() {
        try (var executor = new FairExecutor("test", 1)) {
            var batchTasks = new ArrayList<CompletableFuture<Boolean>>();
            var stop = new CompletableFuture<Boolean>();
            for (int index = 0; index < 4; index++) {
                submitUntilStopped(executor, "analyst " + index, stop);
            }
            IntStream.range(0, 3)
                    .forEach(_ -> batchTasks.add(executor.submit(Priority.BATCH.toQueueKey("nightly"), () -> true)));

            assertThat(batchTasks).allSatisfy(task -> assertThat(task).succeedsWithin(Duration.ofMinutes(2)));
            stop.complete(true);
        }
    }

    /** Each task queues its successor before it ends, so the queue is never empty. */
    private static void submitUntilStopped(FairExecutor executor, String queueKey, Future<?> stop) {
        if (!stop.isDone()) {
            var _ = executor.submit(queueKey, Executors.callable(() -> submitUntilStopped(executor, queueKey, stop)));
        }
    }

    @Test
    void aNewKeyOvertakesABacklogAndCanceledTasksDoNotRun() {
        List<String> executed = new ArrayList<>();
        var started = new CompletableFuture<Boolean>();
        var release = new CompletableFuture<Boolean>();
        try (var executor = new FairExecutor("test", 1)) {
            var first = executor.submit("long", () -> started.complete(true) && release.join());
            started.join();
            executor.submit("long", () -> executed.add("canceled")).cancel(false);
            var second = executor.submit("long", () -> executed.add("long"));
            var third = executor.submit("short", () -> executed.add("short"));
            third.join();
            release.complete(true);
            CompletableFuture.allOf(first, second, third).join();
        }
        assertThat(executed).containsExactly("short", "long");
    }
}
