package io.arimadb.coordinator.chunk;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogMessages;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Clock;
import io.arimadb.rpc.scheduler.RetryPolicy;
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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Where clustering and searches meet. A search on unsorted rows starts the table's clustering, and reads the sorted blocks
 * before they are replicated or committed, so the two share one exchange. Thread-safe.
 */
public final class SortedRanges {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** The first batch of a cold worker can take several seconds. */
    private static final Duration STALL_REPORT_DELAY = Duration.ofSeconds(10);

    /** A search holds its capacity in the queue while it waits, and can build its chunks without the sort. */
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

    /** After a stall, searches do not wait for the table's sorts for this long, unless one of them succeeds. */
    static final Duration STALL_RETENTION = Duration.ofMinutes(5);

    private final Function<TableSnapshot, ListenableFuture<?>> sortStarter;
    private final Map<Long, Sort> sortsByTableId = new ConcurrentHashMap<>();
    private final Map<Long, RunningSort> runningSortsByTableId = new ConcurrentHashMap<>();
    private final Map<Long, Long> stallExpiryNanosByTableId = new ConcurrentHashMap<>();
    private final AtomicInteger openSeriesCount = new AtomicInteger();

    /**
     * The blocks that a compaction has sorted.
     *
     * @param blocks at least one; each has all rows that {@code base} has in its range
     * @param emptyRanges ranges in which {@code base} has no row
     * @param isIntact whether the one worker of an uncommitted block certainly still has it
     * @param unclaimedBytes the bytes of the exchange, until a search reports them as its own
     */
    public record Sort(
            TableSnapshot base,
            Map<KeyRange, WrittenBlock> blocks,
            List<KeyRange> emptyRanges,
            Predicate<WrittenBlock> isIntact,
            AtomicLong unclaimedBytes) {
        public long getTransactionId() {
            return blocks.values().iterator().next().getId().getTransactionId();
        }
    }

    /** A sort of {@code base} that has not ended. {@code blocks} gives those that exist so far, each with its one replica. */
    public record RunningSort(TableSnapshot base, Supplier<Map<KeyRange, WrittenBlock>> blocks) {}

    /** {@code sortStarter} returns a future that succeeds once the table's sort is added, or will not be. */
    public SortedRanges(Function<TableSnapshot, ListenableFuture<?>> sortStarter) {
        this.sortStarter = sortStarter;
    }

    /** Shows {@code sort} to the searches that wait for it, until the result is run. */
    public Runnable trackProgress(RunningSort sort) {
        runningSortsByTableId.put(sort.base.id(), sort);
        return () -> runningSortsByTableId.remove(sort.base.id(), sort);
    }

    public void addSort(Sort sort) {
        sortsByTableId.put(sort.base.id(), sort);
        stallExpiryNanosByTableId.remove(sort.base.id());
    }

    public void removeSort(Sort sort) {
        sortsByTableId.remove(sort.base.id(), sort);
    }

    boolean isSorting(TableSnapshot table) {
        return runningSortsByTableId.containsKey(table.id());
    }

    /** Returns whether ranges of the table have a sorted block that is not committed yet. */
    boolean hasUncommittedSort(TableSnapshot table, ChunkCluster cluster) {
        Sort sort = sortsByTableId.get(table.id());
        return sort != null && cluster.catalog().getLocalState().isTransactionOpen(sort.getTransactionId());
    }

    /** Counts a series as open until the result is run. Clustering replicates slowly meanwhile. */
    public Runnable openSeries() {
        openSeriesCount.incrementAndGet();
        return openSeriesCount::decrementAndGet;
    }

    public boolean hasOpenSeries() {
        return openSeriesCount.get() > 0;
    }

    /**
     * Waits until the table's ranges are sorted, unless the sort stalls, or an earlier search has seen it stall.
     *
     * @param progressListener receives, at each poll and at the end, the sort's base and all its blocks so far
     */
    void sortRanges(
            SeriesContext context,
            Scheduler scheduler,
            BiConsumer<TableSnapshot, Map<KeyRange, WrittenBlock>> progressListener) {
        long tableId = context.getSnapshot().id();
        Sort earlierSort = sortsByTableId.get(tableId);
        ListenableFuture<?> sortEnd = sortStarter.apply(context.getSnapshot());
        IntSupplier progress = () -> {
            RunningSort running = runningSortsByTableId.get(tableId);
            if (running == null) {
                return 0;
            }
            Map<KeyRange, WrittenBlock> blocks = running.blocks.get();
            progressListener.accept(running.base, blocks);
            return blocks.size();
        };
        Clock clock = scheduler.getClock();
        stallExpiryNanosByTableId.values().removeIf(expiryNanos -> clock.getNanos() - expiryNanos >= 0);
        if (!stallExpiryNanosByTableId.containsKey(tableId)) {
            waitWhileAdvancing(scheduler, sortEnd, context, progress);
            if (!sortEnd.isDone()) {
                stallExpiryNanosByTableId.put(tableId, clock.getNanos() + STALL_RETENTION.toNanos());
            }
        }
        Sort sort = sortsByTableId.get(tableId);
        if (sort != null) {
            context.addBytesRedistributed(sort.unclaimedBytes.getAndSet(0));
            if (!sort.equals(earlierSort)) {
                progressListener.accept(sort.base, sort.blocks);
            }
        }
    }

