package io.arimadb.common;

import com.google.common.util.concurrent.Futures;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs long computations in the turns of a {@link FairExecutor}, whose threads they would otherwise hold for minutes. A computation
 * has a thread of its own. A turn is a task that only waits, for a time slice or until the computation ends. It expires even if
 * the computation is blocked, so computations may wait for each other. Thread-safe.
 */
public final class TimeSlicer implements AutoCloseable {
    private static final Duration SLICE_DURATION = Duration.ofMillis(10);
    private static final ScopedValue<Computation> CURRENT_COMPUTATION = ScopedValue.newInstance();

    private final FairExecutor executor;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("sliced-", 0).daemon().factory());
    private final Set<Computation> computations = ConcurrentHashMap.newKeySet();

    public TimeSlicer(FairExecutor executor) {
        this.executor = executor;
    }

    /** Runs {@code action}, which must use no channel, and waits for it. An interruption of the caller interrupts it. */
    public <T> T call(Object queueKey, Supplier<T> action) {
        return Blocking.awaitOrCancel(threads.submit(() -> {
            Computation computation = new Computation(queueKey);
            computations.add(computation);
            try {
                computation.waitForTurn();
                return ScopedValue.where(CURRENT_COMPUTATION, computation).call(action::get);
            } finally {
                computation.end.countDown();
                computations.remove(computation);
            }
        }));
    }

    /** Returns once the current computation has a turn. It should hold nothing that other queue keys wait for. */
    public static void yieldIfExpired() {
        if (CURRENT_COMPUTATION.isBound() && CURRENT_COMPUTATION.get().turn.isDone()) {
            CURRENT_COMPUTATION.get().waitForTurn();
        }
    }

    /** Lets a long loop respond to cancellation, and to the expiry of its turn if it has one. */
    public static void checkInterruptedAndYield() {
        Blocking.checkInterrupted();
        yieldIfExpired();
    }

    /** Returns a number that stays the same only while the work of {@code queueKey}, or all work, is blocked. */
    public long sumProcessorNanos(Object queueKey) {
        return executor.sumProcessorNanos(queueKey)
                + computations.stream()
                        .filter(computation -> computation.queueKey.equals(queueKey))
                        .mapToLong(computation ->
                                ManagementFactory.getThreadMXBean().getThreadCpuTime(computation.threadId))
                        .sum();
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private final class Computation {
        private final Object queueKey;
        private final long threadId = Thread.currentThread().threadId();
        private final CountDownLatch end = new CountDownLatch(1);
        private Future<?> turn = Futures.immediateVoidFuture();

        Computation(Object queueKey) {
            this.queueKey = queueKey;
        }

        void waitForTurn() {
            CompletableFuture<Boolean> start = new CompletableFuture<>();
            CompletableFuture<Boolean> task = executor.submit(
                    queueKey, () -> start.complete(true) && end.await(SLICE_DURATION.toNanos(), TimeUnit.NANOSECONDS));
            turn = task;
            Blocking.await(CompletableFuture.anyOf(start, task));
        }
    }
}
