package io.arimadb.coordinator.layout;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.Memo;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.MemoryBudget.Reservation;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.ChunkDispatcher;
import io.arimadb.coordinator.chunk.ChunkMaintenance;
import io.arimadb.coordinator.chunk.ChunkRegistry;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.chunk.SortedRanges;
import io.arimadb.coordinator.layout.SeriesLedger.Demand;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.pass.ChunkSequence;
import io.arimadb.coordinator.pass.PassBatcher;
import io.arimadb.coordinator.pass.PassRunner;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.coordinator.pass.PassTask;
import io.arimadb.coordinator.pass.ScanQueue;
import io.arimadb.coordinator.pass.SharedScans;
import io.arimadb.model.regression.RegressionSeries;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.chunk.ChunkLimits;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TableSchema;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns table snapshots into sorted, distributed series, for one driver. Thread-safe. */
public final class SeriesProvider implements SeriesSource {
    private static final long SCAN_NANOS_PER_ROW = 3;
    private static final long MIN_COLLECTION_NANOS = Duration.ofMillis(1).toNanos();
    private static final long MAX_COLLECTION_NANOS = Duration.ofMillis(200).toNanos();

    /** The round trip of a pass of several chunks, with the reads of their histories. */
    private static final long ROUND_TRIP_NANOS = Duration.ofMillis(8).toNanos();

    private static final long MESSAGE_NANOS = 100_000;

    /** A shorter pass leaves most cores idle, so the scans of its table do not queue. */
    private static final Duration MIN_QUEUED_PASS_DURATION = Duration.ofMillis(50);

    private static final Duration WORKER_JOIN_TIMEOUT = Duration.ofSeconds(20);

    private final SeriesLedger ledger;
    private final BudgetedCache statistics;
    private final ChunkCluster cluster;
    private final ChunkRegistry registry;
    private final ChunkDispatcher dispatcher;
    private final ChunkMaintenance maintenance;
    private final PlanCache plans;
    private final DerivedLayouts derivedLayouts;
    private final SortedRanges sortedRanges;
    private final SharedScans scans = new SharedScans();
    private final ScanQueue scanQueue;

    /** Makes the ids of this driver's passes differ from those of all others. */
    private final long nonce = new SecureRandom().nextLong();

    private final long startNanos;

    /** Does not block. */
    public SeriesProvider(ChunkCluster cluster, PlanCache plans, SortedRanges sortedRanges, MemoryBudget budget) {
        this.sortedRanges = sortedRanges;
        this.cluster = cluster;
        this.plans = plans;
        startNanos = cluster.getScheduler().getClock().getNanos();
        scanQueue = new ScanQueue(
                cluster.getScheduler().getClock(), cluster.getScheduler().getExecutor());
        statistics = new BudgetedCache(budget, "the summaries of series", budget.getMaxShareBytes() / 4);

        derivedLayouts = new DerivedLayouts(cluster, budget, statistics);
        ledger = new SeriesLedger(budget, statistics);
        registry = new ChunkRegistry(cluster.catalog(), budget);
        dispatcher = new ChunkDispatcher(cluster, registry, sortedRanges);

        maintenance = new ChunkMaintenance(cluster, registry, sortedRanges, derivedLayouts::trackChanges, () -> {
            SeriesMemory.removeObsoleteStatistics(statistics);
            SeriesAssembler.removeObsoleteAssemblies(statistics);
            plans.removeDroppedTables();
        });
    }

    /** Sorts and redistributes whatever part of the series is not laid out yet. A series can be empty. */
    @Override
    public TableSeries open(SeriesRequest request, Priority priority) {
        return openWithDemand(request, priority, Demand.NONE);
    }

    @Override
    public long getChunkMemoryBytes() {
        return cluster.getWorkers().getLiveWorkers().stream()
                .mapToLong(WorkerStatus::getMemoryBudgetBytes)
                .sum();
    }

    @Override
    public int getLiveWorkerCount() {
        return cluster.membership().getLiveWorkers().size();
    }

    @Override
    public void setDrivenTables(LongPredicate tables) {
        maintenance.setDrivenTables(tables);
    }

    @Override
    public Runnable trackRemoteSeries() {
        return sortedRanges.openSeries();
    }

    @Override
    public void setPreloading(boolean isPreloading) {
        maintenance.setPreloading(isPreloading);
    }

