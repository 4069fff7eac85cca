package io.arimadb.coordinator.layout;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.Tombstones;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Keeps each table's latest plan, so that after a write only the changed intervals are counted again. Thread-safe. */
public final class PlanCache {
    private static final int BYTES_PER_PLAN = 16 << 10;
    private static final int BYTES_PER_INTERVAL = 64;
    /** An entry of the change log with its tree node; also a bound for a column or a grant. */
    private static final int BYTES_PER_TABLE_ELEMENT = 160;

    private final ChunkCluster cluster;
    private final LoadingCache<Key, Entry> entries;
    private final MemoryBudget.Reservation reservation;

    public PlanCache(ChunkCluster cluster, MemoryBudget budget) {
        this.cluster = cluster;
        reservation = budget.openCacheReservation("(caches)", "the plans of tables", _ -> removePlans(_ -> true));
        entries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(budget.getMaxShareBytes() / 10)
                .<Key, Entry>weigher((_, entry) -> entry.estimateBytes())
                .build(_ -> new Entry());
    }

    /** Returns the intervals of {@link ChunkPlanner} for {@code snapshot}, with at most {@code chunkRows} rows each. */
    public List<CountedInterval> getPlan(TableSnapshot snapshot, String queueKey, int chunkRows) {
        Optional<KeyRange> keyExtent =
                snapshot.getBlocks().stream().map(BlockEntry::keyRange).reduce(KeyRange::span);
        long storedRowCount = snapshot.sumStoredRows();
        if (keyExtent.isEmpty()
                || (storedRowCount <= chunkRows && snapshot.tombstones().isEmpty())) {
            return List.of(new CountedInterval(KeyRange.ALL, storedRowCount));
        }
        Key key = new Key(snapshot.id(), chunkRows);
        Entry entry = entries.get(key);
        // A queue of futures instead of a lock, since the simulation must see every wait.
        SettableFuture<Boolean> update = SettableFuture.create();
        ListenableFuture<Boolean> previousUpdate = entry.lastUpdate.getAndSet(update);
        try {
            cluster.getScheduler().await(Futures.nonCancellationPropagating(previousUpdate));
            KeyRangeSet changedKeys =
                    entry.snapshot == null ? KeyRangeSet.ALL : snapshot.getRangesThatDiffer(entry.snapshot);
            if (!changedKeys.isEmpty()) {
                entry.plan = new ChunkPlanner(
                                chunkRows,
                                keyExtent.get(),
                                storedRowCount,
                                new KeyCounter(cluster, snapshot, queueKey)::countKeys)
                        .updatePlan(entry.plan, changedKeys);
            }
            TableSnapshot previous = entry.snapshot;
            if (previous == null || previous.version() != snapshot.version()) {
                // Only the version and the change log are compared.
                entry.snapshot = snapshot.withManifest(TreePMap.empty(), Tombstones.EMPTY);
                entries.put(key, entry);
                removeDroppedTables();
            }
            return entry.plan;
        } finally {
            update.setFuture(previousUpdate);
        }
    }

    public void removeTablePlans(long tableId) {
        removePlans(key -> key.tableId == tableId);
    }

    /** Returns the memory of all plans to the budget. */
    public void close() {
        removePlans(_ -> true);
    }

    /** Evicts the plans of the tables that no longer exist. */
    public void removeDroppedTables() {
        Set<Long> tableIds = cluster.catalog().getLocalState().getTables().stream()
                .map(TableSnapshot::id)
                .collect(Collectors.toSet());
        removePlans(key -> !tableIds.contains(key.tableId));
    }

    private synchronized void removePlans(Predicate<Key> filter) {
        entries.asMap().keySet().removeIf(filter);
        entries.cleanUp();
        reservation.forceResize(
                entries.policy().eviction().orElseThrow().weightedSize().orElseThrow());
    }

    private record Key(long tableId, int chunkRows) {}

    private static final class Entry {
        final AtomicReference<ListenableFuture<Boolean>> lastUpdate =
                new AtomicReference<>(Futures.immediateFuture(true));

        @Nullable
        TableSnapshot snapshot;

        List<CountedInterval> plan = ChunkPlanner.EMPTY_PLAN;

        int estimateBytes() {
            TableSnapshot table = snapshot;
            int elementCount = table == null
                    ? 0
                    : table.changeLog().entries().size()
                            + table.schema().getColumnTypes().size()
                            + table.grants().size();
            return BYTES_PER_PLAN + BYTES_PER_INTERVAL * plan.size() + BYTES_PER_TABLE_ELEMENT * elementCount;
        }
    }
}
