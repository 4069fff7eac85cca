package io.arimadb.coordinator.maintenance;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.util.List;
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

    /** New disk space of this fraction of a table's size is worth another attempt. */
    private static final double MIN_NEW_SPACE_RATIO = 1.0 / 16;

    private final Ticker ticker;
    private final RandomGenerator random;
    private final Map<Long, Failure> failuresByTableId = new ConcurrentHashMap<>();

    /** {@code lastBlockId} is the highest of the table, and {@code refusalDelay} that of its latest refusal. */
    private record Failure(
            BlockId lastBlockId,
            long failureNanos,
            long retryNanos,
            Duration refusalDelay,
            Map<Long, Double> usableBytesByBootId) {}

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

    /**
     * Ends a delay beyond {@link #SHORT_REFUSAL_DELAY} if {@code workers} have more disk space than before the attempt. All the
     * space of a new or restarted worker counts, as it may also have a larger heap.
     */
    void endDelayIfSpaceGrew(TableSnapshot table, List<WorkerStatus> workers) {
        Failure failure = failuresByTableId.get(table.id());
        if (failure != null && ticker.read() - failure.failureNanos >= SHORT_REFUSAL_DELAY.toNanos()) {
            double newBytes = measureUsableBytes(workers).entrySet().stream()
                    .mapToDouble(entry -> Math.max(
                            0, entry.getValue() - failure.usableBytesByBootId.getOrDefault(entry.getKey(), 0.0)))
                    .sum();
            if (newBytes >= MIN_NEW_SPACE_RATIO * table.sumStoredBytes()) {
                failuresByTableId.put(
                        table.id(),
                        new Failure(
                                failure.lastBlockId,
                                failure.failureNanos,
                                ticker.read(),
                                failure.refusalDelay,
                                failure.usableBytesByBootId));
            }
        }
    }

    /** {@code workers} are as before the attempt, whose own blocks are deleted after it. */
    void recordFailure(TableSnapshot table, List<WorkerStatus> workers, boolean isRefusal, Duration maxRefusalDelay) {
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
                table.id(),
                new Failure(
                        table.blocksById().lastKey(),
                        ticker.read(),
                        ticker.read() + delayNanos,
                        refusalDelay,
                        measureUsableBytes(workers)));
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

    private static Map<Long, Double> measureUsableBytes(List<WorkerStatus> workers) {
        return workers.stream()
                .collect(Collectors.toMap(
                        WorkerStatus::bootId,
                        worker -> Math.max(0, RangePlacement.getUsableBytes(worker)),
                        Double::sum));
    }
}
