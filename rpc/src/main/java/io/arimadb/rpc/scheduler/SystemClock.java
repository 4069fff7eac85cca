package io.arimadb.rpc.scheduler;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.ListeningScheduledExecutorService;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Runnables;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Real time. One thread serves all timers of the process. */
public final class SystemClock implements Clock {
    public static final Clock INSTANCE = new SystemClock();

    private final ListeningScheduledExecutorService timers;

    private SystemClock() {
        ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name("timer").factory());
        executor.setRemoveOnCancelPolicy(true);
        timers = MoreExecutors.listeningDecorator(executor);
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public ListenableFuture<?> startTimer(long delayNanos) {
        return timers.schedule(Runnables.doNothing(), delayNanos, TimeUnit.NANOSECONDS);
    }
}