    /**
     * Returns when {@code sortEnd} is done, or {@code progress} has not changed for {@link #STALL_TIMEOUT} or the timeout of
     * {@code context}. A search that left an advancing sort would start a second exchange beside it. The time since the last
     * progress counts towards the timeout of the builds that follow.
     */
    static void waitWhileAdvancing(
            Scheduler scheduler, ListenableFuture<?> sortEnd, SeriesContext context, IntSupplier progress) {
        Clock clock = scheduler.getClock();
        RetryPolicy policy = context.getRetryPolicy();
        Duration reportDelay =
                Comparators.min(STALL_REPORT_DELAY, policy.timeout().dividedBy(2));
        Duration stallTimeout = Comparators.min(STALL_TIMEOUT, policy.timeout());
        int sortedCount = progress.getAsInt();
        long progressNanos = clock.getNanos();
        boolean isReported = false;
        Duration stall = Duration.ZERO;
        while (!sortEnd.isDone() && stall.compareTo(stallTimeout) < 0) {
            scheduler.await(scheduler.startTimeout(sortEnd, Comparators.min(POLL_INTERVAL, reportDelay)));
            int latestCount = progress.getAsInt();
            long nowNanos = clock.getNanos();
            if (latestCount != sortedCount) {
                sortedCount = latestCount;
                progressNanos = nowNanos;
            }
            stall = Duration.ofNanos(nowNanos - progressNanos);
            if (isReported != (stall.compareTo(reportDelay) >= 0)) {
                isReported = !isReported;
                if (isReported) {
                    policy.listener()
                            .onFailure(new ArimadbException(
                                    ErrorCode.UNAVAILABLE,
                                    "the sort of table \"%s\" is not advancing"
                                            .formatted(context.getSnapshot().name())));
                } else {
                    policy.listener().onRecovery();
                }
            }
        }
        if (isReported) {
            policy.listener().onRecovery();
        }
        long stallStartNanos = progressNanos;
        context.startStall(() -> Duration.ofNanos(clock.getNanos() - stallStartNanos));
    }

    /**
     * Returns the blocks of {@code snapshot}, with sorted blocks in place of the rows that they copy. They are ordered as
     * their commit will order them, so later writes apply on top. If the snapshot may have lost track of those writes,
     * only the ranges without any are replaced.
     */
    public BlockLayout getLayout(TableSnapshot snapshot, ChunkCluster cluster) {
        CatalogState state = cluster.catalog().getLocalState();
        Sort sort = sortsByTableId.get(snapshot.id());
        if (sort == null) {
            return BlockLayout.of(snapshot, state);
        }
        boolean isOpen = state.isTransactionOpen(sort.getTransactionId());
        // A later compaction copies a block's rows to a later commit order, which the tombstones below would not hide.
        Set<BlockId> currentIds = state.findTable(snapshot.name())
                .<Set<BlockId>>map(table -> table.blocksById().keySet())
                .orElse(Set.of());
        Map<KeyRange, WrittenBlock> usableBlocks = Maps.filterValues(
                sort.blocks,
                block -> isOpen
                        ? sort.isIntact.test(block)
                        : currentIds.contains(BlockMessages.fromMessage(block.getId())));
        // An open compaction keeps every tombstone, and so does each earlier block that it overlaps.
        boolean hasLaterWrites = snapshot.version() > sort.base.version()
                && (isOpen
                        || snapshot.blocksById()
                                .keySet()
                                .containsAll(sort.base.blocksById().keySet()));
        KeyRangeSet skippedKeys = hasLaterWrites ? KeyRangeSet.EMPTY : snapshot.getRangesThatDiffer(sort.base);
        CommitOrder order = new CommitOrder((hasLaterWrites ? sort.base : snapshot).version(), Long.MAX_VALUE);
        Map<BlockId, BlockEntry> blocks = new HashMap<>();
        Map<BlockId, List<Integer>> replicas = new HashMap<>();
        // A sorted block has no other replica to hedge on yet, whereas the blocks that it replaces do.
        Predicate<Integer> isResponsive = cluster.getWorkers()::isPreferred;
        List<KeyRange> replaced = new ArrayList<>(sort.emptyRanges);
        replaced.removeIf(skippedKeys::overlaps);
        usableBlocks.forEach((range, block) -> {
            BlockEntry entry = CatalogMessages.toBlockEntry(block, order);
            List<Integer> workerIds = isOpen ? block.getReplicaWorkerIdsList() : state.getReplicas(entry.id());
            if (!skippedKeys.overlaps(range) && workerIds.stream().anyMatch(isResponsive)) {
                blocks.put(entry.id(), entry);
                replicas.put(entry.id(), workerIds);
                replaced.add(range);
            }
        });
        KeyRangeSet replacedKeys = new KeyRangeSet(replaced);
        // Each reader would otherwise scan the tombstones to learn that such a block has no visible row.
        List<BlockId> hiddenIds = snapshot.getBlocks().stream()
                .filter(block -> order.isAfter(block.commitOrder()) && replacedKeys.encloses(block.keyRange()))
                .map(BlockEntry::id)
                .toList();
        return new BlockLayout(
                snapshot.withManifest(
                        snapshot.blocksById().minusAll(hiddenIds).plusAll(blocks),
                        snapshot.tombstones()
                                .plus(Lists.transform(replacedKeys.ranges(), range -> new Tombstone(range, order)))),
                id -> replicas.getOrDefault(id, state.getReplicas(id)));
    }
}
