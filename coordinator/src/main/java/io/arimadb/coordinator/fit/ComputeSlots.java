package io.arimadb.coordinator.fit;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.arimadb.common.Blocking;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the long computations that each user runs at once on the leader. They stay on their callers' platform threads, so
 * an interruption cancels them, and the operating system shares the cores equally among the users who fill their slots.
 */
final class ComputeSlots {
    private final LoadingCache<String, Semaphore> slotsByUser;

    ComputeSlots(int slotCountPerUser) {
        slotsByUser = CacheBuilder.newBuilder()
                .weakValues()
                .build(CacheLoader.from(() -> new Semaphore(slotCountPerUser, true)));
    }

    /** Waits behind the earlier calls of {@code userName}. The caller must hold no memory reservation. */
    <T> T callWithSlot(String userName, Supplier<T> computation) {
        Semaphore slots = slotsByUser.getUnchecked(userName);
        Blocking.acquire(slots, 1);
        try {
            return computation.get();
        } finally {
            slots.release();
        }
    }
}
