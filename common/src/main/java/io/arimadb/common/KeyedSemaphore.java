package io.arimadb.common;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.concurrent.Semaphore;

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
}
