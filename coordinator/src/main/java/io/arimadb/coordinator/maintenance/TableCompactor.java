package io.arimadb.coordinator.maintenance;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.GuardedTask;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorProgress;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.proto.CatalogCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the compactions of one epoch: at most one for each table, which either clusters ranges or merges blocks. A
 * compaction changes neither the rows nor the version of its table.
 */
final class TableCompactor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableCompactor.class);
    private static final Duration YIELD_EXPIRY = Duration.ofSeconds(10);

    /** An unchanged table may need rebalancing after workers were added or repaired. */
    private static final Duration RECHECK_DELAY = Duration.ofSeconds(30);

    private static final int MAX_RUNNING_COUNT = 8;

    /** A search waits this long for the table's clustering to start, as a merge may have to end first. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(3);

    /** The clustering of a load in time order or of many series, which no search needs, waits this long for the running searches. */
    static final Duration MAX_YIELD = Duration.ofMinutes(1);

    private final MaintenanceContext context;
    private final long epoch;
    private final TableClusterer clusterer;
    private final BlockMerger merger;
    private final MergeLedger mergeLedger;

    private final CompactionBackoff failedClusterings;
    private final CompactionBackoff failedMoves;
    private final CompactionBackoff failedPlans;
    private final CompactionBackoff failedMerges;
    private final CompactionBackoff failedRewrites;
    private final LoadTracker loads;
    /** By table id, when its clustering began to wait for searches. */
    private final Map<Long, Long> yieldStartNanos;

    private final Map<Long, Run> runsByTableId = new LinkedHashMap<>();
    private boolean isClosed;

    /** No compaction has committed after this index. */
    private final AtomicLong lastCompactionIndex;

    /** When each snapshot that needed no compaction is to be checked again. Weak keys are compared by identity. */
    private final Map<TableSnapshot, Long> recheckNanos =
            new MapMaker().weakKeys().makeMap();

    /** Consecutive compactions of one table. */
    private static final class Run {
        final SettableFuture<Boolean> clusteringStart = SettableFuture.create();
        final SettableFuture<Boolean> sortEnd = SettableFuture.create();
        ListenableFuture<?> task = Futures.immediateVoidFuture();

        /** Whether a search has asked for clustering since the last compaction began. Guarded by the compactor. */
        boolean isRequested;

        void releaseSearches() {
            clusteringStart.set(false);
            sortEnd.set(false);
        }
    }

    TableCompactor(TableClusterer clusterer, long epoch) {
        this.context = clusterer.context();
        this.epoch = epoch;
        this.clusterer = clusterer;
        merger = new BlockMerger(context);
        mergeLedger = new MergeLedger(context);
        loads = new LoadTracker(context.ticker());

        yieldStartNanos = CacheBuilder.newBuilder()
                .ticker(context.ticker())
                .expireAfterWrite(YIELD_EXPIRY)
                .<Long, Long>build()
                .asMap();
        lastCompactionIndex = new AtomicLong(context.catalog().getLocalState().getLogIndex());
        failedClusterings = createBackoff();
        failedMoves = createBackoff();
        failedPlans = createBackoff();
        failedMerges = createBackoff();
        failedRewrites = createBackoff();
    }

    /** Starts compacting the tables that may need it, without waiting. Returns whether some had to be left out. */
    synchronized boolean runRound() {
        if (isClosed) {
            return false;
        }

        CatalogState state = context.catalog().getLocalState();
        List.of(failedClusterings, failedMoves, failedPlans, failedMerges, failedRewrites)
                .forEach(backoff -> backoff.removeDroppedTables(state));
        List<TableSnapshot> tables = state.getTables().stream()
                .filter(table -> recheckNanos.getOrDefault(table, Long.MIN_VALUE)
                                <= context.ticker().read()
                        && !runsByTableId.containsKey(table.id()))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(tables, context.getScheduler().getRandom());
        for (TableSnapshot table : tables) {
            if (runsByTableId.size() >= MAX_RUNNING_COUNT) {
                return true;
            }
            getRun(table);
        }
        return false;
    }

    /** Clusters the table even if its load has just ended. The future succeeds when no more sorting is to be expected. */
    synchronized ListenableFuture<?> startSorting(TableSnapshot table) {
        if (isClosed) {
            return Futures.immediateVoidFuture();
        }
        Run run = getRun(table);
        run.isRequested = true;
        return Futures.transformAsync(
                context.getScheduler()
                        .startTimeout(Futures.nonCancellationPropagating(run.clusteringStart), START_TIMEOUT),
                _ -> run.clusteringStart.isDone()
                        ? Futures.nonCancellationPropagating(run.sortEnd)
                        : Futures.immediateFuture(false),
                directExecutor());
    }

    /** Runs one compaction of the table if it needs one, and returns whether that succeeded. */
    boolean compactTable(TableSnapshot table) {
        return compactTable(table, true);
    }

    /** As {@link #compactTable(TableSnapshot)}. Unless {@code isRequested}, clustering waits for loads and searches. */
    boolean compactTable(TableSnapshot table, boolean isRequested) {
        return compactTable(table, new Run(), isRequested);
    }

    private boolean compactTable(TableSnapshot table, Run run, boolean isRequested) {
        CatalogState state = context.catalog().getLocalState();
        if (context.listWritableWorkers().size() < state.getReplicationFactor()) {
            return false;
        }
        if (isRequested) {
            failedPlans.resetDelay(table);
            // Counting the keys can take longer than START_TIMEOUT.
            run.clusteringStart.set(true);
        }
        long lastRetainedId = getLastRetainedTransactionId(state);
        Predicate<BlockEntry> isReplaceable = block -> block.id().transactionId() > lastRetainedId;
        boolean isDeferred = (loads.isLoading(state, table) && !isRequested)
                || !table.getBlocks().stream().allMatch(isReplaceable);
        Optional<ClusteringPlanner> planner = isDeferred
                ? Optional.empty()
                : callUnlessFailed(failedPlans, table, () -> clusterer.createPlanner(table))
                        .flatMap(Function.identity());
        boolean needsClustering =
                planner.filter(present -> !present.chooseRanges().isEmpty()).isPresent();
        if (planner.isPresent() && !isRequested && yieldsToSearches(table, planner.get(), needsClustering)) {
            return false;
        }
        failedClusterings.endDelayIfSpaceGrew(table, context.listWritableWorkers());
        CompactionBackoff backoff = needsClustering ? failedClusterings : failedMoves;
        Optional<TableClusterer.Plan> plan = planner.filter(_ -> !backoff.isDelayed(table))
                .map(present -> clusterer.assignRanges(table, present))
                .filter(assigned -> !assigned.assignment().rangesByWorker().isEmpty());
        if (plan.isPresent()) {
            run.clusteringStart.set(true);
            return runCompaction(
                    backoff,
                    table,
                    (transactionId, base) ->
                            clusterer.clusterRanges(transactionId, base, plan.get(), run::releaseSearches));
        }
        if (isRequested) {
            run.releaseSearches();
        }
        // A refused merge of small blocks must not delay the rewrites that free the space of deleted rows.
        boolean onlyRewrites = failedMerges.isDelayed(table);
        MergePlanner merges = new MergePlanner(
                state.getChunkRows(),
                context.listWritableWorkers().size(),
                onlyRewrites
                        ? List.of()
                        : planner.map(ClusteringPlanner::getMergeableBlocks).orElse(table.getBlocks()),
                planner.isEmpty() || needsClustering,
                planner.map(ClusteringPlanner::countDeletedBaseRows).orElse(Map.of()));
        if (merges.chooseGroups(table, _ -> true).isEmpty()) {
            if (!isDeferred
                    && !onlyRewrites
                    && !needsClustering
                    && !failedPlans.isDelayed(table)
                    && !failedMoves.isDelayed(table)) {
                boolean canRebalance = table.getBlocks().size()
                        >= Rebalancer.MIN_RANGES_PER_WORKER
                                * context.listWritableWorkers().size();
                recheckNanos.put(
                        table, canRebalance ? context.ticker().read() + RECHECK_DELAY.toNanos() : Long.MAX_VALUE);
            }
            return false;
        }
        Function<TableSnapshot, List<List<BlockEntry>>> groupChooser =
                base -> merges.chooseGroups(base, isReplaceable.and(block -> merger.isReadable(base, block)));
        return mergeLedger.canStartAnyMerge(table, groupChooser.apply(table))
                && runMerges(onlyRewrites ? failedRewrites : failedMerges, table, groupChooser);
    }

    private boolean runMerges(
            CompactionBackoff backoff,
            TableSnapshot table,
            Function<TableSnapshot, List<List<BlockEntry>>> groupChooser) {
        try (MergeLedger.Reservation reservation = mergeLedger.openReservation()) {
            return runCompaction(backoff, table, (transactionId, base) -> {
                CatalogCommand command = merger.mergeGroups(
                        transactionId, base, reservation.reserveGroups(base, groupChooser.apply(base)));
                reservation.recordResults(command.getReplaceBlocks().getAddedBlocksList());
                return command;
            });
        }
    }

    /**
     * Returns the last transaction whose blocks must not be compacted now, or -1. {@link BlockReleaser} keeps a compacted
     * block that a lagging coordinator may list, so compacting it would only fill a worker that is short of space.
     */
    private long getLastRetainedTransactionId(CatalogState state) {
        if (context.membership().getWorkers().stream()
                .noneMatch(worker -> BlockReleaser.isShortOfSpace(worker, state))) {
            return -1;
        }
        return context.catalog().getCoordinatorProgress().stream()
                .filter(progress -> progress.commitIndex() < lastCompactionIndex.get())
                .mapToLong(CoordinatorProgress::lastTransactionId)
                .max()
                .orElse(-1);
    }

    /** A load in time order whose blocks match the ranges, such as a copy of a clustered table, needs no clustering, but all its ranges move. */
    private boolean yieldsToSearches(TableSnapshot table, ClusteringPlanner planner, boolean needsClustering) {
        if (!clusterer.sortedRanges().hasOpenSeries()
                || !(needsClustering
                        ? table.schema().hasSeriesColumn() || planner.isLoadedInOrder()
                        : !failedMoves.isDelayed(table) && clusterer.isFragmented(table, planner))) {
            return false;
        }
        long nowNanos = context.ticker().read();
        // Each round writes the entry again, which keeps it from expiring.
        return nowNanos - yieldStartNanos.merge(table.id(), nowNanos, Math::min) < MAX_YIELD.toNanos();
    }

    /** Cancels the running compactions. */
    @Override
    public synchronized void close() {
        isClosed = true;
        for (Run run : List.copyOf(runsByTableId.values())) {
            run.task.cancel(true);
            run.releaseSearches();
        }
    }

    private Run getRun(TableSnapshot table) {
        return runsByTableId.computeIfAbsent(table.id(), _ -> {
            Run run = new Run();
            GuardedTask task = new GuardedTask("compaction", () -> compactRepeatedly(table.name(), table.id(), run));
            run.task = context.getScheduler().startBlockingCall(Executors.callable(task::run));
            return run;
        });
    }

    private void compactRepeatedly(String tableName, long tableId, Run run) {
        try {
            boolean hasCompacted;
            do {
                Blocking.checkInterrupted();
                boolean isRequested = takeRequest(run);
                hasCompacted = findTable(tableName, tableId)
                        .map(table -> compactTable(table, run, isRequested))
                        .orElse(false);
            } while (hasCompacted || !endRunUnlessRequested(tableId, run));
        } finally {
            endRun(tableId, run);
        }
    }

    private synchronized boolean takeRequest(Run run) {
        boolean isRequested = run.isRequested;
        run.isRequested = false;
        return isRequested;
    }

    private synchronized boolean endRunUnlessRequested(long tableId, Run run) {
        if (!run.isRequested) {
            endRun(tableId, run);
        }
        return !run.isRequested;
    }

    private synchronized void endRun(long tableId, Run run) {
        runsByTableId.remove(tableId, run);
        run.releaseSearches();
    }

    private boolean runCompaction(
            CompactionBackoff backoff, TableSnapshot table, BiFunction<Long, TableSnapshot, CatalogCommand> body) {
        return callUnlessFailed(backoff, table, () -> {
                    context.runTransaction(
                            epoch,
                            CatalogCommands.beginCompaction(table.id()),
                            transactionId -> body.apply(
                                    transactionId,
                                    findTable(table.name(), table.id())
                                            .orElseThrow(() -> new ArimadbException(
                                                    ErrorCode.UNDEFINED_TABLE, "the table was dropped"))));
                    lastCompactionIndex.accumulateAndGet(
                            context.catalog().getLocalState().getLogIndex(), Math::max);
                    return table;
                })
                .isPresent();
    }

    private <T> Optional<T> callUnlessFailed(CompactionBackoff backoff, TableSnapshot table, Supplier<T> step) {
        if (backoff.isDelayed(table)) {
            return Optional.empty();
        }
        List<WorkerStatus> workers = context.listWritableWorkers();
        try {
            T result = step.get();
            backoff.resetDelay(table);
            return Optional.of(result);
        } catch (ArimadbException e) {
            Blocking.checkInterrupted();
            LOGGER.info("Cannot compact table {} now: {}", table, e.getMessage());
            // The rows that replace those of a truncated table need not wait.
            if (e.getCode() != ErrorCode.UNDEFINED_TABLE) {
                boolean retriesSoon = e.getCode() == ErrorCode.OUT_OF_MEMORY
                        || backoff.equals(failedMerges)
                        || backoff.equals(failedRewrites);
                // No query needs a move, and a worker whose disk refuses writes stays a member.
                backoff.recordFailure(
                        table,
                        workers,
                        CompactionBackoff.isRefusal(e) || backoff.equals(failedMoves),
                        retriesSoon ? CompactionBackoff.SHORT_REFUSAL_DELAY : CompactionBackoff.MAX_REFUSAL_DELAY);
            }
            return Optional.empty();
        }
    }

    private Optional<TableSnapshot> findTable(String name, long id) {
        return context.catalog().getLocalState().findTable(name).filter(table -> table.id() == id);
    }

    private CompactionBackoff createBackoff() {
        return new CompactionBackoff(context.ticker(), context.getScheduler().getRandom());
    }
}
