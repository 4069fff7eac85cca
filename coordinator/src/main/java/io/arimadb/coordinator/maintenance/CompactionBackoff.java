package io.arimadb.coordinator.maintenance;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Delays the next attempt at one kind of compaction of a table. An outage is retried soon. A <i>refusal</i> for lack of
 * memory or disk space is likely to repeat, so its delay doubles. Thread-safe.
 */
final class CompactionBackoff {
    static final Duration RETRY_DELAY = Duration.ofSeconds(10);
    static final Duration FIRST_REFUSAL_DELAY = Duration.ofMinutes(1);
    static final Duration MAX_REFUSAL_DELAY = Duration.ofHours(1);

    /** The limit where an attempt is cheap, or where the shortage ends with other work. */
    static final Duration SHORT_REFUSAL_DELAY = Duration.ofMinutes(2);

    private final Ticker ticker;
    private final RandomGenerator random;
    private final Map<Long, Failure> failuresByTableId = new ConcurrentHashMap<>();

    /** {@code lastBlockId} is the highest of the table, and {@code refusalDelay} that of its latest refusal. */
    private record Failure(BlockId lastBlockId, long retryNanos, Duration refusalDelay) {}

    CompactionBackoff(Ticker ticker, RandomGenerator random) {
        this.ticker = ticker;
        this.random = random;
    }

    static boolean isRefusal(ArimadbException failure) {
        return failure.getCode() == ErrorCode.LIMIT_EXCEEDED
                || failure.getCode() == ErrorCode.OUT_OF_MEMORY
                || failure.getCode() == ErrorCode.DISK_FULL;
    }

    /** Rows that have replaced all those of the failed attempt need not wait. */
    boolean isDelayed(TableSnapshot table) {
        Failure failure = failuresByTableId.get(table.id());
        return failure != null
                && failure.retryNanos - ticker.read() > 0
                && !table.blocksById().isEmpty()
                && table.blocksById().firstKey().compareTo(failure.lastBlockId) <= 0;
    }

    void recordFailure(TableSnapshot table, boolean isRefusal, Duration maxRefusalDelay) {
        if (table.blocksById().isEmpty()) {
            return;
        }
        Failure earlier = failuresByTableId.get(table.id());
        Duration refusalDelay = earlier == null ? Duration.ZERO : earlier.refusalDelay;
        long delayNanos = RETRY_DELAY.toNanos();
        if (isRefusal) {
            refusalDelay = Comparators.max(
                    FIRST_REFUSAL_DELAY, Comparators.min(refusalDelay.multipliedBy(2), maxRefusalDelay));
            // Tables that were refused for competing for the same space then take turns.
            delayNanos = refusalDelay.toNanos() + random.nextLong(refusalDelay.toNanos() / 2);
        }
        failuresByTableId.put(
                table.id(), new Failure(table.blocksById().lastKey(), ticker.read() + delayNanos, refusalDelay));
    }

    void resetDelay(TableSnapshot table) {
        failuresByTableId.remove(table.id());
    }

    void removeDroppedTables(CatalogState state) {
        if (!failuresByTableId.isEmpty()) {
            Set<Long> tableIds =
                    state.getTables().stream().map(TableSnapshot::id).collect(Collectors.toSet());
            failuresByTableId.keySet().retainAll(tableIds);
        }
    }
}
