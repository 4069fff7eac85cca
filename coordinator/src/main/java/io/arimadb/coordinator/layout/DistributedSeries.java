package io.arimadb.coordinator.layout;

import io.arimadb.common.Blocking;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.Memo;
import io.arimadb.coordinator.pass.ChunkSequence;
import io.arimadb.coordinator.pass.PassBatcher;
import io.arimadb.coordinator.pass.PassReport;
import io.arimadb.coordinator.pass.PassRunner;
import io.arimadb.coordinator.pass.PassSize;
import io.arimadb.coordinator.pass.PassTask;
import io.arimadb.coordinator.pass.ReducedPass;
import io.arimadb.coordinator.pass.SegmentedPass;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.regression.RegressionSeries;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.WrittenBlock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A series whose chunks are on the workers. Its chunks are kept until it is closed. */
final class DistributedSeries implements TableSeries {
    private final SeriesAssembler assembler;
    private final Function<GapFill, Shared> views;
    private final Shared shared;

    private final Consumer<PassReport> reportListener;
    private final Runnable closeAction;
    private final Supplier<Optional<Supplier<TableSeries>>> reopenerFinder;
    private final AtomicBoolean closed = new AtomicBoolean();

    /** What a series has in common with the handles from {@link #observe}. */
    record Shared(
            PassRunner runner,
            PassBatcher batcher,
            SeriesMemory memory,
            int workerCount,
            int coreCount,
            Supplier<int[]> defaultChunkRowCounts,
            Function<TableSeries, Optional<RegressionSeries>> regressionFinder) {}

    private DistributedSeries(
            SeriesAssembler assembler,
            Function<GapFill, Shared> views,
            Shared shared,
            Consumer<PassReport> reportListener,
            Runnable closeAction,
            Supplier<Optional<Supplier<TableSeries>>> reopenerFinder) {
        this.reopenerFinder = reopenerFinder;
        this.assembler = assembler;
        this.views = views;
        this.shared = shared;

        this.reportListener = reportListener;
        this.closeAction = closeAction;
    }

    /** Returns the rows that the assembler's plan gives the estimator. */
    static DistributedSeries create(
            SeriesAssembler assembler,
            Function<ChunkSequence, Shared> sharedFactory,
            Runnable closeAction,
            Supplier<Optional<Supplier<TableSeries>>> reopenerFinder) {

        Map<GapFill, Memo<Shared>> memos = new ConcurrentHashMap<>();
        Function<GapFill, Shared> views = fill -> memos.computeIfAbsent(fill, _ -> new Memo<>())
                .get(() -> sharedFactory.apply(assembler.createSequence(fill)));
        Shared shared =
                sharedFactory.apply(assembler.createSequence(assembler.getPlan().fill()));
        return new DistributedSeries(assembler, views, shared, _ -> {}, closeAction, reopenerFinder);
    }

    @Override
    public DistributedSeries observe(Consumer<PassReport> listener) {
        shared.batcher.addParticipant();
        return new DistributedSeries(
                assembler, views, shared, listener, shared.batcher::removeParticipant, reopenerFinder);
    }

    @Override
    public long getRowCount() {
        return shared.runner.sequence().getRowCount();
    }

    @Override
    public int getChunkCount() {
        return shared.runner.sequence().getChunks().size();
    }

    @Override
    public int getChunkRowCount(int chunkIndex) {
        return shared.runner.sequence().getChunkRowCount(chunkIndex);
    }

    @Override
    public int[] listDefaultChunkRowCounts() {
        return shared.defaultChunkRowCounts.get();
    }

    @Override
    public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
        PassSize size = PassSize.estimate(
                task, chunkInputs, getChunkCount(), shared.workerCount, shared.memory.getMaxStepBytes());
        PassTask passTask = new PassTask(task, chunkInputs, size.windowLength());
        return callWithMemory(
                "a pass",
                size.byteCount(),
                () -> task.isSummary()
                        ? shared.batcher.callSummary(() -> runSummaryTask(passTask))
                        : shared.batcher.runTask(passTask, reportListener));
    }

    @Override
    public <T> T callWithMemory(String purpose, long byteCount, Supplier<T> action) {
        return shared.memory.callWithMemory(purpose, byteCount, action);
    }

    @Override
    public SeriesRows readRows(long firstRowIndex, int count) {
        return shared.runner.readRows(firstRowIndex, count);
    }

    @Override
    public long getFilledRowCount() {
        return shared.runner.sequence().getFilledRowCount();
    }

    /** A long gap has fewer rows than missing readings, and any other has as many. */
    @Override
    public boolean mayHaveLongGap() {
        GridStatistics statistics = getPlan().statistics();
        return getFilledRowCount() > 0 && statistics.filledCount() < statistics.missingCount();
    }

    @Override
    public <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation) {
        ChunkSequence sequence = shared.runner.sequence();
        return type.cast(shared.memory.getStatistic(
                new SeriesVersion(sequence.getDigest(), sequence.getChunks()), key, computation));
    }

    @Override
    public List<WrittenBlock> writeOutputs(
            ChunkTask task, List<double[]> chunkInputs, Supplier<BlockTarget> targetSupplier) {
        return shared.runner.writeOutputs(new PassTask(task, chunkInputs), targetSupplier);
    }

    @Override
    public SeriesDefects listDefects(int maxCount) {
        return assembler.listDefects(maxCount);
    }

    @Override
    public long getBytesRedistributed() {
        return shared.runner.context().getBytesRedistributed();
    }

    @Override
    public int getCoreCount() {
        return Math.max(1, Math.min(shared.coreCount, getChunkCount()));
    }

    @Override
    public int reserveThreads(int maxCount, long bytesPerThread) {
        return shared.memory.reserveThreads(maxCount, bytesPerThread);
    }

    @Override
    public Optional<RegressionSeries> findRegression() {
        return shared.regressionFinder.apply(this);
    }

    @Override
    public SeriesPlan getPlan() {
        return assembler.getPlan();
    }

    @Override
    public ChunkedSeries getValues() {
        return createView(GapFill.NONE);
    }

    @Override
    public long[] readKeys(long firstRowIndex, int count) {
        return assembler.readKeys(firstRowIndex, count);
    }

    @Override
    public TableSeries markGaps(int period) {
        return createView(GapFill.createMarking(period));
    }

    @Override
    public ChunkedSeries markBreaks(int period) {
        return getPlan().version().isAtLeast(EstimatorVersion.THIRD)
                ? createView(GapFill.createBreakMarking(period))
                : markGaps(period);
    }

    @Override
    public Optional<Supplier<TableSeries>> findReopener() {
        return reopenerFinder.get();
    }

    private TaskResult runSummaryTask(PassTask task) {
        BudgetedCache cache = shared.memory.getSharedCache();
        PassRunner.PassResult result = task.task().countFixedPointSums() > 0
                ? Blocking.awaitOrCancel(ReducedPass.startPass(shared.runner, task, cache))
                : SegmentedPass.runTask(shared.runner, task, cache);
        reportListener.accept(result.report());
        return result.results().getFirst();
    }

    private DistributedSeries createView(GapFill fill) {
        return new DistributedSeries(assembler, views, views.apply(fill), _ -> {}, () -> {}, reopenerFinder);
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            closeAction.run();
        }
    }
}
