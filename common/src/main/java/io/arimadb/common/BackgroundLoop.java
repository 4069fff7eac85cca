package io.arimadb.common;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** A daemon thread that repeats a {@link GuardedTask}. Only {@link #stop} or {@link #close} ends it. */
public final class BackgroundLoop implements AutoCloseable {
    private static final Duration MIN_DELAY_AFTER_FAILURE = Duration.ofMillis(200);

    private final Thread thread;
    private volatile boolean stopped;

    private BackgroundLoop(Thread.Builder builder, String name, Duration delay, GuardedTask.Action action) {
        GuardedTask task = new GuardedTask(name, action);
        thread = builder.name(name).unstarted(() -> repeatTask(task, delay));
    }

    /** Starts a platform thread that waits {@code delay} before each run. It can be zero if {@code action} blocks. */
    public static BackgroundLoop start(String name, Duration delay, GuardedTask.Action action) {
        return new BackgroundLoop(Thread.ofPlatform().daemon(), name, delay, action).startThread();
    }

    /** Like {@link #start}, on a virtual thread. */
    public static BackgroundLoop startVirtual(String name, Duration delay, GuardedTask.Action action) {
        return new BackgroundLoop(Thread.ofVirtual(), name, delay, action).startThread();
    }

    /** Interrupts the current run, and starts no other. It does not wait. */
    public void stop() {
        stopped = true;
        thread.interrupt();
    }

    /** Stops the loop, and waits until the current run has ended. */
    @Override
    public void close() {
        stop();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private BackgroundLoop startThread() {
        thread.start();
        return this;
    }

    private void repeatTask(GuardedTask task, Duration delay) {
        Duration nextDelay = delay;
        while (!stopped) {
            try {
                Thread.sleep(nextDelay);
                nextDelay = task.tryRun() ? delay : Comparators.max(delay, MIN_DELAY_AFTER_FAILURE);
            } catch (InterruptedException _) {
                // The loop condition tells a stop from an interrupt flag that the task left set.
            }
        }
    }
}
