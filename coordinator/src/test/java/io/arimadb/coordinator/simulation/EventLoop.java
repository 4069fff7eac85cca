package io.arimadb.coordinator.simulation;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.arimadb.rpc.scheduler.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Virtual time and all threads of a simulation. One thread runs at a time, so the seed alone determines their order.
 *
 * <p>An event that blocks keeps its thread, and a new thread runs the following events. A later event hands control back
 * when the result has arrived. An interrupted thread notices its interruption only then.
 */
final class EventLoop implements Clock, Executor, AutoCloseable {
    private static final int MAX_THREAD_START_NANOS = 100_000;
    private static final Duration DRIVER_WAIT_TIMEOUT = Duration.ofHours(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
    private final Random random;
    private final boolean areTimersLost;
    private final Thread driverThread = Thread.currentThread();
    private final Semaphore driverPermit = new Semaphore(0);
    private final Set<Semaphore> blockedThreadPermits = new LinkedHashSet<>();
    private BooleanSupplier stopCondition;
    private Semaphore nextThreadPermit;
    private boolean isClosed;
    private long nowNanos;
    private long eventCount;
    private long traceDigest;
    private AssertionError firstViolation;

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
    public void advanceUntilDone(ListenableFuture<?> future) {
        if (future.isDone()) {
            return;
        }
        if (Thread.currentThread().equals(driverThread)) {
            check(runUntil(future::isDone, DRIVER_WAIT_TIMEOUT), "progress", "a blocking call never returned");
            throwFirstViolation();
            return;
        }
        if (!isClosed && !Thread.currentThread().isInterrupted()) {
            Semaphore permit = new Semaphore(0);
            blockedThreadPermits.add(permit);
            future.addListener(() -> nextThreadPermit = permit, this);
            Thread.startVirtualThread(this::runEvents);
            permit.acquireUninterruptibly();
            blockedThreadPermits.remove(permit);
        }
        if (isClosed) {
            Thread.currentThread().interrupt();
        }
    }

    /** Ends the blocked threads by interrupting them, one at a time. */
    @Override
    public void close() {
        isClosed = true;
        for (Semaphore permit : List.copyOf(blockedThreadPermits)) {
            permit.release();
            driverPermit.acquireUninterruptibly();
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
        stopCondition = () -> nowNanos >= endNanos || condition.getAsBoolean();
        Thread.startVirtualThread(this::runEvents);
        driverPermit.acquireUninterruptibly();
        throwFirstViolation();
        return condition.getAsBoolean();
    }

    /** As {@link #runUntil}, for a {@code condition} that is too expensive to evaluate after each event. */
    boolean pollUntil(BooleanSupplier condition, Duration timeout) {
        long endNanos = nowNanos + timeout.toNanos();
        while (nowNanos < endNanos && !condition.getAsBoolean()) {
            runFor(POLL_INTERVAL);
        }
        return condition.getAsBoolean();
    }

    void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Records a violation, since the production code on the stack could catch an exception. */
    @FormatMethod
    void check(boolean condition, String invariant, @FormatString String format, Object... arguments) {
        if (!condition && firstViolation == null) {
            firstViolation = new AssertionError(
                    "%s violated at %.3f s: %s".formatted(invariant, nowNanos / 1e9, String.format(format, arguments)));
        }
    }

    void throwFirstViolation() {
        if (firstViolation != null) {
            throw firstViolation;
        }
    }

    void addToTrace(long value) {
        traceDigest = 1_000_003 * traceDigest + value;
    }

    /** Returns a digest of the time and order of all events, and of the traced values. */
    long getTraceDigest() {
        return traceDigest;
    }

    /** Runs events until one resumes a blocked thread, or control returns to the driver. */
    private void runEvents() {
        try {
            while (!isClosed && nextThreadPermit == null && firstViolation == null && !stopCondition.getAsBoolean()) {
                Event event = events.remove();
                nowNanos = event.timeNanos;
                addToTrace(nowNanos ^ event.sequence);
                event.action.run();
                var _ = Thread.interrupted();
            }
        } catch (RuntimeException | Error e) {
            firstViolation = Objects.requireNonNullElse(firstViolation, new AssertionError("an event failed: " + e, e));
        }
        Semaphore permit = Objects.requireNonNullElse(nextThreadPermit, driverPermit);
        nextThreadPermit = null;
        permit.release();
    }
}