    @Override
    public boolean areWorkersJoining() {
        return cluster.getWorkers().getLiveWorkers().size()
                        < cluster.membership().getWorkers().size()
                && cluster.getScheduler().getClock().getNanos() - startNanos < WORKER_JOIN_TIMEOUT.toNanos();
    }

    @Override
    public void close() {
        maintenance.close();

        registry.close();
        statistics.close();
    }

    private TableSeries openWithDemand(SeriesRequest request, Priority priority, Demand unmetDemand) {
        SeriesContext context = new SeriesContext(
                request.snapshot(), request.owner(), priority, request.waitTimeout(), request.phaseListener());
        SeriesMemory memory =
                new SeriesMemory(ledger, request.owner(), request.waitTimeout(), context::setWaitingForMemory);
        try (Reservation layoutReservation =
                ledger.getBudget().openReservation("(queued layouts)", "a merged series")) {
            return openLayout(request, context, memory, layoutReservation, unmetDemand);
        } catch (RuntimeException e) {
            memory.close();
            return openWithDemand(request, priority, memory.findUnmetDemand().orElseThrow(() -> e));
        }
    }

    private TableSeries openLayout(
            SeriesRequest request,
            SeriesContext context,
            SeriesMemory memory,
            Reservation layoutReservation,
            Demand unmetDemand) {
        context.startPhase(SeriesPhase.Step.PLANNING);
        DerivedLayout derived = request.snapshot().schema().hasSeriesColumn()
                ? getDerivedLayout(context, request, layoutReservation)
                : null;
        List<CountedInterval> intervals = planIntervals(context, request, derived);
        long rowCount = ChunkPlanner.sumRowCounts(intervals);
        memory.waitForAdmission(rowCount, intervals.size(), unmetDemand);
        if (layoutReservation.getByteCount() > 0) {
            memory.holdReservedBytes(layoutReservation);
        }
        Collection<WorkerStatus> workers =
                cluster.getScheduler().callWithRetries(context.getRetryPolicy(), this::getLiveWorkers);
        RegressorTable regressors = RegressorTables.readTable(cluster, context, memory, request);
        maintenance.awaitInventory(request.snapshot().id());
        List<Chunk> chunks = registry.acquireChunks(request.snapshot(), request.getChunkColumns(), intervals);
        Runnable closeAction = sortedRanges.openSeries();
        try {
            context.startPhase(SeriesPhase.Step.REDISTRIBUTING);
            if (derived == null) {
                dispatcher.prepareChunks(context, chunks, request.differencings(), new MaskedViewPredictor(request));
            }
            SeriesAssembler assembler = new SeriesAssembler(
                    dispatcher, context, memory, request, chunks, derived == null ? null : derived.merged());
            context.startPhase(SeriesPhase.Step.FITTING);
            Duration passDuration = estimatePassDuration(rowCount, chunks.size(), workers);
            return DistributedSeries.create(
                    assembler,
                    sequence -> {
                        PassRunner runner = new PassRunner(dispatcher, context, sequence, nonce);
                        Memo<int[]> defaultRowCounts = new Memo<>();
                        return new DistributedSeries.Shared(
                                runner,
                                new PassBatcher(
                                        tasks -> startSharedPass(runner, tasks, passDuration),
                                        passDuration,
                                        chunks.size() >= countCores(workers),
                                        () -> 2 * dispatcher.countContendedWorkers(context) >= workers.size()),
                                memory,
                                workers.size(),
                                countCores(workers),
                                () -> defaultRowCounts.get(
                                        () -> countDefaultChunkRows(context, assembler, sequence, derived)),
                                series -> Optional.ofNullable(request.key().regression())
                                        .map(spec -> RegressionSeries.of(series, series.getPlan(), spec, regressors)));
                    },
                    () -> {
                        registry.releaseChunks(chunks);
                        closeAction.run();
                        memory.close();
                    },
                    () -> memory.findUnmetDemand()
                            .map(demand -> () -> openWithDemand(request, context.getPriority(), demand)));
        } catch (RuntimeException e) {
            registry.releaseChunks(chunks);
            closeAction.run();
            throw e;
        }
    }

