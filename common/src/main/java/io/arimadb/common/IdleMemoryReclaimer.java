package io.arimadb.common;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Has idle work return its memory to a {@link MemoryBudget}. Work that continues must then read or allocate again, so the
 * idle timeout is short only while the budget is under pressure (journal/memory-budget.md). Thread-safe.
 */
public final class IdleMemoryReclaimer implements AutoCloseable {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration IDLE_TIMEOUT_UNDER_PRESSURE = Duration.ofMillis(200);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final MemoryBudget budget;
    private final Map<Timer, Long> startNanosByTimer = new ConcurrentHashMap<>();
    private final BackgroundLoop loop;

    /** Measures for how long one piece of work has been idle. */
    public final class Timer {
        private final GuardedTask releaseTask;
        private final LongSupplier ownBytes;

        private Timer(GuardedTask releaseTask, LongSupplier ownBytes) {
            this.ownBytes = ownBytes;
            this.releaseTask = releaseTask;
        }

        /** Marks the work as idle from now on. */
        public void start() {
            startNanosByTimer.put(this, System.nanoTime());
        }

        /** Marks the work as running or ended. A release that is already due may still follow. */
        public void stop() {
            startNanosByTimer.remove(this);
        }
    }

    public IdleMemoryReclaimer(MemoryBudget budget) {
        this.budget = budget;
        loop = BackgroundLoop.start("idle-memory-reclaimer", POLL_INTERVAL, this::expireTimers);
    }

    /** Returns a stopped timer. At each expiry it stops, and {@code releaseAction} runs on a thread of its own. */
    public Timer createTimer(GuardedTask.Action releaseAction) {
        return createTimer(releaseAction, () -> 0);
    }

    /** As {@link #createTimer(GuardedTask.Action)}, for work whose {@code ownBytes} alone must not shorten its timeout. */
    public Timer createTimer(GuardedTask.Action releaseAction, LongSupplier ownBytes) {
        return new Timer(new GuardedTask("release idle memory", releaseAction), ownBytes);
    }

    @Override
    public void close() {
        loop.close();
    }

    private void expireTimers() {
        startNanosByTimer.forEach((timer, startNanos) -> {
            boolean isUnderPressure = budget.isUnderPressure(timer.ownBytes.getAsLong());
            long timeoutNanos = (isUnderPressure ? IDLE_TIMEOUT_UNDER_PRESSURE : IDLE_TIMEOUT).toNanos();
            if (System.nanoTime() - startNanos > timeoutNanos && startNanosByTimer.remove(timer, startNanos)) {
                Thread.startVirtualThread(timer.releaseTask::tryRun);
            }
        });
    }
}
