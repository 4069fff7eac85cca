package io.arimadb.coordinator.catalog.raft;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent requests share an asynchronous call. A request never joins a call that has already started, whose result could be
 * outdated: those that arrive during one call share the next. Thread-safe.
 */
final class CallCoalescer<T> {
    /** A call that has taken longer, as with a paused peer, is overtaken by the next request. */
    static final Duration MAX_DELAY = Duration.ofMillis(40);

    private final Supplier<CompletableFuture<T>> callFactory;
    private final Executor executor;
    private final LongSupplier nanoClock;
    private @Nullable CompletableFuture<T> running;
    private @Nullable CompletableFuture<T> queued;
    private long startNanos;

    /** {@code executor} starts the queued calls, since {@code callFactory} may block. */
    CallCoalescer(Supplier<CompletableFuture<T>> callFactory, Executor executor, LongSupplier nanoClock) {
        this.callFactory = callFactory;
        this.executor = executor;
        this.nanoClock = nanoClock;
    }

    /** Returns the shared result of a call that starts after this request. Do not cancel it. */
    CompletableFuture<T> requestCall() {
        CompletableFuture<T> result;
        synchronized (this) {
            if (queued == null) {
                queued = new CompletableFuture<>();
            }
            if (running != null && nanoClock.getAsLong() - startNanos < MAX_DELAY.toNanos()) {
                return queued;
            }
            result = promoteCall(queued);
        }
        startCall(result);
        return result;
    }

    private CompletableFuture<T> promoteCall(CompletableFuture<T> result) {
        running = result;
        queued = null;
        startNanos = nanoClock.getAsLong();
        return result;
    }

    private void startCall(CompletableFuture<T> result) {
        var _ = CompletableFuture.completedFuture(callFactory)
                .thenCompose(Supplier::get)
                .whenComplete((value, failure) -> {
                    try {
                        startQueuedCall(result);
                    } finally {
                        var _ = failure == null ? result.complete(value) : result.completeExceptionally(failure);
                    }
                });
    }

    @SuppressWarnings("ReferenceEquality") // Futures have no other identity.
    private synchronized void startQueuedCall(CompletableFuture<T> ended) {
        if (running == ended) {
            running = null;
            if (queued != null) {
                CompletableFuture<T> next = promoteCall(queued);
                executor.execute(() -> startCall(next));
            }
        }
    }
}
