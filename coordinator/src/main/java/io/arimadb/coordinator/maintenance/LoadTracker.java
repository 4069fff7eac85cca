package io.arimadb.coordinator.maintenance;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UncommittedBlock;
import java.time.Duration;
import java.util.Objects;

/** Tells whether a table is being loaded, during which clustering it would be repeated work. Thread-safe. */
final class LoadTracker {
    static final Duration QUIET_PERIOD = Duration.ofSeconds(2);

    /** A load that never pauses is clustered this often. */
    private static final Duration MAX_DEFERRAL = Duration.ofMinutes(10);

    private static final long MIN_UNCOMMITTED_BYTES = 16 << 20;

    private final Ticker ticker;
    private final Cache<Long, Observation> observations;

    private record Observation(long rowCount, int tombstoneCount, long firstGrowthNanos, long lastGrowthNanos) {}

    LoadTracker(Ticker ticker) {
        this.ticker = ticker;
        observations = CacheBuilder.newBuilder()
                .ticker(ticker)
                .expireAfterWrite(MAX_DEFERRAL)
                .build();
    }

    /** A table whose tombstones grow too is being corrected, and must not wait. */
    synchronized boolean isLoading(CatalogState state, TableSnapshot table) {
        long nowNanos = ticker.read();
        long rowCount = table.sumStoredRows();
        long minRowCount = ClusteringPlanner.getMinRowCount(state.getChunkRows());
        int tombstoneCount = table.tombstones().size();
        Observation last = Objects.requireNonNullElse(
                observations.getIfPresent(table.id()),
                new Observation(0, tombstoneCount, nowNanos, nowNanos - QUIET_PERIOD.toNanos()));
        long uncommittedBytes = state.getUncommittedBlocks().stream()
                .filter(block -> block.tableName().equals(table.name()))
                .mapToLong(UncommittedBlock::byteCount)
                .sum();
        boolean hasGrown = uncommittedBytes >= MIN_UNCOMMITTED_BYTES || rowCount - last.rowCount >= minRowCount;
        long lastGrowthNanos = hasGrown && tombstoneCount <= last.tombstoneCount ? nowNanos : last.lastGrowthNanos;
        boolean isLoading = nowNanos - lastGrowthNanos < QUIET_PERIOD.toNanos()
                && nowNanos - last.firstGrowthNanos < MAX_DEFERRAL.toNanos();
        observations.put(
                table.id(),
                new Observation(
                        rowCount, tombstoneCount, isLoading ? last.firstGrowthNanos : nowNanos, lastGrowthNanos));
        return isLoading;
    }
}
