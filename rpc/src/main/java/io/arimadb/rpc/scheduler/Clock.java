package io.arimadb.rpc.scheduler;

import com.google.common.util.concurrent.ListenableFuture;

/** Monotonic time and timers, which a simulation replaces. Thread-safe. */
public interface Clock {
    /** Returns nanoseconds since an arbitrary origin. */
    long getNanos();

    /** Returns a future that succeeds after {@code delayNanos}, unless it is canceled. Its listeners must not block. */
    ListenableFuture<?> startTimer(long delayNanos);

    /** Is called before a thread waits for {@code future}. Virtual time, unlike real time, must then be advanced. */
    default void advanceUntilDone(ListenableFuture<?> future) {}
}