    private ListenableFuture<PassResult> startSharedPass(
            PassRunner runner, List<PassTask> tasks, Duration passDuration) {
        SeriesContext context = runner.context();
        long digest = runner.sequence().getDigest();
        ScanQueue.Key key = new ScanQueue.Key(context.getSnapshot().id(), context.getPriority());
        return scans.startPass(
                digest,
                context.getQueueKey(),
                tasks,
                ownTasks -> passDuration.compareTo(MIN_QUEUED_PASS_DURATION) >= 0 && ScanQueue.acceptsTasks(ownTasks)
                        ? scanQueue.startPass(key, digest, ownTasks, runner::startTablePass)
                        : runner.startPass(ownTasks));
    }

    /** Describing many series is an exchange, to which clustering yields as to passes. */
    private DerivedLayout getDerivedLayout(
            SeriesContext context, SeriesRequest request, Reservation layoutReservation) {
        Runnable closeAction = sortedRanges.openSeries();
        try {
            return derivedLayouts.getLayout(context, request, layoutReservation);
        } finally {
            closeAction.run();
        }
    }

    /** {@code sequence} has the rows that the estimator sees. */
    private int[] countDefaultChunkRows(
            SeriesContext context, SeriesAssembler assembler, ChunkSequence sequence, @Nullable DerivedLayout derived) {
        if (cluster.catalog().getLocalState().getChunkRows() == ChunkBoundaries.DEFAULT_CHUNK_ROWS) {
            return IntStream.range(0, sequence.getChunks().size())
                    .map(sequence::getChunkRowCount)
                    .toArray();
        }
        if (derived != null) {
            return assembler.countRows(derived.defaultBoundaries().apply(context));
        }
        return assembler.countRows(new ChunkBoundaries(planTable(context, ChunkBoundaries.DEFAULT_CHUNK_ROWS).stream()
                .filter(interval -> interval.rowCount() > 0)
                .mapToLong(interval -> interval.range().lastKey())
                .toArray()));
    }

    private List<CountedInterval> planTable(SeriesContext context, int chunkRows) {
        return cluster.getScheduler()
                .callWithRetries(
                        context.getRetryPolicy(),
                        () -> plans.getPlan(context.getSnapshot(), context.getQueueKey(), chunkRows));
    }

    private List<CountedInterval> planIntervals(
            SeriesContext context, SeriesRequest request, @Nullable DerivedLayout derived) {
        KeyRangeSet selectedKeys = request.getSelectedKeys();
        List<CountedInterval> intervals = (derived == null
                        ? planTable(context, cluster.catalog().getLocalState().getChunkRows())
                        : derived.intervals())
                .stream()
                        .filter(interval -> interval.rowCount() > 0 && selectedKeys.overlaps(interval.range()))
                        .toList();
        for (CountedInterval interval : intervals) {
            if (interval.rowCount() > ChunkLimits.MAX_ROW_COUNT) {
                TableSchema schema = request.snapshot().schema();
                String time = schema.getTimeColumn()
                        .type()
                        .formatKey(
                                schema.getKeyCodec().decodeTime(interval.range().firstKey()));
                throw new ArimadbException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "duplicate time %s has %s rows; the limit for one time is %s"
                                .formatted(time, interval.rowCount(), ChunkLimits.MAX_ROW_COUNT));
            }
        }
        return intervals;
    }

    private Collection<WorkerStatus> getLiveWorkers() {
        Collection<WorkerStatus> workers = cluster.getWorkers().getLiveWorkers();
        if (workers.isEmpty()) {
            throw new ArimadbException(ErrorCode.INSUFFICIENT_RESOURCES, "the cluster has 0 live workers");
        }
        return workers;
    }

    private static int countCores(Collection<WorkerStatus> workers) {
        return workers.stream().mapToInt(WorkerStatus::coreCount).sum();
    }

    /** A fit waits for the others at most as long as a pass of its own would take. */
    private static Duration estimatePassDuration(long rowCount, int chunkCount, Collection<WorkerStatus> workers) {
        int coreCount = countCores(workers);
        long scanNanos = SCAN_NANOS_PER_ROW * rowCount / Math.max(1, Math.min(coreCount, chunkCount));
        long fanOutNanos =
                MESSAGE_NANOS * Math.min(workers.size(), chunkCount) + (chunkCount > 1 ? ROUND_TRIP_NANOS : 0);
        return Duration.ofNanos(Math.clamp(scanNanos + fanOutNanos, MIN_COLLECTION_NANOS, MAX_COLLECTION_NANOS));
    }
}
