package io.arimadb.coordinator.layout;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.arimadb.common.Memo;
import java.util.function.Supplier;

/** Shares merged statistics, such as lagged products, between the searches of identical series. Thread-safe. */
final class StatisticCache {
    private static final int MAX_ENTRY_COUNT = 2000;

    /** The values are soft because the longest summaries take megabytes. */
    private final LoadingCache<Key, Memo<Object>> entries =
            Caffeine.newBuilder().maximumSize(MAX_ENTRY_COUNT).softValues().build(_ -> new Memo<>());

    private record Key(long seriesDigest, Object statistic) {}

    Object getStatistic(long seriesDigest, Object key, Supplier<?> computation) {
        return entries.get(new Key(seriesDigest, key)).get(computation);
    }
}
