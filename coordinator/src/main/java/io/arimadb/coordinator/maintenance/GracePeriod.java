package io.arimadb.coordinator.maintenance;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the keys for which a condition has held without interruption for a duration. */
final class GracePeriod<K> {
    private final Ticker ticker;
    private final Duration duration;
    private final Map<K, Long> startNanos = new HashMap<>();

    GracePeriod(Ticker ticker, Duration duration) {
        this.ticker = ticker;
        this.duration = duration;
    }

    /** Takes the keys for which the condition holds now, and returns those whose grace period has expired. */
    Set<K> updateKeys(Collection<K> keys) {
        long nowNanos = ticker.read();
        startNanos.keySet().retainAll(new HashSet<>(keys));
        keys.forEach(key -> startNanos.putIfAbsent(key, nowNanos));
        return new HashSet<>(Maps.filterValues(startNanos, start -> nowNanos - start >= duration.toNanos())
                .keySet());
    }
}
