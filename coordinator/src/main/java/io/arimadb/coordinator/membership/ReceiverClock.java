package io.arimadb.coordinator.membership;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures the time during which this coordinator could receive heartbeats. It advances on the platform thread that
 * handles them, so a garbage collection, a suspended process or a blocked handler stops both. Thread-safe.
 */
final class ReceiverClock implements AutoCloseable {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    /** The most that one tick adds. The rest of a longer interval was a pause. */
    private static final Duration MAX_TICK = Duration.ofMillis(500);
    /** Well below the keepalive timeout, after which peers close their connections to a paused process. */
    private static final Duration LONG_PAUSE = Duration.ofSeconds(5);

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("heartbeat-receiver").factory());
    private final LongSupplier nanoClock;
    private long lastTickNanos;
    private volatile long elapsedNanos;
    private long longPauseEndNanos = Long.MIN_VALUE;

    ReceiverClock(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        lastTickNanos = nanoClock.getAsLong();
        var _ = executor.scheduleWithFixedDelay(this::advanceTime, 0, TICK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    }

    Executor getExecutor() {
        return executor;
    }

    long getElapsedNanos() {
        return elapsedNanos;
    }

    /** Returns whether a pause that can break connections ended less than {@code window} ago. */
    synchronized boolean hasResumedWithin(Duration window) {
        advanceTime();
        return longPauseEndNanos > elapsedNanos - window.toNanos();
    }

    /**
     * Returns the elapsed time at which the last long pause ended: {@link #getElapsedNanos} during one, and {@code Long.MIN_VALUE} before
     * the first. It does not advance the clock, so any thread may call it.
     */
    synchronized long getResumptionNanos() {
        return nanoClock.getAsLong() - lastTickNanos >= LONG_PAUSE.toNanos() ? elapsedNanos : longPauseEndNanos;
    }

    synchronized void advanceTime() {
        long now = nanoClock.getAsLong();
        long intervalNanos = now - lastTickNanos;
        lastTickNanos = now;
        elapsedNanos += Math.min(intervalNanos, MAX_TICK.toNanos());
        if (intervalNanos >= LONG_PAUSE.toNanos()) {
            longPauseEndNanos = elapsedNanos;
        }
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
