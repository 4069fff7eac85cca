package io.arimadb.coordinator.maintenance;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.SortedRanges;
import io.arimadb.coordinator.layout.KeyCounter;
import io.arimadb.coordinator.layout.PlanCache;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Clock;
import io.arimadb.rpc.scheduler.RetryPolicy;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites key ranges of a table as one sorted block each, on all workers at once. The workers first sort the ranges
 * onto their own disks, and the other replicas then copy the blocks. Whatever has all its replicas is committed.
 */
record TableClusterer(MaintenanceContext context, PlanCache plans, SortedRanges sortedRanges) {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableClusterer.class);
    private static final RetryPolicy RETRY_POLICY =
            RetryPolicy.withBackoff(ArimadbException::isRetryable, Duration.ofSeconds(5));

    /** A search that was submitted before the commit has the old blocks in its snapshot, and opens it a little later. */
    private static final Duration SORT_RETENTION = Duration.ofMinutes(1);

    private static final long POLL_NANOS = Duration.ofMillis(50).toNanos();

    /** The ranges of {@code assignment.placement().table()}, and the workers that should sort them. */
    record Plan(ClusteringPlanner planner, RangePlacement.Assignment assignment) {}

    static String getQueueKey(TableSnapshot table) {
        return table.id() + ":(clustering)";
    }

    /** Counts the rows of the table's ranges, unless it is not to be clustered. */
    Optional<ClusteringPlanner> createPlanner(TableSnapshot table) {
        int chunkRows = context.catalog().getLocalState().getChunkRows();
        if (!ClusteringPlanner.isEligible(table, chunkRows)) {
            return Optional.empty();
        }
        int blockRows = ClusteringPlanner.chooseBlockRows(table, chunkRows);
        return Optional.of(new ClusteringPlanner(table, plans.getPlan(table, getQueueKey(table), blockRows), blockRows))
                .filter(ClusteringPlanner::canCluster);
    }

    /** Returns the ranges that are due and that the disks have room for, by the worker that should sort them. */
    Plan assignRanges(TableSnapshot table, ClusteringPlanner planner) {
        RangePlacement targets = createPlacement(table, context.listWritableWorkers());
        List<TableRange> chosen = planner.chooseRanges();
        RangePlacement.Assignment assignment = targets.assignWithoutFullWorkers(planner.getRanges(), chosen);
        return new Plan(
                planner,
                chosen.isEmpty()
                        ? new RangePlacement.Assignment(
                                assignment.placement(), assignMovesToAnsweringWorkers(targets, planner))
                        : assignment);
    }

    /** See {@link Rebalancer#isFragmented}. */
    boolean isFragmented(TableSnapshot table, ClusteringPlanner planner) {
        return createRebalancer(createPlacement(table, context.listWritableWorkers()))
                .isFragmented(planner.getRanges(), table.schema().getKeyCodec());
    }

    private Map<Integer, List<TableRange>> assignMovesToAnsweringWorkers(
            RangePlacement targets, ClusteringPlanner planner) {
        if (assignMovedRanges(targets, planner).isEmpty()) {
            return Map.of();
        }
        // Repair empties a worker that sends heartbeats but answers no call, and nothing can be moved to it.
        Set<Integer> answeringIds = InventoryReader.readInventories(context, targets.state(), targets.workers())
                .keySet();
        List<WorkerStatus> answering = targets.workers().stream()
                .filter(worker -> answeringIds.contains(worker.id()))
                .toList();
        return answering.size() < targets.state().getReplicationFactor()
                ? Map.of()
                : assignMovedRanges(createPlacement(targets.table(), answering), planner);
    }

    /** Returns the command that commits the compaction {@code transactionId}, whose base is {@code table}.
     *
     * @param sortListener runs once searches can read the sorted blocks
     */
    CatalogCommand clusterRanges(long transactionId, TableSnapshot table, Runnable sortListener) {
        ClusteringPlanner planner = createPlanner(table)
                .orElseThrow(() -> new ArimadbException(ErrorCode.SERIALIZATION_FAILURE, "the table has shrunk"));
        return runPlan(transactionId, table, assignRanges(table, planner), sortListener);
    }

    /** As {@link #clusterRanges(long, TableSnapshot, Runnable)}, with {@code earlierPlan} unless it is for another snapshot. */
    CatalogCommand clusterRanges(long transactionId, TableSnapshot table, Plan earlierPlan, Runnable sortListener) {
        return earlierPlan.assignment.placement().table().equals(table)
                ? runPlan(transactionId, table, earlierPlan, sortListener)
                : clusterRanges(transactionId, table, sortListener);
    }

    private CatalogCommand runPlan(long transactionId, TableSnapshot table, Plan plan, Runnable sortListener) {
        List<KeyRange> emptyRanges = verifyEmptyRanges(table, plan.planner);
        Predicate<WrittenBlock> isIntact = context.watchReplicas();
        RangePlacement.Assignment assignment = plan.assignment;
        RangePlacement targets = assignment.placement();
        RangeSortJob job = new RangeSortJob(context, targets, transactionId, assignment.rangesByWorker());
        Runnable untrackAction =
                sortedRanges.trackProgress(new SortedRanges.RunningSort(table, () -> listSharedBlocks(job)));
        Stopwatch stopwatch = Stopwatch.createStarted(context.ticker());
        AtomicReference<@Nullable ArimadbException> refusal = new AtomicReference<>();
        try {
            context.getScheduler().runJob(job, RETRY_POLICY);
            LOGGER.info("Sorted {} ranges of table {} in {}", job.getTaskCount(), table, stopwatch);
        } catch (ArimadbException e) {
            Blocking.checkInterrupted();
            LOGGER.info("Cannot sort all ranges of table {} now: {}", table, e.getMessage());
            refusal.set(
                    e.getCode() == ErrorCode.LIMIT_EXCEEDED
                            ? e
                            : job.findRefusal().orElse(null));
        } finally {
            untrackAction.run();
        }
        Metrics.counter("arimadb.clustering.fetched.bytes").increment((double) job.getFetchedByteCount());
        checkRefusal(refusal.get(), job, job.getSortedBlocks().keySet());
        shareSort(table, job, emptyRanges, isIntact);
        sortListener.run();
        Map<TableRange, WrittenBlock> blocks = replicateBlocks(targets, job.getSortedBlocks(), refusal::set);
        context.checkRowsExist(table);
        checkRefusal(refusal.get(), job, blocks.keySet());
        blocks.values().removeIf(isIntact.and(context::isSpreadOverZones).negate());
        if (blocks.isEmpty() && job.getTaskCount() > 0) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "no range was sorted and replicated");
        }
        Metrics.counter("arimadb.clustering.rows")
                .increment(blocks.keySet().stream()
                        .mapToDouble(TableRange::rowCount)
                        .sum());
        LOGGER.info("Clustered {} of {} ranges of table {}", blocks.size(), job.getTaskCount(), table);
        // The empty ranges count as rewritten, or a block that spans one would never be retired.
        List<KeyRange> replacedKeys = Stream.concat(
                        emptyRanges.stream(), blocks.keySet().stream().map(TableRange::keys))
                .toList();
        return CatalogCommands.replaceRanges(
                transactionId, table, new KeyRangeSet(replacedKeys), List.copyOf(blocks.values()));
    }

    /**
     * Returns the ranges that the plan calls empty, after counting them again. The commit deletes whatever they hold, so
     * it must not rest on a cached count. The workers check the other ranges' counts as they sort them.
     */
    private List<KeyRange> verifyEmptyRanges(TableSnapshot table, ClusteringPlanner planner) {
        List<KeyRange> ranges = planner.getRanges().stream()
                .filter(range -> range.rowCount() == 0)
                .map(TableRange::keys)
                .toList();
        long rowCount = new KeyCounter(context.getChunkCluster(), table, getQueueKey(table)).countRows(ranges);
        if (rowCount > 0) {
            plans.removeTablePlans(table.id());
            throw new ArimadbException(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "ranges that the plan counts as empty have %d rows".formatted(rowCount));
        }
        return ranges;
    }

    /**
     * Throws {@code refusal} if it has left nothing to commit, or has left out an unsorted range. The blocks that span that
     * range would stay, and so the table would keep two copies of the other ranges.
     */
    private static void checkRefusal(@Nullable ArimadbException refusal, RangeSortJob job, Set<TableRange> finished) {
        if (refusal != null
                && (finished.isEmpty()
                        || job.getRanges().stream()
                                .anyMatch(range -> range.isUnsorted() && !finished.contains(range)))) {
            throw refusal;
        }
    }

    /** A range that was clustered already is built as cheaply from its base block. */
    private static Map<KeyRange, WrittenBlock> listSharedBlocks(RangeSortJob job) {
        Map<KeyRange, WrittenBlock> blocks = new LinkedHashMap<>();
        job.getSortedBlocks().forEach((range, block) -> {
            if (range.isUnsorted()) {
                blocks.put(range.keys(), block);
            }
        });
        return blocks;
    }

    private void shareSort(
            TableSnapshot table, RangeSortJob job, List<KeyRange> emptyRanges, Predicate<WrittenBlock> isIntact) {
        Map<KeyRange, WrittenBlock> blocks = listSharedBlocks(job);
        if (!blocks.isEmpty()) {
            SortedRanges.Sort sort = new SortedRanges.Sort(
                    table, blocks, emptyRanges, isIntact, new AtomicLong(job.getFetchedByteCount()));
            sortedRanges.addSort(sort);
            removeWhenClosed(sort, false);
        }
    }

    private void removeWhenClosed(SortedRanges.Sort sort, boolean wasClosed) {
        if (wasClosed) {
            sortedRanges.removeSort(sort);
        } else {
            boolean isClosed = !context.catalog().getLocalState().isTransactionOpen(sort.getTransactionId());
            context.getScheduler()
                    .getClock()
                    .startTimer(SORT_RETENTION.toNanos())
                    .addListener(
                            () -> removeWhenClosed(sort, isClosed),
                            context.getScheduler().getExecutor());
        }
    }

    private void yieldToSearches(TableSnapshot table, long byteCount) {
        Clock clock = context.getScheduler().getClock();
        long endNanos = clock.getNanos() + TimeUnit.SECONDS.toNanos(1) / CopyThrottle.BUSY_BYTES_PER_SECOND * byteCount;
        context.checkRowsExist(table);
        for (long remainingNanos;
                sortedRanges.hasOpenSeries() && (remainingNanos = endNanos - clock.getNanos()) > 0; ) {
            context.getScheduler().await(clock.startTimer(Math.min(remainingNanos, POLL_NANOS)));
            context.checkRowsExist(table);
        }
    }

    private Map<TableRange, WrittenBlock> replicateBlocks(
            RangePlacement ranges, Map<TableRange, WrittenBlock> sorted, Consumer<ArimadbException> refusalListener) {
        Map<TableRange, WrittenBlock> replicated = new LinkedHashMap<>();
        context.getScheduler()
                .mapConcurrently(
                        Multimaps.index(
                                        sorted.entrySet(),
                                        entry -> entry.getValue().getReplicaWorkerIds(0))
                                .asMap()
                                .values(),
                        entries -> replicateWorkerBlocks(entries, ranges, refusalListener))
                .forEach(replicated::putAll);
        return replicated;
    }

    /** Copies one worker's blocks, one at a time, until a copy keeps failing. */
    private Map<TableRange, WrittenBlock> replicateWorkerBlocks(
            Collection<Map.Entry<TableRange, WrittenBlock>> sorted,
            RangePlacement ranges,
            Consumer<ArimadbException> refusalListener) {
        Map<TableRange, WrittenBlock> replicated = new LinkedHashMap<>();
        try {
            // The search that waited for the sort goes first: even paced copies take a fifth of a worker's core.
            yieldToSearches(
                    ranges.table(),
                    sorted.stream()
                                    .mapToLong(entry -> entry.getValue().getByteCount())
                                    .sum()
                            / 2);
            for (Map.Entry<TableRange, WrittenBlock> entry : sorted) {
                WrittenBlock block = entry.getValue();
                yieldToSearches(ranges.table(), block.getByteCount());
                BlockId id = BlockMessages.fromMessage(block.getId());

                replicated.put(
                        entry.getKey(),
                        context.getScheduler()
                                .callWithRetries(
                                        RETRY_POLICY,
                                        () -> new BlockWriter(context.directory())
                                                .addReplicas(
                                                        block,
                                                        ranges.chooseTarget(
                                                                id, entry.getKey(), block.getReplicaWorkerIds(0)))));
            }
        } catch (ArimadbException e) {
            Blocking.checkInterrupted();
            context.checkRowsExist(ranges.table());
            LOGGER.info("Cannot replicate a sorted block of table {} now: {}", ranges.table(), e.getMessage());
            if (CompactionBackoff.isRefusal(e)) {
                refusalListener.accept(e);
            }
        }
        return replicated;
    }

    private static Map<Integer, List<TableRange>> assignMovedRanges(RangePlacement targets, ClusteringPlanner planner) {
        List<TableRange> ranges = createRebalancer(targets)
                .markMovedRanges(planner.getRanges(), targets.table().schema().getKeyCodec());
        List<TableRange> moved = ranges.stream().filter(TableRange::isMoved).toList();
        // Repair would move a range that needs a substitute back to another replica set, and this move would start
        // again.
        return moved.isEmpty()
                ? Map.of()
                : ImmutableMap.copyOf(Maps.filterEntries(
                        targets.assignRanges(ranges, moved),
                        entry -> targets.usesReplicaSet(entry.getValue().getFirst(), entry.getKey())));
    }

    private static Rebalancer createRebalancer(RangePlacement targets) {
        return new Rebalancer(targets.state(), targets.workers(), targets.computeShares());
    }

    private RangePlacement createPlacement(TableSnapshot table, List<WorkerStatus> workers) {
        if (workers.isEmpty()) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "no worker takes writes");
        }
        return new RangePlacement(context.catalog().getLocalState(), workers, context.policy(), table);
    }
}
