package io.arimadb.coordinator.chunk;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogMessages;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.Tombstone;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * Where clustering and searches meet. A search on unsorted rows starts the table's clustering, and reads the sorted blocks
 * before they are replicated or committed, so the two share one exchange. Thread-safe.
 */
public final class SortedRanges {
    private final Function<TableSnapshot, ListenableFuture<?>> sortStarter;
    private final Map<Long, Sort> sortsByTableId = new ConcurrentHashMap<>();
    private final Map<Long, IntSupplier> progressByTableId = new ConcurrentHashMap<>();
    private final AtomicInteger openSeriesCount = new AtomicInteger();

    /**
     * The blocks that a compaction has sorted.
     *
     * @param blocks each has all rows that {@code base} has in its range
     * @param unclaimedBytes the bytes of the exchange, until a search reports them as its own
     */
    public record Sort(TableSnapshot base, Map<KeyRange, WrittenBlock> blocks, AtomicLong unclaimedBytes) {}

    /** {@code sortStarter} returns a future that succeeds once the table's sort is added, or will not be. */
    public SortedRanges(Function<TableSnapshot, ListenableFuture<?>> sortStarter) {
        this.sortStarter = sortStarter;
    }

    /** Tells searches how many of the table's ranges are sorted, until the result is run. */
    public Runnable trackProgress(long tableId, IntSupplier sortedCount) {
        progressByTableId.put(tableId, sortedCount);
        return () -> progressByTableId.remove(tableId, sortedCount);
    }

    public void addSort(Sort sort) {
        sortsByTableId.put(sort.base.id(), sort);
    }

    public void removeSort(Sort sort) {
        sortsByTableId.remove(sort.base.id(), sort);
    }

    /** Counts a series as open until the result is run. Clustering replicates slowly meanwhile. */
    public Runnable openSeries() {
        openSeriesCount.incrementAndGet();
        return openSeriesCount::decrementAndGet;
    }

    public boolean hasOpenSeries() {
        return openSeriesCount.get() > 0;
    }

    /** Waits until the table's ranges are sorted, if they can be within the timeout of {@code context}. */
    void sortRanges(SeriesContext context, Scheduler scheduler) {
        long tableId = context.getSnapshot().id();
        waitWhileAdvancing(
                scheduler,
                sortStarter.apply(context.getSnapshot()),
                context.getRetryPolicy().timeout(),
                () -> progressByTableId.getOrDefault(tableId, () -> 0).getAsInt());
        Sort sort = sortsByTableId.get(tableId);
        if (sort != null) {
            context.addBytesRedistributed(sort.unclaimedBytes.getAndSet(0));
        }
    }

    /**
     * Returns when {@code sortEnd} is done, or {@code progress} has not changed for {@code timeout}. A search that left a
     * running sort would start a second exchange beside it.
     */
    static void waitWhileAdvancing(
            Scheduler scheduler, ListenableFuture<?> sortEnd, Duration timeout, IntSupplier progress) {
        int earlierProgress;
        do {
            earlierProgress = progress.getAsInt();
            scheduler.await(scheduler.startTimeout(sortEnd, timeout));
        } while (!sortEnd.isDone() && progress.getAsInt() != earlierProgress);
    }

    /** Returns the blocks of {@code snapshot}, with a sorted block in place of each range that has the same rows in both. */
    BlockLayout getLayout(TableSnapshot snapshot, ChunkCluster cluster) {
        CatalogState state = cluster.catalog().getLocalState();
        Sort sort = sortsByTableId.get(snapshot.id());
        if (sort == null) {
            return BlockLayout.of(snapshot, state);
        }
        KeyRangeSet changedKeys = snapshot.getRangesThatDiffer(sort.base);
        CommitOrder order = new CommitOrder(snapshot.version(), Long.MAX_VALUE);
        Map<BlockId, BlockEntry> blocks = new HashMap<>();
        Map<BlockId, List<Integer>> replicas = new HashMap<>();
        // A sorted block has no other replica to hedge on yet, whereas the blocks that it replaces do.
        Predicate<Integer> isResponsive = cluster.getWorkers()::isPreferred;
        List<Tombstone> replaced = new ArrayList<>();
        sort.blocks.forEach((range, block) -> {
            BlockEntry entry = CatalogMessages.toBlockEntry(block, order);
            List<Integer> workerIds = state.isTransactionOpen(entry.id().transactionId())
                    ? block.getReplicaWorkerIdsList()
                    : state.getReplicas(entry.id());
            if (!changedKeys.overlaps(range) && workerIds.stream().anyMatch(isResponsive)) {
                blocks.put(entry.id(), entry);
                replicas.put(entry.id(), workerIds);
                replaced.add(new Tombstone(range, order));
            }
        });
        return new BlockLayout(
                snapshot.withManifest(
                        snapshot.blocksById().plusAll(blocks),
                        snapshot.tombstones().plus(replaced)),
                id -> replicas.getOrDefault(id, state.getReplicas(id)));
    }
}
