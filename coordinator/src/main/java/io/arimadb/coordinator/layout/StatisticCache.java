package io.arimadb.coordinator.layout;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.arimadb.common.Blocking;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shares merged statistics, such as lagged products, between the searches of identical series. Thread-safe. */
final class StatisticCache {
    private static final int MAX_ENTRY_COUNT = 500;

    private final LoadingCache<Key, Entry> entries =
            Caffeine.newBuilder().maximumSize(MAX_ENTRY_COUNT).build(_ -> new Entry());

    /** If a computation fails or is canceled, the next waiting caller runs its own. */
    Object getStatistic(long seriesDigest, Object key, Supplier<?> computation) {
        Entry entry = entries.get(new Key(seriesDigest, key));
        Blocking.acquire(entry.lock, 1);
        try {
            if (entry.value == null) {
                entry.value = computation.get();
            }
            return entry.value;
        } finally {
            entry.lock.release();
        }
    }

    private record Key(long seriesDigest, Object statistic) {}

    private static final class Entry {
        final Semaphore lock = new Semaphore(1);

        @Nullable
        Object value;
    }
}
