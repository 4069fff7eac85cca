package io.arimadb.common;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A fair semaphore for each key, such as a user. A key takes no memory while nobody uses it. Thread-safe. */
public final class KeyedSemaphore<K> {
    private final LoadingCache<K, Semaphore> semaphores;

    public KeyedSemaphore(int permitCount) {
        semaphores =
                CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Semaphore(permitCount, true)));
    }

    /** Returns {@code key}'s semaphore, which stays the same while it is referenced. */
    public Semaphore getSemaphore(K key) {
        return semaphores.getUnchecked(key);
    }

    /**
     * Waits for a permit that is released when it is closed, or after {@code timeout}. So its holder may block on
     * anything, even on a thread that waits here, without a deadlock.
     */
    public Permit acquireExpiringPermit(K key, Duration timeout) {
        Semaphore semaphore = getSemaphore(key);
        Blocking.acquire(semaphore, 1);
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        var _ = release.completeOnTimeout(true, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .thenRun(semaphore::release);
        return () -> release.complete(true);
    }

    /** Closing it again, or after its timeout, has no effect. */
    public interface Permit extends AutoCloseable {
        @Override
        void close();
    }
}
