package io.arimadb.coordinator.layout;

import com.google.common.collect.Comparators;
import io.arimadb.common.Blocking;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.KeyedSemaphore;
import io.arimadb.common.Memo;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.MemoryBudget.Reservation;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.summary.SeriesSummary;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * What one open series takes of the coordinator's memory budget (journal/fit-memory.md). Thread-safe.
 *
 * <p><i>Held</i> memory, the chunks' records and the statistics, is reserved until the series is closed. <i>Transient</i>
 * memory is reserved for one step that waits for no other memory. The two have separate shares, apart from that of the owner's sessions,
 * so neither waits for an open transaction, and a step never waits for
 * memory that only the end of its own search would release.
 */
final class SeriesMemory implements AutoCloseable {
    /** A chunk's entry in the registry, its description and its elements in a sequence. */
    private static final long HELD_BYTES_PER_CHUNK = 3072;

    /** Smaller steps must not queue behind large ones, so they are charged without waiting. */
    private static final long MIN_QUEUED_BYTES = 1 << 20;

    /** Queued work waits only for work that is running, so this is a safeguard. */
    private static final Duration QUEUE_TIMEOUT = Duration.ofHours(1);

    /** A step above {@link #getMaxStepBytes} may not fit beside its own series and the caches, however long it waits. */
    private static final Duration MAX_LARGE_STEP_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration ADMISSION_POLL_INTERVAL = Duration.ofMillis(20);
    private static final ScopedValue<Boolean> IN_STEP = ScopedValue.newInstance();

    private final MemoryBudget budget;
    private final BudgetedCache cache;
    private final UserIdentity owner;
    private final Duration growthTimeout;
    private final Reservation held;
    private final Map<Object, Memo<Object>> statistics = new ConcurrentHashMap<>();
    private final Semaphore growthLock = new Semaphore(1);
    private final AtomicLong smallStepBytes = new AtomicLong();
    /** Keeps the peak of {@link #smallStepBytes}, so that a fit's thousands of steps rarely take the budget's lock. */
    private final Reservation smallStepPeak;

    private long usedBytes;
    private boolean isClosed;

    /**
     * @param cache shares statistics between the searches of identical series
     * @param growthTimeout how long an admitted series waits for more held memory before its fit fails
     */
    SeriesMemory(MemoryBudget budget, BudgetedCache cache, UserIdentity owner, Duration growthTimeout) {
        this.budget = budget;
        this.cache = cache;
        this.owner = owner;
        this.growthTimeout = growthTimeout;
        held = budget.openReservation(new ShareKey(owner, "series"), "a series with its summaries");
        smallStepPeak = budget.openReservation("(small steps)", "the small steps of a series");
    }

    /**
     * Waits, holding nothing, until the chunks and the longest summary fit in half of the owner's share. The other half is
     * left to admitted series that turn out to need more.
     *
     * @param queues has one permit for each owner. It admits an owner's series in order, or short ones would starve a long one
     */
    void waitForAdmission(KeyedSemaphore<UserIdentity> queues, long rowCount, int chunkCount, Runnable waitListener) {
        long expectedBytes = chunkCount * HELD_BYTES_PER_CHUNK
                + SeriesSummary.estimateBytes(Math.min(rowCount, SeriesSummary.LEVELS.getLast()));
        long byteCount = Math.min(expectedBytes, getMaxStepBytes());
        long deadlineNanos = System.nanoTime() + QUEUE_TIMEOUT.toNanos();
        Semaphore queue = queues.getSemaphore(owner);
        if (queue.availablePermits() == 0) {
            waitListener.run();
        }
        Blocking.acquire(queue, 1);
        try {
            while (!held.tryResize(byteCount)) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    held.resize(byteCount, Duration.ZERO);
                }
                waitListener.run();
                Blocking.sleep(ADMISSION_POLL_INTERVAL);
            }
        } finally {
            queue.release();
        }
    }

    void holdChunks(int chunkCount) {
        holdBytes(chunkCount * HELD_BYTES_PER_CHUNK);
    }

    /** Keeps the statistic until this series is closed, even if the shared cache evicts it. */
    Object getStatistic(SeriesVersion series, StatisticKey key, Supplier<?> computation) {
        Object sharedKey = new CacheKey(series, key);
        return statistics.computeIfAbsent(sharedKey, _ -> new Memo<>()).get(() -> {
            holdBytes(key.estimateBytes());
            return cache.getValue(sharedKey, key.estimateBytes(), computation);
        });
    }

    /** Evicts the statistics of the series that can no longer be opened. */
    static void removeObsoleteStatistics(BudgetedCache cache) {
        Map<SeriesVersion, Boolean> isObsoleteBySeries = new HashMap<>();
        cache.removeValues(key -> key instanceof CacheKey cacheKey
                && isObsoleteBySeries.computeIfAbsent(cacheKey.series, SeriesVersion::isObsolete));
    }

    BudgetedCache getSharedCache() {
        return cache;
    }

    /** Returns the size of a step that has room even while its owner's share of held memory is full. */
    long getMaxStepBytes() {
        return budget.getMaxShareBytes() / 4;
    }

    /** Runs a step. A step inside another is covered by that one's reservation. */
    <T> T callWithMemory(String purpose, long byteCount, Supplier<T> action) {
        if (IN_STEP.isBound()) {
            return action.get();
        }
        if (byteCount < MIN_QUEUED_BYTES) {
            return callSmallStep(byteCount, action);
        }
        Duration timeout =
                byteCount <= getMaxStepBytes() ? QUEUE_TIMEOUT : Comparators.min(growthTimeout, MAX_LARGE_STEP_TIMEOUT);
        try (Reservation _ = budget.reserveBytes(new ShareKey(owner, "passes"), purpose, byteCount, timeout)) {
            return ScopedValue.where(IN_STEP, true).call(action::get);
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        statistics.clear();
        held.close();
        smallStepPeak.close();
    }

    private <T> T callSmallStep(long byteCount, Supplier<T> action) {
        long totalBytes = smallStepBytes.addAndGet(byteCount);
        try {
            if (totalBytes > smallStepPeak.getByteCount()) {
                raiseSmallStepPeak(totalBytes);
            }
            return action.get();
        } finally {
            smallStepBytes.addAndGet(-byteCount);
        }
    }

    private synchronized void raiseSmallStepPeak(long byteCount) {
        if (!isClosed) {
            smallStepPeak.forceResize(Math.max(byteCount, smallStepPeak.getByteCount()));
        }
    }

    private void holdBytes(long byteCount) {
        Blocking.acquire(growthLock, 1);
        try {
            if (usedBytes + byteCount > held.getByteCount()) {
                held.resize(usedBytes + byteCount, growthTimeout);
            }
            usedBytes += byteCount;
        } finally {
            growthLock.release();
        }
    }

    private record CacheKey(SeriesVersion series, StatisticKey statistic) {}

    private record ShareKey(UserIdentity owner, String usage) {
        @Override
        public String toString() {
            return "%s (%s)".formatted(owner, usage);
        }
    }
}
