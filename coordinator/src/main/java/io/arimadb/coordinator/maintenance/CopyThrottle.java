package io.arimadb.coordinator.maintenance;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Limits the bytes that each worker receives in copies that are not urgent, while searches run. Thread-safe. */
final class CopyThrottle {
    static final long BUSY_BYTES_PER_SECOND = 4 << 20;

    /** Covers the time between two rounds of repair. */
    private static final Duration MAX_BURST = Duration.ofSeconds(1);

    private final Ticker ticker;
    private final BooleanSupplier hasSearches;
    private final Map<Integer, Long> nextCopyNanosByWorker = new HashMap<>();

    CopyThrottle(Ticker ticker, BooleanSupplier hasSearches) {
        this.ticker = ticker;
        this.hasSearches = hasSearches;
    }

    /** Returns whether a copy of {@code byteCount} to {@code workerId} may start now, and if so counts it. */
    synchronized boolean tryAcquire(int workerId, long byteCount) {
        if (!hasSearches.getAsBoolean()) {
            return true;
        }
        long nowNanos = ticker.read();
        long startNanos =
                Math.max(nextCopyNanosByWorker.getOrDefault(workerId, Long.MIN_VALUE), nowNanos - MAX_BURST.toNanos());
        if (startNanos > nowNanos) {
            return false;
        }
        nextCopyNanosByWorker.put(workerId, startNanos + TimeUnit.SECONDS.toNanos(byteCount) / BUSY_BYTES_PER_SECOND);
        return true;
    }
}
