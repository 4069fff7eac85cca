package io.arimadb.coordinator.simulation;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.arimadb.rpc.scheduler.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/**
 * Virtual time and all threads of a simulation, on one real thread.
 *
 * <p>Code that blocks runs further events within its own call until its result arrives. If one of those blocks too, the
 * first resumes only after it, as a thread that was descheduled would.
 */
final class EventLoop implements Clock, Executor {
    private static final int MAX_THREAD_START_NANOS = 100_000;
    private static final long TIME_LIMIT_NANOS = Duration.ofHours(1).toNanos();

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
    private final Random random;
    private final boolean areTimersLost;
    private long nowNanos;
    private long eventCount;
    private long traceDigest;
    private String firstViolation;

    private record Event(long timeNanos, long sequence, Runnable action) {}

    EventLoop(Random random, boolean areTimersLost) {
        this.areTimersLost = areTimersLost;
        this.random = random;
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public ListenableFuture<?> startTimer(long delayNanos) {
        SettableFuture<Boolean> timer = SettableFuture.create();
        if (delayNanos == 0 || !areTimersLost) {
            schedule(delayNanos, () -> timer.set(true));
        }
        return timer;
    }

    /** The random delay varies the order of concurrent tasks. */
    @Override
    public void execute(Runnable task) {
        schedule(random.nextInt(MAX_THREAD_START_NANOS), task);
    }

    @Override
    public void advanceUntilDone(Future<?> future) {
        while (!future.isDone()) {
            if (events.isEmpty() || nowNanos > TIME_LIMIT_NANOS) {
                check(false, "progress", "a blocking call never returned");
                throw new IllegalStateException(firstViolation);
            }
            runNextEvent();
        }
    }

    void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, action));
    }

    /** Returns a duration of up to {@code maximum}, as likely to be in one decade as in another of the top three. */
    long drawNanos(Duration maximum) {
        return (long) (maximum.toNanos() * StrictMath.pow(1000, -random.nextDouble()));
    }

    /** Returns whether {@code condition} came to hold within {@code timeout}. Throws the first violation. */
    boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long endNanos = nowNanos + timeout.toNanos();
        schedule(timeout.toNanos(), () -> {});
        while (firstViolation == null && nowNanos < endNanos && !condition.getAsBoolean()) {
            runNextEvent();
        }
        throwFirstViolation();
        return condition.getAsBoolean();
    }

    void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Records a violation, since the production code on the stack could catch an exception. */
    @FormatMethod
    void check(boolean condition, String invariant, @FormatString String format, Object... arguments) {
        if (!condition && firstViolation == null) {
            firstViolation =
                    "%s violated at %.3f s: %s".formatted(invariant, nowNanos / 1e9, String.format(format, arguments));
        }
    }

    void throwFirstViolation() {
        if (firstViolation != null) {
            throw new AssertionError(firstViolation);
        }
    }

    void addToTrace(long value) {
        traceDigest = 1_000_003 * traceDigest + value;
    }

    /** Returns a digest of the time and order of all events, and of the traced values. */
    long getTraceDigest() {
        return traceDigest;
    }

    private void runNextEvent() {
        Event event = events.remove();
        nowNanos = event.timeNanos;
        addToTrace(nowNanos ^ event.sequence);
        event.action.run();
        // Canceling a blocked task interrupts this thread. The task then runs to its end, as if it ignored that.
        var _ = Thread.interrupted();
    }
}
